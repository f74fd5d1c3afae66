"""After a runner joins, the slots that the old executor keeps for its graphs must not be missed.

Runbook 11 adds a runner while the cluster serves. P60: slot time follows tenants' weights.
P62: background steps yield their slots to normal jobs.
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.machines import job, machines_in
from support.model_servers import Gauge

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def wide(seconds, items):
    return [
        {"for_each": {"items": list(range(items))}, "prompt": f"Take {seconds} s. {{{{item}}}}"}
    ]


def outcomes(folder, batches, *, slots, rate, adds_runner):
    """Another tenant's jobs of 2 s, with a deadline of 10 s, for 40 s."""
    with machines_in(folder, 3, pool={"only": ([Gauge()], {"slots": slots})}) as m:
        for batch in batches:
            m.submit("n1", tenant="batch", **batch)
        time.sleep(2)
        if adds_runner:
            m.start_runner("r1")
            m.wait_ready("r1")
        time.sleep(8)
        began, sent = time.monotonic(), []
        with ThreadPoolExecutor(16) as threads:
            for n in range(int(40 * rate)):
                time.sleep(max(began + n / rate - time.monotonic(), 0))
                body = job("Take 2 s.", deadline_s=10, tenant="small")
                sent.append(threads.submit(m.call, "n1", "/v1/jobs", body))
        time.sleep(12)

        def outcome(status, reply):
            if status != 202:
                return reply["code"]
            ended = m.call("n1", f"/v1/jobs/{reply['id']}")[1]
            return (
                "on time" if ended["status"] == "completed" and not ended.get("late_s") else "late"
            )

        counts = Counter(outcome(*each.result()) for each in sent)
        assert counts["on time"] >= 0.9 * len(sent), dict(counts)


NORMAL = [{"steps": wide(3, 250), "deadline_s": 3000, "timeout_s": 3000}] * 2
BACKGROUND = [{"steps": wide(3, 250), "priority": "background"}] * 2


def test_a_tenant_keeps_its_share_beside_a_wide_job(tmp_path):
    outcomes(tmp_path, NORMAL, slots=16, rate=2, adds_runner=True)


def test_control_wide_job_and_no_runner(tmp_path):
    outcomes(tmp_path, NORMAL, slots=16, rate=2, adds_runner=False)


def test_a_background_graph_yields_its_slots(tmp_path):
    outcomes(tmp_path, BACKGROUND, slots=4, rate=1.8, adds_runner=True)


def test_control_background_graph_and_no_runner(tmp_path):
    outcomes(tmp_path, BACKGROUND, slots=4, rate=1.8, adds_runner=False)
