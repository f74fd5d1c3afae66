"""Asks a node's other partitions which disks they know to be old, while one is recovering."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import Any

from keelhaul.consensus.rollbacks import DiskVerdict
from keelhaul.consensus.status import ReplicaStatus
from keelhaul.eventloop.ticks import next_tick
from keelhaul.jobs.problem import Problem
from keelhaul.peers.requests import JudgeDisks, Request

_POLL_S, _WHILE_UP_S = 0.2, 0.5


class DiskVerdicts:
    def __init__(
        self,
        replica: ReplicaStatus,
        hear: Callable[[dict[int, DiskVerdict]], None],
        partitions: int,
        ask: Callable[[int, Request, type], Awaitable[Any]],
    ) -> None:
        self._replica, self._hear, self._ask = replica, hear, ask
        self._verdicts = {n: DiskVerdict() for n in range(partitions) if n != replica.partition}
        hear(self._verdicts)

    async def run(self) -> None:
        while True:
            if not self._replica.up:
                async with asyncio.TaskGroup() as tasks:
                    for number in self._verdicts:
                        tasks.create_task(self._follow(number))
            await next_tick(_WHILE_UP_S)

    async def _follow(self, number: int) -> None:
        while not self._replica.up:
            with suppress(Problem):
                self._verdicts[number] = await self._ask(number, JudgeDisks(), DiskVerdict)
                self._hear(self._verdicts)
            await next_tick(_POLL_S)
