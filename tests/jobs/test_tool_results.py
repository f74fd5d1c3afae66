"""A tool's result reaches the model as the answer to its own call, or is refused."""

import json

import msgspec
import pytest
from msgspec.structs import replace

from keelhaul.backends.dialect import USUAL
from keelhaul.backends.prompt import Prompt, step_messages
from keelhaul.jobs.inputs import StepRejectedError
from keelhaul.jobs.messages import FunctionCall, Message, ToolCall
from keelhaul.jobs.open_calls import ToolResult
from keelhaul.jobs.progress import JobProgress
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.jobs.result import StepResult

A, B = {"name": "a", "needs": []}, {"name": "b", "needs": []}
LOOP = {"repeat": {"from": "a", "until": {"contains": "never"}, "max": 2}}


def steps(*fields):
    return msgspec.convert(fields, tuple[StepRequest, ...])


def begin(*fields):
    return JobProgress(JobRequest("Why?", steps(*fields), open=True))


def calling(step, call_id="call_0"):
    call = ToolCall(call_id, "function", FunctionCall("f", json.dumps({"step": step})))
    return StepResult("", "small", None, 1, "tool_calls", 1, tool_calls=(call,))


def result(text="Done", call_id="call_0", **fields):
    return {"output": str(text), "tool_call_id": call_id, **fields}


def append(job, *fields):
    job.extend(replace(job.request, steps=job.request.steps + steps(*fields)))
    while (ready := job.ready()) and (local := job.inputs(ready[0]).local_result()):
        job.commit(ready[0], local)


def told(job, *results, **last):
    """By the step that made each call: what the next step's model is told that it returned."""
    assert job.first_wrong_result(steps(*results)) is None
    append(job, *results, last)
    question, *turns = step_messages(Prompt("job", job.inputs(*job.ready()), 9), USUAL)
    assert question.text == "Why?"
    return {
        json.loads(call.tool_calls[0].function.arguments)["step"]: answer.content
        for call, answer in zip(turns[::2], turns[1::2], strict=True)
    }


@pytest.mark.parametrize(
    "callers",
    [[A, B], [A | {"for_each": {"items": [1, 2, 3]}}]],
    ids=["parallel", "items"],
)
def test_calls_to_which_a_server_gave_one_id_each_get_their_own_result(callers):
    job = begin(*callers)
    while chosen := {step: job.with_own_call_ids(step, calling(step)) for step in job.ready()}:
        for step, output in reversed(chosen.items()):
            job.commit(step, output)
    results = [result(step, output.tool_calls[0].id) for step, output in job.outputs.items()]
    results[0]["needs"] = [caller["name"] for caller in callers]
    expected = {step: str(step) for step in job.outputs}
    assert told(job, *results) == expected


@pytest.mark.parametrize("callers", [[A, {"name": "b"}], [A | LOOP]], ids=["chain", "rounds"])
def test_the_same_for_calls_that_follow_one_another(callers):
    job = begin(*callers)
    job.commit(0, job.with_own_call_ids(0, calling(0)))
    (step,) = job.answer([ToolResult("call_0", "First")])
    job.commit(step, output := job.with_own_call_ids(step, calling(step)))
    assert told(job, result("Second", output.tool_calls[0].id)) == {0: "First", step: "Second"}


def test_a_stored_job_whose_parallel_calls_share_an_id_goes_by_each_results_needs():
    job = JobProgress(begin(A, B).request, [calling(0), calling(1)])
    results = result("A", name="x", needs=["a"]), result("B", name="y", needs=["b"])
    assert told(job, *results, needs=["x", "y"]) == {0: "A", 1: "B"}


def test_parallel_results_for_one_call_never_speak_as_the_user():
    job = JobProgress(begin(A).request, [calling(0)])
    results = result("A", name="x", needs=["a"]), result("B", name="y", needs=["a"])
    assert told(job, *results, needs=["x", "y"]) == {0: "A\n\nB"}


@pytest.mark.parametrize(
    ("ids", "more", "cause"),
    [
        ("xy", [result(call_id="x")], "'a', which is not among its `needs`"),
        ("xy", [{}, result(call_id="x", needs=["b"])], "not among its `needs`"),
        ("xy", [result(call_id="z")], "no tool call that a step has made"),
        ("xx", [result(call_id="x", needs=["a", "b"])], "several parallel steps"),
        ("xy", [result(call_id="y"), result(call_id="y")], "step 3 has answered"),
    ],
)
def test_an_append_is_refused_for_what_would_fail_the_job(ids, more, cause):
    job = JobProgress(begin(A, B).request, [calling(*each) for each in enumerate(ids)])
    place, objection = job.first_wrong_result(steps(*more))
    assert place == len(more) - 1 and cause in objection.cause
    with pytest.raises(StepRejectedError, match=cause):
        append(job, *more)
        job.inputs(job.ready()[-1]).local_result()


def test_a_result_is_judged_while_another_step_runs_only_if_its_call_is_known():
    job = JobProgress(begin(A, B).request, [calling(0)])
    assert "`needs`" in job.first_wrong_result(steps(result()))[1].cause
    assert job.first_wrong_result(steps(result(call_id="later"))) is None


def test_a_call_gets_no_id_that_the_conversation_already_has():
    earlier = [calling(0, call_id).tool_calls[0] for call_id in ("call_0", "call_0_0")]
    history = (Message("assistant", tool_calls=tuple(earlier)),)
    job = JobProgress(JobRequest(steps=steps({}), messages=history))
    assert job.with_own_call_ids(0, calling(0)).tool_calls[0].id == "call_0_1"
