"""A page of one partition's jobs, newest first, from memory and the archive together."""

import asyncio
import math
from collections.abc import Callable, Iterable
from contextlib import suppress
from operator import attrgetter

import msgspec
from msgspec.structs import replace

from keelhaul.consensus.status import ReplicaStatus
from keelhaul.eventloop.request_context import PATIENCE_S, RELAY_S, in_time
from keelhaul.eventloop.room import Room
from keelhaul.gateway.naming import key_hash_of_id
from keelhaul.gateway.serving.ended_jobs import EndedJobs
from keelhaul.gateway.serving.read_barrier import ReadBarrier
from keelhaul.jobs.ledger import History, Ledger, acceptance
from keelhaul.jobs.problem import unavailable
from keelhaul.jobs.row import Mark
from keelhaul.jobs.view import JobSummary, Status
from keelhaul.peers.requests import ArchivePage, ListJobs

_PAGE = 1000
# In jobs asked for. Even a short list looks at all the jobs in memory.
_LISTED_AT_ONCE, _LEAST_LISTED = 2500, 250
# Hundreds of thousands of background jobs may be waiting, and the loop must not stop for all.
_LIVE_A_TURN = 2000
# A list that is under way keeps most of the time in which a second node could be tried, since that
# would have to start again.
_UNDER_WAY_S = RELAY_S - 0.25
_UNFINISHED = ("accepted", "in_progress", "unfinished")
_CROWD = "This node has too many lists to make."
_SLOW_DISK = "This node's ended jobs could not be read in time. Its disk is slow or busy."
MANY_OTHERS = "Too many other jobs were in the way, or a bucket is slow. Narrow the list by time."
position: Callable[[JobSummary], tuple[float, str]] = attrgetter("created_at", "id")


class TimedPage(msgspec.Struct, frozen=True):
    jobs: list[JobSummary]
    # See `TagBound`.
    logged_s: tuple[float, ...]
    # Of the partition's newest job, whoever's it is.
    last_created_at: float


def with_log_times(jobs: list[JobSummary], replica: ReplicaStatus) -> TimedPage:
    logged_s = tuple(shard.log.at(shard.commit).time_s for shard in replica.shards)
    return TimedPage(jobs, logged_s, max(shard.ledger.last_created_at for shard in replica.shards))


def newest(jobs: Iterable[JobSummary], limit: int) -> list[JobSummary]:
    # They come as a few runs that are in order, which a sort merges faster than a heap.
    return sorted(jobs, key=position, reverse=True)[:limit]


def room_for_lists() -> Room:
    return Room(_LISTED_AT_ONCE, _CROWD)


async def list_jobs(
    query: ListJobs,
    replica: ReplicaStatus,
    archived: EndedJobs,
    read_barrier: ReadBarrier,
    room: Room,
) -> list[JobSummary]:
    """Lists take turns in the `room`, and a long one takes another for each page that it reads."""
    until = asyncio.get_running_loop().time() + PATIENCE_S
    async with in_time():
        await read_barrier.catch_up_all()
    search = _Search(query)
    with suppress(TimeoutError):
        async with asyncio.timeout_at(until) as limit:
            async with room.holding(query.tenant, search.claim):
                await search.read_memory(replica)
                is_done = query.status in _UNFINISHED or await search.read_archive(archived)
            limit.reschedule(until + _UNDER_WAY_S)
            while not is_done:
                async with room.holding(query.tenant, search.claim):
                    is_done = await search.read_archive(archived)
            return search.found
    raise unavailable(search.obstacle)


class _Search:
    def __init__(self, query: ListJobs) -> None:
        self.found: list[JobSummary] = []
        # The cause to give if the time runs out.
        self.obstacle = _CROWD
        self._query = query
        # Memory is newer than the archive, which may still hold a job that was just erased.
        self._superseded: set[bytes] = set()
        failed = None if query.status is None else query.status == "failed"
        self._page = ArchivePage(
            query.tenant, failed, query.before, query.limit, {}, query.tag, query.workflow
        )

    @property
    def claim(self) -> int:
        """The room that its next page takes. Too large a claim would leave a busy node idle."""
        return max(self._page.limit, _LEAST_LISTED)

    async def read_memory(self, replica: ReplicaStatus) -> None:
        query = self._query
        for shard in replica.shards:
            ledger = shard.ledger
            clock_s = shard.clock(asyncio.get_running_loop().time())
            after_s = max(ledger.expired_through_s, clock_s - query.ended_within_s)
            self._add(_ended(ledger, query, _floor(self.found, query), after_s))
            self._superseded.update(ledger.newest_row)
            self._page.expired_through_s[shard.number] = after_s
            if query.status in ("completed", "failed") or isinstance(query.tag, Mark):
                continue
            live = ledger.live_candidates(query.tag)
            # The newest come last. Once they fill the page, each older one costs one comparison.
            while live:
                self._add(_unfinished(live[-_LIVE_A_TURN:], query, _floor(self.found, query)))
                del live[-_LIVE_A_TURN:]
                await asyncio.sleep(0)
        self.obstacle = _SLOW_DISK

    async def read_archive(self, archived: EndedJobs) -> bool:
        """Reads one page of it, and says whether the list is then whole."""
        query, listed = self._query, await archived.summaries(self._page)
        stored = [job for job in listed.jobs if key_hash_of_id(job.id) not in self._superseded]
        if isinstance(query.tag, Mark):
            stored = [replace(job, tenant=query.tenant or job.tenant) for job in stored]
        # One that has ended since it was found in memory is here too.
        known = {job.id for job in self.found}
        self._add([job for job in stored if _matches(job, query) and job.id not in known])
        limit = _PAGE
        if len(listed.jobs) < self._page.limit:
            self.obstacle, limit = MANY_OTHERS, self._page.limit
        self._page = replace(self._page, before=listed.before, limit=limit)
        return (
            listed.before is None
            or listed.before[0] < query.created_since
            or (len(self.found) == query.limit and listed.before <= position(self.found[-1]))
        )

    def _add(self, jobs: list[JobSummary]) -> None:
        if jobs:
            self.found = newest(self.found + jobs, self._query.limit)


def _floor(found: list[JobSummary], query: ListJobs) -> float:
    """No job that was created before this can be on the page any more."""
    return found[-1].created_at if len(found) == query.limit else query.created_since


def _unfinished(live: list[History], query: ListJobs, floor: float) -> list[JobSummary]:
    ceiling = math.inf if query.before is None else query.before[0]
    jobs = [
        JobSummary(job.job_id, _live_status(history), job.tenant, job.created_at, history.workflow)
        for history in live
        if floor <= (job := acceptance(history)).created_at <= ceiling
        and (query.tag is None or query.tag in job.tags)
    ]
    return [job for job in jobs if _matches(job, query)]


def _ended(ledger: Ledger, query: ListJobs, floor: float, after_s: float) -> list[JobSummary]:
    ceiling = math.inf if query.before is None else query.before[0]
    rows = () if query.status in _UNFINISHED else ledger.newest_row.values()
    if isinstance(query.tag, Mark):
        jobs = [row.summary() for row in rows if row.mark is query.tag and row.ended_s > after_s]
    else:
        jobs = [
            row.summary()
            for row in rows
            if floor <= row.created_at <= ceiling
            and row.is_job
            and (query.tag is None or query.tag in row.tags)
            and row.ended_s > after_s
        ]
    return [job for job in jobs if _matches(job, query)]


def _live_status(history: History) -> Status:
    return "in_progress" if history.done else "accepted"


def _matches(job: JobSummary, query: ListJobs) -> bool:
    return (
        query.tenant in (None, job.tenant)
        and query.status in (None, "unfinished", job.status)
        and query.workflow in (None, job.workflow)
        and job.created_at >= query.created_since
        and (query.before is None or position(job) < query.before)
    )
