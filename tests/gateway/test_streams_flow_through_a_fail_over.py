"""A live chat's text goes from its executor to its node, so a change of leader does not stop it."""

import time

import pytest
from support.job_calls import LiveChat
from support.machines import Machines
from support.model_servers import taking
from support.waiting import within

pytestmark = [pytest.mark.heavy, pytest.mark.idle]
NODES = ["n1", "n2", "n3"]


def longest_silences(chats, seconds):
    began_at = time.monotonic()
    heard = [(chat.text, began_at) for chat in chats]
    longest = [0.0] * len(chats)
    while (now := time.monotonic()) < began_at + seconds:
        for place, chat in enumerate(chats):
            longest[place] = max(longest[place], round(now - heard[place][1], 1))
            if chat.text != heard[place][0]:
                heard[place] = chat.text, now
        time.sleep(0.05)
    return longest


def check(folder, *, pauses_leader):
    with Machines(folder, answer=lambda _: taking(25), models={"m": {"slots": 64}}) as m:
        m.start(*NODES, file=m.file(NODES))
        m.wait_ready(*NODES)
        m.start_runner("r1")
        m.wait_ready("r1")
        time.sleep(5)
        leader = m.leader()
        door, follower = (node for node in NODES if node != leader)
        chats = []
        for _ in range(16):
            chats.append(LiveChat(m, door, "Explain."))
            time.sleep(0.19)  # This spreads the renewals of their subscriptions.
        assert within(10, lambda: all(chat.text for chat in chats))
        m.pause(leader if pauses_leader else follower)
        silences = longest_silences(chats, 15)
        assert max(silences) < 2, silences


def test_streams_flow_while_the_leader_changes(tmp_path):
    check(tmp_path, pauses_leader=True)


def test_control_a_follower_is_paused(tmp_path):
    check(tmp_path, pauses_leader=False)
