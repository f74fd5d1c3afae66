"""Promise (docs/configuration.md, Secrets): each machine takes a model's `api_key` from its own
file, "and sends it only to the servers that this file lists with it".
"""

import time

import pytest
from msgspec.structs import replace
from support.model_servers import chats
from support.site import CLUSTER, Site
from support.waiting import within

from keelhaul.config.schema import Model

pytestmark = [pytest.mark.heavy, pytest.mark.idle]

NEW_KEY = "key-of-the-new-provider"


def with_new_key(server):
    return [
        f"{r.method} {r.path}"
        for r in server.requests
        if NEW_KEY in r.headers.get("authorization", "")
    ]


def move_a_model(tmp_path, *, is_request_open):
    with Site(tmp_path) as site:
        old, new = site.add_server(), site.add_server()
        site.form(models=(Model("large", (old.url,), api_key="key-of-the-old-provider"),))
        assert site.send("Think 10 s." if is_request_open else "Quick.")[0] == 202
        assert within(10, lambda: chats(old))
        site.change(models=(Model("large", (new.url,), api_key=NEW_KEY),))
        assert within(10, lambda: site.send("After the move.")[0] == 202)
        assert within(10, lambda: with_new_key(new))
        time.sleep(6)
        leaked = with_new_key(old)
        assert not leaked, f"expected no request with the new key at the old server, got {leaked}"


def hand_a_name_over(tmp_path, hosted_name):
    """The local model is renamed, and a hosted model is added. No job runs meanwhile."""
    with Site(tmp_path) as site:
        local, hosted = site.add_server(), site.add_server()
        site.form(models=(Model("large", (local.url,), model="llama"),))
        assert site.finish("Before.")["status"] == "completed"
        time.sleep(2)
        renamed = Model("medium", (local.url,), model="llama")
        site.change(models=(renamed,))
        site.change(models=(renamed, Model(hosted_name, (hosted.url,), "gpt", api_key=NEW_KEY)))
        assert within(10, lambda: with_new_key(hosted))
        time.sleep(10)
        early = len(with_new_key(local))
        time.sleep(10)
        leaked = with_new_key(local)
        assert not leaked, (
            f"expected no request with the hosted model's key at the local server, got "
            f"{len(leaked)}, of which {len(leaked) - early} came over 10 s after the last reload"
        )


def move_a_model_with_one_slot(tmp_path, partitions):
    """Steps wait for the old server's only slot while the model is moved."""
    with Site(tmp_path, cluster=replace(CLUSTER, partitions=partitions)) as site:
        old, new = site.add_server(), site.add_server()
        site.form(models=(Model("large", (old.url,), slots=1, api_key="key-of-the-old-provider"),))
        for _ in range(8):
            site.send("Think 9 s.", deadline_s=900)
        assert within(10, lambda: chats(old))
        site.change(models=(Model("large", (new.url,), slots=1, api_key=NEW_KEY),))
        time.sleep(12)
        leaked = [each for each in with_new_key(old) if each.startswith("POST")]
        assert not leaked, f"expected no new step at the removed server, got {leaked}"


def test_a_moved_models_new_key_does_not_go_to_its_old_server(tmp_path):
    move_a_model(tmp_path, is_request_open=True)


def test_control_with_no_request_open_during_the_move(tmp_path):
    move_a_model(tmp_path, is_request_open=False)


def test_the_key_of_a_model_that_takes_a_former_name_stays_with_its_servers(tmp_path):
    hand_a_name_over(tmp_path, "large")


def test_control_with_a_name_that_was_never_used(tmp_path):
    hand_a_name_over(tmp_path, "hosted")


def test_a_step_that_waits_for_a_shared_slot_does_not_go_to_the_old_server(tmp_path):
    move_a_model_with_one_slot(tmp_path, partitions=4)


def test_control_with_a_slot_that_is_not_shared(tmp_path):
    move_a_model_with_one_slot(tmp_path, partitions=1)
