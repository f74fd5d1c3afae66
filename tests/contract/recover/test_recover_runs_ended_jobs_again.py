"""With an older log beside a newer archive, `recover` revives jobs that were deleted long before.

The promise: only deletions that are newer than the folders are undone.
"""

import time

import pytest
from support.disk_faults import flip_bit
from support.machines import machines_in
from support.recovering import back_up, recover

from keelhaul.config.schema import Cluster

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def story(tmp_path, retention_s):
    with machines_in(tmp_path, 1, cluster=Cluster(workers=1, retention_s=retention_s)) as m:
        erased = m.submit("n1", "Secret. Take 30 s.")
        back_up(m, "n1")
        assert m.call("n1", f"/v1/jobs/{erased}/cancel", method="POST")[0] == 200
        assert m.call("n1", f"/v1/jobs/{erased}", method="DELETE")[0] == 204
        time.sleep(22)
        m.completed("n1", 1)
        time.sleep(5)
        m.stop("n1")
        flip_bit(min((m.folder("n1") / "worker-0" / "log").glob("*.segment")), 30)
        printed = recover(m, "n1", tmp_path / "backup-n1")
        time.sleep(2)
        status, shown = m.call("n1", f"/v1/jobs/{erased}")
        assert status == 404, f"It is {shown['status']}, and of {shown['created_at']}.\n{printed}"


def test_a_deleted_job_stays_deleted_when_the_backup_is_older_than_retention(tmp_path):
    story(tmp_path, 8)


def test_control_with_a_longer_retention(tmp_path):
    story(tmp_path, 200)
