"""Tool calls, drafts for a watcher, and attempts that outlast their step."""

import asyncio
import json

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from support.scripted_server import (
    DONE,
    END,
    HEAD,
    ScriptedServer,
    delta,
    finish,
    framed,
    reply,
    streamed,
    until,
)

from keelhaul.backends import batching, sweeps
from keelhaul.backends.drafts import DraftStream
from keelhaul.backends.reasoning import after_reasoning
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.jobs.result import StepResult
from keelhaul.routing.interface import Fault, Task

TOOLS = tuple({"type": "function", "function": {"name": name}} for name in ("add", "now"))
CLOSING_HEAD = HEAD[:-2] + b"Connection: close\r\n\r\n"


def task(**step):
    return Task("job_1", JobRequest("Question", (StepRequest("Answer.", **step),)), 0.0)


def call(name=None, arguments=None, **fields):
    return delta(tool_calls=[{"function": {"name": name, "arguments": arguments}, **fields}])


@pytest.mark.parametrize(
    ("step", "sent"),
    [
        ({"tools": TOOLS, "tool_choice": "required"}, {"tools", "tool_choice"}),
        ({"tools": TOOLS, "parallel_tool_calls": False}, {"tools", "parallel_tool_calls"}),
        ({"tools": (), "tool_choice": "auto"}, set()),
    ],
)
async def test_tools_go_to_the_server_unless_there_are_none(harness, step, sent):
    async with ScriptedServer(streamed(delta("Hi"), finish(), DONE)) as server:
        await harness.run(server.url, task(**step))
    assert server.requests[0].body.keys() & step.keys() == sent


@pytest.mark.parametrize("reason", ["tool_calls", "stop"])
@pytest.mark.parametrize(
    ("fragments", "ids"),
    [
        (
            [
                call("add", "", index=0, id="a"),
                call("now", index=1, id="b"),
                call(None, '{"x"', index=0),
                call(None, ": 1}", index=0),
            ],
            ["a", "b"],
        ),
        ([call("add", '{"x": 1}', index=0, id="a"), call("now", "", index=0, id="b")], ["a", "b"]),
        (
            [
                call("add", '{"x"', index=0, id="a"),
                call("add", ": 1}", index=0, id="a"),
                call("now", "{}", index=1, id="a"),
            ],
            ["a", "call_job_1_0_1"],
        ),
        (
            [call("add", '{"x": 1}', index=0, id=""), call("now", "{}", index=0, id="")],
            ["call_job_1_0_0", "call_job_1_0_1"],
        ),
        (
            [
                call("ad", index=0, id="a" * 257),
                call("d", '{"x": 1}', index=0),
                call("now", index=0),
            ],
            ["call_job_1_0_0", "call_job_1_0_1"],
        ),
        ([call("add", {"x": 1}), call("now", {})], ["call_job_1_0_0", "call_job_1_0_1"]),
    ],
)
async def test_calls_are_put_together_however_they_come(harness, fragments, ids, reason):
    """They are an answer with no text, and whatever the format."""
    asked = task(tools=TOOLS, response_format={"type": "json_object"})
    outcome = await harness.play(streamed(*fragments, finish(reason), DONE), task=asked)
    assert (outcome.text, outcome.finish_reason) == ("", "tool_calls")
    assert msgspec.to_builtins(outcome.tool_calls) == (
        {"id": ids[0], "type": "function", "function": {"name": "add", "arguments": '{"x": 1}'}},
        {"id": ids[1], "type": "function", "function": {"name": "now", "arguments": "{}"}},
    )


async def test_a_call_that_was_cut_is_not_passed_off_as_whole(harness):
    script = streamed(call("add", '{"x', index=0, id="a"), finish("length"), DONE)
    assert (await harness.play(script, task=task(max_tokens=100))).finish_reason == "length"


@pytest.mark.parametrize(
    ("fragments", "arguments"),
    [
        ([("add", '{"x": 1}'), ("add", '{"x": 2}')], ['{"x": 1}', '{"x": 2}']),
        (
            [("add", ""), (None, "{}"), ("add", ""), (None, '{"x"'), (None, ": 2}")],
            ["{}", '{"x": 2}'],
        ),
        ([("add", '{"x": "}'), ("add", '{"}'), ("add", "")], ['{"x": "}{"}']),
    ],
)
@pytest.mark.parametrize("id", [None, "call_0"])
async def test_calls_of_one_tool_that_share_an_index_stay_apart(harness, fragments, arguments, id):
    events = [call(*each, index=0, id=id) for each in fragments]
    script = streamed(*events, finish("tool_calls"), DONE)
    outcome = await harness.play(script, task=task(tools=TOOLS))
    assert [(c.function.name, c.function.arguments) for c in outcome.tool_calls] == [
        ("add", each) for each in arguments
    ]


STREAMED = [call("add", "", index=0, id="a"), *(call(None, t, index=0) for t in ('{"x"', ": 1}"))]


@pytest.mark.parametrize(
    "events",
    [
        [call("add", text, index=0, id="a") for text in ('{"x"', ": 1}", '{"x": 1}')],
        [*STREAMED, call("add", '{"x": 1}', index=0)],
        [*STREAMED, call(None, '{"x": 1}', index=0)],
        [*STREAMED, call(None, '{"x":1}', index=0)],
        [call("add", text, index=0) for text in ('{"x"', ": 1}", '{"x": 1}')],
        [call("add", '{"x": 1}', index=0, id="a"), call("add", '{"x": 1}', index=0)],
        [call("add", "{}", index=0, id="a"), *STREAMED[1:]],
        [*STREAMED, call("add", '{"x": 1}\n', index=0, id="a")],
    ],
)
async def test_a_call_that_is_sent_again_or_begins_empty_is_one_call(harness, events):
    outcome = await harness.play(
        streamed(*events, finish("tool_calls"), DONE), task=task(tools=TOOLS)
    )
    assert [each.function.arguments for each in outcome.tool_calls] == ['{"x": 1}']


@pytest.mark.parametrize(
    "events",
    [
        [*STREAMED, call("add", '{"x": 1}', index=1, id="a")],
        [call("add", "{}", index=0, id="a"), call("add", '{"x": 1}', index=0, id="a")],
        [call("add", '{"x": 1}', index=0, id="a")] * 2,
        [*STREAMED, *STREAMED],
    ],
)
async def test_what_may_be_two_calls_with_one_id_is_one_only_if_vouched_for(harness, events):
    script, asked = streamed(*events, finish("tool_calls"), DONE), task(tools=TOOLS)
    assert "told apart" in (await harness.play(script, task=asked))[1]
    outcome = await harness.play(script, task=asked, vouched_for=("repeated_calls",))
    assert [each.function.arguments for each in outcome.tool_calls] == ['{"x": 1}']


@pytest.mark.parametrize(
    "labels",
    [
        [{"index": 0, "id": "a"}, {"index": 1, "id": "b"}],
        [{"index": 0, "id": "a"}, {"index": 0, "id": "b"}],
        [{"index": 0, "id": "add"}, {"index": 1, "id": "add"}],
        [{"index": 0}, {"index": 1}],
        [{"index": 0}, {"index": 0}],
        [{}, {}],
    ],
)
@pytest.mark.parametrize("arguments", ["{}", '{"x": 1}'])
async def test_a_model_may_make_the_same_call_twice(harness, labels, arguments):
    events = [call("add", arguments, **each) for each in labels]
    outcome = await harness.play(
        streamed(*events, finish("tool_calls"), DONE), task=task(tools=TOOLS)
    )
    assert [each.function.arguments for each in outcome.tool_calls] == [arguments] * 2


async def test_an_id_that_several_calls_share_does_not_make_an_empty_call_vanish(harness):
    sent = ("add", "{}"), ("add", '{"x": 1}'), ("now", "{}")
    events = [call(*each, index=0, id="call_0") for each in sent]
    outcome = await harness.play(streamed(*events, finish(), DONE), task=task(tools=TOOLS))
    assert "told apart" in outcome[1]


async def test_a_call_is_known_again_with_its_members_in_another_order(harness):
    events = [call("add", text, index=0, id="a") for text in ('{"y": 2, "x": 1}', '{"x":1,"y":2}')]
    outcome = await harness.play(
        streamed(*events, finish(), DONE), task=task(tools=TOOLS), vouched_for=("repeated_calls",)
    )
    assert len(outcome.tool_calls) == 1


@pytest.mark.parametrize("ids", [("a", None), ("add", "add")])
@pytest.mark.parametrize(("required", "count"), [([], 2), (["x"], 1)])
async def test_empty_arguments_are_a_call_if_the_tool_needs_none(harness, required, count, ids):
    tool = {"type": "function", "function": {"name": "add", "parameters": {"required": required}}}
    events = [call("add", "{}", index=0, id=ids[0]), call("add", '{"x": 1}', index=0, id=ids[1])]
    outcome = await harness.play(streamed(*events, finish(), DONE), task=task(tools=(tool,)))
    assert len(outcome.tool_calls) == count


ADD = {"type": "function", "function": {"name": "add"}}


@pytest.mark.parametrize(
    ("options", "called", "is_answer"),
    [
        ({"tool_choice": "none"}, ["add"], False),
        ({"tool_choice": "none"}, [], True),
        ({"tool_choice": "required"}, [], False),
        ({"tool_choice": "required"}, ["add"], True),
        ({"tool_choice": ADD}, [], False),
        ({"tool_choice": ADD}, ["add", "now"], False),
        ({"tool_choice": ADD}, ["add"], True),
        ({"tool_choice": {"type": "allowed_tools"}}, [], True),
        ({"tool_choice": "auto"}, [], True),
        ({"parallel_tool_calls": False}, ["add", "now"], False),
        ({"parallel_tool_calls": False}, ["add"], True),
    ],
)
async def test_a_steps_choice_of_tools_holds_on_a_server_that_ignores_it(
    harness, options, called, is_answer
):
    calls = [call(name, "{}", index=n) for n, name in enumerate(called)]
    script = streamed(delta("Well."), *calls, finish(), DONE)
    outcome = await harness.play(script, task=task(tools=TOOLS, **options))
    assert outcome.text == "Well." if is_answer else outcome[0] is Fault.UNUSABLE


async def test_a_call_is_no_answer_to_a_step_that_forbids_calls_and_has_no_tools(harness):
    script = streamed(call("add", "{}", index=0), finish("tool_calls"), DONE)
    assert (await harness.play(script, task=task(tool_choice="none")))[0] is Fault.UNUSABLE


async def test_a_bad_escape_neither_hides_a_cut_nor_splits_a_call(harness):
    pieces = [r'{"regex": "\d{2}', '{3}", "text": "and then', ' the rest"}']
    calls = [call("add", piece, index=0, id="a") for piece in pieces]
    half = await harness.play(streamed(*calls[:2], finish(), DONE), task=task(tools=TOOLS))
    whole = await harness.play(streamed(*calls, finish(), DONE), task=task(tools=TOOLS))
    assert half[0] is Fault.UNUSABLE
    assert "broke off" in half[1] and "not a JSON object" in whole[1]


@pytest.mark.parametrize("calls", [[], [call("ad", index=0)]])
async def test_a_step_that_its_own_limit_cut_need_not_reach_its_tool(harness, calls):
    script = streamed(delta("Well."), *calls, finish("length"), DONE)
    outcome = await harness.play(script, task=task(tools=TOOLS, tool_choice=ADD, max_tokens=100))
    assert outcome.finish_reason == "length"


async def test_a_cut_excuses_no_call_of_another_tool(harness):
    script = streamed(call("now", "{}", index=0), finish("length"), DONE)
    outcome = await harness.play(script, task=task(tools=TOOLS, tool_choice=ADD, max_tokens=100))
    assert outcome[0] is Fault.UNUSABLE


async def test_a_call_that_its_own_limit_cut_is_given_no_arguments(harness):
    script = streamed(call("add", "", index=0, id="a"), finish("length"), DONE)
    outcome = await harness.play(script, task=task(tools=TOOLS, max_tokens=100))
    assert (outcome.finish_reason, outcome.tool_calls[0].function.arguments) == ("length", "")


async def test_a_call_that_was_announced_and_never_came_is_no_answer(harness):
    script = streamed(delta("Let me add them."), finish("tool_calls"), DONE)
    assert (await harness.play(script, task=task(tools=TOOLS)))[0] is Fault.UNUSABLE


async def test_a_call_that_breaks_off_in_its_name_is_no_answer(harness):
    script = streamed(call("ad", index=0, id="a"), finish("tool_calls"), DONE)
    assert (await harness.play(script, task=task(tools=TOOLS)))[0] is Fault.UNUSABLE


async def test_arguments_that_break_off_anywhere_are_no_answer(harness):
    needy = ({"type": "function", "function": {"name": "add", "parameters": {"required": ["a"]}}},)
    whole = json.dumps({"a": 'é "}\n😀', "b": [True, False, None, -1.5e-30, {}], "c": {"d": 1}})

    async def outcome(arguments):
        script = streamed(call("add", arguments, index=0, id="a"), finish("tool_calls"), DONE)
        return await harness.play(script, task=task(tools=needy))

    for end in range(len(whole)):
        assert (await outcome(whole[:end]))[0] is Fault.UNUSABLE, whole[:end]
    assert (await outcome(whole)).tool_calls[0].function.arguments == whole


@pytest.mark.parametrize("watches_from_start", [True, False])
async def test_a_watcher_gets_each_token_without_a_sweep(harness, monkeypatch, watches_from_start):
    monkeypatch.setattr(sweeps, "SWEEP_S", 3600)
    monkeypatch.setattr(batching, "CONNECTION_COST_READS", -1000)
    seen, more, last = [], asyncio.Event(), asyncio.Event()
    first = framed(delta(reasoning="Hm") + delta("\n") + delta("One"))
    script = [CLOSING_HEAD, first, more, framed(delta(" two")), last, framed(finish() + DONE), END]
    async with ScriptedServer(script) as server:
        attempt = harness.send(server.url)
        if not watches_from_start:
            await until(lambda: attempt.streamed_chars)
        harness.client.watch(attempt, lambda *draft: seen.append(draft))
        await until(lambda: seen == [(0, "\nOne")])
        more.set()
        await until(lambda: seen == [(0, "\nOne"), (4, " two")])
        last.set()
        assert (await harness.outcome(attempt)).text == "\nOne two"


@settings(derandomize=True, deadline=None, max_examples=200)
@given(
    st.sampled_from(
        [
            *("<think>Hm.</think>", "Hm.\n</think>\n", '<think>A "</think>" tag.</think>'),
            '<think>Its input is "a </think> then more". Hm.\n</think>\n',
        ]
    ),
    st.text("ab é😀\n").map(lambda rest: f"So{rest}"),
    st.integers(1, 9),
)
def test_a_draft_is_the_answer_however_it_is_split(reasoning, answer, units):
    utf16, pieces, seen = (reasoning + answer).encode("utf-16-le"), [], []
    draft = DraftStream(
        lambda offset, text: seen.append((offset - sum(len(t) for _, t in seen), text)), "think"
    )
    for start in range(0, len(utf16), 2 * units):
        pieces.append(utf16[start : start + 2 * units].decode("utf-16-le", "surrogatepass"))
        draft.update(pieces, reasoned=False)
    assert {gap for gap, _ in seen} == {0}
    assert "".join(text for _, text in seen) == answer


@settings(derandomize=True, deadline=None, max_examples=2000)
@given(
    st.lists(st.sampled_from(["<think>", "</think>", "```", "`", '"', "\n", " ", "a"]), max_size=14)
)
def test_a_draft_is_always_the_start_of_what_is_committed(tokens):
    seen = []
    draft = DraftStream(lambda _, text: seen.append(text), "think")
    for count in range(1, len(tokens) + 1):
        draft.update(tokens[:count], reasoned=False)
    assert not seen or after_reasoning("".join(tokens), "think").startswith("".join(seen))


async def test_an_attempt_that_outlasts_its_job_is_judged_as_its_own_step(harness):
    asked, go = task(response_format={"type": "json_object"}), asyncio.Event()
    async with (
        ScriptedServer([go, *streamed(delta("{}"), finish(), DONE)]) as server,
        ScriptedServer(reply(200, {"quality_score": 1})) as scorer,
    ):
        attempt = harness.send(server.url, asked, quality="url", quality_url=scorer.url)
        asked.commit(StepResult("{}", "small", None, 1, "stop", 1))
        go.set()
        assert (await harness.outcome(attempt)).quality_score == 1
    assert scorer.requests[0].body["earlier_outputs"] == []
