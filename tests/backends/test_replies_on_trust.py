"""A reply is not taken at its word where the request or the server's list belies it."""

import asyncio
import json

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from support.mock_cluster import ask, mock_cluster
from support.scripted_server import (
    DONE,
    HANG,
    HEAD,
    Harness,
    ScriptedServer,
    answering,
    delta,
    event,
    finish,
    framed,
    reply,
    streamed,
    until,
)
from support.waiting import within

from keelhaul.backends import checks
from keelhaul.backends.drafts import DraftStream
from keelhaul.backends.faults import AttemptError
from keelhaul.config.schema import Model
from keelhaul.jobs.messages import FunctionCall, ToolCall
from keelhaul.jobs.progress import JobProgress
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.jobs.result import StepResult
from keelhaul.routing.interface import Completion, Fault, Task

PLACE = {"type": "object", "required": ["city"]}
PARAMETERS = {
    "required": ["to"],
    "properties": {"to": {"$ref": "#/$defs/place"}, "via": {"items": PLACE}, "n": {"minimum": 1}},
    "$defs": {"place": PLACE},
}


def tool(name="ship", **more):
    return {"type": "function", "function": {"name": name, "parameters": PARAMETERS, **more}}


def task(**step):
    return Task("job_1", JobRequest("Question", (StepRequest(**step),)), 0.0)


def calling(arguments, name="ship"):
    function = {"name": name, "arguments": arguments}
    return streamed(delta(tool_calls=[{"index": 0, "function": function}]), finish(), DONE)


@pytest.mark.parametrize(
    "arguments",
    [
        *("{}", '{"n": 1}'),
        *('{"to": "the "old" mill"}', "{'to': 1}", '{"to": 1,}', "to = 1", '{"to": "a\nb"}'),
        *('{"to": NaN}', '{"to": 1}{"to": 2}', '"{\\"to\\": 1}"', '["to"]', "null"),
    ],
)
async def test_a_call_that_its_tool_could_not_run_is_no_answer(harness, arguments):
    outcome = await harness.play(calling(arguments), task=task(tools=(tool(),)))
    assert not isinstance(outcome, Completion) and outcome[0] is Fault.UNUSABLE


@pytest.mark.parametrize("strict", [False, True])
@pytest.mark.parametrize("arguments", ['{"to": {}}', '{"to": {"city": 1}, "via": [{}]}'])
async def test_only_a_strict_tool_needs_the_members_of_its_members(harness, arguments, strict):
    outcome = await harness.play(calling(arguments), task=task(tools=(tool(strict=strict),)))
    assert isinstance(outcome, Completion) != strict


@pytest.mark.parametrize(("arguments", "is_sound"), [('{"city": 1}', True), ("{}", False)])
async def test_a_reference_at_the_top_says_what_is_required(harness, arguments, is_sound):
    parameters = {"$ref": "#/$defs/place", "$defs": {"place": PLACE}, "required": None}
    outcome = await harness.play(
        calling(arguments), task=task(tools=(tool(parameters=parameters),))
    )
    assert isinstance(outcome, Completion) == is_sound


@pytest.mark.parametrize("tools", [None, (tool(),)])
async def test_a_call_of_a_tool_that_was_not_offered_is_no_answer(harness, tools):
    assert (await harness.play(calling("{}", "wipe"), task=task(tools=tools)))[0] is Fault.UNUSABLE


async def test_a_gateways_stop_does_not_hide_its_providers_abort(harness):
    end = event({"choices": [{"finish_reason": "stop", "native_finish_reason": "abort"}]})
    assert (await harness.play(streamed(delta("The dose must"), end, DONE)))[0] is Fault.BROKEN


async def test_a_server_whose_process_has_changed_is_asked_again():
    listed, harness = {"id": "small"}, Harness(tuple)
    async with ScriptedServer(
        lambda request: answering("Hi") if request.body else reply(200, {"data": [listed]})
    ) as server:
        assert (await harness.run(server.url)).model_id is None
        listed["id"] = "large"
        for handler in server.handlers:
            handler.cancel()
        await asyncio.sleep(0.1)
        assert (await harness.run(server.url)).model_id == "large"
        await harness.client.aclose()


@pytest.mark.parametrize(("n", "strict"), [(0, False), (1, True), (0, True)])
async def test_only_a_strict_tool_has_the_rest_of_its_schema_checked(harness, n, strict):
    arguments = json.dumps({"to": {"city": None}, "via": [], "n": n})
    outcome = await harness.play(calling(arguments), task=task(tools=(tool(strict=strict),)))
    assert isinstance(outcome, Completion) == (n > 0 or not strict)


async def test_a_stored_call_that_does_not_parse_is_sent_back_in_a_form_that_does(harness):
    call = ToolCall("c", "function", FunctionCall("ship", '{"to": "Ber'))
    steps = StepRequest(), StepRequest(output="Unreadable.", tool_call_id="c"), StepRequest()
    results = [
        StepResult("", "small", None, 9, "length", 1, tool_calls=(call,)),
        StepResult("Unreadable.", "", None, 0, "stop", 0),
    ]
    async with ScriptedServer(answering("Sorry.")) as server:
        request = JobRequest("Ship.", steps)
        await harness.run(server.url, Task("job_1", request, 0.0, JobProgress(request, results)))
    (sent,) = server.requests[0].body["messages"][1]["tool_calls"]
    assert list(json.loads(sent["function"]["arguments"]).values()) == ['{"to": "Ber']


@pytest.mark.parametrize(
    ("mode", "called", "is_answer"),
    [
        ("auto", "pack", True),
        ("auto", "ship", False),
        ("auto", None, True),
        ("required", None, False),
    ],
)
async def test_only_allowed_tools_may_be_called(harness, mode, called, is_answer):
    allowed = {"mode": mode, "tools": [{"type": "function", "function": {"name": "pack"}}]}
    choice = {"type": "allowed_tools", "allowed_tools": allowed}
    script = calling('{"to": 1}', called) if called else answering("No.")
    outcome = await harness.play(
        script, task=task(tools=(tool(), tool("pack")), tool_choice=choice)
    )
    assert isinstance(outcome, Completion) == is_answer


@pytest.mark.parametrize("field", ["stop_reason", "matched_stop"])
@pytest.mark.parametrize(
    ("words", "is_whole"),
    [
        (["recomputed", "swapped_out", "KV-full", "E1042", "no room (code 7)", "[ERROR]"], False),
        (["<|im_end|>", "</s>", "[INST]", "\nUSER:", "###", "\n\n", "end_turn", "STOP"], True),
    ],
)
async def test_a_stop_string_must_be_one_that_somebody_asked_for(harness, field, words, is_whole):
    for word in words:
        end = event({"choices": [{"finish_reason": "stop", field: word}]})
        outcome = await harness.play(streamed(delta("The dose must"), end, DONE))
        assert isinstance(outcome, Completion) == is_whole, word


@pytest.mark.parametrize(
    ("wording", "fault"),
    [
        ("the kv cache transfer from prefill broke", Fault.BROKEN),
        ("KV cache transfer timeout exceeded", Fault.BROKEN),
        ("CUDA fault at context length 4096 (max_model_len 8192)", Fault.BROKEN),
        ("the request exceeds the available context size", Fault.CONTEXT),
        ("Input prompt is too big compared to KV size.", Fault.CONTEXT),
        ("Failed to parse tool call arguments as JSON: at 2", Fault.REJECTED),
        ("Cannot have 2 or more assistant messages at the end of the list.", Fault.REJECTED),
    ],
)
@pytest.mark.parametrize("is_in_stream", [False, True])
async def test_a_500_is_the_servers_fault_unless_it_says_otherwise(
    harness, wording, fault, is_in_stream
):
    error = {"error": {"code": 500, "message": wording}}
    script = streamed(event(error)) if is_in_stream else reply(500, error)
    assert (await harness.play(script))[0] is fault


@pytest.mark.parametrize(
    "wording", ["It does not support return_logprob.", "Log probabilities need another mode."]
)
async def test_logprobs_are_left_out_under_whatever_name_they_are_refused(harness, wording):
    async with ScriptedServer(reply(400, {"message": wording}), answering("Hi")) as server:
        assert (await harness.run(server.url, quality="logprobs")).text == "Hi"


@pytest.mark.parametrize(
    ("more", "step", "gap_s", "is_progress"),
    [
        ({"logprobs": {"content": [{"logprob": -0.1}]}}, {}, 0.0, True),
        ({}, {"tools": (tool(),)}, 0.1, True),
        ({}, {"tools": (tool(),)}, 1.0, False),
        ({}, {}, 0.1, False),
    ],
)
async def test_empty_chunks_are_progress_if_they_stand_for_tokens(
    harness, more, step, gap_s, is_progress
):
    empty, sent = framed(event({"choices": [{"delta": {}, **more}]})), asyncio.Event()
    async with ScriptedServer([HEAD, empty, gap_s, empty, HANG]) as server:
        attempt = harness.send(server.url, task(**step))
        asyncio.get_running_loop().call_later(gap_s + 0.3, sent.set)
        await until(lambda: attempt.last_heard_at if is_progress else sent.is_set(), 5)
    assert (attempt.last_heard_at is not None) == is_progress


@settings(derandomize=True, deadline=None, max_examples=1500)
@given(
    st.lists(
        st.sampled_from(["<think>", "<", "think", ">", "</think>", '"', "\n", "a"]), max_size=9
    ),
    st.sampled_from([None, ""]),
    st.booleans(),
)
def test_by_default_a_draft_is_the_start_of_what_is_committed(tokens, tag, reasoned):
    seen = []
    draft = DraftStream(lambda _, text: seen.append(text), tag)
    for count in range(1, len(tokens) + 1):
        draft.update(tokens[:count], reasoned=reasoned)
    try:
        text = checks.answer_in(
            "".join(tokens), tag, reasoned=reasoned, cut_by=None, calls_tools=False
        )
    except AttemptError:
        text = ""
    assert text.startswith("".join(seen))
    assert tokens[:1] != ["a"] or "".join(seen) == text


def test_by_default_a_live_stream_leaves_reasoning_out():
    seen, tokens = (
        [],
        ["\ufeff<th", "ink>", "Hm</think>", "<", "think>PASS?</think>\n", "FAIL", "."],
    )
    draft = DraftStream(lambda _, text: seen.append(text), None)
    for count in range(1, len(tokens) + 1):
        draft.update(tokens[:count], reasoned=False)
    assert seen == ["FAIL", "."]


def test_a_server_that_repeats_any_id_is_known_by_its_list(tmp_path):
    listed = {"id": "large"}

    def echo(body):
        choice = {"delta": {"content": f"By {listed['id']}."}, "finish_reason": "stop"}
        return streamed(event({"model": body["model"], "choices": [choice]}), DONE)

    def sglang(request):
        return echo(request.body) if request.body else reply(200, {"data": [listed]})

    def run(url):
        job = {"input": "Hi", "steps": [{"min_model": "large"}], "timeout_s": 3}
        job = json.loads(ask(f"{url}/v1/jobs", job)[1])
        return json.loads(ask(f"{url}/v1/jobs/{job['id']}?wait=20")[1])

    with mock_cluster(tmp_path, echo, models={"small": {}, "large": {}}, nodes=1) as running:
        (url,), server = running[0].urls, running[1]["large"]
        server.scripts = [sglang]
        assert run(url)["output"] == "By large."
        listed["id"] = "small"
        server.requests.clear()
        within(10, lambda: sum(not request.body for request in server.requests) > 1)
        job = run(url)
    assert job["status"] == "failed" and "another model" in job["error"]["message"]


@pytest.mark.parametrize(
    ("cards", "model_id"),
    [
        ([{"id": "large"}], "large"),
        ([{"id": "large"}, {"id": "tuned", "parent": "large"}], "large"),
        ([{"id": "large"}, {"id": "small", "parent": "large"}], "small"),
        ([{"id": "theirs"}, {"id": "medium"}], "small"),
        ([{"id": "large"}, {"id": "tuned"}], "large"),
        ([{"id": "small:latest"}], "small"),
    ],
)
async def test_a_first_request_waits_for_the_list(cards, model_id):
    answer = event({"model": "small", "choices": [{"delta": {"content": "Hi"}}]})
    scripts = [0.1, *reply(200, {"data": cards})], streamed(answer, finish(), DONE)
    harness = Harness(lambda: [Model("small"), Model("large")])
    async with ScriptedServer(*scripts) as server:
        attempt = harness.send(server.url)
        assert (await harness.outcome(attempt)).model_id == attempt.model_id == model_id
        await harness.client.aclose()


def test_chats_of_one_token_leave_a_reasoning_model_up(tmp_path):
    def answer(body):
        return streamed(delta(reasoning="Hm"), finish("length"), DONE)

    ping = {"model": "auto", "messages": [{"role": "user", "content": "There?"}], "max_tokens": 1}
    with mock_cluster(tmp_path, answer, nodes=1) as (cluster, _):
        assert {ask(f"{cluster.urls[0]}/v1/chat/completions", ping)[0] for _ in range(4)} == {502}
        (server,) = json.loads(ask(f"{cluster.urls[0]}/v1/pool")[1])["servers"]
    assert server["state"] == "up"
