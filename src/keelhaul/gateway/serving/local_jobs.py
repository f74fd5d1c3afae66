"""Finding jobs in this worker's own replica, and waiting for it to change."""

import asyncio
import copy
import math
from collections.abc import Callable, Hashable
from contextlib import AbstractAsyncContextManager
from functools import partial
from weakref import WeakValueDictionary

from msgspec.structs import replace

from keelhaul.consensus.outbox import Applied, Event, Lost, Replaced
from keelhaul.consensus.status import ReplicaStatus
from keelhaul.eventloop.cpu_queue import CpuQueue
from keelhaul.eventloop.room import Room
from keelhaul.gateway.naming import Named, deletion_name, shard_of, verdict_key_hash
from keelhaul.gateway.serving.ended_jobs import EndedJobs
from keelhaul.gateway.serving.read_barrier import all_of
from keelhaul.gateway.unpacking import Unpacking
from keelhaul.jobs.facts import place_of
from keelhaul.jobs.history import JobState, history_of
from keelhaul.jobs.ledger import History, acceptance, is_waiting
from keelhaul.jobs.packing import expanded_bytes, join_request, unpack_frames
from keelhaul.jobs.problem import Problem, input_lost, not_found, unreadable
from keelhaul.jobs.records import (
    Accepted,
    Entry,
    Place,
    Verdict,
    ends_job,
)
from keelhaul.jobs.row import Row
from keelhaul.jobs.sessions import is_session_tag
from keelhaul.jobs.shared_text import (
    key_hash_of,
    owner_of,
    part_of_lost_job,
    path_to,
    place_of_part,
)
from keelhaul.jobs.spans import Timing, Unsettled
from keelhaul.jobs.timing import timing
from keelhaul.peers.requests import Read

# Of ended jobs that have been loaded for readers, as they are stored.
_LOADED_BYTES = 32 << 20
# What a job counts for while it is timed, whatever its size.
_TIMED_BYTES = 2 << 20
# They may wait long for their tenant's turn, so they must leave most of the room to others.
_LOADED_TO_TIME_FOR_A_TENANT = 4
# Each of a crowd of readers may hold this much while it waits for its turn to unpack it.
_MOST_PASSED_ON_BYTES = 16 << 10
_PASSING_ON_S = 0.000_05

# An unfinished job's entries, or an ended job's row.
StoredJob = list[Entry] | Row


def heading(job: StoredJob) -> Row | Accepted:
    """Either has the job's id, its tenant and when it was created."""
    return job if isinstance(job, Row) else acceptance(job)


def name_of(job: StoredJob) -> Named:
    if isinstance(job, Row) and not any(map(is_session_tag, job.tags)):
        return Named(job.job_id, job.created_at)
    return Named.of(acceptance(history_of(job) if isinstance(job, Row) else job))


def is_asked_for(job: StoredJob, read: Read) -> bool:
    if heading(job).job_id != read.job_id or read.tenant not in (None, heading(job).tenant):
        return False
    if not read.accepted_by_s:
        return True
    bound_s = read.accepted_by_s[shard_of(read.key_hash, len(read.accepted_by_s))]
    if isinstance(job, Row):
        return job.ended_s <= bound_s or history_of(job)[0].time_s <= bound_s
    return job[0].time_s <= bound_s


class Waiters:
    """Wakes whoever waits on a key. A waiter must look again, since nothing says why it woke."""

    def __init__(self) -> None:
        self.waiting: dict[Hashable, dict[Callable[[], None], None]] = {}

    def add(self, key: Hashable, wake: Callable[[], None]) -> None:
        self.waiting.setdefault(key, {})[wake] = None

    def discard(self, key: Hashable, wake: Callable[[], None]) -> None:
        if (waiters := self.waiting.get(key)) is not None:
            waiters.pop(wake, None)
            if not waiters:
                del self.waiting[key]

    async def wait(self, key: Hashable, timeout_s: float | None = None) -> None:
        loop = asyncio.get_running_loop()
        woken: asyncio.Future[None] = loop.create_future()
        self.add(key, wake := partial(_wake, woken))
        timer = None if timeout_s is None else loop.call_later(timeout_s, wake)
        try:
            await woken
        finally:
            if timer is not None:
                timer.cancel()
            self.discard(key, wake)

    def wake(self, key: Hashable) -> None:
        for wake in self.waiting.pop(key, ()):
            wake()

    def wake_all(self) -> None:
        for key in list(self.waiting):
            self.wake(key)


def _wake(woken: asyncio.Future[None]) -> None:
    if not woken.done():
        woken.set_result(None)


class LocalJobs:
    def __init__(
        self, replica: ReplicaStatus, archived: EndedJobs, cpu: CpuQueue | None = None
    ) -> None:
        # By key hash.
        self.changed = Waiters()
        # Also when a job begins to wait for its client.
        self.ended = Waiters()
        # By shard: its commit index rose, or this node stopped leading it.
        self.progressed = Waiters()
        self._replica = replica
        self._archived = archived
        self._loaded = Room(_LOADED_BYTES)
        self._tenants_rooms = WeakValueDictionary[tuple[str | None, int], Room]()
        self._cpu = cpu or CpuQueue()
        self._unpacking = Unpacking(self._cpu)

    def handle(self, event: Event) -> None:
        if isinstance(event, Applied):
            self._unpacking.forget_ended(event.entries)
            if self.changed.waiting or self.ended.waiting:
                self._wake_jobs(event.shard, event.entries)
        elif isinstance(event, Replaced):
            self._unpacking.forget_all()
            self.wake_jobs()
        elif not isinstance(event, Lost):
            return
        if self.progressed.waiting:
            self.progressed.wake(event.shard)

    def wake_jobs(self) -> None:
        self.changed.wake_all()
        self.ended.wake_all()

    def live(self, shard: int, key_hash: bytes) -> History | None:
        return self._replica.shards[shard].ledger.live.get(key_hash)

    def is_surely_unused(self, shard: int, key_hash: bytes) -> bool:
        """Whether memory alone shows that the key hash has neither a job nor a deletion."""
        ledger = self._replica.shards[shard].ledger
        if key_hash in ledger.live or key_hash in ledger.newest_row:
            return False
        return not self._archived.may_hold(shard, key_hash)

    def recent_records(self, shard: int, read: Read) -> bytes:
        """Those of a small completed job, if memory has them and there is no more to show."""
        ledger = self._replica.shards[shard].ledger
        row = ledger.newest_row.get(read.key_hash)
        if (
            row is None
            or row.failed
            or row.is_lost
            or not is_asked_for(row, read)
            or row.ended_s <= ledger.expired_through_s
            or len(row.records) > _MOST_PASSED_ON_BYTES
            or (read.with_request and place_of(row) is not None)
            or verdict_key_hash(row.key_hash, row.job_id) in ledger.newest_row
            or not self._cpu.slip_in(_PASSING_ON_S)
        ):
            return b""
        return row.records

    async def find(self, shard: int, read: Read) -> StoredJob | None:
        """The job, as this replica had it at some moment during the call.

        A row may be megabytes, so let go of it before waiting for anything else.
        """
        found = await self.job_or_deletion(shard, read.key_hash)
        return None if isinstance(found, int) or not is_asked_for(found, read) else found

    async def job_or_deletion(
        self, shard: int, key_hash: bytes, *, is_drawn: bool = False
    ) -> StoredJob | int:
        """The key hash's job, or else the name of its last deletion, which is 0 for none.

        A claim counts as a deletion here. `submission` decides which requests may follow one.
        `is_drawn` says that the key hash was drawn at random for one request.
        """
        if (history := self.live(shard, key_hash)) is not None:
            return history
        # Rows that no peer can search count as one deletion. A request learns its name only while
        # none of its tries is in doubt, so a try that gives the name can have no job among them.
        gap_end = self._archived.stranded_through(shard) if is_drawn else 0
        try:
            row = await self.row(shard, key_hash, after=gap_end)
        except Problem:
            # The last peer that had them all may have gone, unless it is this node that is cut off.
            may_skip = is_drawn and not gap_end and self._replica.has_majority
            if may_skip and self._archived.stranded_through(shard):
                return await self.job_or_deletion(shard, key_hash, is_drawn=True)
            raise
        if gap_end and (row is None or row.index <= gap_end):
            return deletion_name(Row(gap_end, key_hash, math.inf))
        if row is None:
            return 0
        return row if row.records else deletion_name(row)

    async def row(
        self, shard: int, key_hash: bytes, *, on_disk: bool = True, after: int = 0
    ) -> Row | None:
        """The key hash's newest row, unless it has expired. None up to index `after` is wanted."""
        row = await self._newest_row(shard, key_hash, on_disk=on_disk, after=after)
        ledger = self._replica.shards[shard].ledger
        return None if row is None or row.ended_s <= ledger.expired_through_s else row

    async def part(self, shard: int, place: Place) -> Row | None:
        """It may be older than any job that is kept."""
        row = await self._newest_row(shard, key_hash_of(place), on_disk=True, after=0)
        return None if row is None or row.is_deletion else row

    async def place_of_lost(self, shard: int, job: Row) -> Place | None:
        """That of the text of a job whose own row no node can read, if it shared any."""
        if key_hash := part_of_lost_job(job):
            row = await self._newest_row(shard, key_hash, on_disk=True, after=0)
            if row is not None and row.is_part and owner_of(row) == job.job_id:
                return place_of_part(row)
        return None

    async def with_input(self, shard: int, job: Accepted) -> Accepted | None:
        """With its whole request. None if a part is gone, as after the job's deletion."""
        if job.place is None:
            return job
        frames = []
        for row in await all_of([self.part(shard, place) for place in path_to(job.place)]):
            if row is None:
                return None
            if row.is_lost:
                raise input_lost(job.job_id)
            frames += unpack_frames(row.records)
        return replace(job, body=join_request(job.body, frames), place=None)

    async def load(self, shard: int, read: Read) -> JobState | None:
        """As `find`, but unpacked. A crowd of readers takes turns, and holds nothing meanwhile."""
        state = await self._load_own_records(shard, read)
        while state is not None and read.with_request and state.accepted.place is not None:
            job = state.accepted
            async with self._loaded.holding(job.tenant, expanded_bytes(job.body)):
                whole = await self.with_input(shard, job)
            if whole is not None:
                # Other readers may share the state.
                state = copy.copy(state)
                state.accepted = whole
            elif (state := await self._load_own_records(shard, read)) and state.accepted.place:
                # It has been neither deleted nor unshared meanwhile.
                raise input_lost(job.job_id)
        return state

    async def _newest_row(
        self, shard: int, key_hash: bytes, *, on_disk: bool, after: int
    ) -> Row | None:
        ledger = self._replica.shards[shard].ledger
        row = ledger.newest_row.get(key_hash)
        if row is None and on_disk and ledger.rows_after:
            return await self._archived.find(shard, key_hash, after)
        return row

    async def _load_own_records(self, shard: int, read: Read) -> JobState | None:
        if (job := await self.find(shard, read)) is None:
            return None
        if not isinstance(job, Row):
            # If it has ended meanwhile, any feedback is too new to be due.
            return await self._unpacking.unpack(job, read.from_step)
        tenant, size = job.tenant, len(job.records)
        if not self._loaded.is_free(size):
            job = None
        async with self._loaded.holding(tenant, size):
            if not isinstance(job := job or await self.find(shard, read), Row):
                return None
            try:
                correct = await self.correct(shard, job)
            except Problem as problem:
                if problem.code == "not_found":
                    return None
                raise
            state = await self._unpacking.unpack(history_of(job))
            state.correct = correct
            return state

    async def timing(self, shard: int, read: Read, unsettled: Unsettled | None) -> Timing | None:
        async with (
            self._one_of(_LOADED_TO_TIME_FOR_A_TENANT, read.tenant),
            self._loaded.holding(read.tenant, _TIMED_BYTES),
        ):
            if (job := await self.find(shard, read)) is None:
                return None
            history = history_of(job) if isinstance(job, Row) else job
            # A crowd may have come this far before its cost showed, so each pays before the next.
            async with self._one_of(1, read.tenant):
                await self._cpu.take_turn((read.tenant, "reads"))
                return timing(history, await self._unpacking.unpack(history), unsettled)

    async def verdict(self, shard: int, job: Row) -> Row | None:
        # A verdict comes after its job, so it leaves memory no sooner.
        in_memory = self._replica.shards[shard].ledger.newest_row.get(job.key_hash)
        on_disk = in_memory is None or in_memory.job_id != job.job_id
        key_hash = verdict_key_hash(job.key_hash, job.job_id)
        return await self.row(shard, key_hash, on_disk=on_disk, after=job.index)

    async def correct(self, shard: int, job: Row) -> bool | None:
        """An ended job's first feedback. Raises `not_found` if that has just gone with its job."""
        row = await self.verdict(shard, job)
        if row is not None and row.is_lost:
            raise unreadable(job.job_id)
        if row is not None and isinstance(row.facts, Verdict):
            return row.facts.correct
        if row is not None or job.ended_s <= self._replica.shards[shard].ledger.expired_through_s:
            raise not_found()
        return None

    def _one_of(self, places: int, tenant: str | None) -> AbstractAsyncContextManager[None]:
        """Holds one of that many places, which are the tenant's own."""
        return self._tenants_rooms.setdefault((tenant, places), Room(places)).holding(tenant, 1)

    def _wake_jobs(self, shard: int, entries: list[Entry]) -> None:
        changed, ended = self.changed.waiting, self.ended.waiting
        for entry in entries:
            key_hash = getattr(record := entry.record, "key_hash", None)
            if key_hash in changed:
                self.changed.wake(key_hash)
            if key_hash in ended:
                assert record is not None and key_hash is not None
                live = self.live(shard, key_hash)
                if ends_job(record) or (live and live.may_grow and is_waiting(live)):
                    self.ended.wake(key_hash)
