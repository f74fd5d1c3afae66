"""Links that are quick enough for a plain job should do for a session's first call."""

import itertools
import time

import pytest
from support.job_calls import send
from support.machines import Machines

pytestmark = [pytest.mark.heavy, pytest.mark.idle]
NODES, STEPS = ["n1", "n2", "n3"], [{"instruction": "Answer."}]


def test_a_first_call_is_accepted_where_a_plain_job_is(tmp_path):
    with Machines(tmp_path, relays=True) as m:
        m.start(*NODES, file=m.file(NODES))
        m.wait_ready(*NODES)
        leader = m.leader()
        door = next(node for node in NODES if node != leader)
        for source, target in itertools.permutations(NODES, 2):
            m.way(source, target).lag(1.0)
        time.sleep(5)
        assert send(m, STEPS, node=door)[0] in (201, 202)
        status, _ = send(m, STEPS, node=door, headers={"Keelhaul-Session": "s"})
        assert status in (201, 202), f"the session's first call got {status}"
