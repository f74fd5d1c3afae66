"""One flipped bit in `identity` makes `recover` refuse a folder whose jobs are all intact.

Promise (runbook 08): give each surviving folder "even if it is damaged", and `recover` takes "each
partition's newest log among them, and the ended jobs of all". The node itself says to "restore a
backup, and see `keelhaul recover`".
"""

import shutil
from collections import Counter

from support.disk_faults import flip_bit
from support.machines import machines_in
from support.open_bugs import open_bug
from support.recovering import back_up, restore, try_to_recover


def run(tmp_path, damaged_file):
    with machines_in(tmp_path, 1) as m:
        m.completed("n1", 3, "early")
        back_up(m, "n1")
        jobs = m.completed("n1", 10, "later")
        m.stop("n1")
        last_disk = shutil.move(m.folder("n1"), tmp_path / "last-disk")
        flip_bit(last_disk / damaged_file, 20)
        restore(m, "n1")
        if (done := try_to_recover(m, "n1", last_disk)).returncode:
            done = try_to_recover(m, "n1", last_disk, force=True)
        assert done.returncode == 0, (
            "`recover` must take the 10 intact jobs that only this folder has, but even with "
            f"--force it says: {done.stderr}"
        )
        m.start("n1")
        m.wait_ready("n1")
        assert Counter(m.call("n1", f"/v1/jobs/{j['id']}")[0] for j in jobs.values()) == {200: 10}


@open_bug("L74", "`recover` must take the 10 intact jobs that only this")
def test_a_folder_with_a_damaged_identity_still_gives_its_jobs(tmp_path):
    run(tmp_path, "identity")


def test_control_with_another_small_file_damaged(tmp_path):
    run(tmp_path, "worker-0/archive/manifest")
