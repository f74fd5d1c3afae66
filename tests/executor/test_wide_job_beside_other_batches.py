"""Items that queue for one model do not keep another job's items from an idle one (P6, P22)."""

import time

import pytest
from support.job_calls import accept, ended
from support.machines import Machines

pytestmark = [pytest.mark.heavy, pytest.mark.idle]
# The batch is 76,800 s of work, and a job that cannot meet its deadline is rightly refused.
PATIENT = {"deadline_s": 360_000, "timeout_s": 360_000}


def items(count, seconds, **limits):
    each = {"items": list(range(count))}
    return [{"instruction": f"Take {seconds} s.", "for_each": each, **limits}]


def ending(folder, batch, own_limits):
    """`batch` has the limits of each wide job, which keep it from the model `idle`."""
    models = {name: {"slots": 8} for name in "abcd"} | {"idle": {"slots": 256}}
    with Machines(folder, models=models) as m:
        m.start("n1", file=m.file(["n1"]))
        m.wait_ready("n1")
        time.sleep(1)
        for limits in batch:
            accept(m, items(256, 60, **limits), **PATIENT)
        time.sleep(5)
        made = accept(m, items(64, 1, **own_limits), timeout_s=20)
        return ended(m, made["id"], wait_s=35)["status"]


def test_bounds_keep_the_jobs_apart(tmp_path):
    assert ending(tmp_path, [{"max_model": "a"}] * 40, {"min_model": "idle"}) == "completed"


def test_control_lists_keep_the_jobs_apart(tmp_path):
    assert ending(tmp_path, [{"models": ["a"]}] * 40, {"models": ["idle"]}) == "completed"
