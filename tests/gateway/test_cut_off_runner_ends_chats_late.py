"""A machine that falls behind ends its streams and chats (504) after 9 s."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.machines import machines_in

pytestmark = [pytest.mark.heavy, pytest.mark.idle]
CHAT = {"model": "auto", "messages": [{"role": "user", "content": "Take 60 s."}]}


def check(folder, door):
    with machines_in(folder, 3, relays=True) as m, ThreadPoolExecutor() as threads:
        m.start_runner("r1")
        m.wait_ready("r1")
        chat = threads.submit(m.call, door, "/v1/chat/completions", CHAT, timeout_s=40)
        time.sleep(2)
        m.isolate(door)
        cut_at = time.monotonic()
        assert chat.result()[0] == 504
        assert (took_s := time.monotonic() - cut_at) < 9.5, f"it ended after {took_s:.1f} s"


def test_a_cut_off_runner_ends_its_chats_after_9_s(tmp_path):
    check(tmp_path, "r1")


def test_control_a_cut_off_node(tmp_path):
    check(tmp_path, "n2")
