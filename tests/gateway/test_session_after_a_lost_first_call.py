"""A session's deadline is that of its first accepted call, and a refusal changes nothing."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.job_calls import accept, ended, send
from support.machines import Machines

pytestmark = [pytest.mark.heavy, pytest.mark.idle]
NODES, STEPS = ["n1", "n2", "n3"], [{"instruction": "Take 1 s."}]


def session(deadline_s):
    return {"Keelhaul-Session": "s", "Keelhaul-Deadline": str(deadline_s)}


def refused_first(folder, lag_s):
    with Machines(folder, relays=True) as m:
        m.start(*NODES, file=m.file(NODES))
        m.wait_ready(*NODES)
        leader = m.leader()
        door = next(node for node in NODES if node != leader)
        accept(m, STEPS, "Another text.", key="used")
        m.way(door, leader).lag(lag_s)
        time.sleep(2)
        with ThreadPoolExecutor() as threads:
            first = threads.submit(send, m, STEPS, node=door, key="used", headers=session(1))
            time.sleep(0.85)
            assert accept(m, STEPS, node=leader, headers=session(600))["deadline_s"] > 580
            assert first.result()[0] == 422
        time.sleep(3)
        left_s = accept(m, STEPS, node=leader, headers=session(600))["deadline_s"]
        assert left_s > 580, f"3 s after the refusal, a call of a session of 600 s got {left_s} s"


def test_a_call_refused_over_a_slow_link_sets_no_deadline(tmp_path):
    refused_first(tmp_path, 0.7)


def test_control_a_quick_link(tmp_path):
    refused_first(tmp_path, 0)


def restarted(folder, first):
    with Machines(folder) as m:
        m.start("n1", file=m.file(["n1"]))
        m.wait_ready("n1")
        job_id = accept(m, STEPS, headers=session(60))["id"]
        if first == "cancelled":
            assert m.call("n1", f"/v1/jobs/{job_id}/cancel", method="POST")[0] == 200
        ended(m, job_id)
        if first == "deleted":
            assert m.call("n1", f"/v1/jobs/{job_id}", method="DELETE")[0] in (200, 204)
        m.stop("n1")
        m.start("n1")
        m.wait_ready("n1")
        assert accept(m, STEPS, headers=session(60))["deadline_s"] < 60, "its deadline began again"


@pytest.mark.parametrize("first", ["cancelled", "deleted"])
def test_a_deadline_outlasts_a_restart_whatever_became_of_the_first_call(tmp_path, first):
    restarted(tmp_path, first)


def test_control_it_completed(tmp_path):
    restarted(tmp_path, "completed")
