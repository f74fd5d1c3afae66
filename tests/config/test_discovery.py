import socket

import pytest

from keelhaul.config.discovery import Discovery
from keelhaul.config.schema import Config, Model

A, B, C = (f"http://127.0.0.1:{port}/v1" for port in (1, 2, 3))


def refreshed(discovery, *models):
    config = Config(nodes=(), models=models)
    discovery.refresh(config)
    return [model.servers for model in discovery.apply(config).models]


def test_a_file_as_people_save_it_adds_each_server_to_one_model(tmp_path):
    path = tmp_path / "servers"
    path.write_text(f"# The pool\r\n\r\n {B}  # new\r\n{A}\r\n{B}\r\n{C}", "utf-8-sig")
    models = Model("small", (A,), servers_file=str(path)), Model("large", (C,))
    assert refreshed(Discovery(), *models) == [(A, B), (C,)]


def test_a_trailing_slash_makes_no_second_server(tmp_path):
    (path := tmp_path / "servers").write_text(f"{A}/\n{B}\n{B}/")
    assert refreshed(Discovery(), Model("small", (A,), servers_file=str(path))) == [(A, B)]


@pytest.mark.parametrize(("spoiled", "cause"), [(None, "No such file"), ("gpu1:80", "line 1")])
def test_only_a_sound_file_that_says_so_twice_takes_a_server_away(tmp_path, spoiled, cause):
    path, discovery = tmp_path / "servers", Discovery()
    model = Model("small", servers_file=str(path))
    path.write_text(A)
    assert refreshed(discovery, model) == [(A,)]
    path.unlink() if spoiled is None else path.write_text(spoiled)
    assert [refreshed(discovery, model) for _ in range(3)] == [[(A,)]] * 3
    assert cause in discovery.errors(Config((), (model,)))["small"]
    path.write_text(B)
    assert [refreshed(discovery, model) for _ in range(2)] == [[(A, B)], [(B,)]]
    assert not discovery.errors(Config((), (model,)))


def test_a_name_gives_a_server_for_each_address_of_one_family(monkeypatch):
    answers = [(socket.AF_INET6, 0, 0, "", ("::1", 8000, 0, 0))]
    monkeypatch.setattr(socket, "getaddrinfo", lambda *_, **__: answers)
    model = Model("small", servers_dns="http://pool.example:8000/v1?v=1")
    assert refreshed(Discovery(), model) == [("http://[::1]:8000/v1?v=1",)]
    answers += [(socket.AF_INET, 0, 0, "", (f"127.0.0.{n}", 8000)) for n in (2, 1)]
    urls = tuple(f"http://127.0.0.{n}:8000/v1?v=1" for n in (1, 2))
    assert refreshed(Discovery(), model) == [urls]
