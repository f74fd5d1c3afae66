"""No step starts after a tool call that has no result, whatever the job's shape."""

import json
import random

import msgspec
import pytest
from msgspec.structs import replace

from keelhaul.backends.dialect import USUAL
from keelhaul.backends.prompt import Prompt, step_messages
from keelhaul.jobs.messages import FunctionCall, ImagePart, ImageUrl, ToolCall
from keelhaul.jobs.open_calls import ToolResult
from keelhaul.jobs.progress import JobProgress
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.jobs.result import StepResult
from keelhaul.jobs.step_ids import item_id, round_id
from keelhaul.jobs.steps import first_objection


def steps(*fields):
    return msgspec.convert(fields, tuple[StepRequest, ...])


def begin(*fields):
    assert first_objection(steps(*fields)) is None
    return JobProgress(JobRequest("Why?", steps(*fields), open=True))


def output(*call_ids, text=""):
    calls = tuple(ToolCall(each, "function", FunctionCall("f", "{}")) for each in call_ids)
    return StepResult(text, "small", None, 1, "stop", 1, tool_calls=calls or None)


def post(job, *call_ids):
    return job.answer([ToolResult(each, f"result of {each}") for each in call_ids])


def append(job, *fields):
    return job.extend(replace(job.request, steps=job.request.steps + steps(*fields)))


def awaited(job):
    return [call.id for _, call in job.awaited_calls()]


def prompt(job, step):
    return step_messages(Prompt("job", job.inputs(step), 9), USUAL)


def test_a_step_waits_for_the_last_of_several_calls_and_then_sees_every_result():
    job = begin({}, {"instruction": "Judge."})
    assert job.commit(0, output("a", "b")) == job.ready() == []
    assert job.awaits_results and awaited(job) == ["a", "b"]
    assert post(job, "b") == [] and awaited(job) == ["a"]
    assert post(job, "a") == job.ready() == [1] and not job.awaits_results
    told = [(turn.role, turn.text) for turn in prompt(job, 1)]
    assert told[2:] == [("tool", "result of a"), ("tool", "result of b"), ("user", "Judge.")]


def test_a_branch_that_does_not_see_the_call_goes_on():
    job = begin({"name": "a"}, {"name": "b", "needs": []}, {"name": "c"}, {"needs": ["a", "c"]})
    job.commit(0, output("x"))
    assert job.commit(1, output()) == [2] and not job.awaits_results
    assert job.commit(2, output()) == [] and job.awaits_results


def test_calls_that_only_a_later_step_needs_are_asked_for_at_once():
    a, b = {"name": "a"}, {"name": "b", "needs": []}
    job = begin(a, b, {"name": "c", "needs": ["a"]}, {"needs": ["b", "c"]})
    job.commit(0, output("x"))
    job.commit(1, output("y"))
    assert awaited(job) == ["x", "y"]


def test_each_round_waits_but_a_call_in_the_last_ends_the_job():
    job = begin({"name": "a", "repeat": {"from": "a", "until": {"contains": "END"}, "max": 2}})
    assert job.commit(0, output("x")) == []
    assert post(job, "x") == [round_id(0, 1)]
    job.commit(round_id(0, 1), output("y"))
    assert job.is_complete and not awaited(job)


def test_a_name_stands_for_a_steps_text_and_its_results():
    each = {"name": "b", "for_each": {"items": [1]}}
    job = begin({"name": "a"}, each, {"prompt": "{{a}} and {{b}}"})
    job.commit(0, output("x", text="Looking."))
    post(job, "x")
    job.commit(item_id(1, 0), output("y"))
    post(job, "y")
    assert prompt(job, 2)[0].text == 'Looking.\n\nresult of x and ["result of y"]'


def test_items_come_from_a_result_though_a_reader_looked_before_it_came():
    job = begin({"name": "a"}, {"for_each": {"step": "a"}})
    job.commit(0, output("x"))
    assert job.items(1) is None
    assert job.answer([ToolResult("x", '["p", "q"]')]) == [item_id(1, 0), item_id(1, 1)]


@pytest.mark.parametrize(("calls", "is_skipped"), [((), True), (("x",), False)])
def test_an_output_that_only_called_a_tool_does_not_stand_in_for_a_step(calls, is_skipped):
    test = {"step": "check", "starts_with": "PASS", "use": "solve"}
    job = begin({"name": "solve"}, {"name": "check"}, {"skip_if": test})
    job.commit(0, output(*calls))
    if calls:
        post(job, *calls)
    job.commit(1, output(text="PASS"))
    assert job.inputs(2).is_skipped() is is_skipped


def test_an_appended_step_waits_for_the_result_that_its_append_left_out():
    job = begin({})
    job.commit(0, output("a", "b"))
    assert append(job, {"output": "Note."}, {"output": "A", "tool_call_id": "a"}, {}) == [1]
    assert job.commit(1, job.inputs(1).local_result()) == [2]
    assert job.commit(2, job.inputs(2).local_result()) == [] and awaited(job) == ["b"]
    late = job.first_wrong_result(steps({"output": "B", "tool_call_id": "b"}))
    assert "`tool_results`" in late[1].cause
    assert post(job, "b") == [3]


def test_a_job_that_an_earlier_release_ran_past_a_call_is_read_whole():
    job = begin({}, {"for_each": {"items": [1, 2]}}, {})
    for step, result in (0, output("x")), (item_id(1, 1), output()), (item_id(1, 0), output()):
        job.commit(step, result)
    job.commit(2, output(text="Approve."))
    assert job.is_complete and not job.awaits_results


def random_steps(rng):
    fields = []
    for index in range(rng.randint(2, 7)):
        step = {"name": f"s{index}"}
        if rng.random() < 0.5:
            step["needs"] = [f"s{n}" for n in range(index) if rng.random() < 0.5]
        if (shape := rng.random()) < 0.2:
            step["for_each"] = {"items": [1, 2]}
        elif shape < 0.5:
            start = f"s{rng.randint(max(index - 1, 0), index)}"
            step["repeat"] = {"from": start, "until": {"contains": "END"}, "max": 3}
        fields.append(step)
    return fields if first_objection(steps(*fields)) is None else random_steps(rng)


@pytest.mark.parametrize("seed", range(4))
def test_in_random_jobs_every_prompt_has_a_result_for_each_call_that_it_follows(seed):
    rng, waits = random.Random(seed), 0
    for _ in range(100):
        job = begin(*random_steps(rng))
        started = set(job.ready())
        while not job.is_complete:
            assert started == set(job.ready()) and job.awaits_results == (not started)
            if not started or (awaited(job) and rng.random() < 0.2):
                waits += not started
                started.update(post(job, rng.choice(awaited(job))))
                continue
            started.remove(step := rng.choice(sorted(started)))
            made = [call.id for each in job.inputs(step).earlier for call in each.tool_calls or ()]
            told = [turn.text for turn in prompt(job, step) if turn.role == "tool"]
            assert told == [f"result of {each}" for each in made], json.dumps(made)
            ids = [f"{step}.{n}" for n in range(rng.choice([0, 0, 1, 2]))]
            started.update(job.commit(step, output(*ids, text=rng.choice(["END", "More."]))))
    assert waits > 50


def post_image(job, call_id):
    return job.answer([ToolResult(call_id, "", (ImagePart(ImageUrl(call_id)),))])


def images_in(job, step):
    turns = [turn for turn in prompt(job, step) if getattr(turn, "has_images", False)]
    assert all(turn.role == "user" for turn in turns)
    return [image.image_url.url for turn in turns for image in turn.images]


def test_a_results_image_goes_only_to_the_steps_that_see_or_name_its_call():
    job = begin(
        {"name": "a", "instruction": "Look."},
        {"name": "b", "instruction": "Else.", "needs": []},
        {"instruction": "Judge.", "needs": ["a"]},
        {"prompt": "Judge {{a}}.", "needs": ["a"]},
        {"prompt": "Judge {{b}}.", "needs": ["a", "b"]},
    )
    job.commit(0, output("x"))
    job.commit(1, output(text="Done."))
    sent = msgspec.json.encode(job.request)
    assert post_image(job, "x") == [2, 3, 4]
    assert [images_in(job, step) for step in (2, 3, 4)] == [["x"], ["x"], []]
    needs_to_see = [job.request.sends_images(step) for step in job.request.steps]
    assert needs_to_see == [False, False, True, True, False]
    assert job.inputs(3).prompt_chars() > 1000 > job.inputs(4).prompt_chars()
    assert msgspec.json.encode(job.request) == sent


def test_in_a_loop_a_name_stands_for_only_the_latest_rounds_image():
    again = {"from": "a", "until": {"starts_with": "Approve"}, "max": 3}
    job = begin({"name": "a", "instruction": "Look."}, {"prompt": "{{a}}?", "repeat": again})
    for turn, call_id in enumerate("xy"):
        job.commit(round_id(0, turn), output(call_id))
        post_image(job, call_id)
        assert images_in(job, round_id(1, turn)) == [call_id]
        job.commit(round_id(1, turn), output(text="No."))
    assert images_in(job, round_id(0, 2)) == ["x", "y"]
