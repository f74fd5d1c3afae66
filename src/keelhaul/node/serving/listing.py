"""A page of one lane's jobs, newest first, from memory and the archive together."""

import asyncio
import heapq
from collections.abc import Iterable, Iterator

from keelhaul.jobs.ledger import Ledger, acceptance, steps_done
from keelhaul.jobs.view import JobSummary, Status
from keelhaul.node.disk.archiver import Archiver
from keelhaul.node.requests import ListJobs
from keelhaul.node.serving.naming import slot_of_id
from keelhaul.node.serving.owner_calls import OwnerCalls, in_time
from keelhaul.replication.replica import Replica

_PAGE = 1000


def newest(jobs: Iterable[JobSummary], limit: int) -> list[JobSummary]:
    return heapq.nlargest(limit, jobs, key=_order)


async def list_jobs(
    query: ListJobs, replica: Replica, archiver: Archiver, owners: OwnerCalls
) -> list[JobSummary]:
    async with in_time():
        outcomes = await asyncio.gather(
            *(owners.catch_up(shard.number) for shard in replica.shards), return_exceptions=True
        )
        for outcome in outcomes:
            if outcome is not None:
                raise outcome
        ledgers = [shard.ledger for shard in replica.shards]
        found = [job for ledger in ledgers for job in _in_memory(ledger) if _matches(job, query)]
        if query.status in ("accepted", "in_progress"):
            return newest(found, query.limit)
        # Memory is newer than the archive, which may still hold a job that was just erased.
        superseded = {slot for ledger in ledgers for slot in (*ledger.live, *ledger.newest_row)}
        failed = None if query.status is None else query.status == "failed"
        expired = {number: ledger.expired_through_s for number, ledger in enumerate(ledgers)}
        stored: list[JobSummary] = []
        before = query.before
        while len(stored) < query.limit:
            page = await archiver.scan(
                archiver.archive.summaries, query.tenant, failed, before, _PAGE, expired
            )
            stored += [job for job in page if slot_of_id(job.id) not in superseded]
            if len(page) < _PAGE:
                break
            before = _order(page[-1])
        return newest(found + stored, query.limit)


def _order(job: JobSummary) -> tuple[float, str]:
    return job.created_at, job.id


def _matches(job: JobSummary, query: ListJobs) -> bool:
    return (
        query.tenant in (None, job.tenant)
        and query.status in (None, job.status)
        and (query.before is None or _order(job) < query.before)
    )


def _in_memory(ledger: Ledger) -> Iterator[JobSummary]:
    status: Status
    for history in ledger.live.values():
        job = acceptance(history)
        status = "in_progress" if steps_done(history) else "accepted"
        yield JobSummary(job.job_id, status, job.tenant, job.created_at)
    for row in ledger.newest_row.values():
        if row.records and row.ended_s > ledger.expired_through_s:
            status = "failed" if row.failed else "completed"
            yield JobSummary(row.job_id, status, row.tenant, row.created_at)
