"""Holds a request until this replica is known to be current. One read index serves many."""

import asyncio
from collections import defaultdict, deque
from collections.abc import Awaitable, Callable
from typing import TypeVar

from keelhaul.consensus.replica import Replica
from keelhaul.jobs.problem import Lag, unavailable

_T = TypeVar("_T")
_Cause = tuple[str, Lag | None]


async def all_of(calls: list[Awaitable[_T]]) -> list[_T]:
    """Raises the first error only when all have ended, so that none is left running."""
    results = []
    for outcome in await asyncio.gather(*calls, return_exceptions=True):
        if isinstance(outcome, BaseException):
            raise outcome
        results.append(outcome)
    return results


class ReadBarrier:
    def __init__(
        self, replica: Replica, unusable: Callable[[], _Cause | None], pump: Callable[[], None]
    ) -> None:
        self._replica = replica
        self._unusable = unusable
        self._pump = pump
        # By shard, oldest first: the stamp that each request waits to see confirmed.
        self._waiting = defaultdict[int, deque[tuple[float, asyncio.Future[_Cause | None]]]](deque)

    async def catch_up(self, shard: int, since: float | None = None) -> None:
        """Return once this replica has all that was committed before the call.

        With `since`, an earlier heartbeat's stamp, all that was committed before then will do.
        """
        if since is not None and self._replica.is_current(shard, since) and not self._unusable():
            return
        outcome: asyncio.Future[_Cause | None] = asyncio.get_running_loop().create_future()
        stamp = self._replica.begin_read(shard)
        waiting = self._waiting[shard]
        # Requests that come between two heartbeats share a stamp, and the first has asked for all.
        is_asked_for = since is None and waiting and waiting[-1][0] == stamp
        waiting.append((stamp if since is None else since, outcome))
        if not is_asked_for:
            self._pump()
        if (cause := self._unusable() or await outcome) is not None:
            raise unavailable(*cause)

    async def catch_up_all(self) -> None:
        await all_of([self.catch_up(shard) for shard in range(len(self._replica.shards))])

    def review(self) -> None:
        """Call whenever the replica may have heard something."""
        if not self._waiting:
            return
        cause = self._unusable()
        for shard, waiting in list(self._waiting.items()):
            while waiting:
                stamp, outcome = waiting[0]
                if not outcome.done():
                    if cause is None and not self._replica.is_current(shard, stamp):
                        break
                    outcome.set_result(cause)
                waiting.popleft()
            else:
                del self._waiting[shard]
