"""With none of its models left, a step waits five minutes, then fails as `rejected`.

Each case takes up to 6 minutes, nearly all of it idle. Run them side by side.
"""

import time
from collections import Counter

import pytest
from support.job_calls import accept
from support.machines import machines_in
from support.scripted_server import answering, reply

pytestmark = [pytest.mark.heavy, pytest.mark.idle, pytest.mark.timeout(600)]


def answer(body):
    return reply(503, {}) if body["model"] == "gone" else answering("OK")


def check(folder, jobs, *, priority="normal", restarts=False):
    with machines_in(folder, 1, models={"kept": {}, "gone": {}}, answer=answer) as m:
        for _ in range(jobs):
            accept(m, [{"instruction": "Answer.", "models": ["gone"]}], priority=priority)
        done = m.run("apply", "--config", m.file(["n1"], models=m.models[:1]), "--url", m.url("n1"))
        assert done.returncode == 0, done.stderr
        until = time.monotonic() + 350
        if restarts:
            time.sleep(200)
            m.stop("n1")
            m.start("n1")
            m.wait_ready("n1")
        found = None
        while time.monotonic() < until and found != {"failed": jobs}:
            time.sleep(5)
            found = Counter(job["status"] for job in m.call("n1", "/v1/jobs?limit=1000")[1]["jobs"])
        assert found == {"failed": jobs}, f"350 s after the removal: {found}"


def test_a_batch_fails_five_minutes_after_its_model_went(tmp_path):
    check(tmp_path, 300, priority="background")


def test_a_restart_does_not_begin_the_wait_again(tmp_path):
    check(tmp_path, 2, restarts=True)


def test_control_two_background_jobs(tmp_path):
    check(tmp_path, 2, priority="background")
