"""Overload gets `busy`, and the tenant that is over its share is refused first."""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from support.job_calls import accept, ended
from support.machines import machines_in

pytestmark = pytest.mark.heavy
JOBS = 1500
FIRST = [{"output": "The files."}]
WIDE = [{"prompt": "Take 1 s. {{item}}", "needs": [], "for_each": {"items": [*range(256)]}}] * 2


def peak_mib(child):
    return int(Path(f"/proc/{child.pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10


def check(folder, *, appends):
    with machines_in(folder, 3, models={"only": {"slots": 32}}) as m:
        m.completed("n1", 20)
        ids = [appends and accept(m, FIRST, tenant="wide", open=True)["id"] for _ in range(JOBS)]

        def send(job_id):
            if job_id:
                body = {"after": 1, "steps": WIDE, "close": True}
                return m.call("n2", f"/v1/jobs/{job_id}/steps", body)[0]
            body = {"input": "A question.", "steps": FIRST + WIDE, "tenant": "wide"}
            return m.call("n2", "/v1/jobs", body)[0]

        def small_job():
            status, job = m.post("n3", tenant="small")
            if status != 202:
                return f"{status} {job.get('detail')}"
            return ended(m, job["id"], "n3", wait_s=5).get("status")

        with ThreadPoolExecutor(8) as flood, ThreadPoolExecutor(30) as other:
            sent, small = [flood.submit(send, each) for each in ids], []
            for _ in range(40):
                small.append(other.submit(small_job))
                time.sleep(1)
            flood.shutdown(cancel_futures=True)
        wide = Counter(each.result() for each in sent if not each.cancelled())
        small = Counter(each.result() for each in small)
        seen = f"wide: {wide}; small: {small}; MiB: {[*map(peak_mib, m.children.values())]}"
        assert small["completed"] >= 36, seen


def test_appended_items_do_not_shut_out_another_tenant(tmp_path):
    check(tmp_path, appends=True)


def test_control_the_same_steps_in_submits(tmp_path):
    check(tmp_path, appends=False)
