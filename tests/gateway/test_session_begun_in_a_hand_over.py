"""Overlapping first calls get one deadline, though the leader changes between them."""

import math
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.job_calls import send
from support.machines import machines_in

pytestmark = pytest.mark.heavy


def story(folder, whom):
    done, split = threading.Event(), []
    with machines_in(folder, 3) as m, ThreadPoolExecutor(32) as threads:

        def call(node, session, deadline):
            headers = {"Keelhaul-Session": session, "Keelhaul-Deadline": str(deadline)}
            return send(m, [{"output": "Yes."}], node=node, headers=headers)[1].get("deadline_s")

        def agent():
            while not done.is_set():
                session, offers = uuid.uuid4().hex, {"n1": 1000, "n2": 2000, "n3": 3000}
                calls = [threads.submit(call, node, session, s) for node, s in offers.items()]
                left = [each.result() for each in calls]
                if len({math.ceil(each / 1000) for each in left if each}) > 1:
                    split.append(left)

        agents = [threads.submit(agent) for _ in range(8)]
        try:
            for _ in range(6):
                time.sleep(1)
                m.stop(node := getattr(m, whom)())
                m.start(node)
                m.wait_ready(node)
                if split:
                    break
        finally:
            done.set()
        for each in agents:
            each.result()
        assert not split, "deadlines differ"


def test_the_leader_is_stopped(tmp_path):
    story(tmp_path, "leader")


@pytest.mark.control
def test_control_a_follower_is(tmp_path):
    story(tmp_path, "follower")
