"""The leader's end of the feeds that carry provisional text to its watchers' processes."""

import asyncio
import math
from collections import OrderedDict
from collections.abc import Callable

from keelhaul.gateway.local_jobs import Waiters
from keelhaul.leader.drafts import WATCHED_S, Feed, Piece
from keelhaul.leader.job import JobStage
from keelhaul.leader.leader import Leader
from keelhaul.peers.requests import NextDrafts, Subscribe

_POLL_S = 1.0
# Answers are this far apart, which bounds what polls cost, unless an attempt's first text has come.
_GATHER_S = 0.01
# Somewhat longer than watchers take to renew their subscriptions.
_AWAITED_S = 4.0


class LeaderDrafts:
    def __init__(self, leader: Leader, pump: Callable[[], None]) -> None:
        self._leader = leader
        self._pump = pump
        self._now = asyncio.get_running_loop().time
        # By term and id, the longest unused first. A term's jobs know nothing of earlier feeds.
        self._feeds = OrderedDict[tuple[int, int], Feed]()
        # By job id, oldest first: when a chat last said that it waits for the job.
        self._awaited_at = OrderedDict[str, float]()
        self._term, self._began_at = 0, -math.inf
        self._changed = Waiters()
        self._urgent = Waiters()

    def subscribe(self, request: Subscribe, term: int) -> None:
        now, feed = self._now(), self._feed(term, request.feed)
        while self._awaited_at and not self.is_awaited(next(iter(self._awaited_at))):
            self._awaited_at.popitem(last=False)
        for wanted in request.wanted:
            job = self._leader.jobs.get(wanted.key_hash)
            if (
                job is not None
                and job.stage is JobStage.ACCEPTED
                and job.record.job_id == wanted.job_id
                and wanted.tenant in (None, job.record.tenant)
            ):
                if wanted.awaits:
                    self._awaited_at[wanted.job_id] = now
                    self._awaited_at.move_to_end(wanted.job_id)
                drafting = self._leader.watch(now, job)
                drafting.subscribe(now, feed, wanted.number, wanted.source, wanted.offset)
        self._wake(feed)
        self._pump()

    def begin(self, term: int) -> None:
        if term != self._term:
            self._term, self._began_at = term, self._now()

    async def hear_watchers(self) -> None:
        """Return once every watcher has had time to subscribe in this term."""
        if (left_s := self._began_at + _AWAITED_S - self._now()) > 0:
            await asyncio.sleep(left_s)

    def is_awaited(self, job_id: str) -> bool:
        return self._now() - self._awaited_at.get(job_id, -math.inf) < _AWAITED_S

    async def poll(self, request: NextDrafts, term: int) -> list[Piece] | None:
        feed = self._feed(term, request.feed)
        if feed.answers != request.answers:
            feed.answers = request.answers
            return None
        if not feed.changed:
            await self._changed.wait(feed, _POLL_S)
        if not feed.is_urgent and (left_s := feed.answered_at + _GATHER_S - self._now()) > 0:
            await self._urgent.wait(feed, left_s)
        return feed.answer(self._now())

    def review(self) -> None:
        if self._leader.has_new_text:
            self._leader.has_new_text = False
            for feed in self._feeds.values():
                self._wake(feed)

    def _wake(self, feed: Feed) -> None:
        if feed.changed:
            self._changed.wake(feed)
        if feed.is_urgent:
            self._urgent.wake(feed)

    def _feed(self, term: int, feed_id: int) -> Feed:
        now, feeds = self._now(), self._feeds
        feed = feeds.setdefault((term, feed_id), Feed(now))
        feeds.move_to_end((term, feed_id))
        feed.used_at = now
        while next(iter(feeds.values())).used_at < now - WATCHED_S:
            feeds.popitem(last=False)
        return feed
