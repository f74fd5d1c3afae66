"""Brings provisional text from a partition's leader to all the watchers in this process.

One poll at a time serves them all, so a watcher costs the leader no requests of its own.
`leader/drafts.py` has the other end.
"""

import asyncio
import contextlib
import itertools
import random
from collections import OrderedDict
from collections.abc import Awaitable, Callable
from typing import Any

from keelhaul.admission.turns import Turns
from keelhaul.jobs.problem import Problem
from keelhaul.jobs.view import Draft
from keelhaul.leader.drafts import MOST_CHARS_A_PIECE
from keelhaul.peers.requests import ForLeader, NextDrafts, Read, Subscribe, WantedDrafts

_RENEW_S = 3.0
# Renewals that fall due within this time go together.
_RENEWAL_GRAIN_S = 0.05
_MOST_A_REQUEST = 256
# Whoever follows the job itself meets the same trouble, and decides when to give up.
_RETRY_S = 0.2


class Watcher:
    """One client's view of one job's drafts. It must be closed."""

    __slots__ = (
        "_awaits",
        "_feed",
        "_is_behind",
        "_job",
        "_offset",
        "_source",
        "_unread",
        "_woken",
        "number",
    )

    def __init__(self, feed: "DraftFeed", number: int, job: Read, awaits: bool) -> None:
        self.number = number
        self._awaits = awaits
        self._feed = feed
        self._job = job
        # It has received `_offset` code points of the attempt `_source`.
        self._source = self._offset = 0
        self._unread: Draft | None = None
        # Whether the leader may hold text that it will not send again unless it is asked.
        self._is_behind = False
        self._woken: asyncio.Future[None] | None = None

    async def next(self) -> Draft:
        """All that has come since the last call, once there is any. Offset 0 starts an attempt."""
        while self._unread is None:
            if self._is_behind:
                self._is_behind = False
                self._feed.renew(self)
            self._woken = asyncio.get_running_loop().create_future()
            await self._woken
        if self._unread.offset and (wait_s := self._feed.turns.take(self._feed.now())):
            await asyncio.sleep(wait_s)
        draft, self._unread = self._unread, None
        return draft

    def close(self) -> None:
        self._feed.remove(self)

    def wanted(self) -> WantedDrafts:
        job = self._job
        return WantedDrafts(
            self.number,
            job.key_hash,
            job.job_id,
            job.tenant,
            self._source,
            self._offset,
            self._awaits,
        )

    def receive(self, step: int, attempt: int, offset: int, text: str, source: int) -> None:
        """A piece may repeat text, or leave a gap."""
        if source != self._source and not offset:
            self._source, self._offset, self._unread = source, 0, None
        unread = self._unread
        is_full = unread is not None and len(unread.text) >= MOST_CHARS_A_PIECE
        if is_full or source != self._source or offset > self._offset:
            self._is_behind = True
        else:
            self._is_behind |= len(text) >= MOST_CHARS_A_PIECE
            fresh = text[self._offset - offset :]
            if unread is not None:
                unread.text += fresh
            elif fresh:
                self._unread = Draft(step, attempt, self._offset, fresh, source)
            self._offset += len(fresh)
        if self._woken is not None and not self._woken.done():
            self._woken.set_result(None)


class DraftFeed:
    def __init__(self, ask: Callable[[ForLeader], Awaitable[Any]], turns: Turns) -> None:
        self.turns = turns
        self._ask = ask
        self._loop = asyncio.get_running_loop()
        self.now = self._loop.time
        self._numbers = itertools.count()
        self._watchers: dict[int, Watcher] = {}
        # When each is to be renewed, the soonest first.
        self._renewals = OrderedDict[Watcher, float]()
        self._is_urgent = asyncio.Event()
        # They run only while there are watchers.
        self._tasks: list[asyncio.Task[None]] = []

    def watch(self, job: Read, *, awaits: bool = False) -> Watcher:
        if not self._watchers:
            feed_id = random.getrandbits(63)
            self._tasks = [
                self._loop.create_task(work(feed_id)) for work in (self._subscribe, self._poll)
            ]
        watcher = Watcher(self, next(self._numbers), job, awaits)
        self._watchers[watcher.number] = watcher
        self.renew(watcher)
        return watcher

    def renew(self, watcher: Watcher) -> None:
        self._renewals[watcher] = 0.0
        self._renewals.move_to_end(watcher, last=False)
        self._is_urgent.set()

    def remove(self, watcher: Watcher) -> None:
        del self._watchers[watcher.number], self._renewals[watcher]
        while self._tasks and not self._watchers:
            self._tasks.pop().cancel()

    async def _subscribe(self, feed_id: int) -> None:
        while True:
            if not (due := self._take_due()):
                self._is_urgent.clear()
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(_RENEWAL_GRAIN_S):
                        await self._is_urgent.wait()
                continue
            try:
                await self._ask(Subscribe(feed_id, [each.wanted() for each in due]))
            except Problem:
                await asyncio.sleep(_RETRY_S)
                self._renew_all()
            # A leader in this process answers at once, and others must still get their turn.
            await asyncio.sleep(0)

    async def _poll(self, feed_id: int) -> None:
        answers = 0
        while True:
            try:
                pieces = await self._ask(NextDrafts(feed_id, answers))
            except Problem:
                await asyncio.sleep(_RETRY_S)
                continue
            if pieces is None:
                self._renew_all()
            else:
                answers += 1
                for number, step, attempt, offset, text, source in pieces:
                    if (watcher := self._watchers.get(number)) is not None:
                        watcher.receive(step, attempt, offset, text, source)

    def _take_due(self) -> list[Watcher]:
        now, renewals, due = self._loop.time(), self._renewals, list[Watcher]()
        while len(due) < _MOST_A_REQUEST and renewals[soonest := next(iter(renewals))] <= now:
            renewals[soonest] = now + _RENEW_S
            renewals.move_to_end(soonest)
            due.append(soonest)
        return due

    def _renew_all(self) -> None:
        self._renewals = OrderedDict.fromkeys(self._renewals, 0.0)
        self._is_urgent.set()
