"""A replica's answers to the searches of `sending/earlier_sessions.py`."""

import asyncio
import math
from collections.abc import Awaitable, Callable
from typing import NamedTuple

from keelhaul.consensus.status import ReplicaStatus
from keelhaul.eventloop.request_context import in_time
from keelhaul.gateway.naming import Named, key_hash_of_id, shard_of
from keelhaul.gateway.serving.front import Front
from keelhaul.gateway.serving.local_jobs import LocalJobs
from keelhaul.gateway.serving.read_barrier import ReadBarrier
from keelhaul.jobs.history import history_of
from keelhaul.jobs.ledger import Ledger, acceptance
from keelhaul.jobs.row import Row
from keelhaul.jobs.session_table import Session
from keelhaul.jobs.sessions import IDLE_S, session_key
from keelhaul.jobs.view import JobSummary
from keelhaul.peers.requests import FindEarlierCalls, FindSession, ListJobs, Read

# From this peer protocol on, release 0.7.0 saved every session at its home.
_SAVED_SESSIONS = 5
_CALLS_READ = 8


class Found(NamedTuple):
    """A session as one partition has it, on a clock that reads 0 now."""

    session: Session | None
    # Whether 0.7.0 saved it. It is then active as of its last call's start, and not of its end.
    is_saved: bool = False


def look_up(ledger: Ledger, key: bytes, clock_s: float) -> Found:
    if (session := ledger.sessions.find(key, clock_s)) is not None:
        return Found(session.shifted(-clock_s))
    saved = ledger.earlier_releases.find(key)
    return Found(saved and saved.shifted(-clock_s), is_saved=saved is not None)


class SessionAnswers:
    def __init__(
        self,
        replica: ReplicaStatus,
        jobs: LocalJobs,
        front: Front,
        read_barrier: ReadBarrier,
        list_jobs: Callable[[ListJobs], Awaitable[list[JobSummary]]],
    ) -> None:
        self._replica, self._jobs, self._front = replica, jobs, front
        self._read_barrier, self._list_jobs = read_barrier, list_jobs
        self._now = asyncio.get_running_loop().time

    async def session(self, request: FindSession) -> Found:
        def look() -> Found:
            shard = self._replica.shards[0]
            return look_up(shard.ledger, request.key, shard.clock(self._now()))

        async with in_time():
            await self._reach_upgrade()
            await self._front.reach_generation(0, request.generation)
            session = (found := look()).session
            has_begun = session is not None and not session.is_over(0.0)
            # A replica that is behind may have missed the session's start, or its calls' ends.
            if (request.is_current and not has_begun) or (session and not self._front.is_fresh(0)):
                await self._read_barrier.catch_up(0)
                found = look()
        return found

    async def unscoped_job(self, key_hash: bytes) -> Named | int | None:
        shards = self._replica.shards
        async with in_time():
            await self._reach_upgrade()
            ledgers = [shard.ledger for shard in shards]
            if not any(e.earlier_releases.has_jobs_after(e.expired_through_s) for e in ledgers):
                return None
            found = await self._jobs.job_or_deletion(shard_of(key_hash, len(shards)), key_hash)
        if isinstance(found, int):
            # Nothing says whose job a deletion erased, and it is safe to take it for one of those.
            return found
        job = acceptance(history_of(found) if isinstance(found, Row) else found)
        return 0 if job.has_scoped_key else Named.of(job)

    async def earlier_calls(self, request: FindEarlierCalls) -> list[Session] | None:
        shards, now = self._replica.shards, self._now()
        async with in_time():
            await self._reach_upgrade()
        if not any(s.ledger.earlier_releases.has_jobs_after(s.clock(now) - IDLE_S) for s in shards):
            return None
        if shards[0].committed_protocol >= _SAVED_SESSIONS and not request.is_saved:
            return []
        tenant, calls = request.tenant, []
        query = ListJobs(tenant, None, None, _CALLS_READ, request.tag, ended_within_s=IDLE_S)
        for listed in await self._list_jobs(query):
            key_hash = key_hash_of_id(listed.id) or b""
            shard = shards[shard_of(key_hash, len(shards))]
            async with in_time():
                job = await self._jobs.load(shard.number, Read(key_hash, listed.id, tenant))
            if job and not job.accepted.has_scoped_key and (call := job.request.session):
                key, clock_s = session_key(tenant, call.id), shard.clock(self._now())
                began_s = job.accepted_s - call.elapsed_s
                active_s = job.changed_s if job.ended else clock_s
                state = began_s, call.deadline_s, call.depth + 1, active_s, call.depth, job.ended
                calls.append(Session(key, tenant, *state).shifted(-clock_s))
        return calls

    async def _reach_upgrade(self) -> None:
        """Earlier releases stopped before this process began, so one read index does for good."""
        if any(shard.current_at == -math.inf for shard in self._replica.shards):
            await self._read_barrier.catch_up_all()
