"""W227: a session's first deadline holds, also at a node that slept through a repartition."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.machines import job, machines_in

from keelhaul.config.schema import Cluster

pytestmark = [pytest.mark.heavy, pytest.mark.idle]
SESSIONS = 24


def moved(folder, pause, grow, workers=2):
    """The deadlines of the second calls that got one of their own."""
    cluster = Cluster(workers=workers, partitions=1)
    with machines_in(folder, 3, cluster=cluster) as m, ThreadPoolExecutor(SESSIONS + 1) as pool:

        def call(at, number, deadline_s):
            headers = {"Keelhaul-Session": f"s{number}", "Keelhaul-Deadline": str(deadline_s)}
            return m.call(
                at, "/v1/jobs", job(), key=f"{number}-{deadline_s}", headers=headers, timeout_s=60
            )

        def second_call(number):
            """A node that wakes refuses calls until it has reached a majority."""
            until = time.monotonic() + 30
            while (answer := call(sleeper, number, 900))[0] in (503, 504):
                # C177: the node repeats a call with its new home by itself.
                assert "partitions" not in answer[1]["detail"] and time.monotonic() < until, answer
                time.sleep(0.02)
            assert answer[0] in (200, 202), answer
            return answer[1]["deadline_s"]

        leader, sleeper = m.leader(), m.follower()
        m.completed(sleeper, 2)
        if grow:
            # The node has to be up when the change begins.
            growth = pool.submit(m.repartition, 4, leader)
            while "the membership changed" not in m.log(sleeper) and not growth.done():
                time.sleep(0.005)
        if pause:
            m.pause(sleeper)
        growth.result() if grow else time.sleep(10)
        assert [call(leader, number, 100)[0] for number in range(SESSIONS)] == [202] * SESSIONS
        seconds = [pool.submit(second_call, number) for number in range(SESSIONS)]
        time.sleep(0.5)
        m.resume(sleeper)
        return [each.result() for each in seconds if each.result() > 100]


@pytest.mark.parametrize("workers", [1, 2])
def test_a_node_that_slept_through_a_repartition_keeps_the_deadline(tmp_path, workers):
    assert moved(tmp_path, pause=True, grow=True, workers=workers) == []


@pytest.mark.control
def test_control_without_the_repartition(tmp_path):
    assert moved(tmp_path, pause=True, grow=False) == []


@pytest.mark.control
def test_control_without_the_pause(tmp_path):
    assert moved(tmp_path, pause=False, grow=True) == []
