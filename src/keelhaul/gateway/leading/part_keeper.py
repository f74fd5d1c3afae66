"""What a leader does about shared text that takes reading the archive.

It deletes the parts that no job needs, reads the text of jobs that it took over and must hand out,
and commits whole the text of a job that has run for so long that it would hold back expiry.
"""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Awaitable, Callable, Hashable
from functools import partial
from itertools import islice

from keelhaul.consensus.replica import Replica
from keelhaul.consensus.shard import Shard
from keelhaul.gateway.naming import key_hash_of_id
from keelhaul.gateway.serving.local_jobs import LocalJobs, heading
from keelhaul.jobs.facts import place_of
from keelhaul.jobs.ledger import acceptance
from keelhaul.jobs.problem import Problem, not_leader
from keelhaul.jobs.records import Accepted, Checked, Deleted, Part, Place, Record, Unshared
from keelhaul.jobs.row import Row
from keelhaul.jobs.shared_text import (
    MOST_CHILDREN,
    child_of,
    owner_of,
    path_to,
)
from keelhaul.leader.job import LiveJob
from keelhaul.leader.leader import Leader

_log = logging.getLogger(__name__)
_TREES_AT_ONCE, _PLACES_A_TICK = 256, 16_384
_JOBS_AT_ONCE = 16
_RETRY_S = 1.0
_INPUT_LOST = "internal_error", "The job's input was lost with the disks that held it."


class _Tasks:
    """A bounded number, with one at a time for each key. A key whose task failed rests."""

    def __init__(self, most: int, on_end: Callable[[], None]) -> None:
        self._most, self._on_end, self._loop = most, on_end, asyncio.get_running_loop()
        self._running: dict[Hashable, asyncio.Task[None]] = {}
        self._resting: set[Hashable] = set()

    @property
    def is_full(self) -> bool:
        return len(self._running) >= self._most

    def start(self, key: Hashable, work: Callable[[], Awaitable[None]]) -> None:
        if not (self.is_full or key in self._running or key in self._resting):
            self._running[key] = self._loop.create_task(self._run(key, work))

    def close(self) -> None:
        self._most = 0
        for task in self._running.values():
            task.cancel()

    async def _run(self, key: Hashable, work: Callable[[], Awaitable[None]]) -> None:
        try:
            await work()
        except Exception as error:
            if not isinstance(error, Problem):
                _log.error("reading shared text raised an error", exc_info=error)
            self._resting.add(key)
            self._loop.call_later(_RETRY_S, self._resting.discard, key)
        del self._running[key]
        self._on_end()


class PartKeeper:
    def __init__(
        self, replica: Replica, leader: Leader, jobs: LocalJobs, pump: Callable[[], None]
    ) -> None:
        self._replica, self._leader, self._jobs, self._pump = replica, leader, jobs, pump
        self._now = asyncio.get_running_loop().time
        self._checks = _Tasks(_TREES_AT_ONCE, pump)
        self._reads = _Tasks(_JOBS_AT_ONCE, self._start_reads)
        self._unsharing = _Tasks(_JOBS_AT_ONCE, pump)

    def tick(self) -> None:
        self._start_reads()
        for shard in self._replica.shards:
            if self._replica.serves(shard.number):
                self._start_checks(shard)
                self._start_unsharing(shard)

    def close(self) -> None:
        for tasks in self._checks, self._reads, self._unsharing:
            tasks.close()

    def _start_reads(self) -> None:
        for job in self._leader.lacking_input:
            if self._reads.is_full:
                return
            self._reads.start(job, partial(self._read_input, job))

    async def _read_input(self, job: LiveJob) -> None:
        if (history := self._jobs.live(job.shard, job.record.key_hash)) is None:
            raise not_leader()
        whole = await self._jobs.with_input(job.shard, stored := acceptance(history))
        if whole is not None:
            self._leader.give_input(job, whole.body)
        else:
            # If it has been unshared meanwhile, the next try finds it whole.
            if acceptance(self._jobs.live(job.shard, stored.key_hash) or history) is stored:
                self._leader.fail(self._now(), job, *_INPUT_LOST)
            raise not_leader()
        self._pump()

    def _start_unsharing(self, shard: Shard) -> None:
        too_old_s = shard.clock(self._now()) - 2 * self._leader.known_parts[shard.number].span_s
        if shard.ledger.shared_text.live_from_s >= too_old_s:
            return
        for job in map(acceptance, shard.ledger.live.values()):
            if job.place is not None and job.place.began_s < too_old_s:
                self._unsharing.start(job.job_id, partial(self._unshare, shard, shard.term, job))

    async def _unshare(self, shard: Shard, term: int, job: Accepted) -> None:
        whole = await self._jobs.with_input(shard.number, job)
        if whole is None or len(whole.body) > self._leader.room_bytes:
            raise not_leader()
        await self._commit(shard, term, Unshared(job.key_hash, job.nonce, whole.body))

    def _start_checks(self, shard: Shard) -> None:
        if not (due := shard.ledger.shared_text.to_check) or self._checks.is_full:
            return
        # A part is committed just before its job.
        awaited = {job.place for job in _proposed(shard) if isinstance(job, Accepted)}
        by_tree = defaultdict[bytes, list[Place]](list)
        for place in islice(due, _PLACES_A_TICK):
            if place not in awaited:
                by_tree[place.tree].append(place)
        for tree, places in by_tree.items():
            self._checks.start(tree, partial(self._check, shard, shard.term, places))

    async def _check(self, shard: Shard, term: int, places: list[Place]) -> None:
        """Deletes needless parts from these toward the root. A later leader can go on with it."""
        gone = set[Place]()
        for last in sorted(places, key=lambda place: -len(place.path)):
            for place in reversed(path_to(last)):
                if place in gone:
                    break
                if (row := await self._jobs.part(shard.number, place)) is not None:
                    if await self._is_needed(shard, place, row, gone):
                        break
                    self._propose(shard, term, Deleted(row.key_hash, row.index, row.as_counted()))
                gone.add(place)
        await self._commit(shard, term, Checked(tuple(places)))

    async def _is_needed(self, shard: Shard, place: Place, row: Row, gone: set[Place]) -> bool:
        """If it is not, it never will be again."""
        if await self._is_held(shard, place, owner_of(row)):
            return True
        self._leader.known_parts[shard.number].forget(place)
        children = [child_of(place, number) for number in range(MOST_CHILDREN)]
        children = [child for child in children if child not in gone]
        if any(isinstance(each, Part) and each.place in children for each in _proposed(shard)):
            return True
        for child in children:
            if await self._jobs.part(shard.number, child) is not None:
                return True
        return False

    async def _is_held(self, shard: Shard, place: Place, job_id: str) -> bool:
        job = await self._jobs.job_or_deletion(shard.number, key_hash_of_id(job_id) or b"")
        if isinstance(job, int) or heading(job).job_id != job_id:
            return False
        if not isinstance(job, Row):
            return acceptance(job).place == place
        return job.is_lost or place_of(job) == place

    def _propose(self, shard: Shard, term: int, record: Record) -> None:
        self._require_lead(shard, term)
        self._replica.propose(self._now(), shard.number, record)

    async def _commit(self, shard: Shard, term: int, record: Record) -> None:
        self._propose(shard, term, record)
        index = shard.log.last_index
        self._pump()
        while shard.commit < index:
            self._require_lead(shard, term)
            await self._jobs.progressed.wait(shard.number)

    def _require_lead(self, shard: Shard, term: int) -> None:
        if shard.term != term or not self._replica.serves(shard.number):
            raise not_leader()


def _proposed(shard: Shard) -> list[Record | None]:
    return [entry.record for entry in shard.log.after(shard.commit)]
