"""Chats, streams and waits at a node that hears of their jobs' ends late, or never."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.machines import machines_in
from support.relay import Wire
from support.waiting import within

HEAVY_LAGS = [(0, 7), (7, 0), (4.5, 4.5), (3.2, 3.2, "to the leader")]


def chat(seconds):
    return {"model": "auto", "messages": [{"role": "user", "content": f"Take {seconds} s."}]}


def slow_down(machines, node, inward_s, outward_s, links="all"):
    for other in set(machines.founders) - {node} if links == "all" else [machines.leader()]:
        machines.way(other, node).lag(inward_s)
        machines.way(node, other).lag(outward_s)


@pytest.mark.parametrize(
    "lags_s",
    [(3.2, 3.2), *(pytest.param(each, marks=pytest.mark.heavy) for each in HEAVY_LAGS)],
    ids=str,
)
def test_each_ends_within_10_s_of_its_job(tmp_path, lags_s):
    with machines_in(tmp_path, 3, relays=True) as machines, ThreadPoolExecutor() as threads:
        node, leader = machines.follower(), machines.leader()
        calls = [threads.submit(machines.call, node, "/v1/chat/completions", chat(4), timeout_s=60)]
        (job,) = within(10, lambda: machines.call(leader, "/v1/jobs")[1]["jobs"])
        wait, events = f"/v1/jobs/{job['id']}?wait=40", f"/v1/jobs/{job['id']}/events"
        calls += [
            threads.submit(machines.call, node, each, timeout_s=60) for each in (wait, events)
        ]
        time.sleep(1)
        slow_down(machines, node, *lags_s)
        assert machines.call(leader, wait)[1]["status"] == "completed"
        ended_at = time.monotonic()
        assert all(each.result()[0] for each in calls)
        assert time.monotonic() - ended_at < 10


@pytest.mark.heavy
@pytest.mark.parametrize("fault", ["slow leader", "pause"])
def test_a_chat_outlasts_a_lag_that_mends(tmp_path, fault):
    with machines_in(tmp_path, 3, relays=True) as machines, ThreadPoolExecutor() as threads:
        node, leader = machines.follower(), machines.leader()
        reply = threads.submit(machines.call, node, "/v1/chat/completions", chat(14), timeout_s=90)
        assert within(10, lambda: machines.call(leader, "/v1/jobs")[1]["jobs"])
        time.sleep(1)
        if fault == "pause":
            machines.pause(node)
            time.sleep(12)
            machines.resume(node)
        else:
            slow_down(machines, leader, 2.3, 2.3)
        status, answer = reply.result()
        # Its step starts again if it ran at the faulty node, and a whole reply allows that.
        assert status == 200, answer


@pytest.mark.heavy
def test_a_wait_outlasts_a_large_job_that_is_slow_to_leave_the_leader(tmp_path):
    with machines_in(tmp_path, 3, relays=True) as machines, ThreadPoolExecutor() as threads:
        node, leader = machines.follower(), machines.leader()
        path = f"/v1/jobs/{machines.submit(leader, 'Take 24 s.')}?wait=60"
        reply = threads.submit(machines.call, node, path, timeout_s=70)
        for other in set(machines.founders) - {leader}:
            machines.way(leader, other).wire = Wire(250_000)
        time.sleep(1)
        body = {"input": os.urandom(3_200_000).hex(), "steps": [{"output": "Done."}]}
        machines.call(leader, "/v1/jobs", body)
        time.sleep(7)
        machines.mend()
        assert reply.result()[0] == 200


@pytest.mark.heavy
def test_a_chat_ends_within_10_s_of_a_job_whose_end_is_heard_late(tmp_path):
    with machines_in(tmp_path, 3, relays=True) as machines, ThreadPoolExecutor() as threads:
        node, leader = machines.follower(), machines.leader()
        reply = threads.submit(machines.call, node, "/v1/chat/completions", chat(60), timeout_s=60)
        (job,) = within(10, lambda: machines.call(leader, "/v1/jobs")[1]["jobs"])
        slow_down(machines, node, 4.6, 1)
        time.sleep(4.6)
        assert machines.call(leader, f"/v1/jobs/{job['id']}/cancel", {})[0] == 200
        ended_at = time.monotonic()
        reply.result()
        assert time.monotonic() - ended_at < 10, "the chat ended late"


@pytest.mark.heavy
@pytest.mark.idle
def test_the_end_that_a_lagging_node_hears_of_needs_no_further_round_trip(tmp_path):
    with machines_in(tmp_path, 3, relays=True) as machines, ThreadPoolExecutor() as threads:
        node, leader = machines.follower(), machines.leader()
        path = f"/v1/jobs/{machines.submit(leader, 'Take 60 s.')}"
        calls = [
            threads.submit(machines.call, node, path + each, timeout_s=60)
            for each in ("?wait=40", "/events")
        ]
        time.sleep(1)
        slow_down(machines, node, 3.3, 0.5)
        time.sleep(4)
        assert machines.call(leader, f"{path}/cancel", {})[0] == 200
        ended_at = time.monotonic()
        assert all("cancelled" in str(each.result()[1]) for each in calls)
        assert time.monotonic() - ended_at < 6
