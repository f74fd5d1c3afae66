"""Lets any number of callers share one costly question, and gives none of them an old answer."""

import asyncio
import math
from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

_T = TypeVar("_T")


class Rounds(Generic[_T]):
    """A caller gets the result of a round that began after its call.

    Rounds begin at least `gap_s()` apart. They may overlap, so a slow one delays no later caller.
    """

    def __init__(self, ask: Callable[[], Awaitable[_T]], gap_s: Callable[[], float]) -> None:
        self._ask, self._gap_s = ask, gap_s
        self._next: asyncio.Task[_T] | None = None
        self._began_at = -math.inf

    async def __call__(self) -> _T:
        if self._next is None:
            self._next = asyncio.create_task(self._round())
        return await asyncio.shield(self._next)

    async def _round(self) -> _T:
        now = asyncio.get_running_loop().time
        await asyncio.sleep(max(0.0, self._began_at + self._gap_s() - now()))
        self._next, self._began_at = None, now()
        return await self._ask()
