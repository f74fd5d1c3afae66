"""With `drain_s` set as the runbook says, a planned stop must break no chat.

CHANGELOG.md: with `drain_s`, "a rolling restart redoes no step and breaks no chat". Runbook 02:
"Set `drain_s` at least 3 s above your longest step." Here each step takes 3 s, and `drain_s` is 8.
"""

import signal
from concurrent.futures import ThreadPoolExecutor

from support.machines import machines_in
from support.model_servers import taking
from support.open_bugs import open_bug
from support.waiting import within

from keelhaul.config.schema import Cluster, Workflow
from keelhaul.jobs.bodies import StepBody


def run(folder, steps):
    flow = Workflow("review", tuple(StepBody(f"Step {number}.") for number in range(steps)))
    settings = {"cluster": Cluster(workers=1, drain_s=8), "workflows": (flow,)}
    with machines_in(
        folder, 3, pool={"only": ([lambda _: taking(3.0)], {})}, **settings
    ) as machines:
        chat = {"model": "review", "messages": [{"role": "user", "content": "Some code."}]}
        with ThreadPoolExecutor(1) as thread:
            reply = thread.submit(machines.call, "n1", "/v1/chat/completions", chat, timeout_s=60)
            assert within(20, lambda: any(each.body for each in machines.pool["only"][0].requests))
            machines.children["n1"].signal(signal.SIGTERM)
        status, answer = reply.result()
        assert status == 200, (
            f"The chat should be answered, but got {status}: {answer.get('error')}"
        )


@open_bug("B109", "The chat should be answered, but got", always=False)
def test_a_chat_of_four_steps_is_answered(tmp_path):
    run(tmp_path, steps=4)


def test_control_a_chat_of_one_step(tmp_path):
    run(tmp_path, steps=1)
