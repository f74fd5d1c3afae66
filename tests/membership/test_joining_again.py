"""Nodes that return with an empty folder, or an identity file that cannot be read or saved."""

import resource
import shutil
import time

import pytest
from msgspec.structs import replace
from support.machines import Machines, machines_in
from support.reconfiguring import change_to, statuses, why_unready
from support.waiting import within

from keelhaul.config.schema import Cluster, Workflow
from keelhaul.jobs.request import StepRequest
from keelhaul.membership.identity import ClusterLayout, current_layouts, read_identity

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


def test_a_machine_that_a_recovery_or_an_earlier_restore_left_out_is_not_joined():
    old = ClusterLayout(b"old", 1, ())
    new, restored = replace(old, id=b"new", former_ids=(b"old",)), replace(old, epoch=5)
    assert current_layouts([old, old, new]) == [new]
    assert current_layouts([old, restored, restored]) == [restored]
    assert current_layouts([old, restored]) == []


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
        done = m.run("repartition", "--url", m.url("n1"), "--partitions", 2)
        assert done.returncode == 0, done.stderr
        m.start("n3")
        assert m.children["n3"].wait(60) == 0
        assert "was removed" in m.log("n3")
