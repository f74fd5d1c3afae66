"""No reload or recovery "widens or lifts the `models`, `min_model` or `max_model` of a workflow's
step" (docs/operations.md). Here the model that is ruled out is `listed_only`, and in a trial.
"""

import time

import pytest
from support.model_servers import chats, model
from support.recovering import back_up, recover, restore
from support.site import Site

from keelhaul.config.schema import Workflow
from keelhaul.jobs.bodies import StepBody
from keelhaul.jobs.trials import Trial

pytestmark = [pytest.mark.heavy, pytest.mark.idle]
LIMITS = {"models": {"models": ("own",)}, "max_model": {"max_model": "own"}}


def review(**limit):
    return {"workflows": (Workflow("review", (StepBody(instruction="Review it.", **limit),)),)}


def leaked(folder, limit, event):
    with Site(folder) as m:
        own, provider = m.add_server(), m.add_server()
        models = model("own", own), model("hosted", provider, listed_only=True)
        trials = (Trial("try", 1.0, {"own": 1, "hosted": 1}),)
        before = {"models": models, "trials": trials} | review()
        now = before | review(**LIMITS[limit])
        m.form(["n1"], **before)
        if event == "recovery":
            back_up(m, "n1")
        m.change(**now)
        if event == "recovery":
            m.kill("n1")
            restore(m, "n1")
            recover(m, "n1", **now)
        elif event == "old file":
            m.edit("n1", **before)
        time.sleep(2)
        body = {"input": "SECRET", "workflow": "review"}
        for job in [m.call("n1", "/v1/jobs", body)[1] for _ in range(16)]:
            assert m.call("n1", f"/v1/jobs/{job['id']}?wait=12")[1]["status"] == "completed"
        return len(chats(provider, "SECRET"))


@pytest.mark.parametrize("limit", LIMITS)
def test_a_recovery_keeps_the_limit(tmp_path, limit):
    assert leaked(tmp_path, limit, "recovery") == 0


def test_a_reload_keeps_the_bound(tmp_path):
    assert leaked(tmp_path, "max_model", "old file") == 0


@pytest.mark.parametrize("limit", LIMITS)
@pytest.mark.control
def test_control_the_limit_binds_the_trial(tmp_path, limit):
    assert leaked(tmp_path, limit, None) == 0
