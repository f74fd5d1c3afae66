"""Moves slots to added partitions only as fast as the jobs of the old ones end.

Jobs never move, so a partition that lost most of its slots at once would make all its jobs late,
while the new ones' slots stood idle. Each new partition therefore lends a share of its slots to its
parent, which had its keys before. The parent's leader says how large that share is.
"""

import asyncio
import itertools
import math
from collections.abc import Awaitable, Callable
from contextlib import suppress

from keelhaul.config.schema import Config
from keelhaul.jobs.problem import Problem
from keelhaul.jobs.records import generation_of_id
from keelhaul.leader.leader import Leader
from keelhaul.leader.slots import Loan
from keelhaul.membership.generations import Generations
from keelhaul.peers.requests import SlotsWanted

_ASK_S = 0.25
# A follower deals no slots, and needs the share only in case it comes to lead.
_FOLLOWERS_TURNS = 16
# Each change has the slots dealt again, so the share moves in this many steps.
_STEPS = 32


class SlotLoans:
    def __init__(
        self,
        number: int,
        leader: Leader,
        config: Callable[[], Config],
        ask: Callable[[int, SlotsWanted, type[float]], Awaitable[float]],
    ) -> None:
        self._number = number
        self._leader = leader
        self._config = config
        self._ask = ask
        self._now = asyncio.get_running_loop().time
        # How many partitions there were before the newest were added, and whether those take jobs.
        self._parents, self._has_begun = 0, True
        self._is_due = asyncio.Event()
        self._wanted = -math.inf, 0.0

    def recount(self, known: Generations) -> None:
        self._parents = max([0, *(count for count in known.counts if count < known.opened)])
        self._has_begun = known.partitions == known.opened
        is_new = self._number >= known.partitions
        self._leader.executors.partitions = known.opened if is_new else known.partitions
        is_parent = self._number < self._parents and self._leader.shards
        self._lend(self.wanted() if is_parent else self._leader.executors.loan.share)
        if self._parents:
            self._is_due.set()

    def wanted(self) -> float:
        """The share of its former slots that this partition's earlier jobs could fill."""
        if self._now() > self._wanted[0]:
            jobs = sum(
                generation_of_id(job.record.job_id) <= self._parents
                for job in self._leader.jobs.values()
                if not job.record.is_background
                and not (job.is_open and job.proposed_steps == job.total_steps)
            )
            slots = sum(model.slots * len(model.servers) for model in self._config().models)
            steps = min(_STEPS, _STEPS * jobs * self._parents // max(slots, 1))
            self._wanted = self._now() + _ASK_S / 2, steps / _STEPS
        return self._wanted[1]

    async def run(self) -> None:
        for turn in itertools.count():
            await self._is_due.wait()
            if self._leader.shards or not turn % _FOLLOWERS_TURNS:
                with suppress(Problem):
                    await self._review()
            await asyncio.sleep(_ASK_S)

    async def _review(self) -> None:
        state = self._parents, self._has_begun
        self._lend(share := await self._ask(self._number % self._parents, SlotsWanted(), float))
        if not share and state == (self._parents, True):
            self._is_due.clear()

    def _lend(self, share: float) -> None:
        executors = self._leader.executors
        if executors.loan != (loan := Loan(self._parents, share)):
            executors.loan = loan
            executors.configure(self._config().models)
