"""A step needs a model that was briefly removed, and comes up only after a restart."""

import time

import pytest
from support.machines import machines_in
from support.scripted_server import answering, reply

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def end_after_undoing(folder, *, restarts, removes_another=False):
    scripts = [reply(503, {})]
    models = {"small": {"context_tokens": 4096}, "roomy": {"context_tokens": 128_000}}
    if removes_another:
        models["spare"] = {"context_tokens": 4096}
    with machines_in(folder, 1, models=models, answer=lambda _: scripts[-1]) as m:
        steps = [{"prompt": "Write a checklist."}, {"instruction": "Check the text."}]
        job_id = m.submit("n1", "word " * 50_000, steps=steps)
        if removes_another:
            m.apply_file(m.file(["n1"], models=m.models[::2]))
            time.sleep(1)
        m.apply_file(m.file(["n1"], models=m.models[:1]))
        time.sleep(1)
        if restarts:
            m.stop("n1")
            m.start("n1")
            m.wait_ready("n1")
        scripts.append(answering("OK"))
        time.sleep(6)
        m.apply_file(m.file(["n1"]))
        job = m.call("n1", f"/v1/jobs/{job_id}?wait=20", timeout_s=30)[1]
        return job["status"], job["error"]


def test_a_later_step_waits_after_a_restart(tmp_path):
    status, error = end_after_undoing(tmp_path, restarts=True)
    assert (status, error) == ("completed", None), str(error)


@pytest.mark.parametrize("restarts", [False, True])
def test_a_smaller_models_removal_does_not_hide_the_first(tmp_path, restarts):
    assert end_after_undoing(tmp_path, restarts=restarts, removes_another=True) == (
        "completed",
        None,
    )


@pytest.mark.control
def test_control_no_restart(tmp_path):
    assert end_after_undoing(tmp_path, restarts=False) == ("completed", None)
