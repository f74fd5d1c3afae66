"""Steps whose model was removed "wait five minutes for you to undo the change"."""

import time

import pytest
from support.job_calls import accept, ended
from support.machines import machines_in
from support.model_servers import chats
from support.scripted_server import answering, reply
from support.waiting import within

pytestmark = [pytest.mark.heavy, pytest.mark.idle]

MODELS = {"small": {"context_tokens": 2000}, "large": {"context_tokens": 100_000}}


def check(folder, *, restarts):
    is_full = True

    def answer(body):
        if body["model"] == "small":
            message = "This model's maximum context length is 2000 tokens."
            return reply(400, {"error": {"message": message}})
        return reply(503) if is_full else answering("Fine.")

    with machines_in(folder, 1, answer=answer, models=MODELS) as m:
        job = accept(m, [{"instruction": "Answer."}], "A long text. " * 4000)
        assert within(10, lambda: chats(m.servers["large"]))
        m.apply_file(m.file(["n1"], models=m.models[:1]))
        time.sleep(2)
        if restarts:
            m.stop("n1")
            m.start("n1")
            m.wait_ready("n1")
        time.sleep(10)
        is_full = False
        m.apply_file(m.file(["n1"]))
        job = ended(m, job["id"])
        assert job["status"] == "completed", f"the removal was undone in time, yet {job['error']}"


def test_a_long_step_outlasts_a_brief_removal_and_a_restart(tmp_path):
    check(tmp_path, restarts=True)


def test_control_no_restart(tmp_path):
    check(tmp_path, restarts=False)
