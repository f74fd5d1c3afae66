"""Two small broken promises.

docs/api.md, Events: "The stream closes after the job ends." An HTTP/1.0 reply with no length has no
other way to end. docs/client.md, Exceptions: "All are a `KeelhaulError`", and a call that JSON
cannot hold is an `InvalidRequest`.
"""

import json
import socket

import pytest
from support.machines import machines_in

from keelhaul.client import Client, KeelhaulError, Step

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


@pytest.fixture(scope="module")
def m(tmp_path_factory):
    with machines_in(tmp_path_factory.mktemp("small"), 1) as m:
        yield m


def require_an_end(m, kind, connection):
    if kind == "events":
        start, body = f"GET /v1/jobs/{m.submit('n1')}/events", ""
    else:
        start, body = (
            "POST /v1/responses",
            json.dumps({"model": "auto", "input": "Hi", "stream": True}),
        )
    head = f"{start} HTTP/1.0\r\nConnection: {connection}\r\nContent-Length: {len(body)}\r\n\r\n"
    host, port = m.api("n1").split(":")
    with socket.create_connection((host, int(port)), timeout=12) as link:
        link.sendall((head + body).encode())
        received = b""
        try:
            while piece := link.recv(65536):
                received += piece
        except TimeoutError:
            pytest.fail(f"Expected the stream to end, but it is open 12 s after: {received[-90:]}")
    assert b'"completed"' in received


@pytest.mark.parametrize("kind", ["events", "response"])
def test_a_stream_ends_for_http_1_0_with_keep_alive(m, kind):
    require_an_end(m, kind, "keep-alive")


@pytest.mark.parametrize("kind", ["events", "response"])
def test_control_without_keep_alive(m, kind):
    require_an_end(m, kind, "close")


def require_the_clients_own_error(m, text):
    with Client(m.url("n1")) as client, pytest.raises(Exception) as raised:
        client.submit(text, [Step("Review.")])
    assert isinstance(raised.value, KeelhaulError), (
        f"Expected a KeelhaulError, not {raised.value!r}"
    )


def test_half_an_emoji_is_an_invalid_request(m):
    # A browser that cuts a text to a length sends this.
    require_the_clients_own_error(m, json.loads('"Thanks \\ud83d"'))


def test_control_bytes_are_an_invalid_request(m):
    require_the_clients_own_error(m, b"Thanks")
