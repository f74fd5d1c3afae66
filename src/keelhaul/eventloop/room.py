"""A limit on what requests hold at once, for which the others wait their turn."""

import asyncio
import heapq
import itertools
import math
from collections.abc import AsyncIterator, Callable, Hashable
from contextlib import asynccontextmanager
from dataclasses import dataclass, field

from keelhaul.jobs.problem import unavailable

# Early enough that a request fails with this cause, and not with its general time-out.
_MOST_WAIT_S = 4.5
# As the time waited so far, this lets work that cannot be refused wait for a day.
NO_LIMIT = -86_400.0
# Claims over this size queue apart from their tenant's smaller ones.
_LARGE_BYTES = 64 << 10


@dataclass(slots=True, order=True)
class _Waiter:
    # How many bytes its queue will have had by the end of its turn.
    finish: int
    number: int
    size: int = field(compare=False)
    queue: Hashable = field(compare=False)
    granted: asyncio.Future[bool] = field(compare=False)


class Room:
    """Waiters are served by fair queuing, so a crowd holds up only its own tenant's like reads."""

    def __init__(
        self, limit: int, cause: str = "This node has too many large reads to serve."
    ) -> None:
        self.limit = limit
        self._cause = cause
        self._used = 0
        self._waiters: list[_Waiter] = []
        self._numbers = itertools.count()
        self._served = 0
        self._last_finish: dict[Hashable, int] = {}

    def is_free(self, size: int) -> bool:
        """Whether `take` would return at once."""
        return not self._waiters and self._fits(size)

    def take_if_free(self, size: int) -> bool:
        if is_free := self.is_free(size):
            self._used += size
        return is_free

    async def take(self, tenant: str | None, size: int, waited_s: float = 0.0) -> None:
        """A claim that passes the limit by itself is granted when the room is empty."""
        if self.take_if_free(size):
            return
        refuse_if_late(waited_s, self._cause)
        loop, queue = asyncio.get_running_loop(), (tenant, size > _LARGE_BYTES)
        finish = self._last_finish.get(queue, self._served) + max(size, 1)
        self._last_finish[queue] = finish
        waiter = _Waiter(finish, next(self._numbers), size, queue, loop.create_future())
        heapq.heappush(self._waiters, waiter)
        self._grant()
        try:
            await wait_for_turn(waiter.granted, waited_s, self._cause)
        except asyncio.CancelledError:
            if not waiter.granted.cancelled() and waiter.granted.result():
                self._used -= size
            raise
        finally:
            self._grant()

    @asynccontextmanager
    async def holding(self, tenant: str | None, size: int) -> AsyncIterator[None]:
        await self.take(tenant, size)
        try:
            yield
        finally:
            self.release(size)

    def release(self, size: int) -> None:
        self._used -= size
        self._grant()

    def _fits(self, size: int) -> bool:
        return not self._used or self._used + size <= self.limit

    def _grant(self) -> None:
        while self._waiters:
            waiter = self._waiters[0]
            if not waiter.granted.done():
                if not self._fits(waiter.size):
                    return
                self._used += waiter.size
                waiter.granted.set_result(True)
            self._served = max(self._served, heapq.heappop(self._waiters).finish)
            if self._last_finish[waiter.queue] == waiter.finish:
                del self._last_finish[waiter.queue]


def refuse_if_late(waited_s: float, cause: str) -> None:
    if waited_s >= _MOST_WAIT_S:
        raise unavailable(cause)


async def wait_for_turn(
    granted: asyncio.Future[bool],
    waited_s: float,
    cause: str,
    awake_s: Callable[[], float] = lambda: math.inf,
) -> None:
    """`awake_s` gives the time since the process's last pause, which begins the wait again."""
    timer = asyncio.get_running_loop().call_later(
        _MOST_WAIT_S - waited_s, _refuse, granted, awake_s
    )
    try:
        if not await granted:
            raise unavailable(cause)
    finally:
        timer.cancel()


def _refuse(granted: asyncio.Future[bool], awake_s: Callable[[], float]) -> None:
    if granted.done():
        return
    if (left_s := _MOST_WAIT_S - awake_s()) > 0:
        asyncio.get_running_loop().call_later(left_s, _refuse, granted, awake_s)
    else:
        granted.set_result(False)
