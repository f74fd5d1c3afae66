"""Renews the leases of this process's chats on a partition's jobs. See `leader/attendance.py`."""

import asyncio
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager, suppress

from keelhaul.jobs.problem import Problem
from keelhaul.leader.attendance import FIRST_ATTENDANT, RENEW_S
from keelhaul.peers.requests import Attend, Lease


class Leases:
    def __init__(self, ask: Callable[[Attend], Awaitable[object]]) -> None:
        self._ask = ask
        self._loop = asyncio.get_running_loop()
        # Two requests that a proxy gave one id may hold equal leases.
        self._held: dict[object, Lease] = {}
        self._sending: set[asyncio.Task[None]] = set()
        # It is set only while there may be leases.
        self._timer: asyncio.TimerHandle | None = None

    @contextmanager
    def holding(self, lease: Lease) -> Iterator[None]:
        self._held[holder := object()] = lease
        self._timer = self._timer or self._loop.call_later(RENEW_S, self._renew_all)
        if lease.attendant != FIRST_ATTENDANT:
            # The earlier try's lease may be about to lapse.
            self.send([lease])
        try:
            yield
        finally:
            del self._held[holder]

    def send(self, leases: list[Lease]) -> None:
        """No renewal waits for an earlier one, which may have gone to a leader that is lost."""
        self._sending.add(task := self._loop.create_task(self._send(leases)))
        task.add_done_callback(self._sending.remove)

    async def _send(self, leases: list[Lease]) -> None:
        with suppress(Problem, TimeoutError):
            async with asyncio.timeout(3 * RENEW_S):
                await self._ask(Attend(leases))

    def _renew_all(self) -> None:
        self._timer = None
        if self._held:
            self._timer = self._loop.call_later(RENEW_S, self._renew_all)
            self.send(list(self._held.values()))
