"""Lets new text into a leader's log no faster than its links carry it to the followers.

Heartbeats queue on those links behind the entries, so a leader that proposed a flood as it came
would count as silent. As in TCP, the window follows what has lately got through: it holds a
second's worth, and so doubles with each quick commit.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable
from functools import cached_property
from typing import TypeVar

from keelhaul.admission.controller import FEWEST_OFFERS_WANTED
from keelhaul.eventloop.room import Room
from keelhaul.jobs.problem import Problem, busy
from keelhaul.jobs.records import Accepted

_T = TypeVar("_T")
# A leader whose links need over 5 s for this much does better to give way.
_LEAST_BYTES = 1 << 20
_QUEUE_S, _QUEUE_SYNCS = 1.0, 4
# What a job must have left of the usual wait for a turn, since it has yet to be committed.
_RESERVED_S = 2.5
# An append passes two windows and takes two read indexes, which queue on the same links. So it
# also reserves the time of some recent commits, up to this much in all.
_COMMITS_RESERVED, _MOST_RESERVED_S = 3, 4.0
_BACKED_UP = "Text is arriving faster than the nodes can copy it."


class TextWindow:
    # Less packed text than this never waits behind more. Such appends have a window of their own,
    # and `intake.py` paces such jobs.
    SMALL_BYTES = 4 << 10

    def __init__(self, sync_s: Callable[[], float]) -> None:
        """`sync_s` is the time that disks take, in which text does not queue on links."""
        self._sync_s = sync_s
        self._room = Room(_LEAST_BYTES, _BACKED_UP)
        self._now = asyncio.get_running_loop().time
        self._lately_bytes, self._aged_at = 0.0, self._now()
        # The longest that a commit has lately taken. It fades as the bytes do.
        self._commit_s = 0.0

    def for_size(self, size: int) -> "TextWindow":
        return self if size >= self.SMALL_BYTES else self._for_small

    @cached_property
    def _for_small(self) -> "TextWindow":
        return TextWindow(self._sync_s)

    def admit_at_once(
        self, job: Accepted, commit: Callable[[], Awaitable[_T] | None]
    ) -> Awaitable[_T] | None:
        """None if there is no room just now. `commit` gives a future only if it took the job."""
        size, outcome = len(job.body), None
        self._resize(0)
        if not self._room.take_if_free(size):
            return None

        def release(ended: asyncio.Future[_T]) -> None:
            self._resize(0 if ended.cancelled() or ended.exception() else size)
            self._room.release(size)

        try:
            outcome = commit()
        finally:
            if isinstance(outcome, asyncio.Future):
                outcome.add_done_callback(release)
            else:
                self._room.release(size)
        return outcome

    async def admit(
        self,
        tenant: str,
        size: int,
        commit: Callable[[], Awaitable[_T]],
        is_repeat: Callable[[], Awaitable[bool]],
        *,
        is_append: bool = False,
    ) -> _T:
        self._resize(0)
        reserved_s = _RESERVED_S
        if is_append:
            reserved_s = min(reserved_s + _COMMITS_RESERVED * self._commit_s, _MOST_RESERVED_S)
        try:
            await self._room.take(tenant, size, reserved_s)
        except Problem:
            if not await is_repeat():
                raise busy(_BACKED_UP, 2.0, offers_wanted=FEWEST_OFFERS_WANTED) from None
            size = 0
        try:
            began_at = self._now()
            committed = await commit()
            self._resize(size)
            self._commit_s = max(self._commit_s, self._now() - began_at)
            return committed
        finally:
            self._room.release(size)

    def _resize(self, committed_bytes: int) -> None:
        now, horizon_s = self._now(), max(_QUEUE_S, _QUEUE_SYNCS * self._sync_s())
        kept = math.exp((self._aged_at - now) / horizon_s)
        self._lately_bytes, self._aged_at = kept * self._lately_bytes + committed_bytes, now
        self._commit_s *= kept
        self._room.limit = max(round(self._lately_bytes), _LEAST_BYTES)
