"""What parallel steps, items and rounds wait for, see and show, and how they may be written."""

import json

import msgspec
import pytest

from keelhaul.api.parsing import check_steps, decode_body
from keelhaul.backends.dialect import USUAL
from keelhaul.backends.prompt import Prompt, step_messages
from keelhaul.jobs.bodies import JobBody, StepBody
from keelhaul.jobs.inputs import StepRejectedError
from keelhaul.jobs.problem import Problem
from keelhaul.jobs.progress import JobProgress
from keelhaul.jobs.request import JobRequest
from keelhaul.jobs.result import StepResult
from keelhaul.jobs.shown_steps import shown_steps
from keelhaul.jobs.step_ids import item_id, round_id
from keelhaul.jobs.steps import first_objection

PASS = {"starts_with": "PASS"}


def begin(*steps, **fields):
    body = decode_body(json.dumps({"input": "In", "steps": steps, **fields}).encode(), JobBody)
    check_steps(body)
    return JobProgress(JobRequest(**msgspec.structs.asdict(body)))


def answer(progress, step, text):
    assert step in progress.ready()
    result = StepResult(text, "small", None, 1, "stop", 1)
    will_end = progress.finished_with(step, result) == len(progress.request.steps)
    ready = progress.commit(step, result)
    assert will_end == progress.is_complete
    return ready


def settle(progress, step):
    return progress.commit(step, progress.inputs(step).local_result())


def prompt(progress, step):
    (message,) = step_messages(Prompt("job", progress.inputs(step), 9), USUAL)
    return message.text.split("\n\n")


def shown(progress):
    return msgspec.to_builtins(shown_steps(progress))


def test_a_step_waits_for_its_needs_and_sees_only_them_and_theirs_in_the_jobs_order():
    job = begin(
        {"name": "a"},
        {"name": "b"},
        {"name": "c", "needs": []},
        {"name": "d", "needs": ["c"]},
        {"name": "e", "needs": ["c", "b", "b"], "instruction": "Go"},
    )
    assert job.ready() == [0, 2]
    assert [answer(job, 2, "C"), answer(job, 0, "A"), answer(job, 3, "D")] == [[3], [1], []]
    assert prompt(job, 1) == ["In", "A"]
    assert answer(job, 1, "B") == [4]
    assert prompt(job, 4) == ["In", "A", "B", "C", "Go"]


def test_items_run_together_see_only_their_own_and_give_an_array():
    job = begin(
        {"name": "each", "for_each": {"items": ["{{input}}", {"n": 1}]}, "instruction": "Do"},
        {"instruction": "Merge"},
        {"prompt": "{{each}}"},
    )
    first, second = job.ready()
    assert answer(job, second, 'say "two"') == []
    assert (prompt(job, first), prompt(job, second)[-1]) == (["In", "Do", "{{input}}"], '{"n":1}')
    step = shown(job)[0]
    assert [each["status"] for each in (step, *step["items"])] == ["pending"] * 2 + ["completed"]
    assert answer(job, first, "one") == [1]
    assert prompt(job, 1) == ["In", "one", 'say "two"', "Merge"]
    answer(job, 1, "merged")
    assert prompt(job, 2) == [shown(job)[0]["output"]]
    assert json.loads(shown(job)[0]["output"]) == ["one", 'say "two"']


@pytest.mark.parametrize(
    ("field", "output", "items"),
    [
        (None, ' ["a", 1.50, null,\n {"b": [1]}]', ["a", "1.50", "null", '{"b":[1]}']),
        ("files", '{"files": ["é"], "x": 1}', ["é"]),
        (None, json.dumps([[1]] * 256), ["[1]"] * 256),
    ],
)
def test_items_come_from_an_earlier_steps_json(field, output, items):
    job = begin(
        {"name": "item"}, {"for_each": {"step": "item", "field": field}, "prompt": "{{item}}"}
    )
    assert "items" not in shown(job)[1]
    assert [prompt(job, item)[0] for item in answer(job, 0, output)] == items
    assert len(shown(job)[1]["items"]) == len(items)


@pytest.mark.parametrize(
    ("field", "output"),
    [
        (None, "Sure: []"),
        (None, "{}"),
        ("files", "[]"),
        ("files", '{"files": "a"}'),
        ("files", '{"other": []}'),
        (None, '["\\ud800"]'),
        (None, json.dumps([1] * 257)),
        (None, "[" * 500 + "]" * 500),
    ],
    ids=lambda value: str(value)[:20],
)
def test_an_array_that_is_missing_or_too_long_rejects_the_step(field, output):
    job = begin({"name": "a"}, {"for_each": {"step": "a", "field": field}})
    assert answer(job, 0, output) == [1]
    with pytest.raises(StepRejectedError, match="`for_each` finds"):
        settle(job, 1)
    assert "items" not in shown(job)[1]


def test_a_step_with_no_items_or_whose_test_holds_is_settled_as_a_whole():
    skip_if = {"step": "a", "use": "a", "contains": "["}
    job = begin(
        {"name": "a"},
        {"for_each": {"step": "a"}},
        {"for_each": {"items": [1, 2]}, "skip_if": skip_if},
        {},
    )
    assert [answer(job, 0, "[ ]"), settle(job, 1), settle(job, 2)] == [[1], [2], [3]]
    assert [(s["status"], s["output"], s.get("items")) for s in shown(job)[1:3]] == [
        ("completed", "[]", []),
        ("skipped", "[ ]", None),
    ]
    assert prompt(job, 3) == ["In", "[ ]"]


def test_arrays_may_not_give_a_job_more_than_its_limit_of_items():
    job = begin({"name": "a"}, *[{"needs": ["a"], "for_each": {"step": "a"}}] * 17)
    assert len(answer(job, 0, json.dumps([0] * 256))) == 4096 + 1
    with pytest.raises(StepRejectedError, match="limit of 4096"):
        settle(job, 17)


def loop(most):
    return begin(
        {"name": "plan"},
        {"name": "write", "prompt": "{{plan}}\n\n<{{write}}|{{check}}>"},
        {"name": "check", "repeat": {"from": "write", "until": PASS, "max": most}},
        {"needs": ["write"]},
        {"needs": ["check"], "prompt": "{{write}}\n\n{{check}}"},
    )


@pytest.mark.parametrize(("most", "verdict"), [(16, "PASS"), (2, "PASS"), (2, "No")])
def test_a_loop_runs_until_its_test_holds_or_its_rounds_are_spent(most, verdict):
    job = loop(most)
    answer(job, 0, "P")
    assert (prompt(job, 1), shown(job)[1]["rounds"]) == (["P", "<|>"], [])
    assert [answer(job, 1, "W1"), answer(job, 2, "C1")] == [[2], [round_id(1, 1)]]
    assert prompt(job, round_id(1, 1)) == ["P", "<W1|C1>"]
    answer(job, round_id(1, 1), "W2")
    assert prompt(job, round_id(2, 1)) == ["In", "P", "W1", "C1", "W2"]
    assert [(s["status"], len(s["rounds"])) for s in shown(job)[1:3]] == [
        ("pending", 2),
        ("pending", 1),
    ]
    assert answer(job, round_id(2, 1), verdict) == [3, 4]
    assert (prompt(job, 3), prompt(job, 4)) == (["In", "P", "W1", "W2"], ["W2", verdict])
    write, check = shown(job)[1:3]
    assert (write["output"], [each["output"] for each in write["rounds"]]) == ("W2", ["W1", "W2"])
    assert (check.get("exhausted", False), "exhausted" in write) == (verdict != "PASS", False)


def test_a_step_may_repeat_itself_and_be_skipped_in_a_round():
    skip_if = {"step": "own", "use": "own", "contains": "2"}
    job = begin(
        {"name": "own", "skip_if": skip_if, "repeat": {"from": "own", "until": PASS, "max": 3}}
    )
    assert job.inputs(0).local_result() is None
    answer(job, 0, "1")
    answer(job, round_id(0, 1), "2")
    settle(job, round_id(0, 2))
    (step,) = shown(job)
    assert (step["status"], step["output"], step["exhausted"]) == ("skipped", "2", True)


def test_appended_steps_start_once_their_own_needs_are_committed():
    job = begin({"name": "a"}, open=True)
    more = msgspec.convert(
        [{"needs": [], "for_each": {"items": [1]}}, {"needs": ["a"]}], tuple[StepBody, ...]
    )
    assert job.extend(msgspec.structs.replace(job.request, steps=job.request.steps + more)) == [
        item_id(1, 0)
    ]
    assert answer(job, 0, "A") == [2]


def test_a_loop_cannot_reach_back_into_an_earlier_request():
    again = msgspec.convert({"repeat": {"from": "a", "until": PASS, "max": 2}}, StepBody)
    assert first_objection([again], [StepBody(name="a")])[1].field == "repeat.from"


A, APART = {"name": "a"}, {"name": "b", "needs": []}
AGAIN = {"from": "a", "until": PASS, "max": 2}
WIDE = {"for_each": {"items": [0] * 256}}


@pytest.mark.parametrize(
    ("steps", "field"),
    [
        ([{"needs": ["b"]}, APART], "steps[0].needs"),
        ([A | {"needs": ["a"]}], "steps[0].needs"),
        ([A, APART, {"prompt": "{{a}}"}], "steps[2].prompt"),
        ([A, APART, {"skip_if": {"step": "b", "use": "a"} | PASS}], "steps[2].skip_if.use"),
        ([A, APART, {"for_each": {"step": "a"}}], "steps[2].for_each.step"),
        ([{"prompt": "{{item}}"}], "steps[0].prompt"),
        ([{"for_each": {}}], "steps[0].for_each"),
        ([A, {"for_each": {"items": [], "step": "a"}}], "steps[1].for_each"),
        ([{"for_each": {"items": [], "field": "a"}}], "steps[0].for_each"),
        ([{"for_each": {"itms": []}}], "Did you mean `items`"),
        ([{"for_each": {"items": [0] * 257}}], "steps[0].for_each.items"),
        ([WIDE | {"output": "x"}], "steps[0].for_each"),
        ([WIDE] * 17, "steps[16].for_each"),
        ([{"repeat": AGAIN}, A], "steps[0].repeat.from"),
        ([A, {"repeat": AGAIN | {"max": 17}}], "steps[1].repeat.max"),
        ([A, {"repeat": AGAIN | {"max": 0}}], "steps[1].repeat.max"),
        ([A, {"repeat": {"until": PASS, "max": 2}}], "steps[1].repeat.from"),
        ([A, {"repeat": AGAIN | {"until": {}}}], "steps[1].repeat.until"),
        ([A, {"repeat": AGAIN | {"until": PASS | {"step": "a"}}}], "steps[1].repeat.until.step"),
        ([A, APART, {"repeat": AGAIN}], "steps[2].repeat"),
        ([A | WIDE, {"repeat": AGAIN}], "steps[1].repeat"),
        ([A | {"output": "x"}, {"repeat": AGAIN}], "steps[1].repeat"),
        ([A, {"repeat": AGAIN}, {"repeat": AGAIN}], "steps[2].repeat"),
        ([A | {"prompt": "{{b}}"}, {"repeat": AGAIN}, APART], "steps[0].prompt"),
        (
            [A, {"name": "c", "repeat": AGAIN}, {"needs": ["a"], "prompt": "{{c}}"}],
            "steps[2].prompt",
        ),
    ],
)
def test_a_misuse_is_refused_by_its_field(steps, field):
    with pytest.raises(Problem) as refusal:
        begin(*steps)
    assert refusal.value.status == 422 and field in refusal.value.detail


def test_the_output_must_come_from_a_step():
    with pytest.raises(Problem, match="`output_from` names 'b'"):
        begin(A, output_from="b")
