"""What the faults cost: misses by the minute, and stalls and recovery by the fault."""

from collections import Counter
from collections.abc import Iterable

import msgspec

from keelhaul_chaos.checks.history import History, Job
from keelhaul_chaos.record import Fault

# Their clients cut these jobs short, or give up at the first refusal, or are in no hurry.
_NOT_MEANT_TO_FINISH = ("cancel", "time_out", "once", "keyless", "tag", "background", "label")
_STALL_WINDOW_S = 10.0


class Misses(msgspec.Struct):
    """Of the jobs offered in a span. Each miss counts under the first cause that fits."""

    offered: int
    refused: int
    failed: int
    late: int
    wrong: int

    @property
    def rate(self) -> float:
        return (self.refused + self.failed + self.late + self.wrong) / max(1, self.offered)


class FaultCost(msgspec.Struct):
    kind: str
    at_s: float
    held_s: float
    nodes: list[str]
    # The longest wait for an acknowledgement or a busy reply, among jobs offered in the fault's
    # first 10 s and sent only to sound nodes. With no sound node, None.
    stall_s: float | None
    # From the fault's end until its last node was ready.
    ready_s: float | None
    next_minute: Misses


def misses(jobs: Iterable[Job]) -> Misses:
    causes = Counter(cause_of_miss(job) for job in jobs if meant_to_finish(job))
    return Misses(causes.total(), *(causes[c] for c in ("refused", "failed", "late", "wrong")))


def meant_to_finish(job: Job) -> bool:
    return job.offer.role not in _NOT_MEANT_TO_FINISH


def cause_of_miss(job: Job) -> str | None:
    if not job.acknowledgement:
        return "refused"
    # A job with no ending was erased before its client looked, or `never_lost` reports it.
    if job.abandoned or not job.ending:
        return "late"
    if job.ending[1].status != "completed":
        return "failed"
    if job.ending[0].answered - job.offer.at > job.offer.deadline_s:
        return "late"
    return None if job.grade and job.grade.right else "wrong"


def misses_by_minute(history: History) -> list[Misses]:
    start = history.run.start
    minutes = range(0, round(history.run.load_s), 60)
    return [misses(history.offered(start + at, start + at + 60)) for at in minutes]


def cost_of(fault: Fault, history: History) -> FaultCost:
    timeline = history.timeline
    nodes = [node for node in history.run.nodes if node in fault.nodes]
    first = fault.start - fault.slack_s
    stalls = [
        _time_to_verdict_s(job)
        for job in history.offered(first - 0.5, min(first + _STALL_WINDOW_S, fault.end))
        if meant_to_finish(job) and not any(call.node in nodes for call in job.submits)
    ]
    ready = [timeline.ready_again(node, fault) - fault.end for node in nodes]
    return FaultCost(
        kind=fault.kind,
        at_s=fault.start - history.run.start,
        held_s=fault.end - fault.start,
        nodes=[node for node in nodes if node in (fault.stopped or nodes)],
        stall_s=max(stalls, default=None),
        ready_s=max(ready, default=None),
        next_minute=misses(history.offered(first, first + 60)),
    )


def _time_to_verdict_s(job: Job) -> float:
    verdicts = (call.answered for call in job.submits if call.view or call.code == "busy")
    return min(verdicts, default=float("inf")) - job.offer.at
