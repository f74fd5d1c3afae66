"""What a planned stop does about steps that will not end in its time (journal/planned-stops.md)."""

import asyncio
from collections import defaultdict
from collections.abc import Callable
from typing import cast

from keelhaul.backends.client import ModelClient
from keelhaul.executor.executor import Executor
from keelhaul.executor.run import Branch, RunningJob
from keelhaul.jobs.prompt_size import estimate_tokens
from keelhaul.jobs.spans import FLOWING_S
from keelhaul.routing.interface import Attempt

# A shorter step may start again, if nothing can go on from its text.
_LONG_TOKENS = 4096
_POLL_S = 0.25


class LongSteps:
    def __init__(
        self, core: Executor, client: ModelClient, machine: str, pump: Callable[[], None]
    ) -> None:
        self._core, self._client, self._machine, self._pump = core, client, machine, pump
        self._now = asyncio.get_running_loop().time
        # Whether each long step's own server would continue it. Nothing else shows that the next
        # executor can, and its request cannot be opened again once it is closed.
        self._rehearsals: dict[Attempt, asyncio.Task[bool]] = {}
        self._turns = defaultdict[str, asyncio.Lock](asyncio.Lock)

    async def see_off(self, after_s: float, prolong: Callable[[], None]) -> None:
        """Hands over those that can be continued, and prolongs the stop for the rest."""
        began = self._now()
        await asyncio.sleep(after_s)
        try:
            while True:
                # An executor that nobody relieves goes on starting steps.
                long = [a for a in self._core.attempts if a.started_at <= began and _is_long(a)]
                for attempt in self._rehearsals.keys() - self._core.attempts.keys():
                    self._rehearsals.pop(attempt).cancel()
                for run in {cast(Branch, attempt.task).run: None for attempt in long}:
                    if self._is_ready_to_move(run):
                        self._hand_over(run)
                now, running = self._now(), self._core.attempts
                if any(a in running and now - a.alive_at < FLOWING_S for a in long):
                    prolong()
                await asyncio.sleep(_POLL_S)
        finally:
            for rehearsal in self._rehearsals.values():
                rehearsal.cancel()

    def hand_over_the_rest(self) -> None:
        """Call when the time is up. With luck, their next executor can use their text."""
        for run in list(self._core.runs.values()):
            if self._may_move(run):
                self._hand_over(run)

    def _may_move(self, run: RunningJob) -> bool:
        requests = sum(len(branch.requests) for branch in run.branches.values())
        return not self._core.assignment.hold.slots and run.may_move(requests)

    def _is_ready_to_move(self, run: RunningJob) -> bool:
        # The stop waits for a client on this machine anyway.
        if not self._may_move(run) or (run.audience and run.audience.is_on(self._machine)):
            return False
        attempts = _writing(run)
        for attempt in filter(_is_long, attempts):
            if attempt not in self._rehearsals:
                self._rehearsals[attempt] = asyncio.create_task(self._rehearse(attempt))
        rehearsals = [self._rehearsals[attempt] for attempt in filter(_is_long, attempts)]
        has_passed = all(each.done() and each.result() for each in rehearsals)
        return has_passed and all(map(self._client.stem_of, attempts))

    async def _rehearse(self, attempt: Attempt) -> bool:
        """The step fills its slot, so this is one request more than the server's slots."""
        async with self._turns[attempt.server]:
            return await self._client.would_continue(attempt)

    def _hand_over(self, run: RunningJob) -> None:
        attempts = sorted(_writing(run), key=lambda attempt: attempt.streamed_chars)
        stems = {a.inputs.id: stem for a in attempts if (stem := self._client.stem_of(a))}
        self._core.hand_over(self._now(), run, stems)
        self._pump()


def _is_long(attempt: Attempt) -> bool:
    chars = attempt.streamed_chars + (len(attempt.stem.text) if attempt.stem else 0)
    return not attempt.is_side and estimate_tokens(chars) > _LONG_TOKENS


def _writing(run: RunningJob) -> list[Attempt]:
    """The requests whose loss would waste text. Of a live step, only the one that is read."""
    return [
        attempt
        for branch in run.branches.values()
        for attempt in branch.requests
        if (attempt.streamed_chars or attempt.stem) and not attempt.is_side
        if branch.streaming in (None, attempt)
    ]
