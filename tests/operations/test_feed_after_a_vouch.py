"""A cursor holds indexes, and a vouched disk that is behind uses the lost ones again."""

import shutil
import time

import pytest
from support.machines import machines_in


def follow(machines, cursor="", at="n1"):
    ids = []
    while True:
        status, page = machines.call(at, "/v1/ended" + f"?cursor={cursor}" * bool(cursor))
        assert status == 200, page
        ids, cursor = ids + [job["id"] for job in page["jobs"]], page["cursor"]
        if not page["more"]:
            return ids, cursor


@pytest.mark.parametrize("is_behind", [True, False])
def test_a_reader_gets_each_later_job_once(tmp_path, is_behind):
    with machines_in(tmp_path, 1) as machines:
        folder, old = machines.folder("n1"), tmp_path / "old"
        machines.completed("n1", 5, "early")
        machines.stop("n1")
        shutil.copytree(folder, old)
        machines.start("n1")
        machines.completed("n1", 20, "late")
        _, cursor = follow(machines)
        machines.stop("n1")
        if is_behind:
            shutil.rmtree(folder)
            shutil.copytree(old, folder)
        machines.start("n1", vouch=True)
        new, got = [], []
        for batch in range(3):
            new += [job["id"] for job in machines.completed("n1", 10, f"new-{batch}").values()]
            ids, cursor = follow(machines, cursor)
            got += ids
        assert sorted(got) == sorted(new)


@pytest.mark.heavy
def test_a_reader_gets_a_job_that_ended_in_the_tail_of_a_deposed_leader(tmp_path):
    with machines_in(tmp_path, 4) as m:
        m.completed("n1", 3, "early")
        early, cursor = follow(m)
        leader = m.leader()
        others = [node for node in m.founders if node != leader]
        # Both time out in entries that only the leader gets, and again under its successor.
        jobs = {m.submit(leader, open=True, timeout_s=2) for _ in range(2)}
        time.sleep(1.7)
        m.pause(*others)
        time.sleep(1.2)
        m.kill(*m.founders)
        m.start(*others)
        m.wait_ready(*others)
        page = m.call(others[0], f"/v1/ended?limit=1&wait=10&cursor={cursor}")[1]
        m.kill(*others)
        for node in others:
            shutil.rmtree(m.folder(node))
        m.start(leader, *others[1:], vouch=True)
        m.wait_ready(leader)
        for job in jobs:
            assert m.call(leader, f"/v1/jobs/{job}?wait=10")[1]["status"] == "failed"
        later, _ = follow(m, page["cursor"], at=leader)
        assert len(early) == 3
        assert {page["jobs"][0]["id"], *later} == jobs


@pytest.mark.heavy
def test_a_reader_gets_the_jobs_of_a_disk_that_is_brought_back_after_a_restore(tmp_path):
    with machines_in(tmp_path, 1) as m:
        folder, older, newer = m.folder("n1"), tmp_path / "older", tmp_path / "newer"
        m.stop("n1")
        shutil.copytree(folder, older)
        m.start("n1")
        jobs = m.completed("n1", 5, "newer")
        m.stop("n1")
        folder.rename(newer)
        older.rename(folder)
        m.start("n1", vouch=True)
        m.completed("n1", 10, "given-up")
        _, cursor = follow(m)
        m.stop("n1")
        shutil.rmtree(folder)
        newer.rename(folder)
        m.start("n1", vouch=True)
        m.wait_ready("n1")
        assert sorted(follow(m, cursor)[0]) == sorted(job["id"] for job in jobs.values())


@pytest.mark.heavy
def test_a_reader_gets_no_job_again_when_a_node_that_was_once_vouched_for_loses_its_log(tmp_path):
    with machines_in(tmp_path, 1) as m:
        m.stop("n1")
        m.start("n1", vouch=True)
        m.completed("n1", 5, "archived")
        _, cursor = follow(m)
        # Long enough for them to be archived.
        time.sleep(6)
        m.stop("n1")
        (m.folder("n1") / "worker-0" / "log" / "manifest").write_bytes(b"spoilt")
        m.start("n1", vouch=True)
        new = m.completed("n1", 3, "new")
        assert sorted(follow(m, cursor)[0]) == sorted(job["id"] for job in new.values())


@pytest.mark.xfail(strict=True, reason="the cursor has passed the job, which ended before the fork")
def test_a_reader_gets_a_deleted_job_that_a_restore_brings_back(tmp_path):
    with machines_in(tmp_path, 1) as machines:
        folder, backup = machines.folder("n1"), tmp_path / "backup"
        jobs = [job["id"] for job in machines.completed("n1", 3).values()]
        machines.run("backup", "--data", folder, "--to", backup).check_returncode()
        machines.call("n1", f"/v1/jobs/{jobs[1]}", method="DELETE")
        got, cursor = follow(machines)
        machines.kill("n1")
        shutil.rmtree(folder)
        machines.run("restore", "--from", backup, "--data", folder).check_returncode()
        machines.start("n1", vouch=True)
        machines.wait_ready("n1")
        assert set(got + follow(machines, cursor)[0]) == set(jobs)
