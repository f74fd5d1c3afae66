"""One partition's part of the feed of ended jobs, and of a report."""

import asyncio

import msgspec

from keelhaul.consensus.shard import Shard
from keelhaul.consensus.status import ReplicaStatus
from keelhaul.eventloop.request_context import in_time
from keelhaul.eventloop.room import Room
from keelhaul.gateway.naming import verdict_key_hash
from keelhaul.gateway.serving.ended_jobs import EndedJobs
from keelhaul.gateway.serving.local_jobs import LocalJobs
from keelhaul.gateway.serving.read_barrier import ReadBarrier
from keelhaul.gateway.summing import add_up
from keelhaul.jobs import aggregates
from keelhaul.jobs.history import JobState, history_of, unpacked_bytes
from keelhaul.jobs.ledger import Ledger
from keelhaul.jobs.problem import Problem, unavailable
from keelhaul.jobs.row import Row
from keelhaul.jobs.view import Rendered
from keelhaul.peers.requests import ArchiveRows, ArchiveSums, ReadFeed, SumUp

# Of jobs as they are shown. A page holds at least one job, however large.
PAGE_BYTES = 8 << 20
# The loop turns after this much has been unpacked or shown, which takes a few milliseconds.
_BYTES_A_TURN = 256 << 10
# A request is unpacked whole, though little of it is shown. This much can take a second.
_MOST_WORK_BYTES = 32 << 20
_PAGES_AT_ONCE = 2
# About how much larger a job is when shown than when stored.
_EXPANSION = 4
_ORDER = ("tenant", "workflow", "trial")
# Each verdict in a bucket takes a request. A page ends before the first that is unread by then.
_VERDICTS_S = 1.0
_UNREAD = unavailable("The job's feedback could not be read in time.")


class FeedPart(msgspec.Struct, array_like=True):
    jobs: list[Rendered]
    # By shard: the index through which the reader has now had every job.
    positions: list[int]
    is_at_end: bool
    size: int = 0
    terms: list[int] = []


class Results:
    def __init__(
        self,
        replica: ReplicaStatus,
        jobs: LocalJobs,
        archived: EndedJobs,
        read_barrier: ReadBarrier,
    ) -> None:
        self._replica = replica
        self._jobs = jobs
        self._archived = archived
        self._read_barrier = read_barrier
        self._pages = Room(_PAGES_AT_ONCE * PAGE_BYTES)
        # The archive sums one report at a time anyway, and a large one takes much memory.
        self._reports = Room(1)
        self._now = asyncio.get_running_loop().time

    async def feed(self, read: ReadFeed) -> FeedPart:
        """Every replica has the same rows at the same indexes, so a position holds at any node.

        With a limit of 0 it only passes over rows that hold no job for the reader.
        """
        shards = self._replica.shards
        part = FeedPart([], list(read.positions or [0] * len(shards)), is_at_end=True)
        if len(part.positions) != len(shards):
            raise Problem(400, "invalid_request", "`cursor` is not one of this cluster's.")
        async with in_time():
            await self._read_barrier.catch_up_all()
            part.terms = list(map(_term, shards))
            for shard, then, now in zip(shards, read.terms, part.terms, strict=False):
                # A cluster that went on from an old disk has used the lost entries' indexes again.
                if then != now:
                    position = part.positions[shard.number]
                    part.positions[shard.number] = min(position, shard.lineage.shared_through(then))
            # Starting with the one that is furthest behind, so that none is starved.
            for shard in sorted(shards, key=lambda s: part.positions[s.number] - s.commit):
                end = shard.commit
                if part.positions[shard.number] < end:
                    await self._read_on(shard, read, part)
                    # The position may be in a term that began meanwhile.
                    part.terms[shard.number] = _term(shard)
                part.is_at_end &= part.positions[shard.number] >= end
        return part

    async def sums(self, query: SumUp) -> dict[str, aggregates.Sums]:
        totals: dict[str, aggregates.Sums] = {}
        async with in_time():
            await self._read_barrier.catch_up_all()
            async with self._reports.holding(query.tenant, 1):
                for shard in self._replica.shards:
                    await self._add_sums(shard, query, totals)
        return totals

    async def _add_sums(
        self, shard: Shard, query: SumUp, totals: dict[str, aggregates.Sums]
    ) -> None:
        since_s = shard.clock(self._now()) - query.since_s
        first = int(max(since_s, shard.ledger.expired_through_s, 0) // aggregates.TICK_S)
        until_s = max(shard.clock(self._now()) - query.until_s, -1.0)
        last = int(min(until_s / aggregates.TICK_S, aggregates.LAST_TICK) // 1)
        # Taken first, since the ledger may let go of these while the archive is read.
        recent = shard.ledger.rows_since(0)
        wanted = ArchiveSums(shard.number, first, query.by, query.tenant, last)
        stored = await self._archived.sums(wanted)
        await add_up(totals, stored.by_name.items())
        groups = aggregates.aggregate(row for row in recent if row.index > stored.through)
        await add_up(
            totals,
            (
                (names[_ORDER.index(query.by)], sums)
                for (tick, *names), sums in groups.items()
                if first <= tick <= last and query.tenant in (None, names[0])
            ),
        )

    async def _read_on(self, shard: Shard, read: ReadFeed, part: FeedPart) -> None:
        """Readers that have jobs to fetch take turns, so that some finish and memory is bounded."""
        after, ledger, size = part.positions[shard.number], shard.ledger, PAGE_BYTES
        if after >= ledger.rows_after:
            rows = _jobs_among(ledger.rows_since(after), read, ledger, ledger.newest_row)
            if not rows:
                part.positions[shard.number] = shard.commit
                return
            size = min(size, _EXPANSION * sum([len(row.records) for row in rows[: read.limit]]))
            del rows
        if not _is_full(part, read):
            async with self._pages.holding(read.tenant, size):
                await self._add_jobs(shard, read, part)

    async def _add_jobs(self, shard: Shard, read: ReadFeed, part: FeedPart) -> None:
        after, ledger = part.positions[shard.number], shard.ledger
        newest, through, room = ledger.newest_row, shard.commit, read.limit - len(part.jobs)
        if after < ledger.rows_after:
            # Deletions are looked for as of now, since the archive may be read before it has them.
            newest = newest.copy()
            wanted = ArchiveRows(shard.number, after, room, read.tenant)
            rows, through = await self._archived.rows(wanted)
        else:
            rows = ledger.rows_since(after)
        rows = _jobs_among(rows, read, ledger, newest)
        verdicts = await self._verdicts(shard, rows[:room])
        work, turn_at = 0, _BYTES_A_TURN
        for count, row in enumerate(rows):
            if _is_full(part, read) or count == room or work > _MOST_WORK_BYTES:
                return
            verdict = verdicts.get(row.job_id)
            if verdict is _UNREAD:
                return
            if work > turn_at:
                turn_at = work + _BYTES_A_TURN
                await asyncio.sleep(0)
            if (found := await self._render(shard, row, verdict)) is not None:
                rendered, unpacked = found
                work += max(unpacked, len(rendered.json))
                if read.most_bytes and part.size + len(rendered.json) > read.most_bytes:
                    return
                part.jobs.append(rendered)
                part.size += len(rendered.json)
            part.positions[shard.number] = row.index
        part.positions[shard.number] = max(through, after)

    async def _verdicts(self, shard: Shard, rows: list[Row]) -> dict[str, bool | Problem | None]:
        """By job id. Most jobs have none, and the archive's filter shows that without a read."""
        number, in_memory = shard.number, shard.ledger.newest_row
        rows = [
            row
            for row in rows
            if (key_hash := verdict_key_hash(row.key_hash, row.job_id)) in in_memory
            or self._archived.may_hold(number, key_hash)
        ]
        if not rows:
            return {}
        reads = {row.job_id: asyncio.create_task(self._verdict(number, row)) for row in rows}
        try:
            await asyncio.wait(reads.values(), timeout=_VERDICTS_S)
            # Without this one, the reader might get no further.
            await reads[rows[0].job_id]
            return {job: read.result() if read.done() else _UNREAD for job, read in reads.items()}
        finally:
            for read in reads.values():
                read.cancel()

    async def _verdict(self, shard: int, row: Row) -> bool | Problem | None:
        try:
            return await self._jobs.correct(shard, row)
        except Problem as problem:
            return problem

    async def _render(
        self, shard: Shard, row: Row, verdict: bool | Problem | None
    ) -> tuple[Rendered, int] | None:
        """The job, and how much was unpacked for it.

        None if it has gone meanwhile, since its verdict may have gone first.
        """
        if isinstance(verdict, Problem):
            if verdict.code == "not_found":
                return None
            raise verdict
        if row.ended_s <= shard.ledger.expired_through_s:
            return None
        # Looking a lost job up asks the other nodes for it.
        again = await self._jobs.row(shard.number, row.key_hash) if row.is_lost else None
        history = history_of(again if again and again.index == row.index else row)
        job = JobState.from_history(history)
        job.correct = verdict
        return job.render(), sum([unpacked_bytes(entry.record) for entry in history])


def _term(shard: Shard) -> int:
    return shard.log.at(shard.commit).term


def _jobs_among(
    rows: list[Row], read: ReadFeed, ledger: Ledger, newest: dict[bytes, Row]
) -> list[Row]:
    return [
        row
        for row in rows
        if row.is_job
        and read.tenant in (None, row.tenant)
        and row.ended_s > ledger.expired_through_s
        and newest.get(row.key_hash, row).index <= row.index
    ]


def _is_full(part: FeedPart, read: ReadFeed) -> bool:
    return len(part.jobs) >= read.limit or part.size >= PAGE_BYTES
