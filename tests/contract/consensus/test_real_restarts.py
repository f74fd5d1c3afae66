"""Real nodes that stop, crash and come back: who may go on, and what their clocks and files do."""

import resource
import shutil
import time

import pytest
from support.machines import machines_in
from support.reconfiguring import statuses
from support.waiting import within

from keelhaul.config.schema import Cluster

# Longer than a connection may be silent, so that a paused node acts on nothing sent meanwhile.
SILENT_S = 4.5


@pytest.mark.heavy
def test_a_copy_from_a_stop_with_one_witness_of_five_loses_no_job(tmp_path):
    with machines_in(tmp_path, 5) as m:
        m.submit("n1")
        m.pause("n3", "n4", "n5")
        time.sleep(SILENT_S)
        assert m.stop("n1") == [0]
        shutil.copytree(m.folder("n1"), tmp_path / "copy")

        # It runs again without its witness. Then n1, n3 and n4 save a job.
        m.pause("n2")
        m.resume("n3", "n4", "n5")
        m.start("n1")
        m.wait_ready("n1", "n3", "n4", "n5")
        m.pause("n5")
        jobs = m.completed("n1", 1)
        time.sleep(SILENT_S)

        m.pause("n3", "n4")
        m.kill("n1")
        shutil.rmtree(m.folder("n1"))
        shutil.copytree(tmp_path / "copy", m.folder("n1"))
        # One start more than the lost run had, so that random bits do not decide the outcome.
        for _ in range(2):
            m.kill("n1")
            m.start("n1")
            time.sleep(3)
        m.resume("n2")
        time.sleep(3)
        m.resume("n5")
        assert not within(10, lambda: m.is_ready("n1"))
        assert statuses(m, "n2", jobs) != {404}
        m.resume("n3", "n4")
        m.wait_ready(*m.founders)
        assert statuses(m, "n2", jobs) == {200}


def test_a_planned_restart_needs_no_write_of_a_witness(tmp_path):
    with machines_in(tmp_path, 3) as m:
        resource.prlimit(m.children["n3"].pid, resource.RLIMIT_FSIZE, (0, 0))
        m.submit("n1")
        assert within(30, lambda: any("n3" in warning for warning in m.warnings("n1")))
        jobs = m.completed("n1", 1)
        assert m.stop("n2") == [0]
        m.start("n2")
        m.wait_ready("n2", timeout_s=20)
        assert m.alive("n3")
        assert within(10, lambda: statuses(m, "n1", jobs) == {200})


def test_two_of_three_serve_again_after_a_crash_while_the_third_is_stopped(tmp_path):
    with machines_in(tmp_path, 3) as m:
        assert m.stop("n3") == [0]
        jobs = m.completed("n1", 1)
        m.kill("n2")
        m.start("n2")
        m.wait_ready("n2", timeout_s=20)
        assert within(10, lambda: statuses(m, "n1", jobs) == {200})


def retaining(m, retention_s, title="keelhaul"):
    return m.file(
        m.founders, title, cluster=Cluster(workers=1, partitions=3, retention_s=retention_s)
    )


def test_no_nodes_file_shortens_the_retention_but_apply_does(tmp_path):
    with machines_in(tmp_path, 3, cluster=Cluster(workers=1, partitions=3)) as m:
        jobs = m.completed("n1", 30)
        assert m.stop("n3") == [0]
        m.start("n3", file=retaining(m, 2, "stale"))
        retaining(m, 2)
        m.reload("n1", "n2")
        assert within(30, lambda: m.loads("n1")["n3"].get("shards_led"))
        assert not within(12, lambda: 404 in statuses(m, "n1", jobs))

        m.kill("n2")
        m.shorten_retention("n1", retaining(m, 2))
        assert within(15, lambda: statuses(m, "n1", jobs) == {404})


def test_a_lowered_retention_applies_at_once(tmp_path):
    with machines_in(tmp_path, 1, cluster=Cluster(workers=1, partitions=3)) as m:
        m.completed("n1", 20, "earlier")
        m.shorten_retention("n1", retaining(m, 2))
        jobs = m.completed("n1", 20)
        assert within(15, lambda: statuses(m, "n1", jobs) == {404})


def test_a_job_can_still_be_read_after_an_outage_that_outlasts_its_retention(tmp_path):
    with machines_in(tmp_path, 1, cluster=Cluster(workers=1, retention_s=10)) as m:
        jobs = m.completed("n1", 1)
        # So that the job is not the last before the outage, which is kept for another reason.
        time.sleep(3)
        m.kill("n1")
        time.sleep(12)
        m.start("n1")
        m.wait_ready("n1")
        assert not within(4, lambda: statuses(m, "n1", jobs) != {200})
        assert within(20, lambda: statuses(m, "n1", jobs) == {404})
