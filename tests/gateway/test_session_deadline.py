"""A session's deadline counts "from its first accepted call. The first value holds"."""

import time

from support.job_calls import accept, ended
from support.machines import machines_in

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
