"""`repartition` "serves throughout", and `busy` for model servers means that "they have too much
work" (docs/api.md). So a load that a model's slots carry with ease is still served afterwards.

Jobs wait for a scarce model as the cluster grows. The other model is idle.
"""

import time
from collections import Counter

import pytest
from support.machines import machines_in

from keelhaul.config.schema import Cluster

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def job_for(model, seconds, **fields):
    return {"input": f"Take {seconds} s.", "steps": [{"models": [model]}], **fields}


def outcomes(tmp_path, first):
    """Those of 200 jobs that together need 16 of the small model's 64 slots."""
    models = {"small": {"slots": 64}, "large": {"slots": 4}}
    cluster = Cluster(workers=1, partitions=first)
    with machines_in(tmp_path, 1, models=models, cluster=cluster) as m:
        for _ in range(80):
            body = job_for("large", 20, deadline_s=3600, timeout_s=3600)
            assert m.call("n1", "/v1/jobs", body)[0] == 202
        m.repartition(4, "n1")
        time.sleep(5)
        replies = []
        for _ in range(200):
            replies.append(m.call("n1", "/v1/jobs", job_for("small", 2, deadline_s=10)))
            time.sleep(1 / 8)
        time.sleep(10)

        def outcome(status, reply):
            if status != 202:
                return reply["code"]
            job = m.call("n1", f"/v1/jobs/{reply['id']}")[1]
            return "on time" if job["status"] == "completed" and not job.get("late_s") else "late"

        return Counter(outcome(*each) for each in replies)


def test_an_idle_model_serves_its_jobs_after_a_growth(tmp_path):
    counts = outcomes(tmp_path, first=1)
    assert counts["on time"] >= 190, f"expected nearly all of 200 on time, got {dict(counts)}"


def test_control_a_cluster_that_began_with_that_many_partitions(tmp_path):
    assert outcomes(tmp_path, first=4)["on time"] >= 190
