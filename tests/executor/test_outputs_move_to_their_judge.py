"""W215. An output that a stopping executor cannot grade moves to the next, and is not redone."""

import math

import msgspec
import pytest
from msgspec.structs import replace
from support.scripted_partition import ScriptedPartition, pool

from keelhaul.jobs.messages import FunctionCall, Message, ToolCall
from keelhaul.jobs.request import StepRequest
from keelhaul.routing.interface import Completion, Stem

OUTPUT = Completion("Because.", "stop", 3, prompt_tokens=7, reasoning="Well.", reasoning_tokens=1)


class Stop:
    """Three steps are running when their executor is told to stop."""

    def __init__(self, judge_slots, *, left_s=math.inf, **fields):
        models = pool((1, 8), (1, judge_slots))
        self.partition = partition = ScriptedPartition(
            [replace(model, quality="judge", side_requests=False) for model in models]
        )
        self.old, self.new = partition.add_executor(), partition.add_executor(is_runner=False)
        fields = {"prefer": "speed", "deadline_s": 600} | fields
        self.jobs = [partition.submit(**fields) for _ in range(3)]
        partition.run(1)
        self.servers = sorted(attempt.server for attempt in self.old.attempts)
        assert len(self.servers) == 3
        self.old.drain(partition.now)
        self.old.router.end_grades_by(partition.now + left_s)
        partition.run(1)
        assert self.new.assignment.hold.slots and not self.old.assignment.hold.slots

    def finish_steps(self, output=OUTPUT):
        for attempt in list(self.old.attempts):
            attempt.first_heard_at = attempt.last_heard_at = self.partition.now
            self.old.finished(self.partition.now, attempt, output)

    def grade_at(self, executor):
        for _ in range(40):
            self.partition.run(0.1)
            self.partition.answer(executor, "Yes")
        assert not self.partition.bugs

    @property
    def results(self):
        return [self.partition.state(job).progress.results[0] for job in self.jobs]


@pytest.mark.parametrize(
    ("judge_slots", "left_s"),
    [(1, math.inf), (4, 0.5), (4, 1.5)],
    ids=["only one slot", "no time left", "time runs out"],
)
def test_the_next_executor_grades_it(judge_slots, left_s):
    stop = Stop(judge_slots, left_s=left_s)
    stop.finish_steps()
    stop.grade_at(stop.new)
    assert not stop.old.runs and not stop.old.attempts
    assert sum(attempt.graded is None for attempt in stop.partition.sent) == 3
    assert sorted(result.routing[0].server for result in stop.results) == stop.servers
    for result in stop.results:
        assert result.quality_score is not None
        assert (result.output, result.reasoning, result.prompt_tokens) == ("Because.", "Well.", 7)
        (attempt,) = result.routing
        assert (result.attempts, attempt.judge) == (1, "m1")
        assert attempt.ended_s - attempt.started_s == pytest.approx(2, abs=0.11)
        assert attempt.stem_chars == attempt.queued_s == 0


def test_it_crosses_the_wire_whole():
    stop = Stop(1)
    stop.finish_steps(
        replace(OUTPUT, tool_calls=(ToolCall("call", "function", FunctionCall("f", "{}")),))
    )
    stems = [stem for run in stop.old.runs.values() for stem in run.stems_to_pass_on().values()]
    assert len(stems) == 3
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(stems), type=list[Stem]) == stems


def test_it_is_graded_where_it_is_if_the_slots_return():
    stop = Stop(1)
    stop.finish_steps()
    stop.partition.kill(stop.new)
    assert len(stop.old.runs) == 3 and stop.old.assignment.hold.slots
    stop.grade_at(stop.old)
    assert all(result.quality_score is not None for result in stop.results)
    assert sum(attempt.graded is None for attempt in stop.partition.sent) == 3


def test_it_is_made_again_if_its_step_may_no_longer_use_its_model():
    stop = Stop(1)
    assert "http://m0-0" in stop.servers
    stop.new.confine(stop.partition.now, {"tenant": ("m1",)})
    stop.finish_steps()
    stop.grade_at(stop.new)
    assert {result.model for result in stop.results} == {"m1"}


@pytest.mark.parametrize(
    ("fields", "is_graded"),
    [
        ({"messages": (Message("user", "Hello."),), "left_s": 60}, True),
        ({"messages": (Message("user", "Hello."),), "left_s": 4}, False),
        ({"deadline_s": 3.5, "step": StepRequest(max_tokens=5)}, False),
    ],
    ids=["a chat with time", "a chat whose node leaves", "a job that is due"],
)
def test_it_moves_only_if_its_caller_can_wait(fields, is_graded):
    stop = Stop(1, **fields)
    stop.finish_steps()
    stop.grade_at(stop.new)
    assert {result.quality_score is not None for result in stop.results} == {is_graded}
