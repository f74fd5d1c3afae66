"""Servers keep their limits through every node's reload, through starts and recoveries."""

import time

import pytest
from support.model_servers import chats, model
from support.recovering import back_up, recover, restore
from support.releases import release
from support.site import ACME, NODES, Site

from keelhaul.config.schema import Cost, Model, Tenant

pytestmark = [pytest.mark.heavy, pytest.mark.idle]

NO_MONEY = {"cost": Cost(3.0, 15.0), "budget_per_day": 0.0}


def assert_nothing_reaches(m, provider, **step):
    time.sleep(3)
    m.run_jobs(24, "SECRET Think 0.3 s.", key=ACME, job={"timeout_s": 4}, **step)
    leaked = len(chats(provider, "SECRET"))
    assert not leaked, f"{leaked} prompts went to the provider: {m.warnings('n1')}"


def old_file_on(tmp_path, nodes):
    """`apply` moves a rented server from the free model to the paid one. The old file returns."""
    with Site(tmp_path) as m:
        own, rented, other = (m.add_server() for _ in range(3))
        old = model("general", own, rented), model("hosted", other, **NO_MONEY)
        m.form(models=old)
        m.change(models=(model("general", own), model("hosted", other, rented, **NO_MONEY)))
        m.edit(*nodes, models=old)
        assert_nothing_reaches(m, rented)


def test_a_second_nodes_reload_commits_nothing_that_the_first_left_out(tmp_path):
    old_file_on(tmp_path, NODES)


def test_control_one_node_has_the_old_file(tmp_path):
    old_file_on(tmp_path, ["n2"])


def old_file_after_an_upgrade(tmp_path, change, query):
    """0.6.0 makes a provider's model paid. The upgraded node starts with the file from before."""
    with Site(tmp_path) as m:
        own, provider, m.nodes = m.add_server(), m.add_server(), ["n1"]
        url, small = provider.url + query, model("small", own, model="llama", slots=2)
        old = {
            "renamed": (small, Model("large", (url,), "gpt")),
            "split": (Model("small", (own.url, url), "llama", slots=2),),
        }[change]
        new = small, Model("hosted", (url,), "gpt" if change == "renamed" else "llama", **NO_MONEY)
        m.start("n1", file=m.write("n1", models=old), command=release("0.6.0"))
        m.wait_ready("n1")
        m.edit("n1", models=new)
        for models in new, old:
            m.stop("n1")
            m.start("n1", file=m.write("n1", models=models))
            m.wait_ready("n1")
        assert_nothing_reaches(m, provider)


@pytest.mark.parametrize("change", ["renamed", "split"])
def test_a_query_hides_no_paid_server_after_an_upgrade(tmp_path, change):
    old_file_after_an_upgrade(tmp_path, change, "?api-version=2024-10-21")


@pytest.mark.parametrize("change", ["renamed", "split"])
def test_control_with_no_query(tmp_path, change):
    old_file_after_an_upgrade(tmp_path, change, "")


def recovery(tmp_path, change, *, is_backup_older):
    """`private` leaves a rented server, by a move or as other weights. The file knows that."""
    with Site(tmp_path) as m:
        own, rented, small = m.add_server(), m.add_server(), model("small", m.add_server())
        m.form(["n1"], models=(small, model("private", rented, model="qwen")))
        now = {"models": (small, model("private", own, model="llama"))}
        if change == "moved":
            limit = (Tenant("acme", models=("private",)),)
            now = {"models": (small, model("private", own, model="qwen")), "tenants": limit}
        if is_backup_older:
            back_up(m, "n1")
        m.change(**now)
        if not is_backup_older:
            back_up(m, "n1")
        m.kill("n1")
        restore(m, "n1")
        recover(m, "n1", **now)
        assert_nothing_reaches(m, rented, models=["private"])


@pytest.mark.parametrize("change", ["moved", "replaced"])
def test_a_recovery_uses_no_server_that_the_file_lacks(tmp_path, change):
    recovery(tmp_path, change, is_backup_older=True)


@pytest.mark.parametrize("change", ["moved", "replaced"])
def test_control_recovery_from_a_later_backup(tmp_path, change):
    recovery(tmp_path, change, is_backup_older=False)


def test_a_recovery_uses_no_discovered_pool_that_the_file_lacks(tmp_path):
    with Site(tmp_path) as m:
        own, rented, small = m.add_server(), m.add_server(), model("small", m.add_server())
        (source := tmp_path / "rented.txt").write_text(rented.url)
        m.form(["n1"], models=(small, Model("private", model="qwen", servers_file=str(source))))
        back_up(m, "n1")
        now = small, model("private", own, model="llama")
        m.change(models=now)
        m.kill("n1")
        restore(m, "n1")
        recover(m, "n1", models=now)
        assert_nothing_reaches(m, rented, models=["private"])
