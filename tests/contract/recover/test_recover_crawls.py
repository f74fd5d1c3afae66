"""`recover` all but hangs when a `--from` folder has one file of text that is cut short.

Promise (runbook 08): "Copy each other surviving folder to that machine with `cp -a` or `rsync -a`,
even if it is damaged", and `recover` then takes "the ended jobs of all". journal/recover.md gives
7.3 s for copying 200,000 jobs from another folder.

`cp` stops at a bad sector, so such a copy has a short file. Here that holds 5,000 small jobs, a
twentieth of a full segment. A backup that is given too has every one of them intact.
"""

import os
import shutil
import subprocess
import time

import pytest
from support.job_calls import many_jobs
from support.machines import machines_in
from support.recovering import back_up, restore
from support.stored_jobs import compact_logs

pytestmark = [pytest.mark.heavy]

JOBS, PATIENCE_S = 5000, 30


def run(tmp_path, *, cut):
    with machines_in(tmp_path, 1) as m:
        m.completed("n1", 2)
        back_up(m, "n1")
        many_jobs(m, "n1", JOBS)
        time.sleep(6)
        compact_logs(m, ["n1"])
        latest, copy = tmp_path / "latest-backup", tmp_path / "copy"
        assert m.run("backup", "--data", m.folder("n1"), "--to", latest).returncode == 0
        m.kill("n1")
        shutil.move(m.folder("n1"), copy)
        if cut:
            os.truncate(min(copy.glob("worker-0/archive/segments/*.rows")), 20_480)
        # It stands for a surviving disk that had fallen behind.
        restore(m, "n1")
        words = "recover", "--data", m.folder("n1"), "--from", copy, "--from", latest
        began = time.monotonic()
        try:
            done = m.run(*words, timeout_s=PATIENCE_S)
        except subprocess.TimeoutExpired:
            done = None
        segments = len(list(m.folder("n1").glob("worker-0/archive/segments/*.rows")))
        print(f"recover took {time.monotonic() - began:.1f} s, and made {segments} segments")
        assert done is not None, (
            f"recovering {JOBS} jobs takes about a second, but had not ended after {PATIENCE_S} s. "
            f"It had made {segments} segments by then, where one is enough"
        )
        assert done.returncode == 0, done.stderr


def test_a_cut_file_in_one_folder_does_not_hold_the_recovery_up(tmp_path):
    run(tmp_path, cut=True)


def test_control_with_that_file_whole(tmp_path):
    run(tmp_path, cut=False)
