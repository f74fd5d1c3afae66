"""A step waits five minutes for a removal to be undone, also through a restart (another J97)."""

import time

import pytest
from support.machines import machines_in
from support.scripted_server import answering, reply

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def end_after_undoing(folder, *, restarts):
    scripts = [reply(503, {})]
    models = {"small": {"context_tokens": 4096}, "roomy": {"context_tokens": 128_000}}
    with machines_in(folder, 1, models=models, answer=lambda _: scripts[-1]) as m:
        job_id = m.submit("n1", "word " * 50_000)
        m.apply_file(m.file(["n1"], models=m.models[:1]))
        time.sleep(3)
        if restarts:
            m.stop("n1")
            m.start("n1")
            m.wait_ready("n1")
        time.sleep(5)
        scripts.append(answering("OK"))
        m.apply_file(m.file(["n1"]))
        job = m.call("n1", f"/v1/jobs/{job_id}?wait=20", timeout_s=30)[1]
        return job["status"], job["error"]


def test_a_restart_does_not_end_the_wait(tmp_path):
    assert end_after_undoing(tmp_path, restarts=True) == ("completed", None)


def test_control_no_restart(tmp_path):
    assert end_after_undoing(tmp_path, restarts=False) == ("completed", None)
