"""A page of one partition's jobs that were late or on time, right or wrong.

The archive's index has a mark for each late job and each verdict. The jobs of releases up to 0.7.0
have none, so those are read one by one, as are all the jobs of a list that no mark narrows.
"""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable

import msgspec
from msgspec.structs import replace

from keelhaul.consensus.status import ReplicaStatus
from keelhaul.eventloop.request_context import in_time
from keelhaul.gateway.naming import key_hash_of_id, shard_of
from keelhaul.gateway.serving.local_jobs import LocalJobs
from keelhaul.gateway.serving.read_barrier import all_of
from keelhaul.jobs.facts import was_late
from keelhaul.jobs.records import Verdict
from keelhaul.jobs.row import Mark
from keelhaul.jobs.view import JobSummary
from keelhaul.peers.requests import ListJobs, ListOutcomes

# A search that has gone on for this long gives what it has, and says where to go on.
_SEARCH_S = 0.5
# A row may be megabytes.
_READ_AT_ONCE = 16
_UNMARKED_PAGE = 500
# For the difference between the wall clocks of this node and of earlier leaders.
_CLOCK_ERROR_S = 300.0


class OutcomePage(msgspec.Struct, frozen=True, array_like=True):
    jobs: list[JobSummary]
    # If the search stopped short: the time and the id before which it has not looked.
    before: tuple[float, str] | None = None


class Outcomes:
    def __init__(
        self,
        replica: ReplicaStatus,
        jobs: LocalJobs,
        list_jobs: Callable[[ListJobs], Awaitable[list[JobSummary]]],
    ) -> None:
        self._replica, self._jobs, self._list_jobs = replica, jobs, list_jobs

    async def page(self, query: ListOutcomes) -> OutcomePage:
        now, wanted = asyncio.get_running_loop().time, query.among
        until, found = now() + _SEARCH_S, list[JobSummary]()
        for candidates in self._lists(query):
            # A verdict's mark needs no second look, since a verdict never changes.
            is_judged = candidates.tag in (Mark.RIGHT, Mark.WRONG)
            rest = replace(query, correct=None) if is_judged else query
            while listed := await self._list_jobs(candidates):
                for at in range(0, len(listed), _READ_AT_ONCE):
                    some = listed[at : at + _READ_AT_ONCE]
                    async with in_time():
                        found += filter(None, await all_of([self._kept(j, rest) for j in some]))
                    if len(found) >= wanted.limit:
                        return OutcomePage(found[: wanted.limit])
                    candidates = replace(candidates, before=(some[-1].created_at, some[-1].id))
                    if now() > until:
                        return OutcomePage(found, candidates.before)
                if len(listed) < candidates.limit:
                    break
        return OutcomePage(found)

    def _lists(self, query: ListOutcomes) -> list[ListJobs]:
        """Newest first, the lists that between them hold every wanted job."""
        wanted = query.among
        unmarked = replace(wanted, limit=max(wanted.limit, _UNMARKED_PAGE))
        if wanted.tag is not None or (query.correct is None and not query.late):
            return [unmarked]
        mark = Mark.LATE if query.correct is None else Mark.of_verdict(query.correct)
        marked_since = max(self._marked_since(), wanted.created_since)
        marked = replace(wanted, tag=mark, status=None, workflow=None, created_since=marked_since)
        if marked_since == wanted.created_since:
            return [marked]
        before = min(wanted.before or (math.inf, ""), (marked_since, ""))
        return [marked, replace(unmarked, before=before)]

    def _marked_since(self) -> float:
        """No job that an earlier release stored was created this late."""
        now, ages_s = asyncio.get_running_loop().time(), [math.inf]
        for shard in self._replica.shards:
            earlier = shard.ledger.earlier_releases
            if earlier.last_ended_s > max(shard.ledger.expired_through_s, -1.0):
                ages_s.append(shard.clock(now) - earlier.last_ended_s)
        return time.time() - min(ages_s) + _CLOCK_ERROR_S

    async def _kept(self, listed: JobSummary, query: ListOutcomes) -> JobSummary | None:
        """The job, if it is still there and is wanted."""
        key_hash, wanted = key_hash_of_id(listed.id), query.among
        assert key_hash is not None
        row = await self._jobs.row(shard := shard_of(key_hash, len(self._replica.shards)), key_hash)
        if row is None or row.job_id != listed.id:
            return None
        if query.late is not None and query.late != was_late(row):
            return None
        job = row.summary()
        if wanted.workflow not in (None, job.workflow) or wanted.status not in (None, job.status):
            return None
        if query.correct is None:
            return job
        verdict = await self._jobs.verdict(shard, replace(row, records=b""))
        facts = None if verdict is None else verdict.facts
        return job if isinstance(facts, Verdict) and facts.correct == query.correct else None
