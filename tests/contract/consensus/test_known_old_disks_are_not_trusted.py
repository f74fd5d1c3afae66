"""docs/guarantees.md, of too many old and lost disks: "nothing is lost if a node in reach has the
later entries, or saw that disk after a later write".

Only one partition of a node saw the old disk later. Another disk is unmounted, or a worker is late.
"""

import json
import os
import shutil
import signal
import time
from contextlib import suppress
from pathlib import Path

import pytest
from support.job_calls import partition
from support.machines import machines_in
from support.reconfiguring import statuses, why_unready
from support.waiting import within

from keelhaul.config.schema import Cluster

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def snapshot(m, node):
    m.pause(node)
    shutil.copytree(m.folder(node), m.root / f"snapshot-{node}")
    m.resume(node)


def put_back(m, node):
    shutil.rmtree(m.folder(node))
    (m.root / f"snapshot-{node}").rename(m.folder(node))


def second_worker(m, node):
    first = m.children[node].pid
    with suppress(FileNotFoundError, ProcessLookupError):
        for children in Path(f"/proc/{first}/task").glob("*/children"):
            for pid in children.read_text().split():
                if "--worker" in Path(f"/proc/{pid}/cmdline").read_text():
                    return int(pid)
    return None


def jobs_missed_by(m, node, at, *, is_paused):
    time.sleep(2)
    if is_paused:
        os.kill(m.children[node].pid, signal.SIGSTOP)
    jobs = m.completed(at, 12)
    assert {partition(job["id"], 2) for job in jobs.values()} == {0, 1}
    time.sleep(2)
    m.kill(*m.founders)
    return jobs


def lost(m, jobs):
    found = {
        node: [m.call(node, f"/v1/jobs/{job['id']}")[0] for job in jobs.values()]
        for node in m.founders
    }
    return json.dumps({node: (found[node], why_unready(m, node)) for node in found})


def unmounted_beside_old(tmp_path, *, is_paused, seen=None):
    """With `seen`, n1 sees that many jobs after the snapshot, and then crashes."""
    with machines_in(tmp_path, 3, cluster=Cluster(workers=2)) as m:
        if seen is None:
            m.completed("n1", 4, "early")
        time.sleep(8)
        snapshot(m, "n3")
        if seen:
            m.completed("n1", seen, "seen")
            time.sleep(2)
            m.kill("n1")
        jobs = jobs_missed_by(m, "n1", "n2", is_paused=is_paused)
        put_back(m, "n3")
        m.folder("n2").rename(tmp_path / "unmounted")
        m.start(*m.founders)
        denied = within(15, lambda: 404 in statuses(m, "n1", jobs))
        before = lost(m, jobs)
        # Runbook 13, The disks are not mounted. This disk has every job.
        m.stop("n2")
        shutil.rmtree(m.folder("n2"))
        (tmp_path / "unmounted").rename(m.folder("n2"))
        m.start("n2")
        within(25, lambda: m.is_ready(*m.founders))
        assert not denied and statuses(m, "n1", jobs) == {200}, (
            f"jobs were denied: {before}. With n2's disk mounted: {lost(m, jobs)}"
        )


def slow_witness(tmp_path, *, late_s):
    with machines_in(tmp_path, 4, cluster=Cluster(workers=2)) as m:
        m.completed("n1", 4, "early")
        snapshot(m, "n2"), snapshot(m, "n3")
        jobs = jobs_missed_by(m, "n4", "n1", is_paused=True)
        put_back(m, "n2"), put_back(m, "n3")
        m.start("n2", "n3", "n4")
        worker = within(30, lambda: second_worker(m, "n4"))
        os.kill(worker, signal.SIGSTOP)
        time.sleep(late_s)
        os.kill(worker, signal.SIGCONT)
        denied = within(12, lambda: 404 in statuses(m, "n2", jobs))
        m.start("n1")
        within(20, lambda: m.is_ready(*m.founders))
        assert not denied and statuses(m, "n2", jobs) == {200}, lost(m, jobs)


def hung_worker_of_six(tmp_path, *, is_empty):
    with machines_in(tmp_path, 6, cluster=Cluster(workers=2)) as m:
        jobs, sound = m.completed("n1", 12), m.founders[:4]
        m.kill(*m.founders)
        m.folder("n6").rename(tmp_path / "lost")
        m.start("n5")
        os.kill(within(30, lambda: second_worker(m, "n5")), signal.SIGSTOP)
        m.start(*sound, *["n6"] * is_empty)
        assert within(60, lambda: m.is_ready(*sound)), [why_unready(m, node) for node in sound]
        assert statuses(m, "n1", jobs) == {200}


def test_a_disk_known_to_be_old_does_not_fill_an_empty_one(tmp_path):
    unmounted_beside_old(tmp_path, is_paused=True)


def test_so_too_with_no_pause_if_the_later_writes_were_in_one_partition(tmp_path):
    unmounted_beside_old(tmp_path, is_paused=False, seen=1)


def test_so_too_if_the_witness_was_idle_from_the_one_later_write_until_it_crashed(tmp_path):
    with machines_in(tmp_path, 3, cluster=Cluster(workers=1, partitions=1)) as m:
        (early,) = m.completed("n1", 1, "early").values()
        time.sleep(8)
        unmounted = m.leader()
        witness, old = (node for node in m.founders if node != unmounted)
        snapshot(m, old)
        assert m.call(unmounted, f"/v1/jobs/{early['id']}", method="DELETE")[0] == 204
        time.sleep(2)
        m.kill(witness)
        jobs = m.completed(unmounted, 2)
        m.kill(*m.founders)
        put_back(m, old)
        m.folder(unmounted).rename(tmp_path / "unmounted")
        m.start(*m.founders)
        assert not within(10, lambda: 404 in statuses(m, witness, jobs)), lost(m, jobs)
        m.stop(unmounted)
        shutil.rmtree(m.folder(unmounted))
        (tmp_path / "unmounted").rename(m.folder(unmounted))
        m.start(unmounted)
        m.wait_ready(*m.founders)
        assert statuses(m, witness, jobs) == {200}


@pytest.mark.control
def test_control_the_later_writes_were_in_both(tmp_path):
    unmounted_beside_old(tmp_path, is_paused=False, seen=12)


def test_the_worker_that_saw_the_disks_starts_10_s_late(tmp_path):
    slow_witness(tmp_path, late_s=10)


@pytest.mark.parametrize("is_empty", [False, True], ids=["away", "empty"])
def test_four_sound_nodes_go_on_beside_a_hung_worker_and_a_missing_log(tmp_path, is_empty):
    hung_worker_of_six(tmp_path, is_empty=is_empty)


@pytest.mark.control
def test_control_no_worker_is_paused(tmp_path):
    unmounted_beside_old(tmp_path, is_paused=False)


@pytest.mark.control
def test_control_that_worker_starts_on_time(tmp_path):
    slow_witness(tmp_path, late_s=0)
