"""docs/bucket.md: "To do without the bucket, set `local_s = inf`, and remove the section after
`retention_s`." "A deleted job is overwritten in the bucket within about 20 s", and "an expired job
goes with its upload".

With `local_s = inf` a leader uploads every five minutes, and when it starts. The restart here only
spares that wait. Set WAIT_FOR_THE_TIMER=1 to do without it.
"""

import math
import os
import time
from contextlib import nullcontext

import pytest
from msgspec.structs import replace
from support.faulty_bucket import NEEDS_WEED, alerts, ids_of, objects, only_in_the_bucket
from support.machines import machines_in
from support.waiting import repeating

from keelhaul.config.schema import Cluster
from keelhaul.storage.bucket.client import Bucket
from keelhaul_chaos.seaweed import running_seaweed

pytestmark = [pytest.mark.heavy, pytest.mark.idle, NEEDS_WEED, pytest.mark.timeout(600)]
WAITS = bool(os.environ.get("WAIT_FOR_THE_TIMER"))
# The second allows for a late expiry, and for the removal of what has expired.
RETENTION_S, SPARE_S = (240, 80) if WAITS else (20, 25)


def leave(tmp_path, *, has_new_jobs):
    with running_seaweed(tmp_path / "seaweed") as seaweed:
        bucket = Bucket.of(settings := seaweed.settings())
        cluster = Cluster(workers=1, retention_s=RETENTION_S)
        with machines_in(tmp_path, 1, cluster=cluster, archive=settings) as m:
            only_in_the_bucket(m, ["n1"], ids_of(m.completed("n1", 3)))
            m.file(["n1"], archive=replace(settings, local_s=math.inf))
            m.reload("n1")
            with repeating(lambda: m.submit("n1"), pause_s=1) if has_new_jobs else nullcontext():
                time.sleep(RETENTION_S + SPARE_S)
            if not WAITS:
                m.stop("n1")
                m.start("n1")
                m.wait_ready("n1")
                time.sleep(8)

            m.file(["n1"], archive=None)
            m.reload("n1")
            time.sleep(2)
            raised, left = alerts(m, "n1"), objects(bucket)
            assert not (raised or left), (
                "Expected the cluster to be rid of the bucket. It has left "
                f"{len(left)} objects there that nothing can erase or remove, and says {raised}"
            )


def test_the_manuals_way_to_leave_the_bucket_leaves_no_job_there(tmp_path):
    leave(tmp_path, has_new_jobs=True)


def test_control_no_job_ends_meanwhile(tmp_path):
    leave(tmp_path, has_new_jobs=False)
