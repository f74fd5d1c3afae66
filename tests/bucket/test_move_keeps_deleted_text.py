"""docs/bucket.md: "A deleted job is overwritten in the bucket within about 20 s". Its steps for
moving the bucket ask only that no job be deleted "during the move".
"""

import os
import time

import pytest
from support.faulty_bucket import NEEDS_WEED, alerts, objects, only_in_the_bucket
from support.machines import machines_in
from support.stored_jobs import patiently
from support.waiting import within

from keelhaul.config.schema import Cluster
from keelhaul.storage.bucket.client import Bucket
from keelhaul_chaos.seaweed import running_seaweed

pytestmark = [pytest.mark.heavy, pytest.mark.idle, NEEDS_WEED]
CLUSTER = Cluster(workers=1, retention_s=3600)


def copy_what_is_new(source, target):
    for name in sorted({*source.names("")} - {*target.names("")}):
        target.create(name, source.get(name)[0])


def is_erased(bucket):
    parts = [each for name, each in objects(bucket).items() if "index" not in name]
    return sum(len(each) - each.count(0) for each in parts) < 20_000


def delete_and_then_move(tmp_path, *, waits):
    with running_seaweed(tmp_path / "seaweed") as seaweed:
        before, after = seaweed.settings(), seaweed.settings()
        old, new = Bucket.of(before), Bucket.of(after)
        with machines_in(tmp_path, 1, cluster=CLUSTER, archive=before) as m:
            job = m.submit("n1", os.urandom(30_000).hex())
            only_in_the_bucket(m, ["n1"], [job])
            assert patiently(m, "n1", f"/v1/jobs/{job}", method="DELETE")[0] == 204
            assert not waits or within(30, lambda: is_erased(old))
            time.sleep(2)

            copy_what_is_new(old, new)
            # A real copy takes far longer than this.
            time.sleep(15)
            m.file(["n1"], archive=after)
            m.reload("n1")
            copy_what_is_new(old, new)
            assert within(30, lambda: is_erased(new)), (
                "Expected the 30 KB of a job that was deleted before the move to be overwritten. "
                f"The new bucket still has them. Alerts: {alerts(m, 'n1')}"
            )


def test_a_job_deleted_just_before_a_move_is_erased_from_the_new_bucket(tmp_path):
    delete_and_then_move(tmp_path, waits=False)


def test_control_the_move_begins_after_the_erasure(tmp_path):
    delete_and_then_move(tmp_path, waits=True)
