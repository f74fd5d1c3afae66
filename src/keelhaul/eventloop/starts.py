"""Starts steps in the time that a turn of the loop has to spare.

A request takes 10 to 20 turns, so turns must stay short whatever the load. A step that has not
started costs nothing and can wait for any time. Holding it back also holds back all that follows
from it: its stream, its output and its commit.
"""

import asyncio
import time
from collections.abc import Callable

# The budget for one turn. It is in CPU time, because starting fewer steps cannot shorten a turn
# that another process interrupts. Steps cost far less when dozens start in a row, so a small budget
# would lower the number of jobs that a full process can run.
_TURN_S = 0.015
# A turn that is already over budget still spends this share of its length on starting steps, so
# that a flood of requests cannot stop all jobs.
_SHARE = 1 / 2
# But no more than this. A step costs many times its start, so a fixed share of ever longer
# turns would hold nothing back, and the steps that it let in would make the turns longer still.
_MOST_OVER_S = 0.005


class Starts:
    def __init__(self, start_next: Callable[[], bool], pump: Callable[[], None]) -> None:
        """`start_next` starts one step, and says whether another is waiting."""
        self._start_next = start_next
        self._pump = pump
        self._call_soon = asyncio.get_running_loop().call_soon
        self._is_due = False

    def wake(self) -> None:
        if not self._is_due:
            self._is_due = True
            self._call_soon(self._start_some, time.thread_time())

    def _start_some(self, since: float) -> None:
        began = time.thread_time()
        rest_s = began - since
        until = began + max(_TURN_S - rest_s, min(_SHARE * rest_s, _MOST_OVER_S))
        while (has_more := self._start_next()) and time.thread_time() < until:
            pass
        self._pump()
        self._is_due = False
        if has_more:
            self.wake()
