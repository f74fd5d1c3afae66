"""A session's first deadline holds, even if the node that took that call dies before it replies."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.job_calls import accept, send
from support.machines import Machines
from support.releases import release
from support.waiting import within

from keelhaul.local.processes import KEELHAUL

pytestmark = [pytest.mark.heavy, pytest.mark.idle]
NODES, STEPS = ["n1", "n2", "n3"], [{"instruction": "Answer."}]
SESSION = {"Keelhaul-Session": "s"}
FIRST = {"key": "first", "headers": SESSION | {"Keelhaul-Deadline": "600"}}


def story(folder, repeats_after_s, command=KEELHAUL):
    with Machines(folder, relays=True) as m, ThreadPoolExecutor() as threads:
        m.start(*NODES, file=m.file(NODES), command=command)
        m.wait_ready(*NODES)
        leader = m.leader()
        door = next(node for node in NODES if node != leader)
        # This only widens the moment between the job's commit and its report.
        m.way(door, leader).lag(0.3)
        time.sleep(0.5)  # The lag grows meanwhile.
        first = threads.submit(send, m, STEPS, node=door, **FIRST)
        assert within(10, lambda: m.call(leader, "/v1/jobs")[1]["jobs"])
        m.way(door, leader).hold()
        m.kill(door)
        assert first.result()[0] == 0
        time.sleep(repeats_after_s)
        status, job = send(m, STEPS, node=leader, **FIRST)
        assert (status, job["deadline_s"]) == (200, 600)
        left_s = accept(m, STEPS, node=leader, headers=SESSION)["deadline_s"]
        assert left_s and 550 < left_s < 600, f"the second call's deadline is {left_s}"


def test_the_first_call_is_repeated_after_11_s(tmp_path):
    story(tmp_path, 11)


@pytest.mark.control
def test_control_it_is_repeated_after_3_s(tmp_path):
    story(tmp_path, 3)


@pytest.mark.control
def test_control_release_0_6_0(tmp_path):
    story(tmp_path, 11, release("0.6.0"))
