"""A chat whose node hears from the others only after 3.2 s, each way."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.machines import machines_in
from support.waiting import within

CHAT = {"model": "auto", "messages": [{"role": "user", "content": "Take 4 s."}]}


@pytest.mark.heavy
@pytest.mark.xfail(reason="the node hears of the end late, and then waits as for a fail-over")
def test_the_chat_ends_within_10_s_of_its_job(tmp_path):
    with machines_in(tmp_path, 3, relays=True) as machines, ThreadPoolExecutor(1) as threads:
        node, leader = machines.follower(), machines.leader()
        chat = threads.submit(machines.call, node, "/v1/chat/completions", CHAT, timeout_s=60)
        (job,) = within(10, lambda: machines.call(leader, "/v1/jobs")[1]["jobs"])
        time.sleep(1)
        for other in set(machines.founders) - {node}:
            machines.way(node, other).lag(3.2)
            machines.way(other, node).lag(3.2)
        machines.call(leader, f"/v1/jobs/{job['id']}?wait=12")
        ended_at = time.monotonic()
        chat.result()
        assert time.monotonic() - ended_at < 10
