"""A step is committed "as one request's whole text", so no tool call may vanish."""

import pytest
from support.job_calls import one_job
from support.scripted_server import DONE, delta, finish, streamed

PARAMETERS = {"type": "object", "properties": {"sides": {"type": "integer"}}}
TOOLS = [{"type": "function", "function": {"name": "roll", "parameters": PARAMETERS}}]
CASES = {
    "same_call_under_two_indexes": [(0, '{"sides": 6}'), (1, '{"sides": 6}')],
    "empty_then_other": [(0, "{}"), (0, '{"sides": 20}')],
}


def check(folder, case, ids):
    calls = [
        {"index": index, "id": id, "function": {"name": "roll", "arguments": arguments}}
        for (index, arguments), id in zip(CASES[case], ids, strict=True)
    ]
    script = streamed(*[delta(tool_calls=[call]) for call in calls], finish("tool_calls"), DONE)
    job = one_job(folder, lambda _: script, {"tools": TOOLS})
    if job["status"] != "failed" or ids[0] != ids[1]:
        kept = job["steps"][0]["tool_calls"]
        assert len(kept) == 2, f"the server made 2 calls, and the step has {kept}"


@pytest.mark.parametrize("case", CASES)
def test_two_calls_with_one_id_are_both_kept_or_refused(tmp_path, case):
    check(tmp_path, case, ["call_0", "call_0"])


@pytest.mark.parametrize("case", CASES)
def test_control_two_ids(tmp_path, case):
    check(tmp_path, case, ["call_0", "call_1"])
