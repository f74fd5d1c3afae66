""" "Predicted work reserved on ... a dead step is released within 5 seconds", and an error that a
request raises fails only that request.
"""

import time

import pytest
from support.job_calls import accept, ended, job_in
from support.machines import machines_in
from support.model_servers import chats
from support.waiting import within

from keelhaul.config.schema import Cluster

pytestmark = [pytest.mark.heavy, pytest.mark.idle]

MODELS = {"weak": {"slots": 1}, "strong": {"slots": 64}}


def check(folder, *, is_busy):
    def running():
        servers = m.call("n1", "/v1/pool")[1]["servers"]
        return next(each["running"] for each in servers if each["model"] == "weak")

    with machines_in(folder, 1, models=MODELS, cluster=Cluster(workers=1, partitions=2)) as m:
        if is_busy:
            long = job_in(m, 0, 2, [{"instruction": "Take 300 s.", "models": ["weak"]}])
            assert within(10, lambda: chats(m.servers["weak"]))
        for number in range(200):
            job = accept(m, [{"instruction": "Take 0.05 s."}], f"Question {number}.")
            assert ended(m, job["id"])["status"] == "completed"
            if running() > 1:
                # An exploration has outlasted its job, and waits for the only slot.
                break
        if is_busy:
            m.call("n1", f"/v1/jobs/{long}/cancel", {})
        began = time.monotonic()
        within(60, lambda: not running())
        held_s = time.monotonic() - began
        assert held_s < 5, (
            f"every job had ended, yet the slot stayed taken for {held_s:.1f} s; "
            f"IndexError in the log: {'IndexError' in m.log('n1')}"
        )


def test_a_side_request_that_outlasts_its_job_frees_its_slot(tmp_path):
    check(tmp_path, is_busy=True)


def test_control_the_slot_is_free_at_once(tmp_path):
    check(tmp_path, is_busy=False)
