"""What may be no answer is not committed, and sound answers that look like it still are."""

import json
import time

import pytest
from support.open_bugs import open_bug
from support.schemas import first_breach
from support.scripted_server import (
    DONE,
    ScriptedServer,
    answering,
    delta,
    event,
    finish,
    reply,
    streamed,
    usage,
)

from keelhaul.backends import schemas
from keelhaul.backends.drafts import DraftStream
from keelhaul.backends.inspection import inspect_servers
from keelhaul.backends.reasoning import after_reasoning
from keelhaul.config.schema import Model
from keelhaul.jobs.messages import Message
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.routing.interface import Attempt, Fault, Task

DRAFT_7 = "http://json-schema.org/draft-07/schema#"


def task(text="Question", **step):
    """The harness asks for 100 tokens, so `max_tokens=100` makes that the step's own limit."""
    return Task("job_1", JobRequest(text, (StepRequest("Answer.", **step),)), 0.0)


def ended(native):
    end = event({"choices": [{"finish_reason": "stop", "native_finish_reason": native}]})
    return streamed(delta("Hi"), end, DONE)


def counted(**counts):
    return streamed(delta("Hi"), finish(), event({"choices": [], "usage": counts}), DONE)


def shown_live(text, tag, *, reasoned=False, size=3):
    pieces, seen = [], []
    draft = DraftStream(lambda _, piece: seen.append(piece), tag)
    for start in range(0, len(text), size):
        pieces.append(text[start : start + size])
        draft.update(pieces, reasoned=reasoned)
    return "".join(seen)


@pytest.mark.parametrize(("native", "ending"), [("completed", "stop"), ("MAX_TOKENS", "length")])
async def test_the_worse_of_a_gateways_two_words_counts(harness, native, ending):
    assert (await harness.play(ended(native))).finish_reason == ending


async def test_an_unknown_ending_is_whole_only_if_vouched_for(harness):
    vouched = {"vouched_for": ("unknown_endings",)}
    assert (await harness.play(ended("OTHER")))[0] is Fault.UNUSABLE
    assert (await harness.play(ended("OTHER"), **vouched)).finish_reason == "stop"
    assert (await harness.play(ended("SAFETY"), **vouched))[0] is Fault.UNUSABLE


async def test_check_names_what_is_vouched_for():
    async with ScriptedServer(reply(404), answering("Hi")) as server:
        model = Model("small", (server.url,), vouched_for=("repeated_calls",))
        (finding,) = await inspect_servers((model,), 30)
    assert "repeated_calls" in finding.warnings[-1]


@pytest.mark.parametrize(
    ("written", "thoughts", "ending"),
    [(3010, 3000, "stop"), (120, None, "length"), (3100, 3000, "length"), (102, 60, "length")],
)
async def test_a_count_shows_a_cut_only_at_the_limit(harness, written, thoughts, ending):
    script = counted(prompt_tokens=20, completion_tokens=written, reasoning_tokens=thoughts)
    assert (await harness.play(script, task=task(max_tokens=100))).finish_reason == ending


@pytest.mark.parametrize(
    ("counts", "vouched_for", "is_answer"),
    [
        ({"prompt_tokens": 500}, (), False),
        ({"prompt_tokens": 500}, ("low_prompt_counts",), True),
        ({"prompt_tokens": 1000}, (), True),
        ({"prompt_tokens": 500, "cache_creation_input_tokens": 500}, (), True),
        ({"prompt_tokens": 500, "total_tokens": 1001}, (), True),
        ({"prompt_tokens": 500, "prompt_tokens_details": {"cached_tokens": 600}}, (), True),
        ({"prompt_tokens": 500, "prompt_tokens_details": {"cached_tokens": 499}}, (), False),
    ],
)
async def test_a_prompt_has_a_token_for_each_word(harness, counts, vouched_for, is_answer):
    script, asked = counted(completion_tokens=1, **counts), task("        information" * 1000)
    outcome = await harness.play(script, task=asked, vouched_for=vouched_for)
    assert outcome.text == "Hi" if is_answer else outcome[0] is Fault.CONTEXT


async def test_a_cut_that_leaves_only_a_few_tokens_is_seen_without_a_fingerprint(harness):
    await harness.play(counted(prompt_tokens=30, completion_tokens=1), task=task("word " * 8000))
    assert [each.fault for each in harness.failures] == [Fault.CONTEXT], "expected an overflow"


async def test_a_name_for_the_limit_that_the_server_ignores_is_not_kept(harness):
    refusal = reply(400, {"message": "This max_tokens is not allowed."})
    long = streamed(delta("Hi"), finish(), usage(4000, 20), DONE)
    async with ScriptedServer(refusal, long) as server:
        model = Model("small", (server.url,))
        for _ in range(2):
            attempt = Attempt(task(), "small", server.url, max_tokens=100)
            harness.client.send(attempt, model)
            await harness.outcome(attempt)
    assert ["max_tokens" in each.body for each in server.requests] == [True, False, True]


@pytest.mark.parametrize("tag", [None, "think"])
@pytest.mark.parametrize("quoted", ["`</think>`", '"</think>"', '`split("a</think>b")`'])
async def test_reasoning_may_quote_its_tag_twice_in_a_line(harness, tag, quoted):
    text = f"<think>\nIt splits on {quoted}. If {quoted} is missing, it raises.\n</think>\n\nYes."
    assert (await harness.play(answering(text), reasoning_tag=tag)).text == "Yes."
    assert shown_live(text, tag) == "Yes."


async def test_reasoning_that_was_cut_after_a_quoted_tag_is_no_answer(harness):
    script = streamed(delta("<think>It splits on `</think>`, and so"), finish("length"), DONE)
    assert "all reasoning" in (await harness.play(script, task=task(max_tokens=100)))[1]


@pytest.mark.parametrize(
    ("text", "answer"),
    [
        ("It makes four. </think>\n\nIt is 4.", "It is 4."),
        ("End it with </think> and go on.", None),
        ("Write <think>a</think> b.", None),
        ("They ask about <think> tags.</think>They mark reasoning.", None),
    ],
)
async def test_a_named_tag_that_looks_like_text_lets_no_reasoning_through(harness, text, answer):
    outcome = await harness.play(answering(text), reasoning_tag="think")
    assert outcome.text == answer if answer else "start is unknown" in outcome[1]


@pytest.mark.parametrize("tag", [None, "think"])
async def test_a_closing_tag_that_a_parser_leaves_is_cut_from_draft_and_output(harness, tag):
    text = "\n</think>\n\nIt is 4."
    script = streamed(delta(reasoning="Hm."), delta(text), finish(), DONE)
    assert (await harness.play(script, reasoning_tag=tag)).text == "It is 4."
    assert shown_live(text, tag, reasoned=True) == "It is 4."


async def test_an_answer_may_begin_by_naming_the_closing_tag(harness):
    text = "</think> is the tag."
    assert (await harness.play(answering(text))).text == shown_live(text, None, size=1) == text


@pytest.mark.parametrize("filler", ['""', "```\n"])
def test_tags_that_are_quoted_in_a_long_text_take_little_time(filler):
    quoting = '"</think>" `</think>` ' * 31
    text = f"<think>{filler * 200_000}{quoting}\n</think>\nDone."
    began = time.thread_time()
    assert after_reasoning(text, "think") == ""
    assert time.thread_time() - began < 2


@pytest.mark.parametrize("answer", ["Cut at </think> first.", "Cut at `</think>` first."])
@pytest.mark.parametrize("thoughts", ["So it goes. " * 900, "So:\n  ```\n  a</think>b```\nYes.\n"])
def test_neither_a_long_line_nor_an_indented_fence_moves_the_answers_start(thoughts, answer):
    assert after_reasoning(f"<think>{thoughts}</think>\n{answer}", "think") == answer


@pytest.mark.parametrize(
    "text", ["天地玄黄宇宙洪荒" * 1000, '{"name":"a","mark":12},' * 1000], ids=["zh", "json"]
)
async def test_a_cut_is_seen_in_a_prompt_without_spaces(harness, text):
    script = counted(prompt_tokens=500, completion_tokens=1)
    assert (await harness.play(script, task=task(text)))[0] is Fault.CONTEXT


@pytest.mark.parametrize(
    ("schema", "valid", "invalid"),
    [
        ({"format": "date-time"}, "2027-01-09T10:00:00Z", "2027-02-30T10:00:00Z"),
        ({"format": "duration"}, "P3D", "three days"),
        ({"format": "duration"}, "PT1.5S", "1.5"),
        ({"format": "date-time"}, "2027-01-09T14:30:00", "2027-01-09"),
        ({"pattern": r"^[\w-\.]+@\w+$", "maxLength": None}, "a-b.c@d", "a b@d"),
        ({"$ref": "urn:n", "$defs": {"n": {"$id": "urn:n", "type": "integer"}}}, 1, "a"),
        ({"dependencies": {"a": ["b"]}}, {"a": 1, "b": 2}, {"a": 1}),
        ({"items": [{}], "additionalItems": False}, [1], [1, 2]),
        ({"$schema": DRAFT_7, "prefixItems": [{"type": "integer"}], "items": False}, [1], ["a"]),
        ({"$schema": DRAFT_7, "dependentRequired": {"a": ["b"]}}, {"b": 1}, {"a": 1}),
        ({"pattern": r"^[^\D]\D$"}, "1a", "\u0661a"),
        ({"format": "uri"}, "urn:a:b", "a b"),
        ({"format": "our-own", "maxLength": 1}, "a", "ab"),
        ({"not": {"format": "date"}}, "soon", "2027-01-09"),
        ({"patternProperties": {r"^\p{Script=Greek}$": False}}, {"a": 1}, {"λ": 1}),
        ({"pattern": r"^\w+$"}, "été", "été !"),
        ({"minimum": 0, "exclusiveMinimum": True}, 1, 0),
        ({"$dynamicAnchor": "n", "type": "array", "items": {"$dynamicRef": "#n"}}, [[]], [[1]]),
    ],
)
def test_a_strict_schema_is_checked_in_full(schema, valid, invalid):
    def is_valid(value):
        return first_breach(value, json.loads(json.dumps(schema)), is_strict=True) is None

    assert (is_valid(valid), is_valid(invalid)) == (True, False)


@pytest.mark.parametrize("schema", [{"type": "strng"}, {"$ref": "#/nowhere"}, {"pattern": "("}])
def test_nothing_passes_a_strict_schema_in_doubt(schema):
    assert first_breach("a", schema) is None
    with pytest.raises(schemas.UncheckableError):
        first_breach("a", schema, is_strict=True)


@pytest.mark.parametrize("end", ["", "\nIt ends at `</think>`."])
def test_a_long_answer_may_share_its_line_with_the_closing_tag(end):
    answer = '{"a": "b"}, ' * 30_000 + end
    assert after_reasoning(f"Hm.</think>{answer}", "think") == answer


def test_a_stray_mark_does_not_make_a_quoted_tag_the_answers_start():
    text = '<think>He said "hi.</think>Use the "</think>" tag, 5" wide.'
    assert after_reasoning(text, "think") == shown_live(text, None, size=1) == ""


@pytest.mark.parametrize(
    ("first_words", "last_words", "is_cut"),
    [(8000, 20, True), (8000, 200, True), (1000, 20, True), (200, 20, False)],
)
async def test_a_small_count_is_a_cut_unless_the_chat_fits_any_context(
    harness, first_words, last_words, is_cut
):
    turns = ("user", "word " * first_words), ("assistant", "Yes."), ("user", "word " * last_words)
    request = JobRequest("", (StepRequest(),), messages=tuple(Message(*turn) for turn in turns))
    await harness.play(
        counted(prompt_tokens=30, completion_tokens=1), task=Task("job_1", request, 0.0)
    )
    assert [each.fault for each in harness.failures] == ([Fault.CONTEXT] if is_cut else [])


def calling(arguments, name="read"):
    return delta(
        tool_calls=[{"index": 0, "id": "c", "function": {"name": name, "arguments": arguments}}]
    )


async def cut_after(harness, *events):
    path = {"properties": {"path": {"type": "string"}}}
    functions = {"name": "read", "parameters": path, "strict": True}, {"name": "list"}
    tools = tuple({"type": "function", "function": each} for each in functions)
    script = streamed(*events, finish("length"), usage(100, 20), DONE)
    return await harness.play(script, task=task(max_tokens=100, tools=tools))


@pytest.mark.parametrize(
    ("events", "is_whole"),
    [
        ((calling('{"path": "a"}'), delta("Now I")), True),
        ((delta("So:"), calling('{"path": "a"}'), *[delta("more ")] * 3), True),
        ((calling("{}", "list"), delta("Now I")), True),
        ((delta("So:"), calling('{"path": "a"}')), False),
        ((calling('{"path": "a"}'), delta("\n")), False),
        ((calling('{"path": "a'), delta("Now I")), False),
        ((calling('{"path": "a'), delta("Now I"), calling('"}')), False),
        ((calling("{}"), delta("Now I")), False),
    ],
)
async def test_only_text_after_a_closed_call_shows_that_the_cut_spared_it(
    harness, events, is_whole
):
    assert (await cut_after(harness, *events)).cut_after_calls == is_whole


async def test_a_call_that_the_cut_spared_is_checked_like_any_other(harness):
    assert (await cut_after(harness, calling('{"path": 1}'), delta("Now I")))[0] is Fault.UNUSABLE


@pytest.mark.parametrize("logprobs", [-0.1, [], "none", {"content": [-0.1]}, {"content": {}}])
async def test_logprobs_of_any_shape_cost_only_the_score(harness, logprobs):
    chunk = event({"choices": [{"delta": {"content": "Hi"}, "logprobs": logprobs}]})
    outcome = await harness.play(streamed(chunk, finish(), DONE), quality="logprobs")
    assert (outcome.text, outcome.quality_score) == ("Hi", None)


@pytest.mark.parametrize(
    ("message", "cut_tokens"),
    [
        ("max_tokens or model output limit was reached. Try again with higher max_tokens.", 100),
        ("The output is incomplete. Increase `max_completion_tokens`.", 100),
        ("Error code: 400 - max_tokens exceeded after 90 reasoning tokens. Raise max_tokens.", 100),
        ("The output exceeds the limit of 100. Increase max_tokens.", 100),
        ("max_tokens is above the limit of 50.", None),
        ("max_tokens 100 exceeds your plan's limit of 50. Upgrade for a higher max_tokens.", None),
        ("`max_tokens` (100) is too large. Ask us to raise max_tokens.", None),
        ("Your plan allows up to 50 tokens. Pay for a higher max_tokens limit.", None),
        ("Increase max_tokens, which must be above budget_tokens.", None),
    ],
)
async def test_an_error_that_asks_for_more_tokens_is_a_cut(harness, message, cut_tokens):
    await harness.play(reply(400, {"message": message}))
    assert harness.failures[-1].cut_tokens == cut_tokens


@open_bug("W164", "expected an overflow")
async def test_a_small_loss_is_seen_without_a_fingerprint(harness):
    """Each word is a token, and the server keeps 2,000 of them."""
    await harness.play(counted(prompt_tokens=2000, completion_tokens=1), task=task("word " * 2200))
    assert [each.fault for each in harness.failures] == [Fault.CONTEXT], "expected an overflow"
