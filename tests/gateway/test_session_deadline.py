"""A session's deadline counts "from its first accepted call. The first value holds"."""

import time
from concurrent.futures import ThreadPoolExecutor
from itertools import repeat

import pytest
from support.job_calls import accept, ended
from support.machines import machines_in
from support.waiting import within

STEPS = [{"instruction": "Answer."}]
HEADERS = {"Keelhaul-Session": "s", "Keelhaul-Deadline": "60"}


def check(folder, *, stops_leader):
    with machines_in(folder, 3) as m:
        leader = m.leader()
        door, other = [node for node in m.founders if node != leader]
        ended(m, accept(m, STEPS, node=door, headers=HEADERS)["id"], door)
        m.stop(leader if stops_leader else other)
        time.sleep(10)
        left_s = accept(m, STEPS, node=door, headers=HEADERS)["deadline_s"]
        assert left_s <= 50, f"over 10 s of 60 have gone, yet the call was given {left_s} s"


def test_a_sessions_deadline_outlasts_a_change_of_leader(tmp_path):
    check(tmp_path, stops_leader=True)


def test_control_a_follower_stops(tmp_path):
    check(tmp_path, stops_leader=False)


@pytest.mark.heavy
def test_hundreds_of_sessions_keep_their_deadlines_through_a_restart(tmp_path):
    def call_each():
        sessions = [{"Keelhaul-Session": str(n), "Keelhaul-Deadline": "600"} for n in range(200)]
        return [accept(m, STEPS, headers=headers)["deadline_s"] for headers in sessions]

    with machines_in(tmp_path, 1) as m:
        call_each()
        m.stop("n1")
        m.start("n1")
        m.wait_ready("n1")
        assert not (count := call_each().count(600)), f"{count} sessions began their deadline again"


@pytest.mark.heavy
def test_hundreds_of_sessions_keep_their_deadlines_through_a_repartition(tmp_path):
    def call_each():
        sessions = [{"Keelhaul-Session": str(n), "Keelhaul-Deadline": "600"} for n in range(400)]
        return [accept(m, STEPS, headers=headers)["deadline_s"] for headers in sessions]

    def is_split():
        reply = m.call("n1", "/v1/cluster/partitions", {"partitions": 2}, method="PUT")[1]
        return reply.get("state") == "done"

    with machines_in(tmp_path, 1) as m:
        call_each()
        assert within(60, is_split)
        assert not (count := call_each().count(600)), f"{count} sessions began their deadline again"


def test_calls_that_come_during_a_fail_over_keep_their_sessions_deadlines(tmp_path):
    def call(number, deadline_s):
        headers = {"Keelhaul-Session": str(number), "Keelhaul-Deadline": deadline_s}
        return accept(m, STEPS, node=door, headers=headers)["deadline_s"]

    with machines_in(tmp_path, 3) as m, ThreadPoolExecutor(8) as threads:
        leader = m.leader()
        door = next(node for node in m.founders if node != leader)
        list(threads.map(call, range(120), repeat("600")))
        m.kill(leader)
        assert max(threads.map(call, range(120), repeat("9000"))) < 600
