"""What becomes of a live chat when a node is killed."""

import http.client
import json
from collections import Counter

import pytest
from support.job_calls import LiveChat, ended
from support.machines import machines_in
from support.open_bugs import open_bug
from support.waiting import within


def hang_up_on_a_chat(m):
    """Returns its job's id, or None if it was refused."""
    messages = [{"role": "user", "content": "Take 200 s."}]
    body = json.dumps({"model": "auto", "stream": True, "messages": messages})
    link = http.client.HTTPConnection(m.api("n1"), timeout=60)
    link.request("POST", "/v1/chat/completions", body, {"Keelhaul-Request-Id": "1"})
    with link.getresponse() as response:
        events = (json.loads(line[6:]) for line in response if line.startswith(b"data: {"))
        job_id = next(events, {}).get("id")
    link.close()
    return job_id


# The node has 1 s to see the hang-up and save it, which needs a quiet disk.
@pytest.mark.heavy
@pytest.mark.idle
def test_a_chat_is_cancelled_though_its_only_node_dies_soon_after_the_hang_up(tmp_path):
    """docs/api.md: "A chat with no `Idempotency-Key` is cancelled when its caller hangs up"."""
    with machines_in(tmp_path, 1) as m:
        job_id = within(60, lambda: hang_up_on_a_chat(m))
        # This lets the node see the hang-up, and is half of what it waits for a proxy's repeat.
        ended(m, job_id, wait_s=1)
        m.kill("n1")
        m.start("n1")
        m.wait_ready("n1")
        job = ended(m, job_id, wait_s=16)
    assert job["status"] == "failed", "the chat runs on for nobody"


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
