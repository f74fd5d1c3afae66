"""A runner behind a long or narrow link keeps its running steps, and gets its outputs through."""

import random
import time

from support.machines import Machines, machines_in
from support.relay import Wire
from support.scripted_server import DONE, END, HEAD, delta, finish, framed
from support.waiting import within


def chats(server):
    return sum(request.method == "POST" for request in server.requests)


def start_runner(m, file=None):
    m.start_runner("r1", file)
    m.wait_ready("r1")
    assert within(20, lambda: m.loads("n1").get(m.api("r1")))


def test_through_a_change_of_leader(tmp_path):
    with machines_in(tmp_path, 3, relays=True) as m:
        start_runner(m)
        leader, follower = m.leader(), m.follower()
        m.completed(follower, 1)
        job = m.submit(follower, "Take 7 s.")
        assert within(10, lambda: chats(m.servers["only"]) == 2)
        assert m.loads(follower)[m.api("r1")]["jobs_in_flight"] == 1
        for node in m.founders:
            m.way(node, "r1").lag(0.8, growth=0.5)
            m.way("r1", node).lag(0.8, growth=0.5)
        time.sleep(1.6)  # The lag grows meanwhile.
        m.kill(leader)
        assert within(30, lambda: m.call(follower, f"/v1/jobs/{job}")[1].get("output"))
        assert chats(m.servers["only"]) == 2


def test_an_output_that_takes_seconds_to_cross(tmp_path):
    text = random.Random(0).randbytes(100_000).hex()

    def answer(body):
        yield HEAD + framed(delta(text) + finish() + DONE) + END

    with Machines(tmp_path, relays=True, answer=answer) as m:
        m.start("n1", file=m.file(["n1"]))
        m.wait_ready("n1")
        start_runner(m)
        m.way("r1", "n1").wire = Wire(len(text) / 2 / 3.5)
        # The relay takes its next piece whole, so let that be a small one.
        m.loads("n1")
        job = m.submit("n1")
        assert m.call("n1", f"/v1/jobs/{job}?wait=25", timeout_s=35)[1]["status"] == "completed"
        assert chats(m.servers["only"]) == 1
