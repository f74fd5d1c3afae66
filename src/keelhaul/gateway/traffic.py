"""Samples the recent jobs for a plan, from the same lists and records that clients read."""

import asyncio
import math
import random
import time
from collections import Counter
from collections.abc import Awaitable, Sequence
from contextlib import suppress
from typing import Protocol, TypeVar

import msgspec

from keelhaul.api.service import WorkerReport
from keelhaul.api.totals import server_totals
from keelhaul.config.schema import Config
from keelhaul.eventloop.request_context import in_time
from keelhaul.gateway.naming import key_hash_of_id, shard_of
from keelhaul.gateway.serving.local_jobs import LocalJobs
from keelhaul.gateway.serving.read_barrier import ReadBarrier, all_of
from keelhaul.jobs.history import JobState
from keelhaul.jobs.problem import Problem
from keelhaul.jobs.sessions import MAX_CALLS, session_tag
from keelhaul.jobs.view import JobSummary
from keelhaul.membership.generations import Generations, partition_of
from keelhaul.peers import requests
from keelhaul.planning.demand import servers_of
from keelhaul.planning.traces import (
    SAMPLED_JOBS,
    JobTrace,
    Outcome,
    PoolModel,
    Traffic,
    join_calls,
    trace_job,
)
from keelhaul.telemetry import refusals
from keelhaul.telemetry.refusals import Refusals
from keelhaul.telemetry.vitals import VitalsRecorder

_T = TypeVar("_T")
# The traffic is that of this long before the newest job, back to any lull of `_LULL_S`.
WINDOW_S, _LULL_S = 600.0, 60.0
# A minute of jobs has a little less between its first and its last.
LEAST_S = 58.0
# A partition with a minute's jobs, and this many, lists no further back.
_MOST_LISTED = 30_000
_PAGE, _READ_AT_ONCE = 1000, 48
_LEAST_READING_S = 2.0
# Steps and items, of which one job may have thousands.
_MOST_PARTS = 50_000
# A partition is asked for a page, or for jobs, no more often than this. That spares its CPU.
_PAGE_S, _READ_S = 0.08, 0.1
_MOST_KEYS = 256
_OUT_OF_SERVICE = ("down", "failing", "degraded")


class Ask(Protocol):
    def __call__(
        self, partition: int, request: requests.Request, result: type[_T]
    ) -> Awaitable[_T]: ...


class Traced(msgspec.Struct, array_like=True):
    trace: JobTrace
    # For a call of a session with a deadline: its id and that deadline.
    session: tuple[str, float] | None
    continues_a_session: bool


async def read_traces(
    job_ids: Sequence[str], jobs: LocalJobs, shards: int, read_barrier: ReadBarrier
) -> list[Traced]:
    """One partition's part. Background and cancelled jobs are left out."""

    async def trace(job_id: str) -> Traced | None:
        key_hash = key_hash_of_id(job_id) or b""
        # One damaged job must not prevent a plan.
        with suppress(Problem):
            job = await jobs.load(shard_of(key_hash, shards), requests.Read(key_hash, job_id, None))
            is_cancelled = job and job.error and job.error.code == "cancelled"
            if job and not (job.request.is_background or is_cancelled):
                return _traced(job)
        return None

    async with in_time():
        await read_barrier.catch_up_all()
        return [each for each in await all_of([*map(trace, job_ids)]) if each is not None]


def _traced(job: JobState) -> Traced:
    outcome: Outcome = "late" if job.late_s else "on_time" if job.ended else "running"
    if job.error is not None:
        outcome = "late" if job.error.code == "timed_out" else "failed"
    duration_s = round(job.changed_s - job.accepted_s, 3) if job.status == "completed" else None
    trace = trace_job(job.progress, job.accepted.created_at, outcome, duration_s, job.correct)
    if job.appended_after_s:
        trace.deadline_s = job.request.time_limits_s[1] + job.appended_after_s
        trace.timeout_s += job.appended_after_s
    if (call := job.request.session) is None or call.deadline_s is None:
        return Traced(trace, None, False)
    return Traced(trace, (call.id, call.deadline_s), call.has_begun)


def pool_of(
    config: Config, reports: Sequence[WorkerReport], vitals: VitalsRecorder, traffic: Traffic
) -> list[PoolModel]:
    """What this process knows of the pool. `planning.past_pool` checks it against the jobs."""
    out = Counter(s.model for s in server_totals(config, reports) if s.state in _OUT_OF_SERVICE)
    times, present = (
        (traffic.began_at, traffic.began_at + traffic.seconds),
        servers_of(config.models),
    )
    return [
        PoolModel(
            *(model.name, model.slots, model.listed_only),
            max(present[model.name] - out[model.name], 0),
            max(round(vitals.mean_servers(model.name, *times) - out[model.name], 3), 0),
            [adapter.name for adapter in config.models if adapter.base == model.name],
            out[model.name],
        )
        for model in config.base_models
        if model.cost is None
    ]


class TrafficSampler:
    def __init__(self, ask: Ask, known: Generations) -> None:
        self._ask, self._known = ask, known

    async def sample(self, refused: Sequence[Refusals], until: float) -> Traffic:
        """All but its models. Jobs are read in a random order, until that time at most."""
        partitions, now = range(self._known.partitions), time.time()
        latest = await self._list_everywhere(requests.ListJobs(None, None, None, 1))
        ended_at = max((job.created_at for _, job in latest), default=0.0)
        if ended_at < now - refusals.KEPT_S + WINDOW_S:
            raise _too_little(0.0)
        lists = await all_of([self._list_back(partition, ended_at) for partition in partitions])
        # Seconds are enough to find a lull, and there may be a million jobs.
        by_second = sum((each.by_second for each in lists), Counter[int]())
        first = math.floor(ended_at)
        for second in sorted(by_second, reverse=True):
            if first - second <= _LULL_S and all(second >= each.whole_from for each in lists):
                first = second
        ids = [
            (draw, partition, job.id)
            for partition, each in enumerate(lists)
            for draw, job in each.sample
            if job.created_at >= first and all(draw < other.share for other in lists)
        ]
        if ended_at - first < LEAST_S:
            raise _too_little(ended_at - first)
        jobs, tried = await self._read_some(sorted(ids)[:SAMPLED_JOBS], until)
        listed = sum(count for second, count in by_second.items() if second >= first)
        by_tick = await self._count_refused(refused, first, ended_at)
        sampled_at, accepted = (now + time.time()) / 2, listed * len(jobs) / tried
        return Traffic(sampled_at, first, ended_at - first, accepted, jobs, by_tick, [])

    async def _list_back(self, partition: int, ended_at: float) -> "_Listed":
        listed, before = _Listed(math.ceil(ended_at - WINDOW_S)), (ended_at, "~")
        while True:
            query = requests.ListJobs(None, None, before, _PAGE, created_since=listed.whole_from)
            listed.add(page := await _paced(self._list(partition, query), _PAGE_S))
            if len(page) < _PAGE:
                return listed
            before = page[-1].created_at, page[-1].id
            if listed.by_second.total() >= _MOST_LISTED and ended_at - before[0] > LEAST_S + 3:
                listed.whole_from = math.floor(before[0]) + 1
                return listed

    async def _read_some(
        self, ids: list[tuple[float, int, str]], until: float
    ) -> tuple[list[JobTrace], int]:
        """The traces, and how many of the ids they stand for."""
        now = asyncio.get_running_loop().time
        until, jobs, tried = max(until, now() + _LEAST_READING_S), list[JobTrace](), 0
        parts = 0
        while tried < len(ids) and now() < until and parts < _MOST_PARTS:
            batch = ids[tried : tried + _READ_AT_ONCE * self._known.partitions]
            tried += len(batch)
            found = await _paced(self._read_whole([entry[1:] for entry in batch]), _READ_S)
            jobs += found
            parts += sum([len(step.parts) for job in found for step in job.steps])
        return jobs, max(tried, 1)

    async def _read_whole(self, ids: Sequence[tuple[int, str]]) -> list[JobTrace]:
        """A session is sampled by its first call."""
        found = [each for each in await self._read(ids) if not each.continues_a_session]
        sessions = await all_of(
            [self._read_session(e.trace, *e.session) for e in found if e.session]
        )
        return sessions + [each.trace for each in found if each.session is None]

    async def _read_session(self, first: JobTrace, session: str, deadline_s: float) -> JobTrace:
        query = requests.ListJobs(
            *(first.tenant, None, None, MAX_CALLS, session_tag(session)),
            created_since=first.created_at,
        )
        found = await self._read([(p, job.id) for p, job in await self._list_everywhere(query)])
        calls = [first]
        for call in sorted(found, key=lambda call: call.trace.created_at):
            if call.continues_a_session:
                calls.append(call.trace)
            elif call.trace.created_at > first.created_at:
                break  # Its id has been used again.
        return join_calls(calls, deadline_s)

    async def _read(self, ids: Sequence[tuple[int, str]]) -> list[Traced]:
        parts = await all_of(
            [
                self._ask(p, requests.ReadTraces([i for q, i in ids if q == p]), list[Traced])
                for p in {partition for partition, _ in ids}
            ]
        )
        return [each for part in parts for each in part]

    async def _count_refused(
        self, refused: Sequence[Refusals], began_at: float, ended_at: float
    ) -> list[float]:
        """By tick. A job counts once however often it was tried, and not if it got in at last."""
        ticks = range(int(began_at // refusals.TICK_S), int(ended_at // refusals.TICK_S) + 1)
        below, tries = min([each.below for each in refused], default=b""), Counter[bytes]()
        for each in refused:
            tries.update({k: n for k, (n, at) in each.keys.items() if k < below and at >= ticks[0]})
        keys, known = sorted(tries)[:_MOST_KEYS], self._known
        taken = await all_of(
            [
                self._ask(
                    partition_of(k, known.partitions), requests.IsTaken(k, known.newest), bool
                )
                for k in keys
            ]
        )
        jobs_a_try = taken.count(False) / sum(tries[key] for key in keys) if keys else 1.0
        return [jobs_a_try * sum(each.tries.get(tick, 0) for each in refused) for tick in ticks]

    async def _list_everywhere(self, query: requests.ListJobs) -> list[tuple[int, JobSummary]]:
        pages = await all_of([self._list(p, query) for p in range(self._known.partitions)])
        return [(partition, job) for partition, page in enumerate(pages) for job in page]

    def _list(self, partition: int, query: requests.ListJobs) -> Awaitable[list[JobSummary]]:
        query = msgspec.structs.replace(query, generation=self._known.newest)
        return self._ask(partition, query, list[JobSummary])


class _Listed:
    """One partition's jobs: a count of all, and those whose random draw is below `share`."""

    def __init__(self, whole_from: int) -> None:
        self.whole_from = whole_from
        self.by_second = Counter[int]()
        self.share = 1.0
        self.sample: list[tuple[float, JobSummary]] = []

    def add(self, jobs: Sequence[JobSummary]) -> None:
        self.by_second.update([math.floor(job.created_at) for job in jobs])
        self.sample += [(draw, job) for job in jobs if (draw := random.random()) < self.share]
        if len(self.sample) > 2 * SAMPLED_JOBS:
            self.share /= 2
            self.sample = [each for each in self.sample if each[0] < self.share]


async def _paced(work: Awaitable[_T], least_s: float) -> _T:
    began = time.monotonic()
    result = await work
    await asyncio.sleep(began + least_s - time.monotonic())
    return result


def _too_little(seconds: float) -> Problem:
    had = f"only {seconds:.0f} s" if seconds else "none"
    detail = f"A plan needs at least a minute of recent traffic, and there is {had}."
    return Problem(409, "conflict", detail)
