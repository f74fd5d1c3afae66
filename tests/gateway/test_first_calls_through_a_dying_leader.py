"""A first call that is answered only on its repeat still gives its session the deadline."""

import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.job_calls import accept, send
from support.machines import machines_in

pytestmark = pytest.mark.heavy
STEPS = [{"instruction": "Answer."}]


def first(name):
    return {"key": name, "headers": {"Keelhaul-Session": name, "Keelhaul-Deadline": "600"}}


def story(folder, new_sessions):
    def until_unanswered(_):
        while send(m, STEPS, node=leader, **first(name := uuid.uuid4().hex))[0]:
            pass
        return name

    with machines_in(folder, 3) as m, ThreadPoolExecutor(32) as threads:
        given = []
        while len(given) < 16:
            leader = m.leader()
            door = next(node for node in m.founders if node != leader)
            unanswered = threads.map(until_unanswered, range(32))
            time.sleep(2)
            m.kill(leader)
            names = list(unanswered)
            others = [first(uuid.uuid4().hex) for _ in range(new_sessions)]
            list(threads.map(lambda each, at=door: accept(m, STEPS, node=at, **each), others))
            accept(m, STEPS, node=door)
            for name in names:
                if send(m, STEPS, node=door, **first(name))[0] == 200:
                    job = accept(m, STEPS, node=door, headers={"Keelhaul-Session": name})
                    given.append(job["deadline_s"])
            m.start(leader)
            m.wait_ready(*m.founders)
        assert all(given), f"{given.count(None)} of {len(given)} sessions lost their deadline"


def test_a_hundred_other_sessions_begin_before_the_repeats(tmp_path):
    story(tmp_path, 110)


@pytest.mark.control
def test_control_none_does(tmp_path):
    story(tmp_path, 0)
