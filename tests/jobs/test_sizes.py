"""A small request cannot become a huge job, nor take what is not counted."""

import json
import os
import re
import threading
from pathlib import Path

import msgspec
import pytest
from support.machines import job, machines_in, unique_answer
from support.waiting import within

from keelhaul.jobs import packing
from keelhaul.jobs.ledger import Ledger
from keelhaul.jobs.progress import JobProgress
from keelhaul.jobs.prompt_size import PromptSize
from keelhaul.jobs.records import Accepted, Appended, Entry, Failed, StepDone
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.jobs.result import StepResult
from keelhaul.jobs.sizes import object_bytes

SKIPPED = {"skip_if": {"step": "text", "contains": "", "use": "text"}}
NESTED = json.loads('{"a":[' + ",".join(['{"":' * 55 + "0" + "}" * 55] * 800) + "]}")


def peak_mib(machines):
    status = Path(f"/proc/{machines.children['n1'].pid}/status").read_text()
    return int(re.search(r"VmHWM:\s+(\d+)", status)[1]) >> 10


@pytest.fixture(scope="module")
def machines(tmp_path_factory):
    with machines_in(tmp_path_factory.mktemp("sizes"), 1) as machines:
        yield machines


@pytest.mark.parametrize(
    ("step", "field"),
    [({"output": "é" * (1 << 19) + "."}, "output"), ({"prompt": "{{{{" * 10_001}, "prompt")],
    ids=["output", "marks"],
)
def test_a_step_past_a_limit_is_refused_also_in_an_append(machines, step, field):
    open_id = machines.submit("n1", open=True)
    for path, body in ("", job()), (f"/{open_id}/steps", {"after": 1}):
        status, reply = machines.call("n1", f"/v1/jobs{path}", body | {"steps": [step]})
        assert status == 422 and f"`steps[0].{field}` passes" in reply["detail"]


def test_marks_are_counted_over_all_of_a_requests_steps(machines):
    steps = [{"prompt": "{{input}}" * 1000}] * 21
    assert machines.call("n1", "/v1/jobs", job() | {"steps": steps})[0] == 422
    assert machines.call("n1", "/v1/jobs", job() | {"steps": steps[1:]})[0] == 202


def test_a_prompt_cannot_multiply_the_input(machines):
    def body(copies, text):
        return {"input": text, "steps": [{"prompt": "{{input}}" * copies}]}

    status, reply = machines.call("n1", "/v1/jobs", body(16_000, "\x01" * 1040))
    assert status == 422 and "`steps[0].prompt` passes" in reply["detail"]
    assert machines.call("n1", "/v1/jobs", body(1027, "x" * 1022))[0] == 422
    assert machines.call("n1", "/v1/jobs", body(1026, "x" * 1022))[0] == 202
    assert machines.call("n1", "/v1/jobs", body(2, "x" * 2_000_000))[0] == 202
    opened = machines.call("n1", "/v1/jobs", body(1, "x" * 1040) | {"open": True})[1]
    append = {"after": 1, "steps": body(16_000, "")["steps"]}
    assert machines.call("n1", f"/v1/jobs/{opened['id']}/steps", append)[0] == 422


def test_a_prompt_cannot_multiply_an_output(machines):
    steps = [{"name": "a", "output": "\x01" * 100}, {"prompt": "{{a}}" * 2000}]
    made = machines.call("n1", "/v1/jobs", job() | {"steps": steps})[1]
    error = machines.call("n1", f"/v1/jobs/{made['id']}?wait=10")[1]["error"]
    assert error["code"] == "rejected" and "quotes more than twice" in error["message"]


def test_a_text_gets_no_more_free_copies_under_other_names(machines):
    steps = [{"name": "text", "output": "x" * 600_000}, *({"name": n} | SKIPPED for n in "abc")]
    steps.append({"prompt": "{{text}}{{a}}{{b}}{{c}}"})
    made = machines.call("n1", "/v1/jobs", job() | {"steps": steps})[1]
    error = machines.call("n1", f"/v1/jobs/{made['id']}?wait=10")[1]["error"]
    assert error and "quotes more than twice" in error["message"]


def test_skipped_steps_take_no_room_and_end_at_the_limit_on_outputs(tmp_path):
    text = os.urandom(500_000).hex()
    with machines_in(tmp_path, 1) as machines:
        body = job(open=True) | {"steps": [{"name": "text", "output": text}]}
        path = f"/v1/jobs/{machines.call('n1', '/v1/jobs', body)[1]['id']}"
        machines.call("n1", f"{path}/steps", {"after": 1, "steps": [SKIPPED] * 255, "close": True})
        ended = machines.call("n1", f"{path}?wait=60", timeout_s=75)[1]
        assert (ended["status"], ended["error"]["code"]) == ("failed", "rejected")
        assert [step.get("output") == text for step in ended["steps"]] == [True] * 41 + [
            False
        ] * 215
        assert sum(path.stat().st_size for path in tmp_path.glob("data-n1/*/log/*")) < 8 << 20
        assert peak_mib(machines) < 700


def test_nested_metadata_takes_about_as_much_memory_as_its_text(tmp_path):
    may_answer = threading.Event()

    def answer(body):
        while not may_answer.is_set():
            yield 0.1
        yield from unique_answer(body)

    with machines_in(tmp_path, 1, answer=answer) as machines:
        before_mib = peak_mib(machines)
        ids = [machines.submit("n1", metadata=NESTED) for _ in range(60)]
        assert peak_mib(machines) - before_mib < 150
        may_answer.set()
        assert within(30, lambda: machines.call("n1", f"/v1/jobs/{ids[0]}")[1]["output"])
        assert machines.call("n1", f"/v1/jobs/{ids[0]}")[1]["metadata"] == NESTED


def test_parsed_schemas_count_for_what_they_take():
    step = StepRequest(response_format=NESTED)
    assert object_bytes([step]) > 30 * len(json.dumps(NESTED))
    assert object_bytes([StepRequest("{[,]}")]) == 0
    for text in "{" * 1000, '"{' * 1000, '\\"[,' * 1000 + "\\":
        assert object_bytes([StepRequest(sampling={"stop": [text, text]})]) == 450


def test_a_background_jobs_appends_and_outputs_count_toward_its_tenant():
    key, text = b"k" * 16, "x" * 100_000
    accepted = Accepted(key, "job_12345678", "acme", 1.0, b"{}", 9, 9, 1, is_background=True)
    output = packing.pack_result(StepResult(text, "small", None, 1, "stop", 1))
    steps = packing.pack_steps((StepRequest(text),))
    appended = Appended(key, accepted.nonce, 1, 1, False, steps, object_bytes=50_000)
    ledger = Ledger()
    for index, record in enumerate([accepted, StepDone(key, 0, False, output), appended], 1):
        ledger.apply(index, Entry(1, 0.0, record))
    for each in ledger, Ledger(ledger.image(0)):
        assert 254_000 < each.background_bytes["acme"] < 255_000
        assert each.background_packed_bytes == each.live_bytes
        each.apply(4, Entry(1, 0.0, Failed(key, "cancelled", "")))
        assert (each.background_bytes, each.background_packed_bytes) == ({}, 0)


def test_an_appended_schema_keeps_its_order_and_a_repeat_need_not(machines):
    def append(*names):
        schema = {"type": "object", "properties": {name: {"type": "string"} for name in names}}
        tool = {"type": "function", "function": {"name": "ordered", "parameters": schema}}
        return machines.call("n1", f"{path}/steps", {"after": 1, "steps": [{"tools": [tool]}]})[0]

    path = f"/v1/jobs/{machines.submit('n1', open=True)}"
    assert [append("why", "answer"), append("answer", "why"), append("why")] == [200, 200, 409]
    assert machines.call("n1", f"{path}?wait=9")[1]["waiting"]
    (tools,) = [
        r.body["tools"] for r in machines.servers["only"].requests if "tools" in (r.body or ())
    ]
    assert list(tools[0]["function"]["parameters"]["properties"]) == ["why", "answer"]


def test_a_jobs_messages_are_counted_once_for_all_its_steps(monkeypatch):
    body = {"messages": [{"role": "user", "content": "Hi"}] * 3, "steps": [{}] * 32}
    request, counted = msgspec.convert(body, JobRequest), []
    monkeypatch.setattr(
        type(request.messages[0]), "chars", property(lambda _: counted.append(1) or 2)
    )
    assert ({PromptSize.of(request, step).own_chars for step in request.steps}, len(counted)) == (
        {6},
        3,
    )


def test_a_skipped_step_leaves_the_input_alone_unless_it_names_it(monkeypatch):
    skip_if = {"step": "first", "use": "first", "contains": "ok"}
    body = {"input": "Hi", "steps": [{"name": "first", "output": "ok"}, {"skip_if": skip_if}]}
    request, done = msgspec.convert(body, JobRequest), [StepResult("ok", "", None, 0, "stop", 0)]
    monkeypatch.setattr(JobRequest, "input_text", property(lambda _: pytest.fail("joined")))
    assert JobProgress(request, done).inputs(1).local_result().output == "ok"
