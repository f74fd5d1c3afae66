"""`cluster.drain_s` on real nodes: a planned stop wastes nothing that fits in it."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.machines import machines_in
from support.waiting import within

from keelhaul.config.schema import Cluster


def requests(m):
    return sum(request.method == "POST" for request in m.servers["only"].requests)


def chat(m, door, seconds):
    messages = [{"role": "user", "content": f"Take {seconds} s."}]
    body = {"model": "auto", "stream": True, "deadline_s": 300, "messages": messages}
    return m.call(door, "/v1/chat/completions", body, timeout_s=120)[1]


@pytest.mark.heavy
@pytest.mark.parametrize("workers", [1, 2])
def test_a_stop_that_outlasts_the_default_redoes_no_step_and_breaks_no_chat(tmp_path, workers):
    settings = {"cluster": Cluster(workers=workers, drain_s=600)}
    with machines_in(tmp_path, 3, **settings) as m, ThreadPoolExecutor(40) as pool:
        jobs = [m.submit("n1", "Take 36 s.", deadline_s=300) for _ in range(10)]
        chats = [pool.submit(chat, m, door, 36) for door in m.founders for _ in range(3)]
        assert within(20, lambda: requests(m) == 19)
        loads, began = m.loads("n1"), time.monotonic()
        busiest = max(m.founders, key=lambda name: loads[name]["jobs_in_flight"])
        wait = pool.submit(m.call, busiest, f"/v1/jobs/{jobs[0]}?wait=300", timeout_s=60)
        time.sleep(1)
        m.children[busiest].signal(signal.SIGTERM)
        assert wait.result()[1]["code"] == "unavailable"
        assert m.children[busiest].wait(60) == 0 and 30 < time.monotonic() - began < 45
        assert all("[DONE]" in each.result() and "error" not in each.result() for each in chats)
        other = next(name for name in m.founders if name != busiest)
        for job in jobs:
            assert m.call(other, f"/v1/jobs/{job}?wait=10")[1]["status"] == "completed"
        assert requests(m) == 19


def test_a_chat_gets_all_of_a_short_drain_and_no_more(tmp_path):
    settings = {"cluster": Cluster(workers=1, drain_s=6)}
    with machines_in(tmp_path, 3, **settings) as m, ThreadPoolExecutor() as pool:
        short, long = pool.submit(chat, m, "n1", 4), pool.submit(chat, m, "n1", 100)
        assert within(20, lambda: requests(m) == 2)
        began = time.monotonic()
        assert m.stop("n1") == [0] and time.monotonic() - began < 10
        assert "[DONE]" in short.result() and "error" not in short.result()
        assert "outcome_unknown" in long.result()
