"""After a growth, no job gets `busy` or is late beside idle slots (P106, api.md on `busy`).

Earlier jobs wait for `large`. They never use `small`, so they must not keep its slots from others.
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.job_calls import partition
from support.machines import machines_in
from support.model_servers import Gauge

from keelhaul.config.schema import Cluster

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def job_for(model, seconds, **fields):
    return {"input": f"Take {seconds} s.", "steps": [{"models": [model]}], **fields}


def outcomes(tmp_path, first, *, rate=24):
    """Jobs of 2 s, which at 24 a second need 48 of the small model's 64 slots."""
    pool = {"small": ([Gauge()], {"slots": 64}), "large": (1, {"slots": 4})}
    with machines_in(tmp_path, 1, pool=pool, cluster=Cluster(workers=1, partitions=first)) as m:
        for _ in range(80):
            body = job_for("large", 20, deadline_s=3600, timeout_s=3600)
            assert m.call("n1", "/v1/jobs", body)[0] == 202
        m.repartition(2, "n1")
        time.sleep(8)
        began, sent = time.monotonic(), []
        with ThreadPoolExecutor(16) as threads:
            for n in range(40 * rate):
                time.sleep(max(began + n / rate - time.monotonic(), 0))
                body = job_for("small", 2, deadline_s=10)
                sent.append(threads.submit(m.call, "n1", "/v1/jobs", body))
        time.sleep(15)

        def outcome(status, reply):
            if status != 202:
                return reply["code"]
            job = m.call("n1", f"/v1/jobs/{reply['id']}")[1]
            if job["status"] == "completed" and not job.get("late_s"):
                return "on time"
            return f"late in partition {partition(job['id'], 2)}"

        counts = Counter(outcome(*each.result()) for each in sent)
        assert counts["on time"] >= 0.97 * len(sent), dict(counts)


def test_a_model_at_three_quarters_of_its_slots_serves_after_a_growth(tmp_path):
    outcomes(tmp_path, first=1)


def test_control_began_with_two_partitions(tmp_path):
    outcomes(tmp_path, first=2)
