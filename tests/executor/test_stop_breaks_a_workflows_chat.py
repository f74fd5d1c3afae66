"""With `drain_s` set as the runbook says, a planned stop must break no chat.

CHANGELOG.md: with `drain_s`, "a rolling restart redoes no step and breaks no chat". Runbook 02:
"Set `drain_s` at least 3 s above your longest step." Here each step takes 3 s, and `drain_s` is 8.
"""

import itertools
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import openai
import pytest
from support.job_calls import LiveChat, ended
from support.machines import machines_in
from support.model_servers import taking
from support.open_bugs import open_bug
from support.toy_model import ToyModel, is_whole
from support.waiting import within

from keelhaul.client import sdk
from keelhaul.config.schema import Cluster, Workflow
from keelhaul.jobs.bodies import RepeatBody, StepBody, UntilBody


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


def test_a_chat_of_four_steps_is_answered(tmp_path):
    run(tmp_path, steps=4)


def stop_during(folder, steps, workers):
    """Returns the chat's status, and how long the stop took."""
    settings = {
        "cluster": Cluster(workers=workers, drain_s=4),
        "workflows": (Workflow("review", steps),),
    }
    with machines_in(folder, 3, **settings) as machines, ThreadPoolExecutor(1) as thread:
        chat = {"model": "review", "messages": [{"role": "user", "content": "Some code."}]}
        reply = thread.submit(machines.call, "n1", "/v1/chat/completions", chat, timeout_s=60)
        assert within(20, lambda: any(each.body for each in machines.servers["only"].requests))
        began = time.monotonic()
        assert machines.stop("n1") == [0]
        assert "did not stop in time" not in machines.log("n1")
        return reply.result()[0], time.monotonic() - began


def test_all_workers_stay_for_the_rounds_of_a_loop(tmp_path):
    repeat = RepeatBody("draft", UntilBody(contains="Approved"), 10)
    steps = (StepBody("Take 1 s.", name="draft", repeat=repeat),)
    assert stop_during(tmp_path, steps, workers=3)[0] == 200


def test_a_chat_that_commits_no_more_steps_holds_the_stop_for_one_more_drain(tmp_path):
    steps = StepBody("Take 2 s."), StepBody("Take 100 s.")
    status, took_s = stop_during(tmp_path, steps, workers=2)
    assert status == 504 and 4 < took_s < 2 + 4 + 4


@pytest.mark.heavy
@pytest.mark.idle
@open_bug("B109", "chats were broken")
def test_chats_that_wait_for_a_slot_are_answered(tmp_path):
    settings = {"cluster": Cluster(workers=1, drain_s=6), "models": {"only": {"slots": 1}}}
    with machines_in(tmp_path, 3, **settings) as machines:
        chats = [LiveChat(machines, "n1", f"{n}. Take 3 s.", deadline_s=600) for n in range(5)]
        assert within(20, lambda: len(machines.call("n2", "/v1/jobs")[1]["jobs"]) == 5)
        assert machines.stop("n1") == [0]
        for chat in chats:
            chat.join()
    assert not (errors := [chat.error for chat in chats if chat.error]), (
        f"chats were broken: {errors}"
    )


@pytest.mark.heavy
@pytest.mark.idle
def test_with_the_adapter_chats_outlast_the_stop(tmp_path):
    """B109. None of these ends within `drain_s`, and some still wait for a slot by then."""

    def ask(number, model, is_streamed):
        asked = {"model": model, "messages": [{"role": "user", "content": f"Chat {number}."}]}
        http = sdk.http_client([m.url(name) for name in m.founders])
        with openai.OpenAI(base_url=f"{m.url('n1')}/v1", api_key="x", http_client=http) as client:
            reply = client.with_options(max_retries=0).chat.completions.create(
                **asked, stream=is_streamed
            )
            if not is_streamed:
                return reply.id, reply.choices[0].message.content
            chunks = list(reply)
            return chunks[0].id, "".join(each.choices[0].delta.content or "" for each in chunks)

    toy, kinds = ToyModel(40), list(itertools.product(["auto", "review"], [True, False])) * 2
    may_go_on, flow = toy.pause_at(20), Workflow("review", (StepBody("Draft."), StepBody("Mend.")))
    settings = {"cluster": Cluster(workers=1, drain_s=2), "workflows": (flow,)}
    pool = {"only": (3, {"slots": 2})}

    def answer(body):
        return toy.answer(body, stops=not may_go_on.is_set())

    with (
        machines_in(tmp_path, 3, pool=pool, answer=answer, **settings) as m,
        ThreadPoolExecutor(len(kinds)) as threads,
    ):
        for server in m.pool["only"]:
            server.plays_probes = True
        chats = [threads.submit(ask, number, *kind) for number, kind in enumerate(kinds)]
        try:
            assert within(30, lambda: len(m.call("n2", "/v1/jobs")[1]["jobs"]) == len(kinds))
            assert m.stop("n1") == [0]
            assert not any(chat.done() for chat in chats)
        finally:
            may_go_on.set()
        for job_id, text in (chat.result() for chat in chats):
            assert is_whole(text, 40) and text == ended(m, job_id, "n2")["output"]
        assert len(m.call("n2", "/v1/jobs")[1]["jobs"]) == len(kinds)


def test_control_a_chat_of_one_step(tmp_path):
    run(tmp_path, steps=1)
