"""What the leader of a session's home does for its calls."""

import asyncio
import time
from collections.abc import Awaitable, Callable

from keelhaul.consensus.status import ReplicaStatus
from keelhaul.jobs.problem import unavailable
from keelhaul.jobs.records import SessionSaved
from keelhaul.leader.sessions import SessionBook, Standing
from keelhaul.leader.timekeeping import has_clock_stopped
from keelhaul.peers.protocol import AFTER_0_6
from keelhaul.peers.requests import JoinSession, ReportCall

# How long a call waits to hear whether another was accepted, and how often it looks.
_VERDICT_S, _LOOK_S = 6.0, 0.02


class SessionHome:
    def __init__(self, replica: ReplicaStatus) -> None:
        self._replica = replica
        self._book = SessionBook()
        self._now = asyncio.get_running_loop().time

    async def join(self, request: JoinSession, confirm: Callable[[], Awaitable[None]]) -> Standing:
        """`confirm` raises a Problem unless this node still leads."""
        session, until = (request.tenant, request.session), self._now() + _VERDICT_S
        if not self._book_with(*session).has_begun(self._now(), *session):
            # It may have begun under a later leader.
            await confirm()
        while self._book_with(*session).is_undecided(*session, request.deadline_s, self._now()):
            if self._now() > until:
                raise unavailable("The call that gives this session its deadline is undecided.")
            await asyncio.sleep(_LOOK_S)
        return self._book.join(self._now(), *session, request.deadline_s, request.idle_s)

    def report(self, request: ReportCall) -> SessionSaved | None:
        """Returns any record that must be committed before the call is answered."""
        now, session = self._now(), (request.tenant, request.session)
        self._book_with(*session).report(now, *session, request.report)
        if not request.report.counts or self._replica.shards[0].committed_protocol < AFTER_0_6:
            return None
        return self._book.record(now, *session, time.time())

    def _book_with(self, tenant: str, name: str) -> SessionBook:
        now, shard = self._now(), self._replica.shards[0]
        self._book.begin(now, shard.term)
        if (found := shard.ledger.sessions.find(tenant, name)) is not None:
            time_s, saved = found
            age_s = max(shard.clock(now) - time_s, 0.0)
            if saved.spans_outage or has_clock_stopped(shard, since_s=time_s):
                age_s = max(age_s, time.time() - saved.saved_at)
            self._book.restore(now, name, saved, age_s)
        return self._book
