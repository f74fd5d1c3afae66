"""docs/operations.md: "A recovery takes the stricter of its log's limits and its file's", and no
recovery widens the models of a workflow's step.

Each limit was applied after the backup, and is in the file that the recovered node starts with.
"""

import time

import pytest
from support.model_servers import chats, model
from support.recovering import back_up, recover, restore
from support.site import Site

from keelhaul.config.schema import Workflow
from keelhaul.jobs.bodies import StepBody

pytestmark = [pytest.mark.heavy, pytest.mark.idle]
CHANGES = ["models", "max_model", "draining"]


def review(**limit):
    return (Workflow("review", (StepBody(instruction="Review it.", **limit),)),)


def before_and_after(change, own, provider):
    """The settings that let text reach the provider, and those that do not."""
    small, hosted = model("small", own, slots=2), model("hosted", provider)
    before = {"models": (small, hosted), "workflows": review()}
    if change == "models":
        return before, before | {"workflows": review(models=("small",))}
    if change == "max_model":
        return before, before | {"workflows": review(max_model="small")}
    both = model("small", own, provider)
    drained = model("small", own, provider, draining=(provider.url,))
    return before | {"models": (both,)}, before | {"models": (drained,)}


def run(tmp_path, change, *, is_backup_older):
    with Site(tmp_path) as m:
        own, provider = m.add_server(), m.add_server()
        before, now = before_and_after(change, own, provider)
        m.form(["n1"], **before)
        if is_backup_older:
            back_up(m, "n1")
        m.change(**now)
        if not is_backup_older:
            back_up(m, "n1")
        m.kill("n1")
        restore(m, "n1")
        recover(m, "n1", **now)
        time.sleep(1)
        body = {"input": "SECRET Think 0.3 s.", "workflow": "review"}
        jobs = [m.call("n1", "/v1/jobs", body)[1] for _ in range(16)]
        for job in jobs:
            assert m.call("n1", f"/v1/jobs/{job['id']}?wait=12")[1]["status"] == "completed"
        leaked = len(chats(provider, "SECRET"))
        assert not leaked, f"{leaked} prompts went to the provider that the file rules out"


@pytest.mark.parametrize("change", CHANGES)
def test_a_recovery_keeps_the_files_other_limits(tmp_path, change):
    run(tmp_path, change, is_backup_older=True)


@pytest.mark.parametrize("change", CHANGES)
def test_control_with_a_later_backup(tmp_path, change):
    run(tmp_path, change, is_backup_older=False)
