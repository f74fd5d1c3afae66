"""An acknowledged job runs while a connected majority and its model's server are up, through any
"faults of the network". Runners never count toward a majority.

A runner's links are 3 s late. That is too little to lose its slots, and too much to get money. So
no job of a paid model runs. In the control the links are later still.
"""

import time
from collections import Counter

import pytest
from support.machines import machines_in
from support.waiting import within

from keelhaul.config.schema import Cost

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def paid_jobs(tmp_path, late_s):
    paid = {"slots": 64, "cost": Cost(1.0, 1.0), "budget_per_day": 1000.0}
    with machines_in(tmp_path, 3, relays=True, models={"paid": paid}) as m:
        m.start_runner("r1")
        m.wait_ready("r1")
        time.sleep(3)
        m.completed("n1", 3)
        for node in m.founders:
            m.way(node, "r1").lag(late_s, growth=0.5)
        time.sleep(2 * late_s + 10)
        ids = [m.submit("n1") for _ in range(10)]

        def states():
            return Counter(m.call("n1", f"/v1/jobs/{each}")[1]["status"] for each in ids)

        within(40, lambda: set(states()) == {"completed"})
        return dict(states())


def test_jobs_of_a_paid_model_run_beside_a_late_runner(tmp_path):
    outcomes = paid_jobs(tmp_path, 3.0)
    assert outcomes == {"completed": 10}, f"expected 10 completed jobs after 40 s, got {outcomes}"


def test_control_they_run_beside_a_runner_that_is_later_still(tmp_path):
    assert paid_jobs(tmp_path, 8.0) == {"completed": 10}
