"""A session keeps its deadline if the node of its first call at a new home dies."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.job_calls import accept, send
from support.machines import machines_in

pytestmark = [pytest.mark.heavy, pytest.mark.idle]
STEPS, SESSIONS = [{"output": "An answer."}], [{"Keelhaul-Session": f"s{n}"} for n in range(12)]


def story(folder, next_after_s, *, repartitions=True):
    with machines_in(folder, 3, runners=1, relays=True, later_partitions=2) as m:
        for each in SESSIONS:
            accept(m, STEPS, headers=each | {"Keelhaul-Deadline": "600"})
        if repartitions:
            m.repartition(2, *m.founders)
        time.sleep(2)
        m.wait_ready("r1")
        # This only widens the moment between a call's join and its report.
        for node in m.founders:
            m.way(node, "r1").lag(0.6)
        with ThreadPoolExecutor(12) as threads:
            for each in SESSIONS:
                threads.submit(send, m, STEPS, node="r1", headers=each)
            time.sleep(0.4)
            m.kill("r1")
        time.sleep(next_after_s)
        left = [accept(m, STEPS, headers=each)["deadline_s"] for each in SESSIONS]
        assert all(each and 500 < each < 600 for each in left), left


def test_the_next_call_comes_after_11_s(tmp_path):
    story(tmp_path, 11)


def test_control_it_comes_after_2_s(tmp_path):
    story(tmp_path, 2)


def test_control_with_no_repartition(tmp_path):
    story(tmp_path, 11, repartitions=False)
