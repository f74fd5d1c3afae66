"""An executor's open requests to model servers, and what its driver has yet to do about them."""

from collections import Counter
from random import Random
from typing import cast

from keelhaul.executor.audience import Audience
from keelhaul.executor.drafting import DraftSender, Follow
from keelhaul.executor.run import Branch, RunningJob
from keelhaul.jobs.spans import Activity, Span, Unsettled
from keelhaul.jobs.step_ids import index_of
from keelhaul.routing.interface import Attempt, Close, FreeSlot, Probe, ReadGauges, Send

Request = Send | Close | Probe | ReadGauges | Follow
# A step's first request and its latest ones. The time of the others counts as a pause.
_SPANS_KEPT = 32


def will_be_watched(attempt: Attempt) -> bool:
    branch = cast(Branch, attempt.task)
    return not attempt.is_side and (branch.is_live or branch.run.audience is not None)


class Requests:
    def __init__(self, running: Counter[str], random: Random) -> None:
        """`running` is kept up to date with the count of open requests to each server."""
        # Each open attempt, with its number among its step's.
        self.attempts: dict[Attempt, int] = {}
        # For the driver.
        self.waiting: list[Request] = []
        self._running = running
        # The open attempts that no longer count against their server.
        self._off_slot: set[Attempt] = set()
        self._drafting = DraftSender(random)

    def take(self) -> list[Request]:
        waiting, self.waiting = self.waiting, []
        return waiting

    def abort(self, now: float, close: Close) -> None:
        self.close(now, close.attempt, "discarded")
        self.waiting.append(close)

    def free_slot(self, free: FreeSlot) -> None:
        if free.attempt in self.attempts:
            self._off_slot.add(free.attempt)
            self._running[free.attempt.server] -= 1

    def drafted(self, attempt: Attempt, offset: int, text: str) -> Audience | None:
        branch = cast(Branch, attempt.task)
        if offset and branch.streaming is None and self._drafting.is_overshadowed(branch, attempt):
            self._follow_text(attempt, self.attempts[attempt])
            return None
        return self._drafting.send(branch, attempt, offset, text)

    def open(self, send: Send) -> None:
        attempt, branch = send.attempt, cast(Branch, send.attempt.task)
        branch.sent += 1
        self.attempts[attempt] = branch.sent
        self._running[attempt.server] += 1
        branch.requests.append(attempt)
        self.waiting.append(send)
        if branch.run.audience and branch is branch.run.spotlight:
            self._follow_text(attempt, branch.sent)

    def close(self, now: float, attempt: Attempt, activity: Activity) -> Branch | None:
        if attempt not in self.attempts:
            return None
        del self.attempts[attempt]
        self._running[attempt.server] -= attempt not in self._off_slot
        self._off_slot.discard(attempt)
        branch = cast(Branch, attempt.task)
        branch.requests.remove(attempt)
        branch.run.note_progress(attempt)
        if attempt.inputs.id == branch.step and not attempt.is_side:
            first, *later = *branch.spans, _span(now, attempt, activity)
            branch.spans = first, *later[1 - _SPANS_KEPT :]
        self.unfollow(attempt)
        return branch

    def unsettled(self, now: float, run: RunningJob) -> Unsettled:
        for branch in run.branches.values():
            for attempt in branch.requests:
                run.note_progress(attempt)
        running = (
            _span(now, attempt, "running")
            for branch in run.branches.values()
            for attempt in branch.requests
            if attempt.inputs.id == branch.step and not attempt.is_side
        )
        return run.unsettled(now, running)

    def unfollow(self, attempt: Attempt) -> None:
        self._drafting.unfollow(attempt)

    def watch(self, run: RunningJob) -> None:
        if (branch := run.spotlight) is not None:
            for attempt in branch.requests:
                if attempt.inputs.id == branch.step:
                    self._follow_text(attempt, self.attempts[attempt])

    def _follow_text(self, attempt: Attempt, number: int) -> None:
        if follow := self._drafting.follow(attempt, number):
            self.waiting.append(follow)


def _span(now: float, attempt: Attempt, activity: Activity) -> Span:
    task = attempt.task
    times_s = attempt.started_at - task.accepted_at, now - task.accepted_at
    return Span(activity, *times_s, index_of(attempt.inputs.id), attempt.model)
