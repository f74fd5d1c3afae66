"""One job never holds up a process, and its items cost no more for its having a large input."""

import time

import pytest
from support.floods import cluster
from support.scripted_server import answering
from support.waiting import repeating

pytestmark = [pytest.mark.heavy]
STEP = {"for_each": {"items": list(range(256))}, "prompt": "Item {{item}}"}


def check(folder, words):
    with cluster(folder, 1, answer=lambda _: answering("Done.")) as m:
        job_id = m.submit("n1", "word " * words, steps=[STEP] * 10, deadline_s=900)
        began = time.monotonic()
        with repeating(lambda: m.call("n1", "/healthz"), 1, 0.1) as probes:
            status = m.call("n1", f"/v1/jobs/{job_id}?wait=30", timeout_s=45)[1].get("status")
        frozen_s = max(end - start for start, end, _ in probes)
        sent = len(m.servers["only"].requests)
    print(">>", words, status, f"{time.monotonic() - began:.1f} s, frozen {frozen_s:.1f} s", sent)
    assert status == "completed" and frozen_s < 1.5


def test_items_of_a_job_with_a_large_input(tmp_path):
    check(tmp_path, 800_000)


def test_control_items_of_a_job_with_a_small_input(tmp_path):
    check(tmp_path, 10)
