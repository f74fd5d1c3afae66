"""docs/bucket.md: "Clients see no difference, except that reading an old job is slower".
docs/guarantees.md: "A connected majority serves every request". docs/results.md: a tag's jobs can
be listed and erased, by repeating the call until it is done.

A batch of background jobs is submitted at once, and ends bit by bit beside other jobs. With
`local_s = 0` that spreads it over about 130 uploads a partition in five minutes, as the default
settings do in eleven hours. The bucket is sound, and answers each request after 0.1 s. With a batch
half as long, a repeated try got through, so this test cannot be much shorter.
"""

import time

import pytest
from support.faulty_bucket import NEEDS_WEED, count_uploads, only_in_the_bucket, proxied_seaweed
from support.machines import machines_in
from support.stored_jobs import patiently

from keelhaul.config.schema import Cluster

pytestmark = [pytest.mark.heavy, pytest.mark.idle, NEEDS_WEED, pytest.mark.timeout(600)]
CLUSTER = Cluster(workers=1, partitions=2, retention_s=3600)
MODELS = {"only": {"slots": 8, "context_tokens": 100_000}}
LATENCY_S = 0.1


@pytest.fixture(scope="module")
def filled(tmp_path_factory):
    """The tags `batch` and `steady` have jobs in the same uploads. The second's came one by one."""
    folder = tmp_path_factory.mktemp("batch")
    with proxied_seaweed(folder) as proxy:
        settings = proxy.settings()
        with machines_in(folder, 1, cluster=CLUSTER, archive=settings, models=MODELS) as m:
            for _ in range(500):
                last = m.submit("n1", "Take 2 s.", tags=["batch"], priority="background")
            while m.call("n1", f"/v1/jobs/{last}")[1].get("status") != "completed":
                m.submit("n1", tags=["steady"])
                # A deletion has the archive written at once, so that uploads come more often.
                other = m.submit("n1")
                m.call("n1", f"/v1/jobs/{other}?wait=5")
                m.call("n1", f"/v1/jobs/{other}", method="DELETE")
                time.sleep(0.1)
            only_in_the_bucket(m, ["n1"], [last])
            proxy.latency_s = LATENCY_S
            yield m, count_uploads(proxy.bucket(settings))


def list_and_erase(filled, tag):
    (m, uploads), replies = filled, []
    listed, page = patiently(m, "n1", f"/v1/jobs?tag={tag}", seconds=10)
    path, until = m.bounded("n1", f"/v1/tags/{tag}"), time.monotonic() + 20
    while time.monotonic() < until and not any(reply.get("jobs") for _, reply in replies):
        replies.append(m.call("n1", path, method="DELETE"))
    erased = sum(reply.get("jobs", 0) for _, reply in replies)
    assert listed == 200 and erased, (
        f"Expected a list of the tag, and its erasure to get on. With {uploads} uploads, the list "
        f"gives {listed} ({page.get('detail')}). The erasing calls gave "
        f"{[status for status, _ in replies]}, and erased {erased} jobs."
    )


def test_control_jobs_that_were_submitted_one_by_one(filled):
    list_and_erase(filled, "steady")


def test_a_batch_that_ended_over_many_uploads_can_be_listed_and_erased(filled):
    list_and_erase(filled, "batch")
