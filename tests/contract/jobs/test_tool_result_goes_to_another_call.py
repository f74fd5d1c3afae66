"""A tool's result must reach the model as the answer to the call that it was given for.

docs/guarantees.md: "A step sees exactly the committed outputs before it", and "one with `needs`
sees no others". docs/agent-jobs.md, `tool_call_id`: "the call that it answers. Default prompts then
hold an assistant message with the answered calls, and a `tool` message for each."

Some servers number a reply's calls, so two parallel steps both get an id such as `call_0`. Each
result here `needs` only the step whose call it answers, so there is no doubt which call is meant.
"""

import json

from support.job_calls import ended
from support.machines import machines_in
from support.model_servers import said
from support.scripted_server import DONE, answering, delta, finish, streamed

TOOLS = [{"type": "function", "function": {"name": "run_tests", "parameters": {"type": "object"}}}]
RESULTS = {"a.py": "3 tests FAILED", "b.py": "all tests passed"}


def run(folder, call_id):
    def answer(body):
        if "tools" not in body:
            return answering("A summary.")
        file = next(file for file in RESULTS if file in said(body))
        function = {"name": "run_tests", "arguments": json.dumps({"file": file})}
        call = {"index": 0, "id": call_id(file), "type": "function", "function": function}
        return streamed(delta(tool_calls=[call]), finish("tool_calls"), DONE)

    with machines_in(folder, 3, pool={"only": ([answer], {})}) as machines:
        steps = [
            {"name": file[0], "needs": [], "instruction": f"Test {file}.", "tools": TOOLS}
            for file in RESULTS
        ]
        job_id = machines.submit("n1", input="A change.", open=True, steps=steps)
        results = [
            {
                "name": f"{step['name']}_result",
                "needs": [step["name"]],
                "tool_call_id": step["tool_calls"][0]["id"],
                "output": RESULTS[f"{step['name']}.py"],
            }
            for step in ended(machines, job_id, wait_s=30)["steps"]
        ]
        last = {"needs": ["a_result", "b_result"], "instruction": "Sum up."}
        more = {"after": 2, "steps": [*results, last], "close": True}
        assert machines.call("n1", f"/v1/jobs/{job_id}/steps", more)[0] == 200
        assert ended(machines, job_id, wait_s=30)["status"] == "completed"
        bodies = [request.body for request in machines.pool["only"][0].requests if request.body]

    messages = next(body["messages"] for body in bodies if "Sum up." in said(body))
    seen, files = {}, {}
    for message in messages:
        for call in message.get("tool_calls", ()):
            files[call["id"]] = json.loads(call["function"]["arguments"])["file"]
        if message["role"] == "tool":
            seen[files[message["tool_call_id"]]] = message["content"]
    assert seen == RESULTS, f"The model should be told {RESULTS}, but was told {seen}: {messages}"


def test_each_result_follows_its_own_call(tmp_path):
    run(tmp_path, lambda _: "call_0")


def test_control_the_server_gives_different_ids(tmp_path):
    run(tmp_path, lambda file: f"call_{file[0]}")
