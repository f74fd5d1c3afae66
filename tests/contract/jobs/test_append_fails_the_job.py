"""A wrong field gets 422, which changes nothing. It should not cost the whole job."""

from support.job_calls import accept, ended
from support.machines import machines_in

TOOLS = [{"type": "function", "function": {"name": "look", "parameters": {"type": "object"}}}]
STEPS = [
    {"name": "a", "instruction": "Call.", "tools": TOOLS, "tool_choice": "required"},
    {"name": "b", "instruction": "Meanwhile.", "needs": []},
]


def check(folder, **fields):
    with machines_in(folder, 1) as m:
        job = ended(m, accept(m, STEPS, open=True)["id"])
        assert job["waiting"]
        result = {"output": "42", "tool_call_id": job["steps"][0]["tool_calls"][0]["id"], **fields}
        more = {"after": 2, "steps": [result, {"instruction": "Go on."}]}
        status, _ = m.call("n1", f"/v1/jobs/{job['id']}/steps", more)
        job = ended(m, job["id"])
        assert job["status"] != "failed", f"the append got {status}, and then: {job['error']}"
        return status


def test_a_tools_result_is_refused_or_used(tmp_path):
    check(tmp_path)


def test_control_the_result_needs_its_call(tmp_path):
    assert check(tmp_path, needs=["a"]) == 200
