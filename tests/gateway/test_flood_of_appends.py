"""Overload gets an explicit `busy`, and "a connected majority serves every request".

A flood of new jobs on narrow links is held back (journal/bugs/C74). The same text, sent as steps
for open jobs, is not. It stops the cluster for every tenant.
"""

import time
import uuid
from collections import Counter

import pytest
from support.floods import elections, narrow, noise, why
from support.machines import machines_in
from support.waiting import repeating

pytestmark = [pytest.mark.heavy]


def flood(tmp_path, *, as_appends):
    """300 callers send 100 KB each time, to nodes whose links to each other carry 20 Mbit/s."""
    with machines_in(tmp_path, 3, relays=True, later_partitions=8) as m:
        m.start_runner("r1")
        m.wait_ready("r1")
        start = {"input": "Go.", "steps": [{"output": "Begun."}], "open": True}
        waiting = [m.call("r1", "/v1/jobs", start)[1]["id"] for _ in range(1200)]
        narrow(m, 20, m.founders)
        unsent = [(each, noise(75_000)) for each in waiting]

        def send():
            job_id, text = work = unsent.pop()
            steps = [{"output": text}]
            if as_appends:
                status, reply = m.call(
                    "r1", f"/v1/jobs/{job_id}/steps", {"after": 1, "steps": steps}
                )
            else:
                status, reply = m.call(
                    "r1", "/v1/jobs", {"input": "Go.", "steps": steps}, key=job_id
                )
            if status not in (200, 202):
                unsent.append(work)
            return why(status, reply)

        def small_job():
            return why(*m.post("r1", key=uuid.uuid4().hex, tenant="other"))

        before = elections(m)
        with repeating(send, 300, 1.0) as large, repeating(small_job, 5, 0.5) as small:
            time.sleep(30)
        counts = [Counter(reply for _, _, reply in each) for each in (large, small)]
        print(outcome := (*counts, elections(m) - before))
        return outcome


def assert_only_busy(large, small, changes):
    replies = large + small
    assert replies.total() - replies["ok"] - replies["busy"] < replies.total() / 50, (
        f"expected only success or `busy`; the flood got {dict(large)}, another tenant's small "
        f"jobs got {dict(small)}, and the leader changed {changes} times"
    )


def test_a_flood_of_appends_gets_busy(tmp_path):
    assert_only_busy(*flood(tmp_path, as_appends=True))


def test_control_the_same_text_in_new_jobs_gets_busy(tmp_path):
    assert_only_busy(*flood(tmp_path, as_appends=False))
