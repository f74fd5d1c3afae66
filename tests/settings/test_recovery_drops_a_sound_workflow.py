"""A recovery drops only a workflow "that would have a step with no model" (docs/operations.md).

A model was tried through a step that named it. After the backup it joined the order, and the step
lost its list. Both the log and the file let that step use that model.
"""

import pytest
from support.model_servers import model
from support.recovering import back_up, recover, restore
from support.site import Site

from keelhaul.config.schema import Workflow
from keelhaul.jobs.bodies import StepBody

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def check(folder, *, was_listed_only):
    with Site(folder) as m:
        small, new = m.add_server(), m.add_server()

        def settings(listed_only, **limit):
            return {
                "models": (model("small", small), model("new", new, listed_only=listed_only)),
                "workflows": (Workflow("review", (StepBody(instruction="Review.", **limit),)),),
            }

        m.form(["n1"], **settings(was_listed_only, models=("new",)))
        back_up(m, "n1")
        m.change(**settings(False))
        m.kill("n1")
        restore(m, "n1")
        recover(m, "n1", **settings(False))
        status, job = m.call("n1", "/v1/jobs", {"input": "Text.", "workflow": "review"})
        assert status == 202, job
        assert m.call("n1", f"/v1/jobs/{job['id']}?wait=12")[1]["status"] == "completed"


def test_a_recovery_keeps_a_workflow_whose_model_has_joined_the_order(tmp_path):
    check(tmp_path, was_listed_only=True)


@pytest.mark.control
def test_control_the_model_was_always_in_the_order(tmp_path):
    check(tmp_path, was_listed_only=False)
