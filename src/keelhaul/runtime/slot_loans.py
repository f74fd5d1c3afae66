"""Carries the messages by which partitions lend each other slots. See `leader/lending.py`."""

import asyncio
import math
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import Any

from keelhaul.config.schema import Config
from keelhaul.eventloop.ticks import next_tick
from keelhaul.jobs.problem import Problem, not_leader
from keelhaul.jobs.records import generation_of_id
from keelhaul.leader.leader import Leader
from keelhaul.leader.lending import Grant, Growth, Plea
from keelhaul.membership.generations import Generations
from keelhaul.peers.requests import Borrow
from keelhaul.routing.interface import TICK_S

_COUNT_S = 0.25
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
        ask: Callable[[int, Borrow, type], Awaitable[Any]],
        pump: Callable[[], None],
    ) -> None:
        self._number = number
        self._leader = leader
        self._config = config
        self._ask = ask
        self._pump = pump
        self._now = asyncio.get_running_loop().time
        # How many partitions there were before the newest were added.
        self._parents = 0
        self._known: Generations | None = None
        self._count_at = -math.inf

    def recount(self, known: Generations) -> None:
        self._parents, self._count_at = max(known.counts[:-1], default=0), -math.inf
        dealer, before, self._known = self._leader.executors.dealer, self._known, known
        # A partition that is being founded may get a job before this process hears that it can.
        if self._number >= known.partitions:
            dealer.recount(known.opened, parents=known.partitions, is_founding=True)
        else:
            dealer.recount(known.partitions, parents=before.partitions if before else 0)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            asking: dict[int, asyncio.Task[None]] = {}
            while True:
                dealer = self._leader.executors.dealer
                if self._now() >= self._count_at:
                    self._count_at, dealer.growth = self._now() + _COUNT_S, self._growth()
                for lender, plea in dealer.pleas().items():
                    if lender not in asking or asking[lender].done():
                        asking[lender] = tasks.create_task(self._borrow(lender, plea))
                is_alert = self._leader.executors.term is not None and dealer.partitions > 1
                await next_tick(TICK_S if is_alert else 5 * TICK_S)

    async def lend(self, plea: Plea) -> Grant:
        if self._leader.executors.term is None:
            raise not_leader()
        dealer = self._leader.executors.dealer
        if dealer.hear_plea(plea):
            self._pump()
            await asyncio.sleep(_ECHO_S)
        return dealer.grant(plea.borrower)

    async def _borrow(self, lender: int, plea: Plea) -> None:
        term, dealer = self._leader.executors.term, self._leader.executors.dealer
        with suppress(Problem):
            grant = await self._ask(lender, Borrow(plea), Grant)
            if self._leader.executors.term == term:
                dealer.borrow(lender, grant)
                self._pump()
        await asyncio.sleep(_REST_S_A_PARTITION * dealer.partitions)

    def _growth(self) -> Growth:
        if self._number >= (parents := self._parents):
            return Growth()
        jobs = sum(
            generation_of_id(job.record.job_id) <= parents
            for job in self._leader.jobs.values()
            if not job.record.is_background and not job.is_waiting
        )
        slots = sum(model.slots * len(model.servers) for model in self._config().models)
        steps = min(_STEPS, _STEPS * jobs * parents // max(slots, 1))
        heirs = range(self._number + parents, self._leader.executors.dealer.partitions, parents)
        return Growth(heirs, steps / _STEPS, parents)
