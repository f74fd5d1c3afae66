"""The recent traffic as a forecast needs it: shapes, sizes and times, with none of its text."""

from typing import Literal

import msgspec

from keelhaul.jobs.progress import JobProgress
from keelhaul.jobs.request import DEFAULT_DEADLINE_S
from keelhaul.jobs.result import StepResult
from keelhaul.jobs.step_ids import index_of, round_of

SAMPLED_JOBS = 6000
# A job that has timed out is "late". One that is "running" may still end on time.
Outcome = Literal["on_time", "late", "failed", "running"]


class OptionTrace(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What the router expected of one model."""

    confidence: float
    tokens: int
    seconds: float


class OutputTrace(msgspec.Struct, frozen=True, array_like=True, gc=False):
    model: str
    seconds: float
    batch_size: float
    score: float | None


class PartTrace(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A step, or one of its items."""

    # By each model that it could use.
    options: dict[str, OptionTrace]
    # In the order in which they began, and the place of the one that was committed.
    outputs: list[OutputTrace]
    committed: int
    output_tokens: int
    uncached_tokens: int
    # Whether two of its outputs gave the same final answer.
    has_agreement: bool


class StepTrace(msgspec.Struct, array_like=True, gc=False):
    kind: str
    # Places of earlier steps.
    needs: list[int]
    # Empty if it has yet to run.
    parts: list[PartTrace]
    # How long the client took to ask for it.
    pause_s: float = 0.0


class JobTrace(msgspec.Struct, array_like=True, gc=False):
    """A job, or all the calls of a session that has a deadline."""

    created_at: float
    tenant: str | None
    workflow: str | None
    deadline_s: float | None
    timeout_s: float
    prefer: Literal["balanced", "speed", "quality"]
    live: bool
    steps: list[StepTrace]
    outcome: Outcome
    # None unless it has completed.
    duration_s: float | None
    correct: bool | None

    @property
    def due_at(self) -> float:
        return self.created_at + min(self.deadline_s or DEFAULT_DEADLINE_S, self.timeout_s)


class PoolModel(msgspec.Struct):
    name: str
    slots: int
    listed_only: bool
    # Those that work now, and their mean number while the traffic came.
    servers: int
    mean_servers: float
    adapters: list[str] = []
    # Those that do not work now. Neither number counts them, since their last work is not dated.
    out_of_service: int = 0


class Traffic(msgspec.Struct):
    # Unix seconds.
    sampled_at: float
    began_at: float
    seconds: float
    # How many were accepted, of which `jobs` is a fair sample.
    accepted: float
    jobs: list[JobTrace]
    # The jobs that were refused and never accepted, in each of a few equal parts of that time.
    refused: list[float]
    # Weakest first, and without the paid ones.
    models: list[PoolModel]


def trace_job(
    progress: JobProgress,
    created_at: float,
    outcome: Outcome,
    duration_s: float | None,
    correct: bool | None,
) -> JobTrace:
    request = progress.request
    return JobTrace(
        *(created_at, request.tenant, request.workflow, request.deadline_s),
        *(request.time_limits_s[0], request.prefer, request.live, _steps(progress)),
        *(outcome, duration_s, correct),
    )


def join_calls(calls: list[JobTrace], deadline_s: float) -> JobTrace:
    """A session's calls, oldest first, as the steps of one job."""
    first, steps = calls[0], list[StepTrace]()
    # When each call ended, and the place of its last step.
    ends: list[tuple[float, int]] = []
    for call in calls:
        earlier = max((end for end in ends if end[0] <= call.created_at + 0.05), default=None)
        offset = len(steps)
        for step in call.steps:
            needs, pause_s = [offset + need for need in step.needs], step.pause_s
            if not needs and earlier is not None:
                needs, pause_s = [earlier[1]], max(round(call.created_at - earlier[0], 3), 0.0)
            steps.append(StepTrace(step.kind, needs, step.parts, pause_s))
        if call.duration_s is not None and call.steps:
            ends.append((call.created_at + call.duration_s, len(steps) - 1))
    outcomes: tuple[Outcome, ...] = "failed", "late", "running", "on_time"
    labels = [call.correct for call in calls if call.correct is not None]
    return msgspec.structs.replace(
        first,
        deadline_s=deadline_s,
        timeout_s=max(first.timeout_s, 2 * deadline_s),
        steps=steps,
        outcome=min((call.outcome for call in calls), key=outcomes.index),
        duration_s=max(ends)[0] - first.created_at if len(ends) == len(calls) else None,
        correct=labels[-1] if labels else None,
    )


def _steps(progress: JobProgress) -> list[StepTrace]:
    """Loops are unrolled, and steps that took no server are left out."""
    asked, graph = progress.request.steps, progress.whole_graph()
    results: dict[tuple[int, int], list[StepResult]] = {(n, 0): [] for n in range(len(asked))}
    for step_id, result in progress.outputs.items():
        results.setdefault((index_of(step_id), round_of(step_id)), []).append(result)
    steps: list[StepTrace] = []
    # By index: the places of the traced steps that stand for it.
    places: dict[int, list[int]] = {}
    ended_s = 0.0
    starts = [graph.loops[n].start if n in graph.loops else n for n in range(len(asked))]
    for index, turn in sorted(results, key=lambda key: (starts[key[0]], key[1])):
        awaited = [n for n in range(index) if graph.waits_for[index] >> n & 1]
        if (loop := graph.loops.get(index)) is not None and (turn or index > loop.start):
            awaited = [loop[index - loop.start - 1]]
        places[index] = needs = sorted({place for n in awaited for place in places[n]})
        served = [result for result in results[index, turn] if result.routing]
        if not served and (results[index, turn] or asked[index].output is not None):
            continue
        places[index] = [len(steps)]
        steps.append(step := StepTrace(asked[index].kind, needs, [*map(_part, served)]))
        if served:
            first = served[0].routing[0]
            step.pause_s = max(round(first.started_s - first.queued_s - ended_s, 3), 0.0)
            ended_s = max(ended_s, *[d.ended_s + d.held_s for d in served[-1].routing])
    return steps


def _part(result: StepResult) -> PartTrace:
    outputs = [each for each in result.routing if each.outcome in ("committed", "outscored")]
    answers = [each.answer for each in outputs if each.answer]
    return PartTrace(
        {
            option.model: OptionTrace(
                option.confidence, option.predicted_tokens, option.predicted_s
            )
            for option in result.routing[0].options
        },
        [
            OutputTrace(d.model, round(d.ended_s - d.started_s, 3), d.batch_size, d.quality_score)
            for d in outputs
        ],
        [each.outcome for each in outputs].index("committed"),
        result.output_tokens,
        max((result.prompt_tokens or 0) - result.cached_tokens, 0),
        len(set(answers)) < len(answers),
    )
