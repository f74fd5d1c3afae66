import msgspec
from support.traced_traffic import traffic

from keelhaul.jobs.progress import JobProgress
from keelhaul.jobs.request import ForEach, JobRequest, Repeat, StepRequest, Until
from keelhaul.jobs.result import Decision, Option, StepResult
from keelhaul.planning.traces import join_calls, trace_job


def served(text="secret"):
    options = (Option("small", 0.9, 10, 1.0, 0.0),)
    decision = Decision("small", "http://secret", "first", "committed", 0, 1, options=options)
    return StepResult(text, "small", None, 10, "stop", 1, (decision,))


def shape(steps, results):
    progress = JobProgress(JobRequest("secret", steps, metadata={"a": "secret"}), results)
    trace = trace_job(progress, 0.0, "running", None, None)
    assert b"secret" not in msgspec.json.encode(trace)
    return [(step.kind, step.needs, len(step.parts)) for step in trace.steps]


def test_items_and_rounds_are_traced_as_they_ran_and_without_text():
    steps = (
        StepRequest("secret", "split", for_each=ForEach(("secret", "secret"))),
        StepRequest(kind="write", name="secret"),
        StepRequest(kind="check", repeat=Repeat("secret", Until("PASS"), 5)),
        StepRequest(kind="end"),
    )
    assert shape(steps, [*[served()] * 5, served("PASS")]) == [
        *(("split", [], 2), ("write", [0], 1), ("check", [1], 1)),
        *(("write", [2], 1), ("check", [3], 1), ("end", [4], 0)),
    ]


def test_a_step_that_takes_no_server_passes_its_needs_on():
    steps = StepRequest(kind="a"), StepRequest(output="secret"), StepRequest(kind="b")
    local = StepResult("secret", "", None, 0, "stop", 0)
    assert shape(steps, [served(), local, served()]) == [("a", [], 1), ("b", [0], 1)]


def test_a_sessions_calls_become_one_job_with_their_pauses_and_overlaps():
    first, second, third = (traffic().jobs[at] for at in (0, 5, 6))
    third.outcome, third.correct = "late", False
    whole = join_calls([first, second, third], 7.0)
    assert [(step.needs, step.pause_s) for step in whole.steps] == [([], 0), ([0], 3), ([0], 4)]
    assert (whole.outcome, whole.duration_s, whole.correct) == ("late", 8, False)
