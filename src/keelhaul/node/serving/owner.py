"""What a shard's owner does for a client's request, whichever node the client called."""

import asyncio
from collections import OrderedDict
from collections.abc import Callable

from keelhaul.jobs.history import JobState, unpack_request
from keelhaul.jobs.ledger import acceptance
from keelhaul.jobs.problem import Problem, busy, not_found
from keelhaul.jobs.records import Deleted, Entry
from keelhaul.node.requests import Accept, Cancel, ConfirmCommit, Erase, Label, OwnerRequest
from keelhaul.node.running.cell import Cell
from keelhaul.node.serving.local_jobs import LocalJobs, Signals
from keelhaul.node.serving.strain import Strain
from keelhaul.replication.replica import Replica
from keelhaul.routing.interface import Refusal, Router, Task

# Between workers only. The first says that nothing was done; the second, that something may be.
NOT_OWNER = "not_owner"
DEPOSED = "deposed"

# Every node keeps the packed text of every unfinished job in memory.
_LIVE_BYTES_A_LANE = 1 << 30
# Its owner also keeps it unpacked, and repetitive text is thousands of times larger so.
_UNPACKED_BYTES_A_CELL = 1 << 30
_LABELS_REMEMBERED = 16_384


class Owner:
    def __init__(
        self,
        replica: Replica,
        cell: Cell,
        router: Router,
        jobs: LocalJobs,
        strain: Strain,
        disk_trouble: Callable[[], str],
        pump: Callable[[], None],
    ) -> None:
        self._replica = replica
        self._cell = cell
        self._router = router
        self._jobs = jobs
        self._strain = strain
        self._disk_trouble = disk_trouble
        self._pump = pump
        self._now = asyncio.get_running_loop().time
        self._locked: set[bytes] = set()
        self._unlocked = Signals()
        self._labels: OrderedDict[Label, None] = OrderedDict()

    async def serve(self, request: OwnerRequest) -> str | int | None:
        """`Accept` returns the id of the slot's job, and `ConfirmCommit` the commit index."""
        term = self._replica.shards[request.shard].term
        self._check(request.shard, term, NOT_OWNER)
        if isinstance(request, ConfirmCommit):
            commit = self._replica.shards[request.shard].commit
            await self._confirm(request.shard, term)
            return commit
        slot = request.record.slot if isinstance(request, Accept) else request.slot
        # One request at a time for a slot, so what it finds there stays true while it acts.
        while slot in self._locked:
            await self._unlocked.wait(slot)
        self._locked.add(slot)
        try:
            if isinstance(request, Accept):
                return await self._accept(request, term)
            await self._change(request, term)
            return None
        finally:
            self._locked.remove(slot)
            self._unlocked.wake(slot)

    async def _accept(self, request: Accept, term: int) -> str:
        shard, record = request.shard, request.record
        history = await self._find(shard, term, record.slot, on_disk=request.may_exist)
        if history is not None:
            return acceptance(history).job_id
        refusal = (
            self._no_room(shard)
            or self._strain.refusal(record.tenant)
            or self._cell.accept(self._now(), shard, record, unpack_request(record.body))
        )
        if refusal is not None:
            if request.may_exist:
                # "Busy" promises that no job has this key, which a deposed owner cannot know.
                await self._confirm(shard, term)
            raise busy(refusal.cause, refusal.retry_after_s, over_share=refusal.over_share)
        await self._settle(shard, term, DEPOSED)
        return record.job_id

    async def _change(self, request: Cancel | Erase | Label, term: int) -> None:
        shard, slot = request.shard, request.slot
        history = await self._find(shard, term, slot, on_disk=True)
        if history is None or acceptance(history).job_id != request.job_id:
            await self._confirm(shard, term)
            raise not_found()
        now = self._now()
        if isinstance(request, Label):
            self._learn(now, request, history)
            return
        if isinstance(request, Erase):
            self._replica.propose(now, shard, Deleted(slot))
        elif (run := self._cell.runs.get(slot)) is not None:
            self._cell.fail(now, run, "cancelled", "The job was cancelled.")
        await self._settle(shard, term, DEPOSED)

    def _learn(self, now: float, label: Label, history: list[Entry]) -> None:
        """Clients repeat requests, and a repeated label is no more evidence than the first."""
        if label in self._labels:
            return
        self._labels[label] = None
        if len(self._labels) > _LABELS_REMEMBERED:
            self._labels.popitem(last=False)
        job = JobState.from_history(history)
        self._router.feedback(now, Task(label.job_id, job.request, now, job.results), label.correct)

    async def _find(
        self, shard: int, term: int, slot: bytes, *, on_disk: bool
    ) -> list[Entry] | None:
        if (run := self._cell.runs.get(slot)) is not None and not run.accepted:
            # An earlier request proposed this job, and gave up waiting for it.
            await self._settle(shard, term, NOT_OWNER)
        history = await self._jobs.find(shard, slot, on_disk=on_disk)
        self._check(shard, term, NOT_OWNER)
        return history

    def _no_room(self, shard: int) -> Refusal | None:
        replica = self._replica
        if trouble := self._disk_trouble():
            return Refusal(trouble, 10.0)
        live_bytes = replica.shards[shard].ledger.live_bytes + replica.shards[shard].log.size
        if (
            replica.congested
            or live_bytes > _LIVE_BYTES_A_LANE / len(replica.shards)
            or self._cell.request_bytes > _UNPACKED_BYTES_A_CELL
        ):
            return Refusal("Too much text is already in flight.", 2.0)
        return None

    async def _settle(self, number: int, term: int, code: str) -> None:
        """Wait until all that was proposed so far is committed."""
        shard = self._replica.shards[number]
        index = shard.log.last_index
        self._pump()
        while shard.commit < index:
            self._check(number, term, code)
            await self._jobs.progressed.wait(number)
        # Under a later term, other entries may have taken those places.
        if shard.term != term:
            raise Problem(503, code, "The shard has moved.")

    async def _confirm(self, number: int, term: int) -> None:
        self._check(number, term, NOT_OWNER)
        ownership = self._replica.elections.owned[number]
        stamp = self._replica.ask_confirmation()
        self._pump()
        while ownership.confirmed_stamp <= stamp:
            self._check(number, term, NOT_OWNER)
            await self._jobs.progressed.wait(number)

    def _check(self, shard: int, term: int, code: str) -> None:
        if self._replica.shards[shard].term != term or not self._replica.serves(shard):
            raise Problem(503, code, "The shard has moved.")
