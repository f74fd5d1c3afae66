"""Templates, conditions and the prompts that agent jobs' steps are sent."""

import msgspec
import pytest

from keelhaul.backends.dialect import USUAL
from keelhaul.backends.prompt import Prompt, step_messages
from keelhaul.jobs import template
from keelhaul.jobs.bodies import SkipIfBody
from keelhaul.jobs.inputs import StepRejectedError
from keelhaul.jobs.messages import FunctionCall, ToolCall
from keelhaul.jobs.progress import JobProgress
from keelhaul.jobs.request import JobRequest
from keelhaul.jobs.result import SKIPPED, StepResult
from keelhaul.jobs.steps import first_objection

USER = {"role": "user", "content": "Why?"}


def job(*steps, **fields):
    return msgspec.convert({"steps": steps, **(fields or {"input": "Why?"})}, JobRequest)


def done(output, reason="stop", calls=()):
    tool_calls = tuple(ToolCall(id, "function", FunctionCall("f", "{}")) for id in calls)
    return StepResult(output, "small", None, 1, reason, 1, tool_calls=tool_calls or None)


def inputs(request, results):
    return JobProgress(request, results).inputs(len(results))


def local_result(request, results):
    return inputs(request, results).local_result()


def sent(request, *results):
    prompt = Prompt("job_1", inputs(request, results), 9)
    return msgspec.json.decode(msgspec.json.encode(step_messages(prompt, USUAL)))


@pytest.mark.parametrize(
    ("text", "expanded"),
    [
        ("{{a}} and {{input}}", "{{input}} and \\1"),
        ("{{{{a}} {{{a}}}", "{{a}} {{{input}}}"),
        ('{{ a }} {{a-b}} {{1}} {{}} {"a": {"b": 1}}', None),
    ],
)
def test_only_identifiers_in_double_braces_are_special(text, expanded):
    texts, expanded = {"a": "{{input}}", "input": "\\1"}, expanded or text
    scanned = template.Template(text)
    assert scanned.expand(texts) == expanded
    chars, quotes = scanned.own_chars, scanned.quotes
    assert chars + sum(len(texts[name]) for name in quotes.elements()) == len(expanded)


def test_an_enormous_prompt_is_measured_without_being_built():
    request = job({"prompt": "{{input}}" * 100_000}, input="x" * 1_000_000)
    assert inputs(request, []).prompt_chars() == 10**11


@pytest.mark.parametrize(
    ("step", "field"),
    [
        ({"name": "a"}, "name"),
        ({"name": "input"}, "name"),
        ({"name": "b", "prompt": "{{b}}"}, "prompt"),
        ({"prompt": "{{later}}"}, "prompt"),
        ({"prompt": "Hi", "instruction": "Hi"}, "prompt"),
        ({"skip_if": {"step": "later", "use": "a", "contains": ""}}, "skip_if.step"),
        ({"skip_if": {"step": "a", "use": "input", "contains": ""}}, "skip_if.use"),
        ({"output": "", "instruction": "Hi"}, "instruction"),
        ({"output": "", "max_tokens": 5}, "max_tokens"),
        ({"tool_call_id": "x"}, "tool_call_id"),
    ],
)
def test_a_step_that_makes_no_sense_is_named(step, field):
    index, objection = first_objection(job({"name": "a"}, step, {"name": "later"}).steps)
    assert (index, objection.field) == (1, field)


@pytest.mark.parametrize("test", [{}, {"field": "a"}, {"equals": 1}, {"contains": "", "field": ""}])
def test_a_condition_has_exactly_one_test(test):
    with pytest.raises(msgspec.ValidationError, match="Give one of"):
        msgspec.convert({"step": "a", "use": "a", **test}, SkipIfBody)


@pytest.mark.parametrize(
    ("test", "output", "holds"),
    [
        ({"starts_with": "PASS"}, "\n PASS!", True),
        ({"starts_with": "PASS"}, "No PASS", False),
        ({"contains": "PASS"}, "No PASS", True),
        ({"contains": "PASS"}, "pass", False),
        ({"field": "ok", "equals": True}, '{"ok": true}', True),
        ({"field": "ok", "equals": True}, '{"ok": 1}', False),
        ({"field": "ok", "equals": [1]}, '{"ok": [true]}', False),
        ({"field": "ok", "equals": 1}, '{"ok": 1.0}', True),
        ({"field": "ok", "equals": None}, '{"ok": null}', True),
        ({"field": "ok", "equals": None}, "{}", False),
        ({"field": "ok", "equals": True}, '[{"ok": true}]', False),
        ({"field": "ok", "equals": True}, "[" * 100_000, False),
    ],
    ids=lambda value: str(value)[:30],
)
def test_a_step_is_skipped_only_if_its_test_holds(test, output, holds):
    request = job({"name": "a"}, {"name": "b"}, {"skip_if": {"step": "b", "use": "a", **test}})
    result = local_result(request, [done("kept"), done(output)])
    assert (result.output, result.finish_reason) == ("kept", SKIPPED) if holds else result is None


def test_a_large_member_is_not_parsed_to_be_compared_with_a_small_value(monkeypatch):
    def is_skipped(wanted):
        test = {"step": "a", "use": "a", "field": "v", "equals": wanted}
        output = msgspec.json.encode({"v": large}).decode()
        return local_result(job({"name": "a"}, {"skip_if": test}), [done(output)]) is not None

    large = [[[], "a,b"]] * 5000
    assert is_skipped(large)
    monkeypatch.delattr("keelhaul.jobs.json_outputs.json")
    assert not is_skipped([])


def test_a_prompt_takes_the_place_of_the_last_user_message_alone():
    system, reply = (
        {"role": "system", "content": "Be kind."},
        {"role": "assistant", "content": "Hm"},
    )
    steps = {"name": "a"}, {"prompt": "{{input}} {{a}}"}
    request = job(*steps, messages=[system, USER, reply, USER | {"content": "So?"}, reply])
    assert sent(request, done("One")) == [system, USER, reply, USER | {"content": "So? One"}, reply]
    assert sent(job(*steps), done("One")) == [{"role": "user", "content": "Why? One"}]


def test_a_default_prompt_leaves_skipped_steps_out():
    request = job({}, {}, {"output": "Given"}, {"instruction": "Go."})
    (message,) = sent(request, done("One"), done("One", SKIPPED), done("Given"))
    assert message["content"] == "Why?\n\nOne\n\nGiven\n\nGo."


def test_tool_results_directly_follow_the_calls_that_they_answer():
    steps = [{}, {}, {"output": ""}, *[{"output": "", "tool_call_id": id} for id in "ba"], {}]
    results = [done("Plan"), done("", calls="ab"), done("Note"), done("B"), done("A")]
    again = [done("Once more", calls="a"), done("A2")]
    request = job(*steps, {"output": "", "tool_call_id": "a"}, {})
    messages = sent(request, *results, *again)
    assert [(message["role"], message.get("content")) for message in messages] == [
        ("user", "Why?\n\nPlan"),
        ("assistant", None),
        ("tool", "A"),
        ("tool", "B"),
        ("user", "Note"),
        ("assistant", "Once more"),
        ("tool", "A2"),
    ]
    assert [call["id"] for call in messages[1]["tool_calls"]] == ["a", "b"]
    assert [message["tool_call_id"] for message in messages[2:4]] == ["a", "b"]


def test_a_result_for_a_call_that_was_never_made_is_refused():
    with pytest.raises(StepRejectedError):
        local_result(job({}, {"output": "1", "tool_call_id": "x"}), [done("", calls="a")])
