"""A job waits for money, "and if it reaches its `timeout_s`, its error names the budget"."""

import time

import pytest
from support.machines import Machines

from keelhaul.config.schema import Cost

pytestmark = [pytest.mark.heavy, pytest.mark.idle]
NODES = ["n1", "n2", "n3"]
PAID = {"cost": Cost(input=0.0, output=1e6), "budget_per_day": 1000, "listed_only": True}
PAID_STEP = {"instruction": "Go.", "models": ["paid"], "max_tokens": 600}


def unnamed(folder, fault):
    """The time-outs of the jobs whose errors do not name the budget."""
    with Machines(folder, models={"free": {}, "paid": PAID}) as m:
        m.start(*NODES, file=m.file(NODES))
        m.wait_ready(*NODES)
        leader = m.leader()
        other = next(n for n in NODES if n != leader)
        # The jobs are accepted while there is money. One request with no usage then spends it.
        wait = {"instruction": "Take 2 s.", "models": ["free"]}
        began = time.monotonic()
        steps = [wait, PAID_STEP]
        ids = {s / 2: m.submit(other, steps=steps, timeout_s=s / 2) for s in range(16, 40)}
        m.completed(other, 1, steps=[PAID_STEP])
        time.sleep(began + 10 - time.monotonic())
        if fault:
            getattr(m, fault)(leader)
        for id in ids.values():
            m.call(other, f"/v1/jobs/{id}?wait=30", timeout_s=45)
        time.sleep(3)
        ended = {s: m.call(other, f"/v1/jobs/{id}")[1] for s, id in ids.items()}
        assert {job["error"]["code"] for job in ended.values()} == {"timed_out"}
        return [s for s, job in ended.items() if "budget" not in job["error"]["message"]]


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_time_out_in_a_fail_over_names_the_budget(tmp_path, fault):
    assert unnamed(tmp_path, fault) == [], "some time-outs name no budget"


def test_a_time_out_during_a_restart_names_the_budget(tmp_path):
    with Machines(tmp_path, models={"free": {}, "paid": PAID}) as m:
        m.start("n1", file=m.file(["n1"]))
        m.wait_ready("n1")
        wait = {"instruction": "Take 2 s.", "models": ["free"]}
        job_id = m.submit("n1", steps=[wait, PAID_STEP], timeout_s=5)
        accepted_at = time.monotonic()
        m.completed("n1", 1, steps=[PAID_STEP])
        time.sleep(max(accepted_at + 4 - time.monotonic(), 0))
        m.stop("n1")
        time.sleep(1)
        m.start("n1")
        m.wait_ready("n1")
        error = m.call("n1", f"/v1/jobs/{job_id}?wait=30", timeout_s=45)[1]["error"]
        assert "budget" in (error or {}).get("message", ""), f"{error} names no budget"


@pytest.mark.control
def test_control_without_a_fault(tmp_path):
    assert unnamed(tmp_path, None) == []
