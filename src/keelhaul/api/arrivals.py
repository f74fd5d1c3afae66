"""Lets only so many requests begin in one turn of the loop.

The loop reads every connection that has bytes. In a flood, merely refusing all of those makes a
turn last seconds, and every timer, heartbeat and reply is late by several turns. Bytes that wait
unparsed cost next to nothing.
"""

import asyncio
from collections import deque
from collections.abc import Callable

# Far more than `CpuQueue` serves in a turn, so that requests wait there, where tenants take turns,
# unless they come faster than they can be refused.
_MOST_A_TURN = 512


class Arrivals:
    def __init__(self) -> None:
        self.waiting = deque[Callable[[], None]]()
        self._begun = 0
        self._call_soon = asyncio.get_running_loop().call_soon

    def admit(self) -> bool:
        """If False, add what begins the request to `waiting`."""
        if self._begun >= _MOST_A_TURN:
            return False
        if not self._begun:
            self._call_soon(self._next_turn)
        self._begun += 1
        return True

    def _next_turn(self) -> None:
        self._begun = 0
        while self.waiting and self.admit():
            self.waiting.popleft()()
