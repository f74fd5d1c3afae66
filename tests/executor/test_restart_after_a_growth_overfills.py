"""Only a slot's holder sends to it, so a server never gets more requests than its `slots`.

Open jobs wait for their clients while the cluster grows. They then get more steps, and the old
partition's node is restarted, as step 7 of runbook 11 says.
"""

import time

import pytest
from support.machines import machines_in
from support.model_servers import Gauge

pytestmark = [pytest.mark.heavy, pytest.mark.idle]

_SLOTS = 16


def most_at_once(tmp_path, *, are_older):
    gauge, models = Gauge(), {"only": {"slots": _SLOTS, "context_tokens": 1_000_000}}
    with machines_in(tmp_path, 3, models=models, answer=gauge) as m:

        def open_jobs():
            return [m.submit("n1", open=True, deadline_s=900) for _ in range(24)]

        older = open_jobs() if are_older else []
        time.sleep(2)
        m.repartition(2, "n1")
        m.wait_ready(*m.founders)
        time.sleep(6)
        steps = [{"instruction": f"Step {n}. Take 2 s."} for n in range(32)]
        for each in (older or open_jobs()) + open_jobs():
            body = {"after": 1, "steps": steps, "close": True}
            assert m.call("n1", f"/v1/jobs/{each}/steps", body)[0] == 200
        assert m.stop("n1") == [0]
        m.start("n1")
        m.wait_ready(*m.founders)
        # Slots may be used twice for one step as they move.
        time.sleep(20)
        gauge.most = 0
        time.sleep(10)
        return gauge.most


def test_a_server_gets_no_more_than_its_slots_after_a_growth_and_a_restart(tmp_path):
    most = most_at_once(tmp_path, are_older=True)
    assert most <= _SLOTS, f"20 s after the restart, {_SLOTS} slots had {most} requests at once"


def test_control_with_no_job_from_before_the_growth(tmp_path):
    assert most_at_once(tmp_path, are_older=False) == _SLOTS
