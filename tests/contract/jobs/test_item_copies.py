"""Unfinished jobs take at most 1.25 GiB in a partition, a process keeps up to 128 MiB of open jobs
unpacked for readers and as much for running them, and overload gets `busy` (docs/api.md,
docs/agent-jobs.md). A job never takes the node down (docs/architecture.md).
"""

import json

import pytest
from support.bystander import CAP_MIB, capped_machines

pytestmark = [pytest.mark.heavy]

LIST = json.dumps(["a" * 1_000_000 + "\U0001f600"], ensure_ascii=False)


def check(tmp_path, source):
    first = [{"name": "large", "output": LIST}, {"name": "small", "output": '["x"]'}]
    skip = {"step": "small", "contains": "x", "use": "small"}
    step = {"needs": ["small"], "prompt": "{{item}}", "for_each": {"step": source}, "skip_if": skip}
    with capped_machines(tmp_path) as m:
        seen = []
        for _ in range(4):
            body = {"input": "Hello", "open": True, "steps": first}
            status, job = m.call("n1", "/v1/jobs", body)
            if status == 202:
                path = f"/v1/jobs/{job['id']}"
                more = {"after": 2, "steps": [step] * 253}
                status = m.call("n1", f"{path}/steps", more)[0]
                m.call("n1", f"{path}?wait=10")
            seen.append((status, m.peak_mib))
        print(seen)
        assert not m.capped and m.small_chat() == 200, (
            f"expected four jobs of 1 MB to be held or refused, but the node passed {CAP_MIB} MiB; "
            f"(status, MiB) after each job: {seen}"
        )


def test_jobs_of_one_megabyte_do_not_take_gigabytes(tmp_path):
    check(tmp_path, "large")


def test_control_the_items_come_from_the_small_output(tmp_path):
    check(tmp_path, "small")


def long_answer(body):
    words = " ".join(map(str, range(6000))) + " \U0001f600"
    return words if "Write chapter" in body else "OK."


def check_three(tmp_path, source):
    first = [
        {"name": "large", "prompt": "Write chapter {{item}}", "for_each": {"items": [*range(256)]}},
        {"name": "small", "output": '["x"]'},
    ]
    skip = {"step": "small", "contains": "x", "use": "small"}
    step = {"needs": ["small"], "prompt": "{{item}}", "for_each": {"step": source}, "skip_if": skip}
    with capped_machines(tmp_path, nodes=3, answer=long_answer) as m:
        body = {"input": "Hello", "open": True, "steps": first}
        path = f"/v1/jobs/{m.call('n1', '/v1/jobs', body)[1]['id']}"
        assert m.call("n1", f"{path}?wait=30", timeout_s=40)[1].get("waiting")
        m.call("n1", f"{path}/steps", {"after": 2, "steps": [step] * 253}, timeout_s=3)
        _, failed = m.survey(20)
        print([m.peak_mib, m.capped])
        assert not m.capped, (
            f"expected one job of 7 MB to run or fail, but nodes {m.capped} each passed "
            f"{CAP_MIB} MiB, and {sum(map(len, failed))} chats of another caller failed"
        )


def test_one_job_does_not_take_down_the_cluster(tmp_path):
    check_three(tmp_path, "large")


def test_control_three_nodes_with_items_from_the_small_output(tmp_path):
    check_three(tmp_path, "small")
