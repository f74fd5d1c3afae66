"""A tenant's queue for one model leaves its jobs for another their width."""

import time

import pytest
from support.floods import cluster

pytestmark = [pytest.mark.heavy]
MODEL = {"context_tokens": 1_000_000, "side_requests": False}
MODELS = {"idle": {"slots": 64, **MODEL}, "busy": {"slots": 32, **MODEL}}
DOCUMENT = "word " * 80_000


def items(model, count, seconds):
    each = {"items": list(range(count))}
    return [{"for_each": each, "models": [model], "instruction": f"Take {seconds} s."}]


def check(folder, queued_jobs):
    with cluster(folder, 1, models=MODELS) as m:
        for _ in range(queued_jobs):
            m.submit("n1", DOCUMENT, steps=items("busy", 256, 25), deadline_s=900)
        time.sleep(2)
        began = time.monotonic()
        job_id = m.submit("n1", DOCUMENT, steps=items("idle", 32, 1), deadline_s=15)
        status = m.call("n1", f"/v1/jobs/{job_id}?wait=40", timeout_s=50)[1]["status"]
        took_s = time.monotonic() - began
    print(">>", queued_jobs, status, f"{took_s:.1f} s")
    assert status == "completed" and took_s < 10


def test_items_for_an_idle_model_run_at_once(tmp_path):
    check(tmp_path, 4)


def test_control_a_shorter_queue(tmp_path):
    check(tmp_path, 1)
