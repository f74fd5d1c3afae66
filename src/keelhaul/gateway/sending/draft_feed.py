"""The watchers of a partition's provisional text in this process. See `leader/drafts.py`."""

import asyncio
import itertools
import math
import secrets
from collections import OrderedDict
from collections.abc import Awaitable, Callable
from contextlib import suppress
from weakref import WeakValueDictionary

from msgspec.structs import replace

from keelhaul.eventloop import listeners
from keelhaul.eventloop.cpu_queue import CpuQueue
from keelhaul.eventloop.listeners import Borrower, Shortcut
from keelhaul.eventloop.room import NO_LIMIT
from keelhaul.gateway.sending.shown_text import ShownText
from keelhaul.gateway.serving.local_jobs import Waiters
from keelhaul.jobs.problem import Problem
from keelhaul.jobs.view import Draft
from keelhaul.leader.drafts import MOST_CHARS_A_PIECE, Addressee, Drafts, Held, Subscriber
from keelhaul.peers.requests import Read, Subscribe, WantedDrafts

_RENEW_S = 3.0
# How often renewals are looked for. Any that are within this part of their time go along.
_RENEWAL_GRAIN_S, _EARLY_PART = 0.1, 1 / 6
_MOST_A_REQUEST = 256
# Whoever follows the job itself meets the same trouble, and decides when to give up.
_RETRY_S = 0.2
# Renewals carry a watcher's report for this long, since one may fail. The executor waits for less.
_REPORTED_S = 2.0
_SHORTCUT_S = 0.000_02


class Watcher:
    """One client's view of one job's drafts. It must be closed."""

    __slots__ = (
        "_feed",
        "_handout",
        "_is_behind",
        "_is_resumable",
        "_job",
        "_lender",
        "_offset",
        "_report",
        "_report_until",
        "_shortcut",
        "_shown",
        "_source",
        "_unread",
        "_woken",
        "number",
    )

    def __init__(self, feed: "DraftFeed", number: int, job: Read, *, is_resumable: bool) -> None:
        self.number, self._is_resumable = number, is_resumable
        self._feed = feed
        self._job = job
        # It has received `_offset` code points of the attempt `_source`.
        self._source = self._offset = 0
        # The latest of its job's hand-outs from which any text has come.
        self._handout = 0
        # All that has come of `_source`, if it could be continued.
        self._shown: ShownText | None = None
        # What it last told an executor that had announced itself.
        self._report, self._report_until = Held(0), 0.0
        self._unread: Draft | None = None
        # Whether the executor may hold text that it will not send again unless it is asked.
        self._is_behind = False
        self._woken: asyncio.Future[None] | None = None
        self._shortcut: Shortcut | None = None
        # The shortcut, if its socket may be lent. `_offset` and `_shown` are then out of date.
        self._lender: Shortcut | None = None

    async def next(self, shortcut: Shortcut | None = None) -> Draft:
        """See `DraftWatcher`."""
        self._shortcut = shortcut
        while self._unread is None:
            if self._is_behind:
                self._is_behind = False
                self._feed.renew(self)
            self._woken = asyncio.get_running_loop().create_future()
            await self._woken
        if self._unread.offset:
            # Text gathers meanwhile, so a process that is short of CPU sends larger pieces.
            await self._feed.cpu.take_turn((self._job.tenant, "drafts"), NO_LIMIT)
        draft, self._unread = self._unread, None
        return draft

    def close(self) -> None:
        self._stop_listening()
        self._feed.remove(self)

    def wanted(self, to: Addressee) -> WantedDrafts:
        if to.needs_copy and not self._is_resumable:
            to = replace(to, needs_copy=False)
        held = self._report if self._feed.now() < self._report_until else None
        job, subscriber = self._job, Subscriber(to, self.number, self._source, self._offset, held)
        return WantedDrafts(subscriber, job.key_hash, job.job_id, job.tenant)

    def follows(self, handout: int | None) -> bool:
        """False for text from an executor that has lost the job."""
        if handout is None:
            return True
        if handout > self._handout:
            self._handout = handout
            self._stop_listening()
        return handout == self._handout

    def report(self) -> None:
        """Tell the executor of the latest hand-out, once, what its step can go on from."""
        self.recall()
        if self._report.handout != (handout := self._handout):
            self._report = self._shown.held(handout) if self._shown else Held(handout)
            self._report_until = self._feed.now() + _REPORTED_S
            self._feed.renew(self)

    def begin(self, source: int, writer: str | None) -> None:
        """The next piece is an attempt's first, which its client must see as such."""
        if source != self._source:
            self._stop_listening()
            self._source, self._offset, self._unread, self._shortcut = source, 0, None, None
            self._shown = self._feed.shown.setdefault(source, ShownText(writer)) if writer else None
            self._report = Held(self._report.handout)

    def receive(self, step: int, attempt: int, offset: int, text: str, source: int) -> None:
        """A piece may repeat text, or leave a gap."""
        self.recall()
        if source == self._source and self._shown is not None:
            self._shown.add(offset, text)
        if source == self._source and self._shortcut is not None:
            listeners.by_source[source] = self
            if (
                0 <= (seen := self._offset - offset) <= len(text) < MOST_CHARS_A_PIECE
                and (seen == len(text) or self._feed.cpu.slip_in(_SHORTCUT_S))
                and self.take(self._offset, text[seen:])
            ):
                return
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

    @property
    def is_busy(self) -> bool:
        return self._woken is None or self._woken.done()

    def take(self, offset: int, text: str) -> bool:
        """Gives text to the shortcut, if the client waits for exactly that."""
        if self._lender is not None:
            self.recall()
        if offset != self._offset or self._shortcut is None or self.is_busy:
            return False
        if text and not self._shortcut.send(text):
            return False
        self._note_sent(text)
        return True

    def lend(self, inlet: Borrower) -> bool:
        if self._shortcut is not None and self._shortcut.lend(inlet, self._note_sent):
            self._lender = self._shortcut
        return self._lender is not None

    def recall(self) -> None:
        if (lender := self._lender) is not None:
            self._lender = None
            lender.recall()

    def _note_sent(self, text: str) -> None:
        if self._shown is not None:
            self._shown.add(self._offset, text)
        self._offset += len(text)

    def _stop_listening(self) -> None:
        self.recall()
        listeners.by_source.pop(self._source, None)


class DraftFeed:
    def __init__(
        self,
        ask: Callable[[Subscribe], Awaitable[object]],
        way: Callable[[], tuple[Addressee, int]],
        cpu: CpuQueue,
    ) -> None:
        """`way` says how text can now reach this process, and gives the leader's term."""
        self.cpu = cpu
        self._ask, self._way = ask, way
        self._loop = asyncio.get_running_loop()
        self.now = self._loop.time
        # Text for this process's predecessor may still be on its way, and may be another tenant's.
        self._numbers = itertools.count(secrets.randbits(62))
        self._watchers: dict[int, Watcher] = {}
        # By source, for as long as a watcher has it.
        self.shown = WeakValueDictionary[int, ShownText]()
        # When each is to be renewed, the soonest first.
        self._renewals = OrderedDict[Watcher, float]()
        self._urgent = Waiters()
        # It runs only while there are watchers.
        self._renewing: asyncio.Task[None] | None = None

    def watch(self, job: Read, *, is_resumable: bool = False) -> Watcher:
        if not self._watchers:
            self._renewing = self._loop.create_task(self._keep_subscribed())
            self._renewing.add_done_callback(_drop_cancellation)
        watcher = Watcher(self, next(self._numbers), job, is_resumable=is_resumable)
        self._watchers[watcher.number] = watcher
        self.renew(watcher)
        return watcher

    def receive(self, drafts: Drafts) -> None:
        for numbers, step, attempt, offset, text, source in drafts.pieces:
            for number in numbers:
                watcher = self._watchers.get(number)
                if watcher is None or not watcher.follows(drafts.handout):
                    continue
                if text:
                    if not offset:
                        watcher.begin(source, drafts.writers.get(source))
                    watcher.receive(step, attempt, offset, text, source)
                else:
                    watcher.report()

    def renew(self, watcher: Watcher) -> None:
        self._renewals[watcher] = 0.0
        self._renewals.move_to_end(watcher, last=False)
        self._urgent.wake_all()

    def remove(self, watcher: Watcher) -> None:
        del self._watchers[watcher.number], self._renewals[watcher]
        if self._renewing is not None and not self._watchers:
            self._renewing.cancel()

    async def _keep_subscribed(self) -> None:
        way, again_at = self._way(), math.inf
        while True:
            if way != (way := self._way()):
                self._renew_all()
            if not (due := self._take_due()):
                if self._loop.time() < again_at:
                    await self._urgent.wait(None, _RENEWAL_GRAIN_S)
                else:
                    again_at = math.inf
                    self._renew_all()
                continue
            try:
                request = Subscribe([each.wanted(way[0]) for each in due])
                if await self._ask_while(way, request) is False:
                    # By the next renewal, a job's new executor would have started its step again.
                    again_at = min(again_at, self._loop.time() + _RETRY_S)
            except TimeoutError:
                self._renew_all()
            except Problem:
                await asyncio.sleep(_RETRY_S)
                self._renew_all()
            # A leader in this process answers at once, and others must still get their turn.
            await asyncio.sleep(0)

    async def _ask_while(self, way: tuple[Addressee, int], request: Subscribe) -> object:
        """Gives the request up when the leader changes, since a lost one would never answer."""
        async with asyncio.timeout(None) as limit:
            looks: list[asyncio.TimerHandle] = []
            self._look(way, limit, looks)
            try:
                return await self._ask(request)
            finally:
                for look in looks:
                    look.cancel()

    def _look(
        self, way: tuple[Addressee, int], limit: asyncio.Timeout, looks: list[asyncio.TimerHandle]
    ) -> None:
        if self._way() == way:
            looks[:] = [self._loop.call_later(_RENEWAL_GRAIN_S, self._look, way, limit, looks)]
        else:
            limit.reschedule(0)

    def _take_due(self) -> list[Watcher]:
        now, renewals, due = self._loop.time(), self._renewals, list[Watcher]()
        until = now + _EARLY_PART * _RENEW_S * (next(iter(renewals.values())) <= now)
        while len(due) < _MOST_A_REQUEST and renewals[soonest := next(iter(renewals))] <= until:
            renewals[soonest] = now + _RENEW_S
            renewals.move_to_end(soonest)
            due.append(soonest)
        return due

    def _renew_all(self) -> None:
        self._renewals = OrderedDict.fromkeys(self._renewals, 0.0)


def _drop_cancellation(task: asyncio.Task[None]) -> None:
    """A task keeps its error until asked, and the traceback leads back to it by a time limit."""
    if task.cancelled():
        with suppress(asyncio.CancelledError):
            task.result()
