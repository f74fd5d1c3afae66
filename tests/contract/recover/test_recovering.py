"""`keelhaul recover` on real nodes: what it saves, and whom it keeps out."""

import fcntl
import os
import re
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.disk_faults import flip_bit
from support.machines import Machines, machines_in
from support.reconfiguring import change_to, reconfigure, voters, why_unready
from support.recovering import back_up, recover, restore, try_to_recover, with_its_id
from support.releases import release
from support.stored_jobs import archive_of, compact_logs, feed, place_of, statuses
from support.waiting import within

from keelhaul.config.schema import Cluster
from keelhaul.local.processes import KEELHAUL

THREE = ["n1", "n2", "n3"]
ONE, TWO_PARTITIONS = Cluster(workers=1), Cluster(workers=1, partitions=2)
# A node keeps an ended job in memory for this long.
IN_MEMORY_S = 12


def empty(m, *machines):
    for machine in machines:
        shutil.rmtree(m.folder(machine))


def ids(jobs):
    return sorted(job["id"] for job in jobs.values())


@pytest.mark.parametrize("source", ["backup", "last disk"])
def test_jobs_and_keys_outlast_it_and_old_cursors_are_refused(tmp_path, source):
    with machines_in(tmp_path, 3, cluster=TWO_PARTITIONS) as m:
        jobs, unfinished = m.completed("n2", 8), m.submit("n2", open=True)
        assert m.call("n2", f"/v1/jobs/{unfinished}?wait=10")[0] == 200
        if source == "backup":
            back_up(m, "n2")
            # The reader passes over this job, which then comes back.
            assert m.call("n1", f"/v1/jobs/{jobs['job-1']['id']}", method="DELETE")[0] == 204
        cursor = m.call("n1", "/v1/ended")[1]["cursor"]
        m.kill(*THREE)
        empty(m, "n1", "n3")
        if source == "backup":
            restore(m, "n2")
        printed = recover(m, "n2")
        assert "later jobs are lost" in printed and "deletions are undone" in printed
        assert "gap" not in printed

        file = m.file(THREE, "grown", cluster=with_its_id(TWO_PARTITIONS, printed))
        m.start("n1", "n3", file=file)
        assert reconfigure(m, file, "n2").returncode == 0
        m.wait_ready(*THREE)
        m.kill("n2")
        assert m.submit("n1", "job-1", "job-1") == jobs["job-1"]["id"]
        assert statuses(m, "n1", jobs) == statuses(m, "n3", jobs) == {200}
        assert m.call("n3", f"/v1/jobs/{unfinished}")[1]["waiting"]
        status, refusal = m.call("n1", f"/v1/ended?cursor={cursor}")
        assert status == 400 and "recovered" in refusal["detail"]
        assert sorted(feed(m, "n1")) == ids(jobs)


def test_old_machines_that_still_run_neither_join_it_nor_mislead_its_new_nodes(tmp_path):
    with machines_in(tmp_path, 3) as m:
        jobs = m.completed("n1", 3)
        back_up(m, "n1")
        given_up = m.completed("n1", 2, "given-up")
        m.kill("n1")
        restore(m, "n1")
        refused = try_to_recover(m, "n1")
        assert refused.returncode == 1 and "(n2, n3)" in refused.stderr
        printed = recover(m, "n1", force=True)
        assert within(10, lambda: any("keelhaul recover" in each for each in m.warnings("n2")))

        # It has the name and address of a member that n3 calls, and no id in its file.
        m.kill("n2")
        empty(m, "n2")
        change_to(m, ["n1", "n2"], "n1")
        assert reconfigure(m, m.file(THREE, "three"), "n1").returncode == 1
        m.start_runner("r1", m.root / "three.toml")
        m.wait_ready("n2", "r1")
        for machine in "n1", "n2", "r1":
            assert (statuses(m, machine, jobs), statuses(m, machine, given_up)) == ({200}, {404})
        assert voters(m, "n2") == ["n1", "n2"] and not m.is_ready("n3")

        m.kill("n3")
        m.start("n3", file=m.file(THREE, "named", cluster=with_its_id(ONE, printed)))
        assert m.children["n3"].wait(30) == 1 and "belongs to" in m.log("n3")


def test_it_takes_the_newest_log_and_fills_the_archive_from_every_folder(tmp_path):
    with machines_in(tmp_path, 3) as m:
        early = m.completed("n1", 3, "early")
        doomed = early.pop("early-0")
        for node in THREE:
            place_of(m, node, early["early-2"]["id"])
        m.kill("n1")
        m.wait_ready("n2", "n3")
        late = m.completed("n2", 3, "late")
        assert m.call("n2", f"/v1/jobs/{doomed['id']}", method="DELETE")[0] == 204
        compact_logs(m, ["n2", "n3"])
        # n3 must have archived all that n2's log has let go of.
        late |= m.completed("n2", 1, "last")
        place_of(m, "n3", late["last-0"]["id"])
        unfinished = m.submit("n2", open=True)
        assert m.call("n2", f"/v1/jobs/{unfinished}")[0] == 200
        m.kill("n2", "n3")
        # n1 is behind and has a bad row, n2 has only its log, and n3 only its archive.
        flip_bit(*place_of(m, "n1", early["early-1"]["id"]))
        shutil.rmtree(archive_of(m, "n2"))
        shutil.rmtree(m.folder("n3") / "worker-0" / "log")
        shutil.copytree(m.folder("n2"), m.folder("without"))

        printed = recover(m, "n1", "n2", "n3")
        assert f"log of {m.folder('n2')}" in printed and "gap" not in printed
        for job in (early | late).values():
            assert m.call("n1", f"/v1/jobs/{job['id']}") == (200, job)
        assert m.call("n1", f"/v1/jobs/{unfinished}")[0] == 200
        assert m.call("n1", f"/v1/jobs/{doomed['id']}")[0] == 404

        assert "there is a gap" in recover(m, "without", name="n2")
        assert m.call("without", f"/v1/jobs/{unfinished}")[0] == 200
        assert statuses(m, "without", early) == {404}
        assert m.call("without", "/v1/jobs")[0] == 200


@pytest.mark.parametrize("made_by", [None, pytest.param("0.5.0", marks=pytest.mark.heavy)])
def test_jobs_are_kept_after_a_backup_whose_archive_is_ahead_of_its_log(tmp_path, made_by):
    command = release(made_by) if made_by else KEELHAUL
    with Machines(tmp_path) as m, ThreadPoolExecutor() as threads:
        m.start("n1", file=m.file(["n1"]), command=command)
        m.wait_ready("n1")
        jobs = m.completed("n1", 10, "before")
        # The backup waits between its log and its archive, on the lock that guards erasing.
        lock = os.open(archive_of(m, "n1") / ("rows" if made_by else "segments"), os.O_RDONLY)
        fcntl.flock(lock, fcntl.LOCK_EX)
        backup = threads.submit(back_up, m, "n1", command=command)
        try:
            assert within(30, lambda: [*m.root.glob("backup-*/*/log/manifest")])
            jobs |= m.completed("n1", 50, "during")
            for job in jobs.values():
                place_of(m, "n1", job["id"])
            # A job's text is written before its commit, which the next batch follows.
            place_of(m, "n1", m.completed("n1", 1, "next")["next-0"]["id"])
        finally:
            os.close(lock)
        backup.result()
        m.kill("n1")
        restore(m, "n1")
        recover(m, "n1")
        jobs |= m.completed("n1", 20, "after")
        time.sleep(IN_MEMORY_S)
        assert statuses(m, "n1", jobs) == {200}


def test_a_lone_node_goes_on_from_a_damaged_log_and_runs_no_ended_job_again(tmp_path):
    with machines_in(tmp_path, 1) as m:
        ended, unfinished = (m.submit("n1", open=True) for _ in range(2))
        old = m.completed("n1", 100, "before")
        cancelled = m.call("n1", f"/v1/jobs/{ended}/cancel", {})[1]
        place_of(m, "n1", ended)
        m.stop("n1")
        segment = min(m.folder("n1").glob("worker-0/log/*.segment"))
        flip_bit(segment, segment.read_bytes().index(old["before-30"]["id"].encode()))
        m.start("n1", vouch=True)
        assert m.children["n1"].wait(30) == 1 and "keelhaul recover" in m.log("n1")
        recover(m, "n1")
        # The log has both jobs as unfinished, but the archive has the first as ended.
        assert m.call("n1", f"/v1/jobs/{ended}")[1] == cancelled
        assert m.call("n1", f"/v1/jobs/{unfinished}")[1]["status"] == "in_progress"
        assert sorted(feed(m, "n1")) == sorted([ended, *ids(old)])

        new = m.completed("n1", 20, "after")
        assert m.call("n1", f"/v1/jobs/{old['before-0']['id']}", method="DELETE")[0] == 204
        time.sleep(IN_MEMORY_S)
        assert statuses(m, "n1", new) == {200}
        assert m.call("n1", f"/v1/jobs/{old['before-0']['id']}")[0] == 404


def test_a_vouch_is_refused_on_a_restored_or_empty_folder(tmp_path):
    with machines_in(tmp_path, 1) as m:
        back_up(m, "n1")
        m.kill("n1")
        restore(m, "n1")
        m.start("n1")
        assert within(20, lambda: "keelhaul recover" in why_unready(m, "n1"))
        m.kill("n1")
        for cause in "damaged or restored", "is empty":
            m.start("n1", vouch=True)
            assert m.children["n1"].wait(30) == 1 and cause in m.log("n1")
            empty(m, "n1")


def test_a_backup_is_dated_by_its_last_entry(tmp_path):
    with machines_in(tmp_path, 3) as m:
        m.completed("n3", 1)
        m.kill("n3")
        time.sleep(2)
        jobs = m.completed("n1", 5, "later")
        made = [back_up(m, "n1"), back_up(m, "n3")]
        restored = [restore(m, "whole", "n1"), restore(m, "stale", "n3")]
        for printed in restored, made:
            whole, stale = (re.search(r"[0-9-]{10} [0-9:]{8}", each)[0] for each in printed)
            assert stale < whole

        # A backup serves as it is, and is left so.
        backup = m.root / "backup-n1"
        before = {path: path.read_bytes() for path in backup.rglob("*") if path.is_file()}
        recover(m, "stale", backup, name="n3", force=True)
        assert statuses(m, "stale", jobs) == {200}
        assert {path: path.read_bytes() for path in backup.rglob("*") if path.is_file()} == before
        # Nor does such a rehearsal cost the live cluster anything.
        assert statuses(m, "n2", jobs | m.completed("n2", 1, "live")) == {200}


@pytest.mark.heavy
def test_it_takes_folders_from_before_and_after_a_change_of_nodes_and_works_twice(tmp_path):
    with machines_in(tmp_path, 1, cluster=TWO_PARTITIONS) as m:
        jobs = m.completed("n1", 10)
        back_up(m, "n1")
        change_to(m, THREE, "n1")
        jobs |= m.completed("n2", 10, "later")
        m.kill(*THREE)
        restore(m, "n1")
        recover(m, "n1", "n2")
        jobs |= m.completed("n1", 4, "last")
        m.kill("n1")
        refused = try_to_recover(m, "n1", "n3")
        assert refused.returncode == 1 and "recovered already" in refused.stderr
        recover(m, "n1")
        assert {key: m.submit("n1", key, key) for key in jobs} == {
            key: job["id"] for key, job in jobs.items()
        }
