"""What becomes of a live chat when a node is killed."""

import http.client
import json
import signal
import threading
from collections import Counter
from contextlib import ExitStack, closing, contextmanager

import pytest
from support.job_calls import LiveChat, ended
from support.machines import machines_in
from support.open_bugs import open_bug
from support.waiting import within

from keelhaul.config.schema import Cluster


@contextmanager
def proxied_chat(m, node, *, is_repeat=False):
    """Yields its events, and then hangs up."""
    messages = [{"role": "user", "content": "Take 200 s."}]
    body = json.dumps({"model": "auto", "stream": True, "messages": messages})
    headers = {"Keelhaul-Request-Id": "1"} | ({"Keelhaul-In-Doubt": "1"} if is_repeat else {})
    with closing(http.client.HTTPConnection(m.api(node), timeout=60)) as link:
        link.request("POST", "/v1/chat/completions", body, headers)
        with link.getresponse() as response:
            yield (json.loads(line[6:]) for line in response if line.startswith(b"data: {"))


def hang_up_on_a_chat(m, node="n1"):
    """Returns its job's id, or None if it was refused."""
    with proxied_chat(m, node) as events:
        return next(events, {}).get("id")


# The kill must come within 2 s of the hang-up, which needs quiet cores.
@pytest.mark.heavy
@pytest.mark.idle
@pytest.mark.parametrize("nodes", [1, 3])
def test_a_chat_is_cancelled_though_every_node_dies_soon_after_the_hang_up(tmp_path, nodes):
    """docs/api.md: "A chat with no `Idempotency-Key` is cancelled when its caller hangs up"."""
    with machines_in(tmp_path, nodes) as m:
        job_id = within(60, lambda: hang_up_on_a_chat(m))
        # This lets the node see the hang-up, and is half of what it waits for a proxy's repeat.
        ended(m, job_id, wait_s=1)
        m.kill(*m.founders)
        m.start(*m.founders)
        m.wait_ready(*m.founders)
        job = ended(m, job_id, wait_s=16)
    assert job["status"] == "failed", "the chat runs on for nobody"


@pytest.mark.heavy
@pytest.mark.idle
@pytest.mark.parametrize(
    "late_s",
    [
        pytest.param(5, marks=open_bug("B167", "was cancelled under its repeat")),
        pytest.param(0, marks=pytest.mark.control),
    ],
)
def test_a_prompt_repeat_keeps_its_chat_though_its_node_is_slow(tmp_path, late_s):
    """docs/api.md: "the proxy has 2 s to repeat it". A pause stands for an overload's waits."""
    with machines_in(tmp_path, 3) as m:
        first, second = set(m.founders) - {m.leader()}
        job_id = within(60, lambda: hang_up_on_a_chat(m, first))
        m.pause(second)
        (waking := threading.Timer(late_s, m.resume, [second])).start()
        with proxied_chat(m, second, is_repeat=True):
            job = ended(m, job_id, first, wait_s=4)
        waking.join()
    assert job["error"] is None, "the chat was cancelled under its repeat"


def stop_under(m, node, repeat):
    """Restarts the node of a proxy's repeat, whose caller is told to read the job."""
    m.children[node].signal(signal.SIGTERM)
    assert "which goes on" in list(repeat)[-1]["error"]["message"]
    assert within(20, lambda: not m.alive(node))
    m.start(node)
    m.wait_ready(node)


@pytest.mark.heavy
@pytest.mark.idle
def test_a_node_that_returns_does_not_cancel_a_job_that_a_repeat_took_over(tmp_path):
    with machines_in(tmp_path, 3, cluster=Cluster(workers=1, drain_s=4)) as m:
        first, second = set(m.founders) - {m.leader()}
        job_id = within(60, lambda: hang_up_on_a_chat(m, first))
        with proxied_chat(m, second, is_repeat=True) as repeat:
            ended(m, job_id, second, wait_s=0.7)
            m.kill(first)
            ended(m, job_id, second, wait_s=4)
            stop_under(m, second, repeat)
        assert ended(m, job_id, second, wait_s=6)["error"] is None
        m.start(first)
        m.wait_ready(first)
        assert ended(m, job_id, second, wait_s=10)["error"] is None


@pytest.mark.heavy
@pytest.mark.idle
@pytest.mark.parametrize("end", ["kill", "stop"])
def test_nor_does_a_single_node_that_ends_just_after_the_repeat(tmp_path, end):
    with machines_in(tmp_path, 1, cluster=Cluster(workers=1, drain_s=1)) as m:
        job_id = within(60, lambda: hang_up_on_a_chat(m))
        ended(m, job_id, wait_s=0.3)
        with proxied_chat(m, "n1", is_repeat=True) as repeat:
            assert next(repeat)["id"] == job_id
            if end == "stop":
                stop_under(m, "n1", repeat)
            else:
                ended(m, job_id, wait_s=0.3)
                m.kill("n1")
                m.start("n1")
                m.wait_ready("n1")
        with ExitStack() as stack:
            if end == "kill":
                # Its caller was never told to read the job, so the chat needs another repeat.
                repeat = stack.enter_context(proxied_chat(m, "n1", is_repeat=True))
                assert next(repeat)["id"] == job_id
            assert ended(m, job_id, wait_s=8)["error"] is None


@pytest.mark.heavy
@pytest.mark.idle
@pytest.mark.parametrize("leads", [False, True])
def test_a_chat_is_cancelled_when_the_node_that_serves_it_dies(tmp_path, leads):
    with machines_in(tmp_path, 3) as m:
        victim, other = (m.leader(), m.follower())[:: 1 if leads else -1]
        with proxied_chat(m, victim) as events:
            job_id = next(events)["id"]
            assert ended(m, job_id, other, wait_s=9)["error"] is None
            m.kill(victim)
        error = within(20, lambda: ended(m, job_id, other, wait_s=1)["error"])
    assert error["code"] == "cancelled"


# Not strict, since the leader may change before the kill, and then run none of the chats.
@open_bug("K45", "chats at a node that stayed up ended in", always=False)
def test_live_chats_outlast_the_death_of_a_node_that_their_callers_do_not_use(tmp_path):
    with machines_in(tmp_path, 3, pool={"only": (6, {"slots": 4})}) as m:
        victim = m.leader()
        door = next(node for node in m.founders if node != victim)
        chats = [LiveChat(m, door, f"{number}. Take 6 s.") for number in range(18)]
        within(20, lambda: all(chat.text or chat.error for chat in chats))
        flowing = [chat for chat in chats if chat.text and not chat.error]
        m.kill(victim)
        for chat in chats:
            chat.join()
    errors = Counter(chat.error["code"] for chat in flowing if chat.error)
    assert not errors, f"of {len(flowing)}, chats at a node that stayed up ended in {errors}"
