"""A chat's answer is what its caller asked for, whichever step gives it."""

import json

import pytest
from support.mock_cluster import ask, mock_cluster
from support.scripted_server import DONE, answering, delta, finish, streamed, usage

from keelhaul.config.schema import Workflow
from keelhaul.jobs.request import SkipIf, StepRequest

pytestmark = pytest.mark.xdist_group("chat-answers")
SEARCH = {"type": "function", "function": {"name": "search"}}
SOLVE = StepRequest("Review it.", name="solve")
CHECK = StepRequest(prompt="Check: {{solve}}", name="check")


def revise(use, name=None, **fields):
    return StepRequest("Revise.", name=name, skip_if=SkipIf("check", use, "PASS"), **fields)


WORKFLOWS = (
    Workflow("review", (SOLVE, CHECK, revise("solve"))),
    Workflow(
        "strict", (SOLVE, CHECK, StepRequest("Revise.", skip_if=SkipIf("check", "solve", "A+")))
    ),
    Workflow("twice", (SOLVE, CHECK, revise("solve", "again"), revise("again"))),
    Workflow("searching", (StepRequest(name="solve", tools=(SEARCH,)), CHECK, revise("solve"))),
    Workflow("late-tools", (SOLVE, CHECK, revise("solve", tools=(SEARCH,)))),
    Workflow("canned", (StepRequest(name="solve", output="No."), CHECK, revise("solve"))),
    Workflow("templated", (StepRequest(prompt="word " * 4000 + "{{input}}"),)),
)


def answer(body):
    if str(body["messages"][-1]["content"]).startswith("Check:"):
        assert not body.keys() & {"tools", "response_format", "stop"}
        return answering("PASS")
    if body["messages"][0]["content"].startswith("Long."):
        is_draft = not body["messages"][-1]["content"].endswith("Revise.")
        tokens = min(300 if is_draft else 5, body["max_tokens"])
        text = " ".join(map(str, range(tokens)))
        return streamed(delta(text), finish(), usage(tokens, 20), DONE)
    if "tools" in body and body.get("tool_choice") != "none":
        is_cut = body["max_tokens"] == 16
        function = {"name": "search", "arguments": '{"for": "x' if is_cut else "{}"}
        call = delta(tool_calls=[{"index": 0, "id": "call_1", "function": function}])
        ending = (finish("length"), usage(16, 20)) if is_cut else (finish("tool_calls"),)
        return streamed(call, *ending, DONE)
    return answering('{"verdict": "fine"}' if "response_format" in body else "It is fine.")


@pytest.fixture(scope="module")
def running(tmp_path_factory):
    folder = tmp_path_factory.mktemp("cluster")
    with mock_cluster(folder, answer, nodes=1, workflows=WORKFLOWS) as (cluster, servers):
        yield cluster.urls[0], servers["small"].requests


def post(running, path, body):
    running[1].clear()
    status, text = ask(f"{running[0]}/v1/{path}", body)
    return status, text if body.get("stream") else json.loads(text)


def chat(running, model, **fields):
    body = {"model": model, "messages": [{"role": "user", "content": "Hi"}], **fields}
    return post(running, "chat/completions", body)


def message(running, model, **fields):
    return chat(running, model, **fields)[1]["choices"][0]["message"]


def first_sent(running):
    return next(request.body for request in running[1] if request.body)


@pytest.mark.parametrize("model", ["review", "twice"])
def test_the_options_reach_the_step_that_stands_in_for_a_skipped_one(running, model):
    options = {"response_format": {"type": "json_object"}, "stop": ["END"]}
    assert message(running, model, **options)["content"] == '{"verdict": "fine"}'
    assert options.items() <= first_sent(running).items()
    body = {"model": model, "input": "Hi", "text": {"format": {"type": "json_object"}}}
    (item,) = post(running, "responses", body)[1]["output"]
    assert item["content"][0]["text"] == '{"verdict": "fine"}'


@pytest.mark.parametrize(
    ("model", "fields"),
    [
        ("searching", {}),
        ("review", {"tools": [SEARCH]}),
        ("twice", {"tools": [SEARCH], "tool_choice": "required"}),
        ("late-tools", {"tool_choice": "required"}),
    ],
)
def test_a_skipped_last_step_keeps_the_tool_call(running, model, fields):
    (choice,) = chat(running, model, **fields)[1]["choices"]
    assert (choice["finish_reason"], len(choice["message"]["tool_calls"])) == ("tool_calls", 1)
    assert '"name":"search"' in chat(running, model, stream=True, live=True, **fields)[1]


@pytest.mark.parametrize(("model", "tokens"), [("review", 300), ("strict", 5)])
def test_the_limit_cuts_no_draft(running, model, tokens):
    messages = [{"role": "user", "content": "Long."}]
    (choice,) = chat(running, model, messages=messages, max_tokens=100)[1]["choices"]
    assert (len(choice["message"]["content"].split()), choice["finish_reason"]) == (tokens, "stop")


def test_a_caller_that_wants_no_call_gets_none(running):
    assert message(running, "searching", tool_choice="none")["content"] == "It is fine."


@pytest.mark.parametrize("model", ["searching", "late-tools"])
def test_parallel_tool_calls_applies_to_a_workflows_tools(running, model):
    choice = {"tool_choice": "required"} if model == "late-tools" else {}
    message(running, model, parallel_tool_calls=False, **choice)
    assert first_sent(running)["parallel_tool_calls"] is False


def test_a_format_is_refused_where_the_answer_may_be_fixed_text(running):
    status, refusal = chat(running, "canned", response_format={"type": "json_object"})
    assert (status, "'solve'" in refusal["detail"]) == (422, True)
    assert message(running, "canned", temperature=0)["content"] == "No."


def test_usage_counts_a_templates_text(running):
    assert 4900 < chat(running, "templated")[1]["usage"]["prompt_tokens"] < 5100


@pytest.mark.parametrize(("limit", "statuses"), [(16, ["incomplete"]), (17, ["completed"] * 2)])
def test_a_cut_call_is_not_called_completed(running, limit, statuses):
    tools = [{"type": "function", "name": "search"}]
    body = {"model": "auto", "input": "Hi", "max_output_tokens": limit, "tools": tools}
    response = post(running, "responses", body)[1]
    assert [each["status"] for each in (response, *response["output"])] == statuses


def test_the_results_of_calls_follow_them_at_once(running):
    def call(number):
        return {"type": "function_call", "call_id": f"c{number}", "name": "f", "arguments": "{}"}

    def output(number):
        return {"type": "function_call_output", "call_id": f"c{number}", "output": f"r{number}"}

    def says(role, text):
        return {"role": role, "content": text}

    history = [says("user", "Go."), call(1), says("assistant", "Wait."), call(2)]
    history += [says("user", "Hurry."), output(2), output(1), says("assistant", "Done.")]
    assert post(running, "responses", {"model": "auto", "input": history})[0] == 200
    sent = first_sent(running)["messages"]
    assert [each["content"] for each in sent] == ["Go.", "Wait.", "r2", "r1", "Hurry.", "Done."]
    assert [each["id"] for each in sent[1]["tool_calls"]] == ["c1", "c2"]


def test_a_streamed_response_repeats_its_format(running):
    form = {"type": "json_schema", "name": "Verdict", "schema": {"type": "object"}}
    body = {"model": "auto", "input": "Hi", "stream": True, "text": {"format": form}}
    last = json.loads(post(running, "responses", body)[1].rpartition("data: ")[2])
    assert (last["type"], last["response"]["text"]) == ("response.completed", {"format": form})


def test_a_response_keeps_only_the_type_and_name_of_a_large_format(running):
    form = {"type": "json_schema", "name": "Verdict", "schema": {"description": "d" * 20_000}}
    body = {"model": "auto", "input": "Hi", "stream": True, "text": {"format": form}}
    events = post(running, "responses", body)[1]
    last = json.loads(events.rpartition("data: ")[2])
    assert last["response"]["text"] == {"format": form | {"schema": {}}}
    assert len(events) < 20_000
