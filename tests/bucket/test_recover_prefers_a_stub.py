"""Runbook 08: `recover` takes "each partition's newest log among them, and the ended jobs of all".
docs/bucket.md: a recovery does not bring back what the old cluster erased or let expire in the
bucket, "unless the backup still had it on disk".

Retention is shortened by mistake. The operator recovers from the last two backups: the newer has a
stub for the jobs, and the older has their text.
"""

import shutil

import pytest
from msgspec.structs import replace
from support.faulty_bucket import NEEDS_WEED, ids_of, objects, only_in_the_bucket
from support.machines import machines_in
from support.recovering import back_up, recover, restore
from support.stored_jobs import files_holding, place_of, statuses
from support.waiting import within

from keelhaul.config.schema import Cluster
from keelhaul.storage.bucket.client import Bucket
from keelhaul_chaos.seaweed import running_seaweed

pytestmark = [pytest.mark.heavy, pytest.mark.idle, NEEDS_WEED]
CLUSTER = Cluster(workers=1, retention_s=3600)


def recover_from_both(tmp_path, restored, other):
    with running_seaweed(tmp_path / "seaweed") as seaweed:
        bucket = Bucket.of(settings := seaweed.settings(local_s=20))
        with machines_in(tmp_path, 1, cluster=CLUSTER, archive=settings) as m:
            jobs = m.completed("n1", 5)
            place_of(m, "n1", last := ids_of(jobs)[-1])
            back_up(m, "n1")
            shutil.move(tmp_path / "backup-n1", tmp_path / "backup-older")
            assert files_holding(tmp_path / "backup-older", last)
            only_in_the_bucket(m, ["n1"], ids_of(jobs))
            back_up(m, "n1")
            shutil.move(tmp_path / "backup-n1", tmp_path / "backup-newer")
            brief = m.file(["n1"], "brief", cluster=replace(CLUSTER, retention_s=1))
            m.shorten_retention("n1", brief)
            assert within(60, lambda: not objects(bucket))
            m.kill("n1")

            restore(m, "n1", restored)
            printed = recover(m, "n1", tmp_path / f"backup-{other}")
            found = statuses(m, "n1", jobs)
            assert found == {200}, (
                f"One of the backups has the five jobs, so expected 200. They answer {found}. "
                f"recover printed: {printed}"
            )


def test_recover_takes_the_text_that_another_backup_has(tmp_path):
    recover_from_both(tmp_path, "newer", "older")


def test_control_the_same_backups_the_other_way_round(tmp_path):
    recover_from_both(tmp_path, "older", "newer")
