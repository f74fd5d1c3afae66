"""docs/guarantees.md: the feed gives each ended job that is still kept, and a job past retention
answers 404. docs/bucket.md: a recovery does not bring back what the old cluster let expire.

A recovered cluster has yet to run `adopt-bucket`. Its own jobs expire after a backup, from which it
is then recovered again.
"""

import shutil
import time

import pytest
from msgspec.structs import replace
from support.faulty_bucket import NEEDS_WEED, alerts, ids_of, objects, only_in_the_bucket
from support.machines import machines_in
from support.recovering import back_up, recover, restore
from support.stored_jobs import patiently
from support.waiting import within

from keelhaul.config.schema import Cluster
from keelhaul.storage.bucket.client import Bucket
from keelhaul_chaos.seaweed import running_seaweed

pytestmark = [pytest.mark.heavy, pytest.mark.idle, NEEDS_WEED]
CLUSTER = Cluster(workers=1, retention_s=3600)


def recover_twice(tmp_path, *, adopts_between):
    with running_seaweed(tmp_path / "seaweed") as seaweed:
        bucket = Bucket.of(settings := seaweed.settings())
        with machines_in(tmp_path, 1, cluster=CLUSTER, archive=settings) as m:

            def recover_from_the_backup(adopts):
                m.kill("n1")
                restore(m, "n1")
                shutil.rmtree(tmp_path / "backup-n1")
                recover(m, "n1")
                assert not adopts or m.run("adopt-bucket", "--url", m.url("n1")).returncode == 0

            only_in_the_bucket(m, ["n1"], ids_of(m.completed("n1", 1, "first")))
            back_up(m, "n1")
            recover_from_the_backup(adopts_between)
            inherited = set() if adopts_between else objects(bucket).keys()
            only_in_the_bucket(m, ["n1"], second := ids_of(m.completed("n1", 1, "second")))
            back_up(m, "n1")
            brief = m.file(["n1"], "brief", cluster=replace(CLUSTER, retention_s=1))
            m.shorten_retention("n1", brief)
            assert within(60, lambda: objects(bucket).keys() <= inherited)
            recover_from_the_backup(True)
            time.sleep(6)

            paths = "/v1/jobs", f"/v1/jobs/{second[0]}"
            found = [patiently(m, "n1", path, seconds=8)[0] for path in paths]
            assert found == [200, 404], (
                f"Expected a list, and 404 for the expired job. Got {found} and {alerts(m, 'n1')}"
            )


def test_a_second_recovery_tells_expired_uploads_from_lost_ones(tmp_path):
    recover_twice(tmp_path, adopts_between=False)


def test_control_the_first_recovery_adopts(tmp_path):
    recover_twice(tmp_path, adopts_between=True)
