"""docs/guarantees.md: while the bucket is out of reach, older jobs "answer 503, and all others go
on". docs/bucket.md: new jobs "work as usual", and tags get 503 only "once they need an older job".
Cancelling a tag acts only on unfinished jobs, none of which is in the bucket.
"""

import pytest
from support.faulty_bucket import NEEDS_WEED, ids_of, only_in_the_bucket
from support.machines import machines_in
from support.stored_jobs import patiently

from keelhaul.config.schema import Cluster
from keelhaul_chaos.seaweed import running_seaweed

pytestmark = [pytest.mark.heavy, pytest.mark.idle, NEEDS_WEED]


def cancel_in_an_outage(tmp_path, partitions):
    cluster = Cluster(workers=1, partitions=partitions, retention_s=3600)
    with (
        running_seaweed(tmp_path / "seaweed") as seaweed,
        machines_in(tmp_path, 1, cluster=cluster, archive=seaweed.settings()) as m,
    ):
        old = m.completed("n1", 16, "old", tags=["user-17"])
        only_in_the_bucket(m, ["n1"], ids_of(old))
        # A node keeps an upload's index in memory for a minute. The restart spares that wait.
        m.stop("n1")
        seaweed.gateway.kill()
        m.start("n1")
        m.wait_ready("n1")

        running = m.submit("n1", "Take 120 s.", tags=["user-17"])
        path = "/v1/tags/user-17/cancel"
        status, reply = patiently(m, "n1", path, method="POST", seconds=30)
        if status == 428:
            bound = f"{path}?through={reply['through']}"
            status, reply = patiently(m, "n1", bound, method="POST", seconds=30)
        job = m.call("n1", f"/v1/jobs/{running}")[1]
        assert (status, job["status"]) == (200, "failed"), (
            f"Expected the running job to be cancelled. After 30 s of tries it is {job['status']}, "
            f"and the call gives {status} {reply}"
        )


def test_a_tags_running_jobs_can_be_cancelled_while_the_bucket_is_down(tmp_path):
    cancel_in_an_outage(tmp_path, partitions=4)


def test_control_one_partition(tmp_path):
    cancel_in_an_outage(tmp_path, partitions=1)
