"""An executor's open requests to model servers, and what its driver has yet to do about them."""

import itertools
from collections import Counter
from random import Random
from typing import cast

from keelhaul.executor.drafting import DraftSender, Follow
from keelhaul.executor.run import Branch, RunningJob
from keelhaul.routing.interface import Attempt, Close, FreeSlot, Probe, Send

Request = Send | Close | FreeSlot | Probe | Follow


class Requests:
    def __init__(self, running: Counter[str], random: Random) -> None:
        """`running` is kept up to date with the count of open requests to each server."""
        # Each open attempt, with its step and its number among that step's.
        self.attempts: dict[Attempt, tuple[int, int]] = {}
        # For the driver.
        self.waiting: list[Request] = []
        self._running = running
        # The open attempts that no longer count against their server.
        self._off_slot: set[Attempt] = set()
        self._drafting = DraftSender(random)

    def take(self) -> list[Request]:
        waiting, self.waiting = self.waiting, []
        return waiting

    def abort(self, close: Close) -> None:
        self.close(close.attempt)
        self.waiting.append(close)

    def free_slot(self, free: FreeSlot) -> None:
        if free.attempt in self.attempts:
            self._off_slot.add(free.attempt)
            self._running[free.attempt.server] -= 1
            self.waiting.append(free)

    def drafted(self, attempt: Attempt, offset: int, text: str) -> None:
        self._drafting.send(cast(Branch, attempt.task), attempt, offset, text)

    def open(self, send: Send) -> None:
        attempt, branch = send.attempt, cast(Branch, send.attempt.task)
        branch.sent += 1
        self.attempts[attempt] = branch.step, branch.sent
        self._running[attempt.server] += 1
        branch.requests += 1
        self.waiting.append(send)
        if branch.run.audience and branch is branch.run.spotlight:
            self._follow_text(attempt, branch.sent)

    def close(self, attempt: Attempt) -> Branch | None:
        if attempt not in self.attempts:
            return None
        del self.attempts[attempt]
        self._running[attempt.server] -= attempt not in self._off_slot
        self._off_slot.discard(attempt)
        branch = cast(Branch, attempt.task)
        branch.requests -= 1
        self.unfollow(attempt)
        return branch

    def unfollow(self, attempt: Attempt) -> None:
        self._drafting.unfollow(attempt)

    def watch(self, run: RunningJob) -> None:
        if (branch := run.spotlight) is not None:
            # A watcher usually comes just after the step has begun, so this starts at the newest.
            own = (attempt for attempt in reversed(self.attempts) if attempt.task is branch)
            for attempt in reversed(list(itertools.islice(own, branch.requests))):
                step, number = self.attempts[attempt]
                if step == branch.step:
                    self._follow_text(attempt, number)

    def _follow_text(self, attempt: Attempt, number: int) -> None:
        if follow := self._drafting.follow(attempt, number):
            self.waiting.append(follow)
