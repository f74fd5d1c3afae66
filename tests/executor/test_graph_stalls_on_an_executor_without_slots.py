"""Ready steps must not wait beside an idle pool because their executor has lost its slots.

docs/architecture.md: an executor that is no longer needed "gives back waiting jobs at once, and the
others as their steps commit". Runbook 11 adds a runner while the cluster serves. Nothing fails
here.
"""

import time

import pytest
from support.job_calls import ended
from support.machines import machines_in
from support.model_servers import said, taking
from support.waiting import within

from keelhaul.config.schema import Cluster

pytestmark = [pytest.mark.heavy, pytest.mark.idle]

# It takes 40 s: one long step, and beside it 180 items of 1 s on the other seven slots.
JOB = {
    "input": "A change.",
    "timeout_s": 52,
    "steps": [
        {"instruction": "Write a long review.", "models": ["only"]},
        {
            "needs": [],
            "for_each": {"items": list(range(180))},
            "prompt": "Check file {{item}}.",
            "models": ["only"],
        },
    ],
}


def run(folder, *, adds_runner, is_scarce=False):
    def answer(body):
        return taking(40.0 if "long review" in said(body) else 1.0)

    pool, options = {"only": ([answer] * 2, {"slots": 4, "side_requests": False})}, {}
    if is_scarce:
        # Each partition has eight slots of the job's model, and they share one of another.
        pool["only"][1]["slots"] = 8
        pool["rare"] = 1, {"slots": 1, "side_requests": False}
        options["cluster"] = Cluster(workers=1, partitions=2)
    with machines_in(folder, 3, pool=pool, **options) as machines:
        job_id = machines.submit("n1", **JOB)

        def sent():
            return [said(r.body) for s in machines.pool["only"] for r in s.requests[:] if r.body]

        assert within(20, lambda: any("long review" in each for each in sent()))
        if adds_runner:
            machines.start_runner("r1")
        time.sleep(10)
        before = len(sent())
        time.sleep(10)
        begun = len(sent()) - before
        obstacle = machines.call("n1", f"/v1/jobs/{job_id}/timing")[1]["obstacle"]
        servers = [
            (s["state"], s["running"]) for s in machines.call("n1", "/v1/pool")[1]["servers"]
        ]
        job = ended(machines, job_id, wait_s=60)
        assert job["status"] == "completed", (
            f"A job of 40 s should complete. In 10 s, {begun} of its items began, with the servers "
            f"at {servers}. Its obstacle was {obstacle!r}, and it ended with {job['error']}."
        )


def test_a_job_goes_on_when_a_runner_joins(tmp_path):
    run(tmp_path, adds_runner=True)


def test_a_job_goes_on_though_another_model_has_fewer_slots_than_partitions(tmp_path):
    run(tmp_path, adds_runner=True, is_scarce=True)


def test_control_no_runner_joins_beside_such_a_model(tmp_path):
    run(tmp_path, adds_runner=False, is_scarce=True)


def test_control_no_runner_joins(tmp_path):
    run(tmp_path, adds_runner=False)
