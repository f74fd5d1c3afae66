"""A page of one partition's jobs, newest first, from memory and the archive together."""

import asyncio
import heapq
import math
from collections.abc import Callable, Iterable
from contextlib import suppress
from operator import attrgetter

from msgspec.structs import replace

from keelhaul.consensus.replica import Replica
from keelhaul.gateway.ended_jobs import EndedJobs
from keelhaul.gateway.leader_calls import PATIENCE_S, in_time
from keelhaul.gateway.naming import key_hash_of_id
from keelhaul.gateway.read_barrier import ReadBarrier
from keelhaul.jobs.ledger import History, Ledger, acceptance, steps_done
from keelhaul.jobs.problem import unavailable
from keelhaul.jobs.records import Entry
from keelhaul.jobs.view import JobSummary, Status
from keelhaul.peers.requests import ArchivePage, ListJobs

_PAGE = 1000
# Hundreds of thousands of background jobs may be waiting, and the loop must not stop for all.
_LIVE_A_TURN = 2000
_UNFINISHED = ("accepted", "in_progress", "unfinished")
_SLOW_DISK = "This node's ended jobs could not be read in time. Its disk is slow or busy."
_MANY_EXPIRED = "Too many expired jobs are still to be removed for this page to be found in time."
_RARE_WORKFLOW = "Too many jobs of other workflows were in the way. Narrow the list by time."
_order: Callable[[JobSummary], tuple[float, str]] = attrgetter("created_at", "id")


def newest(jobs: Iterable[JobSummary], limit: int) -> list[JobSummary]:
    return heapq.nlargest(limit, jobs, key=_order)


async def list_jobs(
    query: ListJobs, replica: Replica, archived: EndedJobs, read_barrier: ReadBarrier
) -> list[JobSummary]:
    until = asyncio.get_running_loop().time() + PATIENCE_S
    async with in_time():
        await read_barrier.catch_up_all()
    found: list[JobSummary] = []
    # Memory is newer than the archive, which may still hold a job that was just erased.
    superseded: set[bytes] = set()
    expired: dict[int, float] = {}
    for shard in replica.shards:
        ledger = shard.ledger
        found = newest([*found, *_ended(ledger, query, _floor(found, query))], query.limit)
        superseded.update(ledger.newest_row)
        expired[shard.number] = ledger.expired_through_s
        live = [] if query.status in ("completed", "failed") else list(ledger.live.values())
        # The newest come last, and once they fill the page, each older one costs one comparison.
        while live:
            some = _unfinished(live[-_LIVE_A_TURN:], query, _floor(found, query))
            found = newest([*found, *some], query.limit) if some else found
            del live[-_LIVE_A_TURN:]
            await asyncio.sleep(0)
    if query.status in _UNFINISHED:
        return found
    failed = None if query.status is None else query.status == "failed"
    page = ArchivePage(
        query.tenant, failed, query.before, query.limit, expired, query.tag, query.workflow
    )
    cause = _SLOW_DISK
    with suppress(TimeoutError):
        async with asyncio.timeout_at(until):
            # Each call is short and takes its turn, so a long listing holds up no other.
            while True:
                listed = await archived.summaries(page)
                stored = [job for job in listed.jobs if key_hash_of_id(job.id) not in superseded]
                # One that has ended since it was found in memory is here too.
                known = {job.id for job in found}
                stored = [job for job in stored if _matches(job, query) and job.id not in known]
                found = newest(found + stored, query.limit)
                if (
                    listed.before is None
                    or listed.before[0] < query.created_since
                    or (len(found) == query.limit and listed.before <= _order(found[-1]))
                ):
                    return found
                if len(listed.jobs) < page.limit:
                    cause = _RARE_WORKFLOW if query.workflow else _MANY_EXPIRED
                page = replace(page, before=listed.before, limit=_PAGE)
    raise unavailable(cause)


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


def _ended(ledger: Ledger, query: ListJobs, floor: float) -> list[JobSummary]:
    ceiling = math.inf if query.before is None else query.before[0]
    jobs = [
        JobSummary(
            row.job_id,
            "failed" if row.failed else "completed",
            row.tenant,
            row.created_at,
            row.workflow,
        )
        for row in (() if query.status in _UNFINISHED else ledger.newest_row.values())
        if floor <= row.created_at <= ceiling
        and row.records
        and (query.tag is None or query.tag in row.tags)
        and row.ended_s > ledger.expired_through_s
    ]
    return [job for job in jobs if _matches(job, query)]


def _live_status(history: list[Entry]) -> Status:
    return "in_progress" if steps_done(history) else "accepted"


def _matches(job: JobSummary, query: ListJobs) -> bool:
    return (
        query.tenant in (None, job.tenant)
        and query.status in (None, "unfinished", job.status)
        and query.workflow in (None, job.workflow)
        and job.created_at >= query.created_since
        and (query.before is None or _order(job) < query.before)
    )
