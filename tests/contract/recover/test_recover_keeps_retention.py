"""A recovery from a log that is older than a raise of `retention_s` erases no job early."""

import time

import pytest
from msgspec.structs import replace
from support.disk_faults import flip_bit
from support.machines import machines_in
from support.recovering import back_up, recover, restore

from keelhaul.config.schema import Cluster

pytestmark = [pytest.mark.heavy, pytest.mark.idle]

SHORT = Cluster(workers=1, partitions=2, retention_s=10)
LONG = replace(SHORT, retention_s=200)


def apply_long(m):
    done = m.run("apply", "--config", m.file(["n1"], cluster=LONG), "--url", m.url("n1"))
    assert done.returncode == 0, done.stderr


def denied(m, jobs):
    return [k for k, job in jobs.items() if m.call("n1", f"/v1/jobs/{job['id']}")[0] != 200]


def damaged_log(tmp_path, backup_is_older):
    with machines_in(tmp_path, 1, cluster=SHORT) as m:
        if backup_is_older:
            back_up(m, "n1")
        apply_long(m)
        if not backup_is_older:
            back_up(m, "n1")
        jobs = m.completed("n1", 40)
        time.sleep(28)
        assert not denied(m, jobs)
        m.stop("n1")
        flip_bit(min((m.folder("n1") / "worker-0" / "log").glob("*.segment")), 30)
        printed = recover(m, "n1", tmp_path / "backup-n1", cluster=LONG)
        apply_long(m)
        time.sleep(2)
        lost = denied(m, jobs)
        assert not lost, f"{len(lost)} of 40 jobs are gone, with retention_s = 200.\n{printed}"


def only_a_backup(tmp_path, backup_is_older, filed=LONG):
    with machines_in(tmp_path, 1, cluster=SHORT) as m:
        jobs = m.completed("n1", 20)
        if backup_is_older:
            back_up(m, "n1")
        apply_long(m)
        if not backup_is_older:
            back_up(m, "n1")
        assert not denied(m, jobs)
        m.kill("n1")
        restore(m, "n1")
        recover(m, "n1", cluster=filed)
        # Steps 4 to 6: the other machines are installed, and copy the jobs.
        time.sleep(16)
        assert any("no job expires" in each for each in m.warnings("n1"))
        apply_long(m)
        lost = denied(m, jobs)
        assert not lost, f"{len(lost)} of 20 jobs are gone, with retention_s = 200"


def test_a_damaged_log_and_an_older_backup_erase_no_job(tmp_path):
    damaged_log(tmp_path, backup_is_older=True)


def test_no_job_expires_early_between_the_start_and_step_7(tmp_path):
    only_a_backup(tmp_path, backup_is_older=True)


def test_no_job_expires_early_if_the_nodes_file_missed_the_raise_too(tmp_path):
    only_a_backup(tmp_path, backup_is_older=True, filed=SHORT)


def test_control_damaged_log_with_a_backup_from_after_the_raise(tmp_path):
    damaged_log(tmp_path, backup_is_older=False)


def test_control_only_a_backup_from_after_the_raise(tmp_path):
    only_a_backup(tmp_path, backup_is_older=False)
