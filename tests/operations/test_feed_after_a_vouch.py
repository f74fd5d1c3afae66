"""A cursor holds indexes, and a vouched disk that is behind uses the lost ones again."""

import shutil

import pytest
from support.machines import machines_in


def follow(machines, cursor=""):
    ids = []
    while True:
        status, page = machines.call("n1", "/v1/ended" + f"?cursor={cursor}" * bool(cursor))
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
