"""A leader that wakes from a pause ends every live chat in the cluster, with a false error.

Promises: "Running steps survive a change of leader" (docs/guarantees.md). A live stream ends in
`stream_superseded` only "if the process that runs the step is lost", and the new text differs
(docs/api.md, Streaming). A pause "may cost time, but never a right answer".

Here the steps run on a runner, and the clients talk to the runner and the two followers. None of
those machines is touched.
"""

import time

import pytest
from support.job_calls import LiveChat
from support.machines import machines_in
from support.waiting import within

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def chats_through(tmp_path, fault):
    with machines_in(tmp_path, 3, relays=True, runners=1) as machines:
        leader = machines.leader()
        others = [name for name in [*machines.founders, "r1"] if name != leader]
        time.sleep(5)  # The slots move to the runner.
        chats = [LiveChat(machines, at, "Take 16 s.") for at in others * 2]
        assert within(10, lambda: all(chat.text for chat in chats))
        jobs = {name: load.get("jobs_in_flight") for name, load in machines.loads("r1").items()}
        assert jobs[machines.api("r1")] == len(chats), f"the runner should run them all: {jobs}"

        fault(machines, leader)

        broken = []
        for chat in chats:
            chat.join(60)
            job = machines.call("r1", f"/v1/jobs/{chat.job}?wait=40", timeout_s=55)[1]
            if (chat.finish, chat.text) != ("stop", job["output"]):
                was_right = job["output"].startswith(chat.text)
                broken.append({**chat.error, "the text so far WAS the output": was_right})
        sent = sum(request.method == "POST" for request in machines.servers["only"].requests)
        assert not broken, (
            f"expected {len(chats)} whole answers, but {len(broken)} streams broke, and the model "
            f"server got {sent} requests for {len(chats)} steps: {broken[0]}"
        )


def test_live_chats_survive_a_leader_that_is_paused_for_five_seconds(tmp_path):
    def pause(machines, leader):
        machines.pause(leader)
        time.sleep(5)
        machines.resume(leader)

    chats_through(tmp_path, pause)


def test_control_they_survive_if_that_leader_never_wakes(tmp_path):
    chats_through(tmp_path, lambda machines, leader: machines.pause(leader))
