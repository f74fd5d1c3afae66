"""`recover` gives up jobs that its own disk has damaged, for a passing read error of the backup.

The promise: it takes the ended jobs of all folders, and gives up none behind a read error without
`--force`.
"""

import os
import subprocess

import pytest
from support.disk_faults import WornDisk, overwrite
from support.machines import machines_in
from support.reconfiguring import statuses
from support.recovering import back_up, recover

from keelhaul.local.processes import KEELHAUL

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def damaged_text(tmp_path, *, backup_fails_once):
    with machines_in(tmp_path, 1) as m:
        jobs = m.completed("n1", 20)
        # This only seals the segment and trims the log, without a wait of five minutes.
        m.stop("n1"), recover(m, "n1")
        back_up(m, "n1")
        m.kill("n1")
        text = max(m.folder("n1").rglob("*.rows"), key=lambda path: path.stat().st_size)
        overwrite(text, 100, b"\xff" * 4096)
        backup, first = tmp_path / "backup-n1", None
        if backup_fails_once:
            disk = WornDisk(tmp_path)
            disk.fail_reads(*backup.rglob("*.rows"))
            words = [*KEELHAUL, "recover", "--data", m.folder("n1"), "--from", backup]
            first = subprocess.run(words, env=os.environ | disk.env, capture_output=True, text=True)
            disk.recover()
        recover(m, "n1", backup)
        lost = [key for key, job in jobs.items() if statuses(m, "n1", {key: job}) != {200}]
        assert not lost, f"{len(lost)} of 20 are unreadable. The first run: {first.stdout}"


def test_a_passing_read_error_of_the_backup_loses_no_job(tmp_path):
    damaged_text(tmp_path, backup_fails_once=True)


def test_control_the_backup_reads(tmp_path):
    damaged_text(tmp_path, backup_fails_once=False)
