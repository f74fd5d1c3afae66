"""Carries the messages by which partitions lend each other slots.

Most loans are decided in `leader/lending.py`. The other kind moves slots to added partitions only
as fast as the jobs of the old ones end. A partition that lost most of its slots at once would make
all its jobs late, while the new ones' slots stood idle. Each new partition therefore lends a share
of its slots to its parent, which had its keys before. The parent's leader says how large that is.
"""

import asyncio
import itertools
import math
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import Any

from keelhaul.config.schema import Config
from keelhaul.eventloop.ticks import next_tick
from keelhaul.jobs.problem import Problem, not_leader
from keelhaul.jobs.records import generation_of_id
from keelhaul.leader.leader import Leader
from keelhaul.leader.lending import Grant, Plea
from keelhaul.leader.slots import Loan
from keelhaul.membership.generations import Generations
from keelhaul.peers.requests import Borrow, SlotsWanted
from keelhaul.routing.interface import TICK_S

_ASK_S = 0.25
# A follower deals no slots, and needs the share only in case it comes to lead.
_FOLLOWERS_TURNS = 16
# Each change has the slots dealt again, so the share moves in this many steps.
_STEPS = 32
# Executors have mostly said by then which of the slots that they lost are free.
_ECHO_S = 0.03
# This bounds the pleas that a leader sends, and gets, in a second.
_REST_S_A_PARTITION = 0.03


class SlotLoans:
    def __init__(
        self,
        number: int,
        leader: Leader,
        config: Callable[[], Config],
        ask: Callable[[int, SlotsWanted | Borrow, type], Awaitable[Any]],
        pump: Callable[[], None],
    ) -> None:
        self._number = number
        self._leader = leader
        self._config = config
        self._ask = ask
        self._pump = pump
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
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._follow_parent())
            asking: dict[int, asyncio.Task[None]] = {}
            while True:
                executors = self._leader.executors
                for lender, plea in executors.pleas().items():
                    if lender not in asking or asking[lender].done():
                        asking[lender] = tasks.create_task(self._borrow(lender, plea))
                is_alert = executors.term is not None and executors.partitions > 1
                await next_tick(TICK_S if is_alert else 5 * TICK_S)

    async def lend(self, plea: Plea) -> Grant:
        if (executors := self._leader.executors).term is None:
            raise not_leader()
        if executors.hear_plea(plea):
            self._pump()
            await asyncio.sleep(_ECHO_S)
        return executors.grant(plea.borrower)

    async def _borrow(self, lender: int, plea: Plea) -> None:
        term = (executors := self._leader.executors).term
        with suppress(Problem):
            grant = await self._ask(lender, Borrow(plea), Grant)
            if executors.term == term:
                executors.borrow(lender, grant)
                self._pump()
        await asyncio.sleep(_REST_S_A_PARTITION * executors.partitions)

    async def _follow_parent(self) -> None:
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
