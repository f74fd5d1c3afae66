"""No reload or recovery widens a step's `models`. Here steps have a `prompt`, and one was added."""

import time

import pytest
from support.model_servers import chats, model
from support.recovering import back_up, recover, restore
from support.site import Site

from keelhaul.config.schema import Workflow
from keelhaul.jobs.bodies import StepBody

pytestmark = [pytest.mark.heavy, pytest.mark.idle]
EVENTS = ["recovery", "old file"]


def leaked(folder, field, event):
    def step(words, name):
        return StepBody(**{field: words}, models=(name,))

    with Site(folder) as m:
        own, provider = m.add_server(), m.add_server()
        models = model("own", own), model("hosted", provider)

        def settings(*steps):
            return {"models": models, "workflows": (Workflow("review", steps),)}

        public = step("Write a checklist.", "hosted")
        before = settings(public, step("PRIVATE {{input}}", "hosted"))
        now = settings(public, step("PRIVATE {{input}}", "own"), step("Sign off.", "own"))
        m.form(["n1"], **before)
        back_up(m, "n1")
        m.change(**now)
        if event == "recovery":
            m.kill("n1")
            restore(m, "n1")
            recover(m, "n1", **now)
        else:
            m.edit("n1", **before)
        time.sleep(1)
        status, job = m.call("n1", "/v1/jobs", {"input": "Text.", "workflow": "review"})
        if status == 202:
            m.call("n1", f"/v1/jobs/{job['id']}?wait=12")
        return len(chats(provider, "PRIVATE"))


@pytest.mark.parametrize("event", EVENTS)
def test_a_step_is_known_by_its_prompt(tmp_path, event):
    assert leaked(tmp_path, "prompt", event) == 0


@pytest.mark.parametrize("event", EVENTS)
@pytest.mark.control
def test_control_a_step_is_known_by_its_instruction(tmp_path, event):
    assert leaked(tmp_path, "instruction", event) == 0
