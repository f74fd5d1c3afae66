"""docs/bucket.md, "If it loses objects": only the jobs of an incomplete upload answer 503, "as do
the lists, tag calls and pages of the feed that reach them". docs/architecture.md: an error that a
request raises fails only that request. The reply "short of CPU" is for a node that is.
"""

import time
from collections import Counter

import pytest
from support.faulty_bucket import NEEDS_WEED, ids_of, objects, only_in_the_bucket, overwrite
from support.machines import machines_in
from support.waiting import repeating

from keelhaul.config.schema import Cluster
from keelhaul.storage.bucket.client import Bucket
from keelhaul_chaos.seaweed import running_seaweed

pytestmark = [pytest.mark.heavy, pytest.mark.idle, NEEDS_WEED]
CLUSTER = Cluster(workers=1, retention_s=3600)


def read_beside_a_bad_part(tmp_path, spoil):
    with running_seaweed(tmp_path / "seaweed") as seaweed:
        bucket = Bucket.of(settings := seaweed.settings())
        with machines_in(tmp_path, 1, cluster=CLUSTER, archive=settings) as m:
            only_in_the_bucket(m, ["n1"], ids_of(m.completed("n1", 20, "spoiled")))
            parts = {name: each for name, each in objects(bucket).items() if "index" not in name}
            sound = ids_of(m.completed("n1", 1, "sound"))
            only_in_the_bucket(m, ["n1"], sound)
            for name, content in parts.items():
                spoil(bucket, name, content)

            with (
                repeating(lambda: m.call("n1", "/v1/ended"), pause_s=0.2) as pages,
                repeating(lambda: m.call("n1", f"/v1/jobs/{sound[0]}"), pause_s=0.5) as reads,
            ):
                time.sleep(25)
            statuses = Counter(status for *_, (status, _) in reads)
            deaths = m.log("n1").count("Exception in thread")
            assert set(statuses) == {200} and not deaths, (
                f"Expected 200 for each read of a job in a sound upload, and got {statuses}. "
                f"{deaths} threads died. The feed said: {pages[-1][2][1].get('detail')}"
            )


def test_a_part_that_was_cut_short_fails_only_the_reads_that_reach_it(tmp_path):
    def cut(bucket, name, content):
        overwrite(bucket, name, content[: len(content) // 2])

    read_beside_a_bad_part(tmp_path, cut)


def test_control_the_part_is_gone_altogether(tmp_path):
    read_beside_a_bad_part(tmp_path, lambda bucket, name, _: bucket.delete([name]))
