"""Where a job's time went."""

from collections.abc import Iterator
from itertools import pairwise

from keelhaul.jobs.history import JobState
from keelhaul.jobs.records import Addition, Appended, Entry, Failed, StepDone, Waiting
from keelhaul.jobs.result import StepResult
from keelhaul.jobs.spans import ACTIVITIES, Activity, Span, Timing, Unsettled, flattened
from keelhaul.jobs.step_ids import index_of

# Saving a step and starting the next takes far less than this, and a fail-over takes more.
_MOST_OVERHEAD_S = 0.5
_OUTCOMES: dict[str, Activity] = {
    "committed": "running",
    "outscored": "discarded",
    "closed": "discarded",
}


def timing(history: list[Entry], job: JobState, unsettled: Unsettled | None) -> Timing:
    """`job` is made from `history`. A job that has ended needs no `unsettled`."""
    total_s, late_s, obstacle = job.changed_s - job.accepted_s, job.late_s, None
    spans = [
        span
        for step, result in job.progress.outputs.items()
        for span in _spans_of(index_of(step), result)
    ]
    if isinstance(end := history[-1].record, Failed):
        spans += end.spans
    elif unsettled is not None and not job.ended:
        total_s, obstacle = max(total_s, unsettled.age_s), unsettled.obstacle or None
        spans += unsettled.spans
        if not job.waiting:
            late_s = max(0.0, total_s - job.appended_after_s - job.request.time_limits_s[1])
    total_s = round(total_s, 3)
    spans += _waits_for_the_client(history, job, total_s)
    flat = list(_with_pauses_as_failed(flattened(spans, total_s)))
    flat = flattened([*flat, *_gaps(flat, job, total_s)], total_s)
    parts = dict.fromkeys(ACTIVITIES, 0.0)
    for span in flat:
        parts[span.activity] += span.to_s - span.from_s
    shown = {activity: round(seconds, 3) for activity, seconds in parts.items() if seconds}
    return Timing(total_s, round(late_s, 3), shown, flat, obstacle)


def _spans_of(step: int, result: StepResult) -> Iterator[Span]:
    for each in result.routing:
        activity = _OUTCOMES.get(each.outcome, "failed")
        yield Span(activity, each.started_s, each.ended_s, step, each.model)
        yield Span("judged", each.ended_s, each.ended_s + each.judged_s, step, each.judge or None)
    if result.routing:
        first, ended_s = (
            result.routing[0],
            max(each.ended_s + each.judged_s for each in result.routing),
        )
        yield Span("queued", first.started_s - first.queued_s, ended_s, step)
        yield Span("held", ended_s, ended_s + result.routing[-1].held_s, step)


def _with_pauses_as_failed(flat: list[Span]) -> Iterator[Span]:
    """A pause before a retry is the failure's doing. As a wait, it would call for more servers."""
    yield from flat[:1]
    for last, span in pairwise(flat):
        is_pause = (last.activity, span.activity) == ("failed", "queued") and last.step == span.step
        yield Span("failed", span.from_s, span.to_s, span.step) if is_pause else span


def _waits_for_the_client(history: list[Entry], job: JobState, total_s: float) -> Iterator[Span]:
    finished, since_s, awaits_results = 0, 0.0, False
    for entry in history:
        record, at_s = entry.record, entry.time_s - job.accepted_s
        if isinstance(record, StepDone):
            # An ended job does not keep the times of its outputs' entries.
            spans = _spans_of(0, job.progress.outputs[record.step])
            finished, since_s = record.finished_steps, max([since_s, *(s.to_s for s in spans)])
        elif isinstance(record, Waiting):
            awaits_results = True
        elif isinstance(record, Addition):
            if awaits_results or (isinstance(record, Appended) and finished == record.after):
                yield Span("client", since_s, at_s)
            since_s, awaits_results = at_s, False
    if (job.request.open and job.progress.is_complete) or job.progress.awaits_results:
        yield Span("client", since_s, total_s)


def _gaps(flat: list[Span], job: JobState, total_s: float) -> Iterator[Span]:
    edges = [(0.0, 0.0), *((span.from_s, span.to_s) for span in flat), (total_s, total_s)]
    for (_, from_s), (to_s, _) in pairwise(edges):
        activity: Activity = "interrupted"
        if to_s - from_s <= _MOST_OVERHEAD_S:
            activity = "overhead"
        elif job.request.is_background:
            # It waits at its leader until an executor has room.
            activity = "queued"
        elif to_s == total_s and job.error is not None:
            # A cancellation does not wait to hear what the executor was doing.
            activity = "unknown"
        yield Span(activity, from_s, to_s)
