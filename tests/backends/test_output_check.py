"""Text that is no answer never comes back as one, and honest text always does."""

import json
import random

import pytest
from support.scripted_server import (
    CLOSE,
    DONE,
    HANG,
    HEAD,
    RESET,
    ScriptedServer,
    delta,
    event,
    finish,
    framed,
    reply,
    streamed,
    usage,
)

from keelhaul.backends import stream
from keelhaul.backends.loops import RUNAWAY_CHARS, ends_in_loop, looped_to_limit
from keelhaul.backends.reasoning import after_reasoning
from keelhaul.config.schema import Model
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.routing.interface import Attempt, Fault, Task

COUNTING = " ".join(map(str, range(3000)))
SENTENCE = "Let me check that again, to be quite sure. "
CITY = {
    "type": "object",
    "properties": {"city": {"$ref": "#/$defs/name"}},
    "required": ["city"],
    "additionalProperties": False,
    "$defs": {"name": {"type": "string"}},
}


def task(**step):
    """The harness asks for 100 tokens, so `max_tokens=100` makes that the step's own limit."""
    return Task("job_1", JobRequest("Question", (StepRequest("Answer.", **step),)), 0.0)


def said(text, reason="stop", *more):
    return streamed(delta(text), finish(reason), *more, DONE)


def marked(text, reason="stop"):
    return event({"choices": [{"delta": {"content": text}, "finish_reason": reason}]})


def schema(value):
    return {"type": "json_schema", "json_schema": {"name": "x", "schema": value}}


@pytest.mark.parametrize("text", ["", "\n\n", " \t\r\n", "\u200b\ufeff", "\0\0", "\u3000"])
@pytest.mark.parametrize("reason", ["stop", "length"])
async def test_blank_text_is_no_answer(harness, text, reason):
    outcome = await harness.play(said(text, reason), task=task(max_tokens=100))
    assert outcome == (Fault.UNUSABLE, "the output was blank")


@pytest.mark.parametrize(
    ("reasons", "expected"),
    [
        (["stop", "eos_token", "stop_sequence", "end_turn", "STOP", "completed"], "stop"),
        (["length", "max_tokens", "MAX_TOKENS", "model_length"], "length"),
        (["content_filter", "SAFETY", "repetition", "novel"], Fault.UNUSABLE),
        (
            ["abort", "error", "cancelled", "timeout", "time_out", "MALFORMED_FUNCTION_CALL"],
            Fault.BROKEN,
        ),
    ],
)
async def test_every_ending_becomes_one_of_openais_or_a_fault(harness, reasons, expected):
    for reason in reasons:
        outcome = await harness.play(said("Hi", reason))
        assert (outcome[0] if isinstance(expected, Fault) else outcome.finish_reason) == expected


@pytest.mark.parametrize(
    "script",
    [
        said("Hi", "stop", usage(100, 9)),
        said("Hi", "stop", usage(68, 32_700)),
        said("Hi", "length", finish("stop")),
        streamed(*[delta(f"{n} ") for n in range(100)], finish(), DONE),
    ],
)
async def test_a_cut_is_seen_behind_a_stop(harness, script):
    assert (await harness.play(script)).finish_reason == "length"


async def test_a_server_that_marks_every_chunk_is_read_to_its_end(harness, monkeypatch):
    monkeypatch.setattr(stream, "TAIL_S", 0.0)
    first, rest = framed(marked("one ")), [marked("two "), marked("three"), DONE]
    assert (await harness.play([HEAD, first, 1.2, *streamed(*rest)[1:]])).text == "one two three"


@pytest.mark.parametrize(
    "script",
    [
        [HEAD, framed(marked("one ")), 0.02, RESET],
        [HEAD, framed(marked("one ")), CLOSE],
        [HEAD, framed(marked("one ") + marked("two") + usage(2, 9)), CLOSE],
        streamed(marked("one "), marked("two")),
        streamed(marked("one "), marked("two")[:40]),
        [b"HTTP/1.0 200 OK\r\n\r\n", marked("one "), marked("two"), CLOSE],
    ],
)
async def test_a_finish_reason_does_not_make_up_for_a_stream_that_broke(harness, script):
    assert (await harness.play(script))[0] in (Fault.BROKEN, Fault.DISCONNECTED)


@pytest.mark.parametrize("passage", ["#", "\n", "ha ", SENTENCE, COUNTING[:900]])
@pytest.mark.parametrize("field", ["content", "reasoning"])
async def test_a_loop_is_stopped_while_it_streams(harness, passage, field):
    text = "It begins well. " + passage * (4000 // len(passage))
    script = [
        HEAD,
        framed(delta(**{field: text[:9]})),
        0.01,
        framed(delta(**{field: text[9:]})),
        HANG,
    ]
    assert (await harness.play(script))[0] is Fault.LOOPING


@pytest.mark.parametrize("reason", ["stop", "length"])
async def test_the_retry_is_an_answer_only_if_it_ends_by_itself(harness, reason):
    text = SENTENCE * 100
    script = [HEAD, framed(delta(text)), 0.05, *streamed(finish(reason), DONE)[1:]]
    async with ScriptedServer(script) as server:
        attempt = Attempt(task(), "small", server.url, 8192, stop_loops=False)
        harness.client.send(attempt, Model(name="small", servers=()))
        outcome = await harness.outcome(attempt)
    assert outcome.text == text if reason == "stop" else outcome[0] is Fault.UNUSABLE


@pytest.mark.parametrize(
    ("text", "is_loop"),
    [
        ("#" * 50, True),
        ("Well, " + SENTENCE * 6, True),
        (COUNTING + "no" * 150, True),
        ("word " * 10, False),
        ("The table:\n| name | size |\n|" + "-" * 25, False),
        (COUNTING, False),
        ("".join(f"{n}. {SENTENCE}\n" for n in range(200)), False),
        (SENTENCE * 50 + COUNTING[:300], False),
        ("", False),
    ],
)
def test_what_counts_as_a_loop_at_a_limit(text, is_loop):
    assert looped_to_limit(text) is is_loop


def test_any_passage_is_caught_once_it_has_repeated_enough():
    rng = random.Random(1)
    for _ in range(300):
        # Few distinct blocks make passages that also repeat inside themselves.
        blocks = ["".join(rng.choices("ab ", k=rng.randint(1, 700))) for _ in range(2)]
        passage = "".join(rng.choices(blocks, k=rng.randint(1, 6)))
        text = COUNTING[:500] + passage * (6 + RUNAWAY_CHARS // len(passage))
        assert ends_in_loop(text[: len(text) - rng.randrange(len(passage))], RUNAWAY_CHARS)


@pytest.mark.parametrize(
    ("text", "answer"),
    [
        ("<think>Hm.</think>\n\nYes", "Yes"),
        ("reasoning.</think>Answer", "Answer"),
        ("Hm.\n</think>\nYes", "Yes"),
        ("Hm.\n  </think>Yes", "Yes"),
        ('He said "no"</think>It is "yes"', 'It is "yes"'),
        ("It's so.</think>It's yes", "It's yes"),
        ("<think>Is `</think>` a tag? </think>Yes", "Yes"),
        ("Is `</think>` a tag?</think>Yes", "Yes"),
        ("<think>Still thinking", ""),
        ("End it with </think> and go on.", None),
        ('End it with "</think>".', None),
        ("End it with '</think>'.", None),
        ("End it with `x</think>`.", None),
        ("Like so:\n```\n</think>\n```", None),
        (
            "I will use a ```python block.\n</think>\n\n```python\ni += 1\n```",
            "```python\ni += 1\n```",
        ),
        ("Say:\n```\nx\n</think>\n```\ni += 1\n```", "```\ni += 1\n```"),
        ("End it with ```x</think>```.", None),
        ("Fence it with ```.</think>Use `x`.", "Use `x`."),
        ('A 5" nail.</think>Say "yes".', 'Say "yes".'),
        ('It is 5" long.</think>The rod is 5" long.', 'The rod is 5" long.'),
        ('It is ½" long.</think>It is ½" long.', 'It is ½" long.'),
        ('A 5" rod, or "bar".</think>It is 5" long.', 'It is 5" long.'),
        ('Is it 5" or 6"? Six.</think>It is 6" long.', 'It is 6" long.'),
        ('Is it 5" or 6"</think>It is 6" long.', 'It is 6" long.'),
        ('So 2" plus 4" gives 6"</think>It is 6" long.', 'It is 6" long.'),
        ('That is 1/2"</think>Use the 1/2" bit.', 'Use the 1/2" bit.'),
        ('Split at "step 1"+"</think>" there.', None),
        ('auto end = u8"</think>";', None),
        ('echo $1"</think>" >> log', None),
        ("On ``` marks:\n```\nx\n```\nOK.</think>End with:```\nDone.", "End with:```\nDone."),
        ('Split at "step 1" or "</think>".', None),
        ('Split at "</think>1" there.', None),
        ("Like so:\n```\nHm.</think>Yes```\nThat is all.", None),
        ("Fence it with ```.\n</think>\nBegin with ```", "Begin with ```"),
        ("It looks for `<think>` first.\n</think>\n\nYes", "Yes"),
        ("It looks for <think> first.\n</think>\n\nYes", "Yes"),
        ("It cuts <think>this</think> out.</think>Yes", "Yes"),
        ("Like so:\n<think>\nHm.\n</think>\nYes", None),
        ("It replies like this: <think>\nHm.\n</think>\nYes", None),
        ("Write <think>this</think> first.", None),
    ],
)
def test_only_a_leading_reasoning_block_is_cut(text, answer):
    assert after_reasoning(text, "think") == answer


@pytest.mark.parametrize(
    ("script", "answer"),
    [
        (said("<think>Hm, so", "length"), None),
        (said("Hm, so", "length"), None),
        (said("Hm.</think>\n", "length"), None),
        (streamed(delta(reasoning="Hm"), finish("length"), DONE), None),
        (said("Hm.</think>It is", "length"), "It is"),
        (streamed(delta(reasoning="Hm"), delta("It is"), finish("length"), DONE), "It is"),
        (said("It is so."), "It is so."),
    ],
)
async def test_reasoning_that_was_cut_is_no_answer(harness, script, answer):
    outcome = await harness.play(script, task=task(max_tokens=100), reasoning_tag="think")
    assert outcome.text == answer if answer else "all reasoning" in outcome[1]


@pytest.mark.parametrize(
    ("tag", "content", "answer"),
    [
        (None, "End it so:\n</think>\nDone.", "End it so:\n</think>\nDone."),
        ("think", "End it so:\n</think>\nDone.", None),
        ("think", "\n</think>\nDone.", "Done."),
        ("think", "<think>Hm</think>Done.", "Done."),
    ],
)
async def test_an_answer_after_parsed_reasoning_never_loses_its_start(
    harness, tag, content, answer
):
    script = streamed(delta(reasoning="Hm"), delta(content), finish(), DONE)
    outcome = await harness.play(script, reasoning_tag=tag)
    assert outcome.text == answer if answer else "start is unknown" in outcome[1]


def stopped(text, **how):
    end = event({"choices": [{"delta": {}, "finish_reason": "stop", **how}]})
    return streamed(delta(text), end, usage(15, 20), DONE)


@pytest.mark.parametrize("field", ["stop_reason", "matched_stop"])
@pytest.mark.parametrize(
    ("text", "matched", "answer"),
    [
        ("Hm, end with ", "Question:", None),
        ("Hm.</think>Yes", "Question:", "Yes"),
        ("Yes", 2, "Yes"),
    ],
)
async def test_reasoning_that_a_stop_string_ended_is_no_answer(
    harness, field, text, matched, answer
):
    asked = task(sampling={"stop": ["Question:"]})
    outcome = await harness.play(
        stopped(text, **{field: matched}), task=asked, reasoning_tag="think"
    )
    assert outcome.text == answer if answer else "all reasoning" in outcome[1]


@pytest.mark.parametrize(
    ("sampling", "ending", "is_answer"),
    [
        ({"stop_token_ids": [198]}, {"stop_reason": 198}, False),
        ({"stop_token_ids": [198]}, {"matched_stop": 198}, False),
        ({"stop_token_ids": [0]}, {"matched_stop": 0}, False),
        ({"stop_token_ids": [198]}, {}, False),
        ({"stop_regex": [r"\n+"]}, {"matched_stop": r"\n+"}, False),
        ({"stop_token_ids": [198]}, {"matched_stop": 2}, True),
    ],
)
async def test_reasoning_that_a_stop_token_or_pattern_ended_is_no_answer(
    harness, sampling, ending, is_answer
):
    asked = task(sampling=sampling)
    outcome = await harness.play(stopped("Maybe 41?", **ending), task=asked, reasoning_tag="think")
    assert outcome.text == "Maybe 41?" if is_answer else "all reasoning" in outcome[1]


@pytest.mark.parametrize("pattern", ["Final Answer", "PASS|FAIL", r"Error: \d+"])
async def test_a_steps_own_stop_pattern_is_no_fault(harness, pattern):
    asked = task(sampling={"stop_regex": [pattern]})
    outcome = await harness.play(stopped("It is 42.", matched_stop=pattern), task=asked)
    assert outcome.text == "It is 42."


async def test_text_that_a_stop_may_have_ended_is_no_answer_if_the_server_does_not_say(harness):
    asked = task(sampling={"stop": ["Question:"]})
    fault, cause = await harness.play(said("Hm, end with "), task=asked, reasoning_tag="think")
    assert fault is Fault.UNUSABLE and "stop may have ended it before any </think>" in cause


@pytest.mark.parametrize(
    ("script", "stop", "tag"),
    [
        (stopped("Yes", stop_reason=None), ["Q:"], "think"),
        (said("Hm.</think>Yes"), ["Q:"], "think"),
        (streamed(delta(reasoning="Hm"), delta("Yes"), finish(), DONE), ["Q:"], "think"),
        (said("Yes", "eos_token"), ["Q:"], "think"),
        (said("Yes"), [], "think"),
        (said("Yes"), ["Q:"], None),
    ],
)
async def test_an_answer_that_is_not_in_doubt_is_committed(harness, script, stop, tag):
    async with ScriptedServer(script) as server:
        outcome = await harness.run(server.url, task(sampling={"stop": stop}), reasoning_tag=tag)
    assert (outcome.text, len(server.requests)) == ("Yes", 1)


@pytest.mark.parametrize(
    ("matched", "stop", "is_whole"),
    [
        ("NaN happened", None, False),
        ("NaN happened", ["The end"], False),
        ("The end", ["The end"], True),
        ("The end", "The end", True),
        ("<|im_end|>", None, True),
        (151_645, None, True),
    ],
)
async def test_a_fault_that_is_given_as_a_stop_string_is_a_cut(harness, matched, stop, is_whole):
    asked = task(sampling=stop and {"stop": stop})
    outcome = await harness.play(stopped("It is safe ", matched_stop=matched), task=asked)
    assert outcome.text == "It is safe " if is_whole else outcome[0] is Fault.BROKEN


@pytest.mark.parametrize(
    ("read", "written", "is_answer"), [(1500, 99, True), (2000, 90, False), (3000, 90, True)]
)
async def test_an_output_that_pushed_its_prompt_out_is_no_answer(harness, read, written, is_answer):
    outcome = await harness.play(said("Hi", "stop", usage(written, read)), context_tokens=2048)
    assert outcome.text == "Hi" if is_answer else outcome[0] is Fault.CONTEXT


@pytest.mark.parametrize("completion_tokens", [30, 100])
async def test_thoughts_spend_the_limit_however_they_are_counted(harness, completion_tokens):
    counts = {"prompt_tokens": 20, "completion_tokens": completion_tokens, "total_tokens": 120}
    outcome = await harness.play(said("Hi", "length", event({"choices": [], "usage": counts})))
    assert (outcome.finish_reason, outcome.output_tokens) == ("length", 100)


async def test_a_cached_prompt_that_is_only_in_the_total_shows_no_cut(harness):
    counts = {"prompt_tokens": 20, "completion_tokens": 3, "total_tokens": 9023}
    outcome = await harness.play(said("Hi", "stop", event({"choices": [], "usage": counts})))
    assert (outcome.finish_reason, outcome.output_tokens) == ("stop", 3)


async def test_what_our_own_limit_cut_is_left_to_the_router_which_can_raise_it(harness):
    script = streamed(delta(reasoning="Hm"), finish("length"), DONE)
    outcome = await harness.play(script, task=task(response_format={"type": "json_object"}))
    assert outcome.finish_reason == "length"


@pytest.mark.parametrize(
    ("response_format", "text", "is_valid"),
    [
        ({"type": "text"}, "Paris", True),
        ({"type": "json_object"}, ' {"a": 1}\n', True),
        ({"type": "json_object"}, "Paris", False),
        ({"type": "json_object"}, "[1]", False),
        ({"type": "json_object"}, '{"a": NaN}', False),
        ({"type": "json_object"}, '```json\n{"a": 1}\n```', False),
        ({"type": "json_object"}, '{"a":' * 100_000 + "?", False),
        ({"type": "json_object", "schema": CITY}, "{}", False),
        (schema(CITY), '{"city": "Paris"}', True),
        (schema(CITY), '{"city": 7}', False),
        (schema(CITY), '{"city": "Paris", "extra": 1}', False),
        (schema(CITY | {"$schema": "http://json-schema.org/draft-07/schema#"}), "{}", False),
        (schema({"type": "array", "uniqueItems": True}), '[{"a": 1}, {"a": 1}]', False),
        (schema({"oneOf": [{"type": "integer"}, {"type": "number"}]}), "1", False),
        (schema({"format": "date", "novel": 1}), '"a"', True),
        (schema({"oneOf": [{"pattern": "^a"}, {"pattern": "^b"}]}), '"a"', True),
        (
            schema({"patternProperties": {"^a": {}}, "additionalProperties": False}),
            '{"a": 1}',
            True,
        ),
        (schema({"$schema": "x", "items": {"$ref": "#"}, "pattern": "^a"}), '["b"]', False),
        (schema({"type": "strng"}), "1", True),
        (schema({"$ref": "#"}), "1", True),
        (schema({"type": "strng"}), "prose", False),
    ],
    ids=lambda value: str(value)[:30],
)
async def test_an_output_must_suit_its_format(harness, response_format, text, is_valid):
    outcome = await harness.play(said(text), task=task(response_format=response_format))
    assert outcome.text == text if is_valid else "response_format" in outcome[1]


async def test_json_that_the_steps_own_limit_cut_is_no_answer(harness):
    cut = task(max_tokens=100, response_format={"type": "json_object"})
    assert (await harness.play(said('{"a": "b', "length"), task=cut))[0] is Fault.UNUSABLE


async def test_a_reference_to_elsewhere_is_never_fetched(harness):
    async with ScriptedServer(reply(200, {"type": "string"})) as elsewhere:
        remote = task(response_format=schema({"$ref": elsewhere.url}))
        assert (await harness.play(said("1"), task=remote)).text == "1"
    assert not elsewhere.accepted


async def test_a_schema_that_asks_for_endless_work_is_given_up(harness):
    def forks(depth):
        levels = {f"d{n}": {"allOf": [{"$ref": f"#/$defs/d{n + 1}"}] * 2} for n in range(depth)}
        return {"$defs": levels | {f"d{depth}": {}}, "$ref": "#/$defs/d0"}

    played = await harness.play(said("{}"), task=task(response_format=schema(forks(16))))
    assert played.text == "{}"
    # It runs out of time or of memory, whichever comes first on this machine.
    for endless in forks(40), forks(40) | {"unevaluatedProperties": False}:
        played = await harness.play(said("{}"), task=task(response_format=schema(endless)))
        assert "took too" in played[1]


async def test_a_large_output_is_checked_to_its_end(harness):
    rows = task(
        response_format=schema(
            {
                "items": {"$ref": "#/$defs/row"},
                "$defs": {"row": CITY | {"properties": {"city": {"type": "string"}}}},
            }
        )
    )
    cities = [{"city": str(n)} for n in range(3000)]
    assert (await harness.play(said(json.dumps(cities)), task=rows)).finish_reason == "stop"
    assert "$[3000]" in (await harness.play(said(json.dumps([*cities, {}])), task=rows))[1]


async def test_a_running_count_after_the_first_token_is_not_the_end(harness, monkeypatch):
    monkeypatch.setattr(stream, "TAIL_S", 0.0)
    first, rest = framed(marked("one ") + usage(1, 9)), [marked("two"), usage(2, 9), DONE]
    assert (await harness.play([HEAD, first, 1.2, *streamed(*rest)[1:]])).text == "one two"
    assert (await harness.play([HEAD, first, CLOSE]))[0] is Fault.DISCONNECTED
