"""Items that queue for one model do not keep another job's items from an idle one (P6, P22)."""

import time

import pytest
from support.job_calls import accept, ended
from support.machines import Machines

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def items(model, count, seconds):
    each = {"items": list(range(count))}
    return {"instruction": f"Take {seconds} s.", "models": [model], "for_each": each}


def check(folder, priority, *, batch=34):
    with Machines(folder, models={"idle": {"slots": 128}, "busy": {"slots": 32}}) as m:
        m.start("n1", file=m.file(["n1"]))
        m.wait_ready("n1")
        time.sleep(1)
        patient = {"deadline_s": 36000, "timeout_s": 36000} if priority == "normal" else {}
        for _ in range(batch):
            accept(m, [items("busy", 256, 120)], priority=priority, **patient)
        time.sleep(5)
        made = accept(m, [items("idle", 64, 1)], priority=priority, timeout_s=20)
        job = ended(m, made["id"], wait_s=35)
        sent = sum(request.method == "POST" for request in m.servers["idle"].requests)
        print("RESULT", folder.name, job["status"], job["duration_s"], sent)
        assert job["status"] == "completed", f"{sent} of 64 items were sent. {job['error']}"


both = pytest.mark.parametrize("priority", ["normal", "background"])


@both
def test_a_wide_job_uses_an_idle_model_beside_a_batch(tmp_path, priority):
    check(tmp_path, priority)


@both
def test_control_a_smaller_batch(tmp_path, priority):
    check(tmp_path, priority, batch=28)
