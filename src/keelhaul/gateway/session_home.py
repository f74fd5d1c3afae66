"""What the leader of a session's home does for its calls."""

import asyncio
import time
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from keelhaul.consensus.status import ReplicaStatus
from keelhaul.jobs.problem import outgrown, unavailable
from keelhaul.jobs.records import SessionSaved
from keelhaul.jobs.saved_sessions import key_hash_of
from keelhaul.leader.sessions import CallReport, SessionBook, Standing
from keelhaul.peers.requests import JoinSession, ReportCall

# How long a call waits to hear whether another was accepted, and how often it looks.
_VERDICT_S, _LOOK_S = 6.0, 0.02


class SessionHome:
    def __init__(self, replica: ReplicaStatus) -> None:
        self._replica = replica
        self._book = SessionBook()
        self._now = asyncio.get_running_loop().time

    async def join(
        self,
        request: JoinSession,
        confirm: Callable[[], Awaitable[None]],
        commit: Callable[[SessionSaved], Awaitable[None]],
    ) -> Standing:
        """`confirm` and `commit` raise a Problem unless this node still leads."""
        session, until = (request.tenant, request.session), self._now() + _VERDICT_S
        # A former home hands a session on only once it takes no more calls of older generations.
        while request.has_moved and self._committed_generation < (request.generation or 0):
            if self._now() > until:
                raise unavailable("This session's former home has yet to hear of new partitions.")
            await asyncio.sleep(_LOOK_S)
        while self._book_with(*session).is_undecided(*session, request.deadline_s, self._now()):
            if self._now() > until:
                raise unavailable("A call on which this session's deadline depends is undecided.")
            await asyncio.sleep(_LOOK_S)
        now, shard, book = self._now(), self._replica.shards[0], self._book
        if request.generation is not None and request.generation < self._committed_generation:
            # The session may have gone on at a new home.
            raise outgrown()
        had_begun = book.has_begun(now, *session)
        dropped_until_s = shard.ledger.sessions.dropped.latest_s(key_hash_of(*session))
        standing = book.join(
            now,
            *session,
            request.deadline_s,
            request.idle_s,
            may_be_dropped=dropped_until_s > shard.clock(now),
            key_hash=request.key_hash,
            jobs=request.jobs,
            can_ask_of_keys=True,
        )
        try:
            if book.has_offer(*session, standing.serial):
                # The next leader must hold other deadlines back until this call's verdict.
                await commit(book.record(now, *session, time.time()))
            elif not (had_begun and standing.has_begun):
                # It may have begun under a later leader.
                await confirm()
        except BaseException:
            book.report(self._now(), *session, CallReport(standing.serial, False, "", 0, "", {}))
            raise
        return standing if standing.serial else replace(standing, outage_s=self._outage_s(*session))

    def report(self, request: ReportCall) -> SessionSaved | None:
        """Returns any record that must be committed before the call is answered."""
        now, session = self._now(), (request.tenant, request.session)
        book, report = self._book_with(*session), request.report
        is_news = report.counts or book.has_offer(*session, report.serial)
        book.report(now, *session, report)
        return book.record(now, *session, time.time()) if is_news else None

    @property
    def _committed_generation(self) -> int:
        shard = self._replica.shards[0]
        return shard.memberships.at(shard.commit).generation

    def _book_with(self, tenant: str, name: str) -> SessionBook:
        now, shard = self._now(), self._replica.shards[0]
        self._book.begin(now, shard.term)
        if (found := shard.ledger.sessions.find(tenant, name)) is not None:
            time_s, saved = found
            age_s = max(shard.clock(now) - time_s, 0.0) + self._outage_s(tenant, name)
            self._book.restore(now, name, saved, age_s)
        return self._book

    def _outage_s(self, tenant: str, name: str) -> float:
        """The time that the shard's clock has lost since the session was saved."""
        shard = self._replica.shards[0]
        if (found := shard.ledger.sessions.find(tenant, name)) is None:
            return 0.0
        time_s, saved = found
        # Wall clocks may differ, so they count only if that clock may have stood still.
        if saved.term >= (shard.unbroken.term or shard.term):
            return 0.0
        return max(time.time() - saved.saved_at - max(shard.clock(self._now()) - time_s, 0.0), 0.0)
