"""Nodes that return with an empty folder, or an identity file that cannot be read or saved."""

import resource
import shutil
import time

import pytest
from msgspec.structs import replace
from support.machines import Machines, machines_in
from support.reconfiguring import change_to, statuses, voters, why_unready
from support.waiting import repeating, within

from keelhaul.config.schema import Cluster, Workflow
from keelhaul.consensus.epochs import Fork, History
from keelhaul.consensus.membership import Member, Membership
from keelhaul.jobs.request import StepRequest
from keelhaul.membership.formation import _best_supported
from keelhaul.membership.identity import DISK_FORMAT, Identity, read_identity

NODES = ["n1", "n2", "n3"]
# While the file `slow` exists, each fsync takes 0.8 s longer.
SLOW_FSYNC = """
import os, time
real = os.fsync
def fsync(descriptor):
    if os.path.exists(os.path.join(os.path.dirname(__file__), "slow")):
        time.sleep(0.8)
    real(descriptor)
os.fsync = fsync
"""


@pytest.mark.parametrize("count", [4, 5])
def test_one_surviving_disk_and_vouched_empty_nodes_bring_the_cluster_back(tmp_path, count):
    with machines_in(tmp_path, count) as m:
        jobs = m.completed("n1", 1)
        m.kill(*m.founders)
        for node in m.founders[1:]:
            shutil.rmtree(m.folder(node))
        majority = m.founders[: count // 2 + 1]
        m.start(*majority, vouch=True)
        m.wait_ready(*majority, timeout_s=25)
        assert statuses(m, "n2", jobs) == {200}


@pytest.mark.heavy
def test_a_wiped_node_that_took_a_removed_id_from_a_stale_peer_joins_again(tmp_path):
    with machines_in(tmp_path, 3) as m:
        jobs = m.completed("n1", 3)
        m.stop("n2")
        shutil.copytree(m.folder("n2"), tmp_path / "stale")
        m.start("n2")
        m.wait_ready(*NODES)
        change_to(m, ["n1", "n2"], "n1")
        assert m.children["n3"].wait(35) == 0
        shutil.rmtree(m.folder("n3"))
        change_to(m, NODES, "n1")

        m.pause("n1")
        m.kill("n2", "n3")
        shutil.rmtree(m.folder("n3"))
        m.start("n2", data=tmp_path / "stale")
        m.start("n3")
        assert within(60, lambda: (own := read_identity(m.folder("n3"))) and own.id == 2)
        m.resume("n1")
        assert within(60, lambda: (own := read_identity(m.folder("n3"))) and own.id == 3)
        assert m.alive("n3")
        m.kill("n2")
        m.start("n2", vouch=True)
        m.wait_ready(*NODES)
        assert statuses(m, "n3", jobs) == {200}


def test_an_empty_node_takes_no_membership_that_a_restore_gave_up():
    founding, fork = Membership.founding(NODES), Fork(5 << 32, 11, (1, 10))
    changed = founding.with_learners([Member("n2"), Member("n3")])
    member = Identity(DISK_FORMAT, "n1", tuple(NODES), b"")
    restored = replace(member, forks=(fork,), history=History((fork,), (fork.term, 12)))
    given_up = replace(member, membership=changed, history=History((), (1, 20)))
    assert _best_supported([member, given_up]) is given_up
    assert _best_supported([given_up, restored, restored]) is restored
    assert _best_supported([given_up, restored]) is None


def test_nodes_keep_their_data_while_their_identity_files_cannot_be_read(tmp_path):
    with machines_in(tmp_path, 3) as m:
        job_id = m.submit("n1", open=True)
        m.kill(*NODES)
        saved = {node: (m.folder(node) / "identity").read_bytes() for node in ("n2", "n3")}
        for node in saved:
            (m.folder(node) / "identity").unlink()
            # Reading this fails with an OSError, as a bad sector does.
            (m.folder(node) / "identity").mkdir()
        m.start(*NODES)
        assert within(60, lambda: all("to be readable" in why_unready(m, node) for node in saved))
        time.sleep(1)
        for node, content in saved.items():
            (tmp_path / "draft").write_bytes(content)
            (m.folder(node) / "identity").rmdir()
            (tmp_path / "draft").rename(m.folder(node) / "identity")
        m.wait_ready(*NODES)
        assert m.call("n2", f"/v1/jobs/{job_id}")[0] == 200
        assert not list(tmp_path.glob("data-*/*.damaged-*"))


def test_a_node_with_a_slow_disk_outlives_a_change(tmp_path):
    (tmp_path / "sitecustomize.py").write_text(SLOW_FSYNC)
    with Machines(tmp_path, cluster=Cluster(workers=1, partitions=4)) as m:
        m.start("n1", "n2", file=m.file(NODES))
        m.start("n3", env={"PYTHONPATH": str(tmp_path)})
        m.wait_ready(*NODES)
        (tmp_path / "slow").touch()
        change_to(m, [*NODES, "n4"], "n1")
        assert within(30, lambda: read_identity(m.folder("n3")).current.version == 4)
        assert m.alive("n3") and "cannot be saved" not in m.log("n3")


def test_a_node_whose_disk_takes_no_writes_outlives_a_change_and_saves_it_later(tmp_path):
    with machines_in(tmp_path, 3) as m:
        pid, unlimited = m.children["n3"].pid, resource.RLIM_INFINITY
        resource.prlimit(pid, resource.RLIMIT_FSIZE, (0, unlimited))
        m.submit("n1")
        change_to(m, [*NODES, "n4"], "n1")
        time.sleep(2)
        assert m.alive("n3") and read_identity(m.folder("n3")).current.version == 0
        resource.prlimit(pid, resource.RLIMIT_FSIZE, (unlimited, unlimited))
        assert within(30, lambda: read_identity(m.folder("n3")).current.version == 4)


def test_a_reload_corrects_the_nodes_of_a_cluster_that_has_not_formed(tmp_path):
    with Machines(tmp_path) as m:
        m.start("n1", "n2", file=m.file({"n1": "n1", "n2": "n2", "misspelt": "n3"}))
        assert within(60, lambda: all("misspelt" in why_unready(m, n) for n in ("n1", "n2")))
        m.file(NODES)
        m.reload("n1", "n2")
        m.start("n3")
        m.wait_ready(*NODES)


def test_a_file_that_was_refused_while_they_waited_ends_no_node_or_runner(tmp_path):
    # Settings that are larger than a pipe holds.
    workflows = (Workflow("long", (StepRequest("Say it. " * 20_000),)),)
    with Machines(tmp_path, cluster=Cluster(workers=2, partitions=2), workflows=workflows) as m:
        edited = m.file(["n1", "n2"], "edited")
        m.start("n1", file=edited)
        m.start_runner("r1", edited)
        assert within(60, lambda: why_unready(m, "n1") and why_unready(m, "r1"))
        edited.write_text("half an edit")
        m.reload("n1", "r1")
        m.start("n2", file=m.file(["n1", "n2"]))
        assert within(60, lambda: not m.alive("n1") or m.is_ready("n1", "n2", "r1"))
        assert m.alive("n1")
        assert within(30, lambda: '"node":"' + m.api("r1") + '/1"' in m.log("r1"))
        m.completed("r1", 4)


def test_a_node_that_missed_its_removal_and_a_repartition_learns_of_the_removal(tmp_path):
    with machines_in(tmp_path, 3) as m:
        m.kill("n3")
        change_to(m, ["n1", "n2"], "n1")
        assert m.stop("n1", "n2") == [0, 0]
        for node in "n1", "n2":
            done = m.run("repartition", "--data", m.folder(node), "--partitions", 2)
            assert done.returncode == 0, done.stderr
        m.start("n1", "n2", file=tmp_path / "new.toml")
        m.start("n3")
        assert m.children["n3"].wait(60) == 0
        assert "was removed" in m.log("n3")


def back_up(m, *nodes):
    for node in nodes:
        done = m.run("backup", "--data", m.folder(node), "--to", m.root / f"backup-{node}")
        assert done.returncode == 0, done.stderr


def restore(m, *nodes):
    for node in nodes:
        shutil.rmtree(m.folder(node))
        done = m.run("restore", "--from", m.root / f"backup-{node}", "--data", m.folder(node))
        assert done.returncode == 0, done.stderr
    m.start(*nodes, vouch=True)
    m.wait_ready(*nodes)


def test_a_change_of_nodes_that_a_restore_gave_up_removes_nobody(tmp_path):
    with machines_in(tmp_path, 3) as m:
        back_up(m, "n1", "n2")
        rest = change_to(m, ["n2", "n3"], "n3")
        assert within(10, lambda: read_identity(m.folder("n3")).current.version == 4)
        m.kill(*NODES)
        restore(m, "n1", "n2")
        jobs = m.completed("n1", 5)

        m.start("n3", file=rest)
        assert within(60, lambda: "recovering" in why_unready(m, "n3"))
        time.sleep(3)
        assert statuses(m, "n1", jobs) == {200}
        # With a file that differs, a node asks around before it has opened its log.
        assert m.stop("n1") == [0]
        m.start("n1", file=m.file([*NODES, "n4"], "edited"))
        m.wait_ready("n1")
        assert statuses(m, "n1", jobs) == {200}


@pytest.mark.heavy
@pytest.mark.parametrize("cluster", [Cluster(workers=1), Cluster(workers=2)])
def test_a_machine_of_an_abandoned_change_misleads_no_empty_node(tmp_path, cluster):
    with machines_in(tmp_path, 3, cluster=cluster) as m:
        back_up(m, "n1", "n2")
        change_to(m, [*NODES, "n4"], "n1")
        m.kill(*NODES, "n4")
        restore(m, "n1", "n2")
        jobs = m.completed("n1", 10)

        m.start("n4")
        assert within(60, lambda: "recovering" in why_unready(m, "n4"))
        shutil.rmtree(m.folder("n3"))
        m.start("n3")
        m.wait_ready("n3", timeout_s=30)
        assert statuses(m, "n3", jobs) == {200}
        assert voters(m, "n3") == NODES


@pytest.mark.heavy
def test_a_node_on_a_backup_is_not_removed_by_a_change_that_the_others_gave_up(tmp_path):
    with machines_in(tmp_path, 3) as m:
        back_up(m, *NODES)
        change_to(m, ["n1", "n2", "n4"], "n1")
        m.kill(*NODES, "n4")
        restore(m, "n1", "n2")
        jobs = m.completed("n1", 5)
        m.start("n4", file=m.file([*NODES, "n4"], "all"))
        assert within(60, lambda: "recovering" in why_unready(m, "n4"))

        shutil.rmtree(m.folder("n3"))
        done = m.run("restore", "--from", tmp_path / "backup-n3", "--data", m.folder("n3"))
        assert done.returncode == 0, done.stderr
        m.start("n3", file=tmp_path / "all.toml")
        m.wait_ready("n3")
        assert statuses(m, "n3", jobs) == {200}


@pytest.mark.heavy
def test_no_partition_of_an_empty_node_recovers_from_an_abandoned_machine(tmp_path):
    with machines_in(tmp_path, 3, relays=True, cluster=Cluster(workers=2)) as m:
        back_up(m, "n1", "n2")
        change_to(m, ["n3", "n4"], "n1")
        m.kill(*NODES, "n4")
        restore(m, "n1", "n2")
        jobs = m.completed("n1", 10)
        m.start("n4")
        assert within(60, lambda: "recovering" in why_unready(m, "n4"))

        # It joins on the word of n1 and n2, but its second worker hears only n4 at first.
        shutil.rmtree(m.folder("n3"))
        m.start("n3")
        assert within(60, lambda: (own := read_identity(m.folder("n3"))) and own.layout)
        m.cut(("n3", "n1"), ("n3", "n2"))
        with repeating(lambda: statuses(m, "n3", jobs)) as reads:
            time.sleep(8)
        assert not any(404 in seen for *_, seen in reads)
        m.mend()
        m.wait_ready("n3", timeout_s=30)
        assert statuses(m, "n3", jobs) == {200}
