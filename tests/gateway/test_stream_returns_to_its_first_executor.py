"""A live stream "goes on" if the step's text begins with what was sent (P36)."""

import time

import pytest
from support.job_calls import LiveChat
from support.machines import Machines
from support.scripted_server import DONE, END, HEAD, delta, finish, framed
from support.waiting import within

pytestmark = [pytest.mark.heavy, pytest.mark.idle]
NODES = ["n1", "n2", "n3"]


def check(folder, *, moves=True):
    asked = []

    def answer(body):
        asked.append(body)
        yield HEAD
        for word in range(200):
            yield from (framed(delta(f"word{word} ")), 0.2)
        yield framed(finish() + DONE) + END

    def running():
        return [name for name, load in m.loads(leader).items() if load.get("jobs_in_flight")]

    with Machines(folder, answer=answer) as m:
        m.start(*NODES, file=m.file(NODES))
        m.wait_ready(*NODES)
        for runner in "r1", "r2":
            m.start_runner(runner)
        m.wait_ready("r1", "r2")
        time.sleep(5)
        leader = m.leader()
        chat = LiveChat(m, next(node for node in NODES if node != leader), "Explain.")
        assert within(10, lambda: chat.text and running())
        first, second = ("r1", "r2") if running() == [m.api("r1")] else ("r2", "r1")
        if moves:
            m.pause(first)
            assert within(20, lambda: len(asked) == 2)
            time.sleep(0.5)
        m.kill(leader, second)
        m.resume(first)
        time.sleep(15)
        before = chat.text
        time.sleep(8)
        is_flowing = chat.text != before
        chat.join(60)
        assert (chat.finish, len(chat.text.split())) == ("stop", 200), chat.error
        assert is_flowing, f"it stood at {len(before.split())} words, after {len(asked)} requests"


def test_a_stream_goes_on_when_its_job_returns_to_its_first_executor(tmp_path):
    check(tmp_path)


def test_control_the_job_never_moved(tmp_path):
    check(tmp_path, moves=False)
