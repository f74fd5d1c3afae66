"""A cluster forms only when its operator has asked for one, and only once."""

import os
import shutil
import time

import pytest
from msgspec.structs import replace
from support.machines import Machines
from support.reconfiguring import change_to, statuses, why_unready
from support.waiting import within

from keelhaul.config.load import load_config
from keelhaul.config.schema import Cluster
from keelhaul.membership import mark
from keelhaul.membership.data_folder import (
    open_identity,
    permit_forming,
    permit_or_resume_forming,
    settle_in,
)
from keelhaul.membership.identity import CannotStart, ClusterLayout

NODES = ["n1", "n2", "n3"]


@pytest.fixture
def m(tmp_path, monkeypatch):
    monkeypatch.delenv("KEELHAUL_THROWAWAY")
    with Machines(tmp_path) as machines:
        yield machines


def form(m, nodes):
    assert m.run("init", "--data", m.folder(nodes[0])).returncode == 0
    m.start(*nodes, file=m.file(nodes))
    m.wait_ready(*nodes)


def start_new(m, name):
    words = "--config", m.root / "keelhaul.toml", "--name", name, "--data", m.folder(name)
    m.spawn(name, ["node", *words, "--new-cluster"])


def ask_for_init(m, *nodes):
    """Whether they all do, and still do after they would have formed a cluster."""

    def all_ask():
        return all("keelhaul init" in why_unready(m, node) for node in nodes)

    return within(60, all_ask) and not within(1.5, lambda: not all_ask())


def contents(folder):
    return {path: path.is_file() and path.read_bytes() for path in folder.rglob("*")}


@pytest.mark.parametrize("nodes", [["n1"], ["n3", "n1", "n2"]])
def test_nodes_whose_command_never_changes_form_once_and_only_after_init(m, nodes):
    first = nodes[0]
    m.start(*nodes, file=m.file(nodes))
    assert ask_for_init(m, *nodes)
    assert all("keelhaul init" in m.log(node) for node in nodes)
    assert m.run("init", "--data", m.folder(first)).returncode == 0
    m.wait_ready(*nodes)
    jobs = m.completed(first, 3)
    m.kill(*nodes)
    assert "throwaway" not in m.log(first)

    before = contents(m.folder(first))
    assert m.run("init", "--data", m.folder(first)).returncode == 1
    start_new(m, first)
    assert m.children[first].wait(60) == 1
    assert contents(m.folder(first)) == before

    for node in nodes:
        m.start(node, data=m.root / f"mount-point-{node}")
    assert ask_for_init(m, *nodes)
    assert statuses(m, first, jobs) == {503}
    m.kill(*nodes)
    m.start(*nodes)
    m.wait_ready(*nodes)
    assert statuses(m, first, jobs) == {200}


def test_only_a_fresh_mark_of_the_first_node_counts(m):
    for node in "n1", "n2":
        permit_forming(m.folder(node))
    os.utime(m.folder("n1") / mark.MARK_NAME, (time.time() - 25 * 3600,) * 2)
    m.start("n1", "n2", file=m.file(["n1", "n2"]))
    assert ask_for_init(m, "n1", "n2")
    permit_forming(m.folder("n1"))
    m.wait_ready("n1", "n2")
    assert not any(mark.has_mark(m.folder(node)) for node in ("n1", "n2"))


@pytest.mark.parametrize(("hours", "is_fresh"), [(23, True), (25, False), (-25, False)])
def test_a_copy_of_the_mark_lapses_with_it(tmp_path, monkeypatch, hours, is_fresh):
    permit_forming(tmp_path)
    now = time.time() + hours * 3600
    os.utime(tmp_path / mark.MARK_NAME, (now, now))
    monkeypatch.setattr(time, "time", lambda: now)
    assert mark.has_fresh_mark(tmp_path) == is_fresh


def test_meeting_a_cluster_uses_the_mark_up(m):
    form(m, ["n1"])
    change_to(m, NODES, "n1")
    jobs = m.completed("n2", 3)
    m.kill("n1")
    shutil.rmtree(m.folder("n1"))
    start_new(m, "n1")
    m.wait_ready("n1")
    assert statuses(m, "n1", jobs) == {200}
    assert not mark.has_mark(m.folder("n1"))


def test_an_emptied_node_with_its_first_file_forms_nothing_while_its_cluster_is_silent(m):
    form(m, ["n1"])
    change_to(m, NODES, "n1")
    jobs = m.completed("n2", 3)
    m.pause("n2", "n3")
    m.kill("n1")
    shutil.rmtree(m.folder("n1"))
    m.start("n1")
    assert ask_for_init(m, "n1")
    m.resume("n2", "n3")
    m.wait_ready("n1")
    assert statuses(m, "n1", jobs) == {200}


def test_new_cluster_resumes_an_interrupted_formation(m):
    file = m.file(["n1", "n2"])
    start_new(m, "n1")
    assert within(60, lambda: "for n2, to form" in why_unready(m, "n1"))
    m.kill("n1")
    start_new(m, "n1")
    assert within(60, lambda: "for n2, to form" in why_unready(m, "n1"))
    m.kill("n1")
    # As if it had heard the second node, and drawn the cluster's id just before a power cut.
    m.folder("n2").mkdir()
    first, second = (open_identity(m.folder(n), n, load_config(file)) for n in ("n1", "n2"))
    layout = ClusterLayout(os.urandom(16), 1, (first.disk_id, second.disk_id), shards=1)
    settle_in(m.folder("n1"), replace(first, layout=layout))
    start_new(m, "n1")
    m.start("n2")
    m.wait_ready("n1", "n2")
    m.kill("n1")
    start_new(m, "n1")
    assert m.children["n1"].wait(60) == 1


def test_up_waits_without_new_cluster_and_refuses_it_the_second_time(m):
    words = ["up", "--config", m.file(["n1", "n2"]), "--data", m.root / "data"]
    m.spawn("up", words)
    assert ask_for_init(m, "n1", "n2")
    assert "--new-cluster" in m.log("up")
    m.stop("up")
    m.spawn("up", [*words, "--new-cluster"])
    m.wait_ready("n1", "n2")
    m.stop("up")
    assert m.run(*words, "--new-cluster").returncode == 1
    shutil.rmtree(m.root / "data" / "n1")
    refused = m.run(*words, "--new-cluster")
    assert (refused.returncode, "n2 already belongs" in refused.stderr) == (1, True)
    assert not (m.root / "data" / "n1").exists()


@pytest.mark.parametrize("held", ["identity", "worker-0/log/1", "old/identity", "notes.txt"])
def test_init_leaves_a_folder_that_holds_anything_alone(tmp_path, held):
    (tmp_path / held).parent.mkdir(parents=True, exist_ok=True)
    (tmp_path / held).write_text("Something.")
    before = contents(tmp_path)
    with pytest.raises(CannotStart):
        permit_forming(tmp_path)
    assert contents(tmp_path) == before


def test_a_file_that_names_a_cluster_refuses_new_cluster(m):
    config = load_config(m.file(["n1"], cluster=Cluster(id="0" * 32)))
    with pytest.raises(CannotStart, match=r"cluster\.id"):
        permit_or_resume_forming(m.folder("n1"), config)
    m.folder("n1").mkdir()
    open_identity(m.folder("n1"), "n1", config)
    with pytest.raises(CannotStart, match="already belongs"):
        permit_forming(m.folder("n1"))


def test_a_throwaway_cluster_needs_no_mark_and_warns_at_each_start(m):
    for starts in 1, 2:
        m.start("n1", file=m.file(["n1"]), env={"KEELHAUL_THROWAWAY": "1"})
        m.wait_ready("n1")
        m.kill("n1")
        assert m.log("n1").count("throwaway") == starts
