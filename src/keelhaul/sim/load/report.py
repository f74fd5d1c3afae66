"""The figures of a run."""

import math

import msgspec
import numpy as np
from numpy.typing import ArrayLike

from keelhaul.sim.load.ledger import Event, Notes, Rows
from keelhaul.sim.load.plan import LoadPlan


class Spread(msgspec.Struct, frozen=True):
    mean: float
    p50: float
    p99: float
    max: float


def spread(values: ArrayLike) -> Spread | None:
    array = np.asarray(values, dtype=np.float64)
    if not array.size:
        return None
    figures = array.mean(), *np.percentile(array, (50, 99, 100))
    return Spread(*(round(float(figure), 5) for figure in figures))


class Summary(msgspec.Struct, frozen=True, kw_only=True):
    """Of the jobs that were due from `start_s` on. Times count from when each was due."""

    start_s: float
    offered: int
    acknowledged: int
    busy: int
    # Refused for another reason, such as a wrong key.
    rejected: int
    # No node gave a definite answer.
    unanswered: int
    completed: int
    failed: int
    # Acknowledged, and then 404.
    lost: int
    # Its chain of outputs did not verify.
    broken: int
    # Still running when the run stopped waiting.
    unfinished: int
    # Answers to clients that waited for a job's end.
    notified: int
    # Live chats that got text.
    streamed: int = 0
    steps: int
    # Of all jobs offered, the share that did not come back both right and on time.
    miss_rate: float | None
    # Of the completed jobs.
    share_right: float | None
    share_on_time: float | None
    job_s: Spread | None
    acknowledgement_s: Spread | None
    busy_reply_s: Spread | None
    # From a job's end until a waiting client knew.
    notice_s: Spread | None = None
    # Of live chats: the wait for the first text, and the longest wait after that.
    first_text_s: Spread | None = None
    longest_pause_s: Spread | None = None
    # How late the generator itself was. If this is large, it was the limit.
    lag_s: Spread | None


class Report(msgspec.Struct, frozen=True, kw_only=True):
    jobs_per_s: float
    duration_s: float
    processes: int
    total: Summary
    warm: Summary
    timeline: list[Summary]
    causes: dict[str, int]
    examples: list[str]
    trials: dict[str, dict[str, int]] = {}

    @property
    def kept_promises(self) -> bool:
        return not (self.total.lost or self.total.broken or self.examples)


def summarize(rows: Rows, start_s: float = 0.0, end_s: float = math.inf) -> Summary:
    rows = rows[(rows["due_s"] >= start_s) & (rows["due_s"] < end_s)]
    of = {event: rows[rows["event"] == event] for event in Event}
    offered, completed = len(of[Event.OFFERED]), of[Event.COMPLETED]
    acknowledged, notified = (of[e][~of[e]["live"]] for e in (Event.ACKNOWLEDGED, Event.NOTIFIED))
    return Summary(
        start_s=start_s,
        **{event.name.lower(): len(of[event]) for event in Event},
        steps=int(rows["steps"].sum()),
        miss_rate=_share(offered - (completed["right"] & completed["on_time"]).sum(), offered),
        share_right=_share(completed["right"].sum(), len(completed)),
        share_on_time=_share(completed["on_time"].sum(), len(completed)),
        job_s=spread(completed["after_s"]),
        acknowledgement_s=spread(acknowledged["after_s"]),
        busy_reply_s=spread(of[Event.BUSY]["after_s"]),
        notice_s=spread(notified["notice_s"]),
        first_text_s=spread(of[Event.STREAMED]["after_s"]),
        longest_pause_s=spread(of[Event.STREAMED]["pause_s"]),
        lag_s=spread(of[Event.OFFERED]["after_s"]),
    )


def build_report(plan: LoadPlan, rows: Rows, notes: Notes) -> Report:
    edges = [i * plan.interval_s for i in range(math.ceil(plan.duration_s / plan.interval_s))]
    return Report(
        jobs_per_s=plan.jobs_per_s,
        duration_s=plan.duration_s,
        processes=plan.process_count(),
        total=summarize(rows),
        warm=summarize(rows, plan.warmup_s),
        timeline=[
            summarize(rows, *span) for span in zip(edges, [*edges[1:], math.inf], strict=True)
        ],
        causes=notes.causes,
        examples=notes.examples,
        trials=notes.trials,
    )


def _share(part: int, whole: int) -> float | None:
    return round(int(part) / whole, 5) if whole else None
