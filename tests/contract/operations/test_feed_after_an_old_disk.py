"""A cursor holds indexes, and a lone node on an old disk uses the lost ones again."""

import shutil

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
        early = [job["id"] for job in machines.completed("n1", 5, "early").values()]
        machines.stop("n1")
        shutil.copytree(folder, old)
        machines.start("n1")
        machines.completed("n1", 20, "late")
        _, cursor = follow(machines)
        machines.stop("n1")
        if is_behind:
            shutil.rmtree(folder)
            shutil.copytree(old, folder)
        machines.start("n1")
        new, got = [], []
        for batch in range(3):
            new += [job["id"] for job in machines.completed("n1", 10, f"new-{batch}").values()]
            ids, cursor = follow(machines, cursor)
            got += ids
        # The old disk never had the cursor's term, so nothing says where the two histories part.
        assert sorted(got) == sorted(new + early * is_behind)


@pytest.mark.heavy
def test_a_reader_gets_the_jobs_of_a_disk_that_is_brought_back_after_an_older_one(tmp_path):
    with machines_in(tmp_path, 1) as m:
        folder, older, newer = m.folder("n1"), tmp_path / "older", tmp_path / "newer"
        m.stop("n1")
        shutil.copytree(folder, older)
        m.start("n1")
        jobs = m.completed("n1", 5, "newer")
        m.stop("n1")
        folder.rename(newer)
        older.rename(folder)
        m.start("n1")
        m.completed("n1", 10, "given-up")
        _, cursor = follow(m)
        m.stop("n1")
        shutil.rmtree(folder)
        newer.rename(folder)
        m.start("n1")
        m.wait_ready("n1")
        assert sorted(follow(m, cursor)[0]) == sorted(job["id"] for job in jobs.values())
