"""Keeps a wide job's long requests from holding up a job that is due sooner.

The router gives a free slot to the most urgent step, but a wide job can fill every slot for
minutes. Its newest request is then closed and made again later, which loses the least work.
"""

from collections import Counter
from collections.abc import Collection, Iterable

from keelhaul.executor.run import Branch, RunningJob
from keelhaul.executor.slot_assignment import SlotAssignment
from keelhaul.routing.interface import Attempt, Router

# A step waits this long for a slot to come free by itself.
_PATIENCE_S = 5.0


def make_way(
    now: float,
    wide: Collection[RunningJob],
    runs: Iterable[RunningJob],
    assignment: SlotAssignment,
    router: Router,
) -> None:
    """Call about once a second. Each waiting step closes at most one request."""
    if not (newest := _newest_requests(now, wide, assignment)):
        return
    waiting = [each for run in runs if run not in wide and (each := _held_up(now, run))]
    if (branch := min(waiting, key=lambda each: each.run.due_at, default=None)) is None:
        return
    for model in router.steps_by_model(lambda task: task is branch).keys() & newest.keys():
        attempt, run = newest[model]
        if branch.run.due_at < run.due_at:
            branch.has_made_way = True
            router.preempt(now, attempt)
            return


def _newest_requests(
    now: float, wide: Collection[RunningJob], assignment: SlotAssignment
) -> dict[str, tuple[Attempt, RunningJob]]:
    """For each free model that is full, if no wide job has lately begun a request on it."""
    requests = [
        (attempt, run)
        for run in wide
        for branch in run.branches.values()
        for attempt in branch.requests
        if not (attempt.is_side or branch.is_live)
    ]
    counts = Counter((attempt.model, run) for attempt, run in requests)
    # A job always keeps its oldest request, so that it advances.
    requests = [(attempt, run) for attempt, run in requests if counts[attempt.model, run] > 1]
    newest = {each[0].model: each for each in sorted(requests, key=lambda e: e[0].started_at)}
    return {
        name: (attempt, run)
        for name, (attempt, run) in newest.items()
        if now - attempt.started_at > _PATIENCE_S
        and attempt.config is not None
        and attempt.config.cost is None
        and assignment.are_full(attempt.config.servers)
    }


def _held_up(now: float, run: RunningJob) -> Branch | None:
    """Its step, if it has waited long for its first request."""
    branch = next(iter(run.branches.values()), None)
    if branch is None or run.is_background or not run.accepted or not run.is_idle:
        return None
    has_waited = now - run.accepted_at - branch.ready_s > _PATIENCE_S
    return branch if has_waited and not (branch.sent or branch.has_made_way) else None
