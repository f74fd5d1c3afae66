"""An array that is nested over 64 levels deep fails the job as `rejected` (docs/agent-jobs.md). A
job's error fails only that job, and a connected majority serves every request
(docs/architecture.md, docs/guarantees.md).
"""

from collections import Counter

import pytest
from support.bystander import capped_machines

pytestmark = [pytest.mark.heavy]


def check(tmp_path, output):
    with capped_machines(tmp_path, nodes=3) as m:
        body = {"input": "Hello", "open": True, "steps": [{"name": "list", "output": output}]}
        status, job = m.call("n1", "/v1/jobs", body)
        assert status == 202, job
        path = f"/v1/jobs/{job['id']}"
        m.call("n1", f"{path}?wait=5")
        step = {"needs": ["list"], "prompt": "{{item}}", "for_each": {"step": "list"}}
        appended = m.call("n1", f"{path}/steps", {"after": 1, "steps": [step] * 255}, timeout_s=3)
        silences, failed = m.survey(40)
        failed = [dict(Counter(each)) for each in failed]
        print(appended[0], silences, failed)
        assert max(silences) < 10 and not any(failed), (
            f"expected only that job to fail, but the nodes left /healthz unanswered for "
            f"{silences} s of 40, and another caller's chats failed, by status: {failed}"
        )


def test_one_job_with_a_nested_output_stops_no_node(tmp_path):
    check(tmp_path, "[" * 500_000 + "]" * 500_000)


def test_control_an_output_of_the_same_size_that_is_no_array(tmp_path):
    check(tmp_path, "a" * 1_000_000)
