"""docs/bucket.md: "Clients see no difference, except that reading an old job is slower".
docs/results.md: the feed gives every job that is still kept, in pages of at most 1,000.

The bucket is sound, and answers each request after 0.15 s.
"""

from concurrent.futures import ThreadPoolExecutor

import pytest
from support.faulty_bucket import NEEDS_WEED, ids_of, only_in_the_bucket, proxied_seaweed
from support.machines import machines_in
from support.stored_jobs import patiently

from keelhaul.config.schema import Cluster

pytestmark = [pytest.mark.heavy, pytest.mark.idle, NEEDS_WEED]
CLUSTER = Cluster(workers=1, partitions=1, retention_s=3600)


def read_a_page(tmp_path, *, labels):
    with proxied_seaweed(tmp_path) as proxy, machines_in(tmp_path, 1, cluster=CLUSTER) as m:

        def run(_):
            path = f"/v1/jobs/{m.submit('n1')}"
            assert patiently(m, "n1", f"{path}?wait=10")[0] == 200
            if labels:
                assert patiently(m, "n1", f"{path}/feedback", {"correct": True})[0] == 204

        with ThreadPoolExecutor(16) as threads:
            list(threads.map(run, range(1100)))
        last = ids_of(m.completed("n1", 1))
        # Only now, so that they are in one upload, as five minutes' jobs would be.
        m.file(["n1"], archive=proxy.settings())
        m.reload("n1")
        only_in_the_bucket(m, ["n1"], last)
        proxy.latency_s = 0.15

        status, page = patiently(m, "n1", "/v1/ended?limit=1000", seconds=25)
        assert status == 200, f"Expected a page, however short. Tries for 25 s got {page['detail']}"


def test_the_feed_gets_past_labelled_jobs_in_the_bucket(tmp_path):
    read_a_page(tmp_path, labels=True)


def test_control_the_jobs_have_no_label(tmp_path):
    read_a_page(tmp_path, labels=False)
