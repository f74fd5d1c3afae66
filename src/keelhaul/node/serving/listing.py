"""A page of one lane's jobs, newest first, from memory and the archive together."""

import asyncio
import heapq
from collections.abc import Callable, Iterable, Iterator
from operator import attrgetter

from keelhaul.jobs.ledger import Ledger, acceptance, steps_done
from keelhaul.jobs.view import JobSummary, Status
from keelhaul.node.requests import ArchivePage, ListJobs
from keelhaul.node.serving.confirmations import Confirmations
from keelhaul.node.serving.ended_jobs import EndedJobs
from keelhaul.node.serving.naming import slot_of_id
from keelhaul.node.serving.owner_calls import in_time
from keelhaul.replication.replica import Replica

_PAGE = 1000
_order: Callable[[JobSummary], tuple[float, str]] = attrgetter("created_at", "id")


def newest(jobs: Iterable[JobSummary], limit: int) -> list[JobSummary]:
    return heapq.nlargest(limit, jobs, key=_order)


async def list_jobs(
    query: ListJobs, replica: Replica, archived: EndedJobs, confirmations: Confirmations
) -> list[JobSummary]:
    async with in_time():
        outcomes = await asyncio.gather(
            *(confirmations.catch_up(shard.number) for shard in replica.shards),
            return_exceptions=True,
        )
        for outcome in outcomes:
            if outcome is not None:
                raise outcome
        ledgers = [shard.ledger for shard in replica.shards]
        found = [] if query.status in ("completed", "failed") else [*_newest_live(ledgers, query)]
        if query.status in ("accepted", "in_progress"):
            return newest(found, query.limit)
        found += _just_ended(ledgers, query)
        # Memory is newer than the archive, which may still hold a job that was just erased.
        superseded = {slot for ledger in ledgers for slot in (*ledger.live, *ledger.newest_row)}
        failed = None if query.status is None else query.status == "failed"
        expired = {number: ledger.expired_through_s for number, ledger in enumerate(ledgers)}
        stored: list[JobSummary] = []
        before = query.before
        while len(stored) < query.limit:
            page = await archived.summaries(
                ArchivePage(query.tenant, failed, before, _PAGE, expired)
            )
            stored += [job for job in page if slot_of_id(job.id) not in superseded]
            if len(page) < _PAGE:
                break
            before = _order(page[-1])
        return newest(found + stored, query.limit)


def _newest_live(ledgers: list[Ledger], query: ListJobs) -> Iterator[JobSummary]:
    """Lazy, since a lane may have tens of thousands of live jobs and the loop must not wait."""
    histories = [history for ledger in ledgers for history in ledger.live.values()]
    histories.sort(key=lambda history: acceptance(history).created_at, reverse=True)
    taken, last_at = 0, None
    for history in histories:
        accepted = acceptance(history)
        # Jobs of the same instant are ordered by id, so the page needs them all.
        if taken >= query.limit and accepted.created_at != last_at:
            return
        if query.tenant in (None, accepted.tenant):
            status: Status = "in_progress" if steps_done(history) else "accepted"
            job = JobSummary(accepted.job_id, status, accepted.tenant, accepted.created_at)
            if _matches(job, query):
                taken, last_at = taken + 1, job.created_at
                yield job


def _just_ended(ledgers: list[Ledger], query: ListJobs) -> Iterator[JobSummary]:
    for ledger in ledgers:
        for row in ledger.newest_row.values():
            if row.records and row.ended_s > ledger.expired_through_s:
                status: Status = "failed" if row.failed else "completed"
                job = JobSummary(row.job_id, status, row.tenant, row.created_at)
                if _matches(job, query):
                    yield job


def _matches(job: JobSummary, query: ListJobs) -> bool:
    return (
        query.tenant in (None, job.tenant)
        and query.status in (None, job.status)
        and (query.before is None or _order(job) < query.before)
    )
