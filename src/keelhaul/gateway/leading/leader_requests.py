"""What a shard's leader does for a client's request, whichever node the client called."""

import asyncio
import math
from collections import OrderedDict, defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, field
from typing import Literal, NoReturn

import msgspec
from msgspec.structs import replace

from keelhaul.admission.controller import Controller, Demand, Storage, bookkeeping_refusal
from keelhaul.consensus.limits import TICK_S
from keelhaul.consensus.replica import Replica
from keelhaul.eventloop.soon import once_a_turn
from keelhaul.gateway.leading.creation_clock import CreationClock
from keelhaul.gateway.naming import Named, shard_of, verdict_key_hash
from keelhaul.gateway.serving.local_jobs import LocalJobs, StoredJob, Waiters, heading, name_of
from keelhaul.gateway.serving.read_barrier import ReadBarrier
from keelhaul.jobs import growth_order
from keelhaul.jobs.facts import place_of
from keelhaul.jobs.history import history_of, unpacked_bytes
from keelhaul.jobs.ledger import History, acceptance, appends, open_steps
from keelhaul.jobs.packing import same_steps
from keelhaul.jobs.problem import (
    DEPOSED,
    LACKS_TURNS,
    NOT_LEADER,
    Code,
    Problem,
    busy,
    conflict,
    key_ended,
    not_ended,
    not_found,
    not_leader,
    outgrown,
    unreadable,
)
from keelhaul.jobs.records import (
    Accepted,
    Addition,
    Answered,
    Appended,
    Claimed,
    Deleted,
    Entry,
    Facts,
    Labelled,
    Place,
    Verdict,
)
from keelhaul.jobs.request import BOOKKEEPING_TAG
from keelhaul.jobs.row import Row
from keelhaul.jobs.sizes import MAX_OBJECT_BYTES, too_many_values
from keelhaul.jobs.spans import Unsettled
from keelhaul.leader.job import ACCEPTED, OFFERED, JobStage, LiveJob
from keelhaul.leader.leader import Leader
from keelhaul.peers.requests import (
    Accept,
    AddSteps,
    Attend,
    Cancel,
    Erase,
    Label,
    LeaderRequest,
    LetGo,
    ReadUnsettled,
    Subscribe,
    Teach,
)
from keelhaul.routing.interface import Refusal

_MOVED = "The shard has moved."

# An executor that is paused never answers.
_INQUIRY_S = 1.0
_LABELS_REMEMBERED = 16_384
# A job with all that was appended to it is read, sent and stored as one piece.
MAX_JOB_BYTES = 32 << 20
_CLIENTS_CHANGES = Appended, Answered, Labelled, Deleted
# By whether the job is open, and whether it continues a session.
_NEW_JOBS = [[Demand(is_open, None, begun) for begun in (False, True)] for is_open in (False, True)]


@dataclass(slots=True)
class _Line:
    """The requests for one key hash."""

    lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    length: int = 0
    arrivals: int = 0
    # An executor's last refusal, and how many had arrived by then.
    refusal: Refusal | None = None
    refused: int = 0


class _Offer(msgspec.Struct):
    """A new job that the leader has yet to decide on."""

    job: LiveJob
    is_keyed: bool
    term: int
    # The replica's stamp from before the key was found to be unused.
    began: float
    answer: asyncio.Future[Named]


class LeaderRequests:
    def __init__(
        self,
        replica: Replica,
        leader: Leader,
        jobs: LocalJobs,
        read_barrier: ReadBarrier,
        admission: Controller,
        disk_trouble: Callable[[], str],
        pump: Callable[[], None],
        quota_refusal: Callable[[str], Problem | None],
    ) -> None:
        self.clock = CreationClock()
        self._replica = replica
        self._leader = leader
        self._jobs = jobs
        self._read_barrier = read_barrier
        self._admission = admission
        self._disk_trouble = disk_trouble
        self._quota_refusal = quota_refusal
        self._pump, self._pump_soon = pump, once_a_turn(pump)
        self._loop = asyncio.get_running_loop()
        self._now = self._loop.time
        self._offers: dict[bytes, _Offer] = {}
        self._refusing: set[asyncio.Task[None]] = set()
        # What `disk_trouble` has said since the last review, if it was asked.
        self._trouble: str | None = None
        self._lines = defaultdict[bytes, _Line](_Line)
        self._decided = Waiters()
        self._labels: OrderedDict[Label, None] = OrderedDict()

    async def serve(self, request: LeaderRequest) -> Named | Unsettled | int | None:
        """`Accept` returns the key hash's job, and a change may return its entry's index."""
        term = self._replica.shards[request.shard].term
        self._check(request.shard, term, NOT_LEADER)
        if isinstance(request, Subscribe):
            return self._subscribe(request)
        if isinstance(request, Attend):
            for lease in request.leases:
                if (job := self._accepted(lease.key_hash, lease.job_id)) is not None:
                    self._leader.attend(job, lease.attendant, lease.for_s)
            return None
        if isinstance(request, LetGo):
            return await self._let_go(request)
        if isinstance(request, ReadUnsettled):
            return await self._unsettled(request)
        if isinstance(request, Teach):
            self._leader.teach(request.learned)
            self._pump()
            return None
        if not isinstance(request, Accept):
            return await self._change(request, term)
        request = self._dated(request)
        if request.record.is_background and (delay_s := self._admission.background_delay_s):
            await asyncio.sleep(delay_s)
        async with self._turn(request.record.key_hash) as refusal:
            began = self._replica.stamp
            outcome = await self._accept(request, term, began, refusal)
        if isinstance(outcome, int):
            # This says that no job has the key, which a deposed leader cannot know.
            await self._confirm(request.shard, term)
            raise key_ended(outcome)
        if isinstance(outcome, Refusal | Problem):
            await self._refuse(outcome, request.shard, term, began, is_keyed=request.keyed)
        try:
            return await outcome if isinstance(outcome, asyncio.Future) else outcome
        finally:
            # A refusal's traceback holds this frame, and that cycle would keep the request.
            del outcome

    def accept_at_once(self, request: Accept) -> Awaitable[Named] | None:
        """As `serve`, but with no task, for a new job that need wait for nothing but its commit.

        For any other it does nothing, and returns None.
        """
        shard, record, replica = request.shard, request.record, self._replica
        key_hash = record.key_hash
        if (
            request.follows
            or request.claim is not None
            or key_hash in self._lines
            or key_hash in self._offers
            or (record.is_background and self._admission.background_delay_s)
            or not replica.serves(shard)
            or self._leader.is_outgrown(shard, record)
            or not self._jobs.is_surely_unused(shard, key_hash)
        ):
            return None
        term, request = replica.shards[shard].term, self._dated(request)
        if (refusal := self._new_job_refusal(request)) is not None:
            return self._refuse(refusal, shard, term, replica.stamp, is_keyed=request.keyed)
        whole = self._with_earlier_turns(request)
        return None if whole is None else self._offer(whole, term, replica.stamp)

    def review(self) -> None:
        """Wake the requests whose new jobs the leader has decided on."""
        self._trouble = None
        if decided := self._leader.decided:
            for key_hash in decided:
                offer = self._offers.pop(key_hash, None)
                if offer is not None and not offer.answer.done():
                    self._answer(offer)
                if key_hash in self._lines:
                    self._decided.wake(key_hash)
            decided.clear()

    def _dated(self, request: Accept) -> Accept:
        """With the times of its session's past on the shard's clock."""
        if request.former is None:
            return request
        clock_s = self._replica.shards[request.shard].clock(self._now())
        return replace(request, former=request.former.shifted(clock_s))

    @asynccontextmanager
    async def _turn(self, key_hash: bytes) -> AsyncIterator[Refusal | None]:
        """One request at a time for a key hash, so what it finds there stays true while it acts.

        Yields the refusal, if any, that an executor gave the key while this request waited.
        """
        line = self._lines[key_hash]
        place, line.arrivals, line.length = line.arrivals, line.arrivals + 1, line.length + 1
        try:
            async with line.lock:
                while key_hash in self._offers:
                    await self._decided.wait(key_hash)
                yield line.refusal if place < line.refused else None
        finally:
            line.length -= 1
            if not line.length:
                del self._lines[key_hash]

    async def _accept(
        self, request: Accept, term: int, began: float, met: Refusal | None
    ) -> Named | asyncio.Future[Named] | Refusal | Problem | int:
        """A number names the key's last deletion, which the request does not follow."""
        shard, record = request.shard, request.record
        # Even a key hash that was drawn at random may have a job, if this try was overtaken.
        found = await self._find(shard, term, record.key_hash, is_drawn=not request.keyed)
        if not isinstance(found, int):
            return name_of(found)
        if self._leader.is_outgrown(shard, record):
            raise outgrown()
        if found != request.follows:
            return found
        if request.claim is not None:
            # Its results would be refused next, and a refusal must leave the key unused.
            if (problem := self._quota_refusal(record.tenant)) is not None:
                return problem
            claimed = Claimed(record.key_hash, record.tenant, request.claim)
            self._replica.propose(self._now(), shard, claimed)
            await self._settle(shard, term, DEPOSED, (record.key_hash,))
            return await self._accept(request, term, began, met)
        if (refusal := self._new_job_refusal(request)) is not None:
            return refusal
        if met is not None and not record.is_background:
            # An offer for each of a crowd, one after another, would use up the last ones' time.
            return met
        if (whole := self._with_earlier_turns(request)) is None:
            raise Problem(503, LACKS_TURNS, "The request must be sent with its earlier turns.")
        return self._offer(whole, term, began)

    def _with_earlier_turns(self, request: Accept) -> Accept | None:
        """None if it has left out turns that this leader does not hold."""
        if not request.turns or request.turns[0].frames:
            return request
        if found := self._leader.known_parts[request.shard].complete(request.record, request.turns):
            return replace(request, record=found[0], turns=found[1])
        return None

    def _offer(self, request: Accept, term: int, began: float) -> asyncio.Future[Named]:
        after = max([each.ledger.last_created_at for each in self._replica.shards])
        record = replace(request.record, created_at=self.clock.read(after))
        hints = request.affinity, request.watcher, request.former, request.turns
        job = self._leader.offer(self._now(), request.shard, record, *hints)
        answer: asyncio.Future[Named] = self._loop.create_future()
        self._offers[record.key_hash] = _Offer(job, request.keyed, term, began, answer)
        if job.stage is OFFERED:
            answer.add_done_callback(lambda _: self._withdraw(job))
        self._pump_soon()
        return answer

    def _withdraw(self, job: LiveJob) -> None:
        self._leader.withdraw(job)
        if self._leader.decided:
            self._pump_soon()

    def _answer(self, offer: _Offer) -> None:
        job, answer = offer.job, offer.answer
        if job.stage is ACCEPTED:
            answer.set_result(Named.of(job.record))
        elif job.refusal is not None:
            if (line := self._lines.get(job.record.key_hash)) is not None:
                line.refusal, line.refused = job.refusal, line.arrivals
            self._refusing.add(
                task := self._loop.create_task(self._refuse_offer(offer, job.refusal))
            )
            task.add_done_callback(self._refusing.remove)
            answer.add_done_callback(lambda _: task.cancel())
        elif job.is_displaced:
            # As for a shard that has moved, its sender tries again under a new id.
            answer.set_exception(not_leader())
        elif job.stage is JobStage.REFUSED and self._leader.is_outgrown(job.shard, job.record):
            answer.set_exception(outgrown())
        elif job.stage is JobStage.REFUSED:
            detail = "Admitting this job raised an error. It was not saved."
            answer.set_exception(Problem(500, "internal", detail))
        else:
            answer.set_exception(
                Problem(503, NOT_LEADER if job.stage is OFFERED else DEPOSED, _MOVED)
            )

    async def _refuse_offer(self, offer: _Offer, refusal: Refusal) -> None:
        try:
            await self._refuse(
                refusal, offer.job.shard, offer.term, offer.began, is_keyed=offer.is_keyed
            )
        except Problem as problem:
            if not offer.answer.done():
                offer.answer.set_exception(problem.with_traceback(None))

    async def _refuse(
        self, refusal: Refusal | Problem, shard: int, term: int, began: float, *, is_keyed: bool
    ) -> NoReturn:
        if is_keyed:
            # "Busy" promises that no job has this key, which a deposed leader cannot know. A
            # round that went by while an executor judged the job is proof enough.
            await self._confirm(shard, term, began)
        if isinstance(refusal, Problem):
            raise refusal
        raise busy(
            refusal.cause,
            refusal.retry_after_s,
            over_share=refusal.over_share,
            offers_wanted=self._admission.offers_wanted,
        )

    def _accepted(self, key_hash: bytes, job_id: str) -> LiveJob | None:
        job = self._leader.jobs.get(key_hash)
        return job if job and job.stage is ACCEPTED and job.record.job_id == job_id else None

    def _subscribe(self, request: Subscribe) -> bool:
        """False if it came too early for some job. A new leader takes its shards over in turn."""
        replica, is_whole = self._replica, True
        for wanted in request.wanted:
            job = self._accepted(wanted.key_hash, wanted.job_id)
            if job is None:
                is_whole &= replica.serves(shard_of(wanted.key_hash, len(replica.shards)))
            elif wanted.tenant in (None, job.record.tenant):
                self._leader.watch(job, wanted.subscriber)
        self._pump()
        return is_whole

    async def _let_go(self, request: LetGo) -> bool:
        shard = shard_of(request.key_hash, len(self._replica.shards))
        self._check(shard, term := self._replica.shards[shard].term, NOT_LEADER)
        job = self._accepted(request.key_hash, request.job_id)
        if job is None or request.tenant not in (None, job.record.tenant):
            return False
        self._leader.let_go(self._now(), job)
        await self._settle(shard, term, DEPOSED, (request.key_hash,))
        return not job.ending

    async def _unsettled(self, request: ReadUnsettled) -> Unsettled:
        if (job := self._leader.jobs.get(request.key_hash)) is None:
            # It has just ended, or it waits in the background.
            shard = self._replica.shards[request.shard]
            history = shard.ledger.live.get(request.key_hash)
            return Unsettled(shard.clock(self._now()) - history[0].time_s if history else 0.0)
        known, until = job.unsettled, self._now() + _INQUIRY_S
        self._leader.inquire(job)
        self._pump()
        while job.unsettled is known and job.executor is not None and self._now() < until:
            await asyncio.sleep(_INQUIRY_S / 50)
        return job.unsettled.at(self._now() - job.accepted_at)

    async def _change(self, request: Cancel | Erase | Label | AddSteps, term: int) -> int | None:
        """Returns the index of an entry that was proposed and committed during the call, if any.

        That is as good as a read index: this node led when it was committed.
        """
        shard, key_hash = request.shard, request.key_hash
        earlier = self._replica.shards[shard].log.last_index
        own = key_hash, verdict_key_hash(key_hash, request.job_id)
        async with self._turn(key_hash):
            if not isinstance(request, Cancel):
                # An earlier try of this request may still be on its way through the log.
                await self._settle(shard, term, NOT_LEADER, own, _CLIENTS_CHANGES)
            if (outcome := await self._propose(request, term)) is None:
                # A cancellation may have found its job already ending, by a record of any kind.
                kinds = object if isinstance(request, Cancel) else _CLIENTS_CHANGES
                index = await self._settle(shard, term, DEPOSED, own, kinds)
                return index if index > earlier else None
        # The rest is out of turn, so that a crowd's refusals share their round trips.
        if isinstance(request, AddSteps):
            # The job's end may be only proposed so far, and could yet be lost.
            await self._settle(shard, term, NOT_LEADER, own)
        # A deposed leader may have missed the job, its deletion, or this very change.
        await self._confirm(shard, term)
        if isinstance(outcome, Problem):
            raise outcome
        return None

    async def _propose(
        self, request: Cancel | Erase | Label | AddSteps, term: int
    ) -> Problem | Literal["has a verdict"] | None:
        """The job may be megabytes, so it is not held while the change is committed."""
        job = await self._find(request.shard, term, request.key_hash)
        if isinstance(job, int) or heading(job).job_id != request.job_id:
            unstored = self._replica.shards[request.shard].ledger.unstored.jobs
            if isinstance(request, Erase) and isinstance(job, int) and request.key_hash in unstored:
                # `recover` has given its row up. It would otherwise hold uploads back for good.
                self._replica.propose(self._now(), request.shard, Deleted(request.key_hash))
            return not_found()
        if isinstance(request, AddSteps):
            if isinstance(request.record, Answered):
                return self._answer_calls(request.record, job)
            history = history_of(job) if isinstance(job, Row) else job
            return self._append(request.record, history, may_use_tokens=request.may_use_tokens)
        if isinstance(request, Cancel):
            await self._cancel(request, term)
        elif not isinstance(job, Row):
            return not_ended()
        else:
            # Its verdict may have to be read too, after the rows of many other requests.
            place = (
                await self._jobs.place_of_lost(request.shard, job) if job.is_lost else place_of(job)
            )
            job = replace(job, records=b"")
            if isinstance(request, Erase):
                await self._erase(request.shard, job, place, term)
            elif not await self._label(request, job, term):
                return "has a verdict"
        return None

    async def _cancel(self, request: Cancel, term: int) -> None:
        while True:
            if (job := self._leader.find(request.key_hash)) is None:
                return
            if self._leader.may_fail_now(job):
                self._leader.fail(self._now(), job, "cancelled", "The job was cancelled.")
                return
            await asyncio.sleep(TICK_S)
            self._check(request.shard, term, NOT_LEADER)

    def _append(
        self, record: Appended, history: list[Entry], *, may_use_tokens: bool
    ) -> Problem | None:
        """Propose the record, unless it repeats an earlier one or is refused."""
        steps = open_steps(history)
        for earlier in () if 0 < steps <= record.after else appends(history):
            if earlier.after == record.after:
                is_same = earlier.close == record.close and same_steps(earlier.body, record.body)
                return None if is_same else conflict("Other steps were appended at that place.")
        job = self._leader.find(record.key_hash)
        if job is None or job.ending or not steps:
            return conflict("The job is not open.")
        if steps == record.after and record.count:
            appended = sum([each.object_bytes for each in (*appends(history), record)])
            if job.record.object_bytes + appended > MAX_OBJECT_BYTES:
                return too_many_values()
            if problem := self._refusal_to_grow(job, record, may_use_tokens=may_use_tokens):
                return problem
        if not self._leader.append(self._now(), job, record):
            return conflict(f"The job has {steps} steps, not {record.after}.")
        return None

    def _answer_calls(self, record: Answered, history: StoredJob) -> Problem | None:
        """Its sender has checked the results against the posts before it, and does so again."""
        job = self._leader.find(record.key_hash)
        is_next = isinstance(history, History) and len(history.answers) == record.after
        if job is None or job.ending or not is_next:
            return conflict("The job has changed.")
        if (problem := self._refusal_to_grow(job, record, may_use_tokens=True)) is None:
            self._leader.add_to(self._now(), job, record)
        return problem

    def _refusal_to_grow(
        self, job: LiveJob, record: Addition, *, may_use_tokens: bool
    ) -> Problem | None:
        if job.request_bytes + unpacked_bytes(record) > MAX_JOB_BYTES:
            limit = f"{MAX_JOB_BYTES >> 20} MiB"
            return Problem(413, "too_large", f"The job would pass the size limit of {limit}.")
        if may_use_tokens and (problem := self._quota_refusal(job.record.tenant)):
            return problem
        if refusal := self._append_refusal(job, record):
            tenant, is_background = job.record.tenant, job.record.is_background
            self._admission.note_refused_append(tenant, is_background=is_background)
            return busy(refusal.cause, refusal.retry_after_s, over_share=refusal.over_share)
        return None

    async def _erase(self, shard: int, job: Row, place: Place | None, term: int) -> None:
        """A verdict goes with its job, or a rebuilt archive would count it without the job."""
        verdict = await self._jobs.verdict(shard, job)
        self._check(shard, term, NOT_LEADER)
        for row in filter(None, (job, verdict)):
            deletion = Deleted(
                row.key_hash, row.index, row.as_counted(), place if row is job else None
            )
            self._replica.propose(self._now(), shard, deletion)

    async def _label(self, label: Label, job: Row, term: int) -> bool:
        """Propose the job's verdict. False if it has one already."""
        shard, key_hash = label.shard, label.key_hash
        is_first = await self._jobs.correct(shard, job) is None
        whole = await self._jobs.row(shard, key_hash)
        lesson = None if whole is None or whole.failed else await self._lesson(shard, whole)
        self._check(shard, term, NOT_LEADER)
        if whole is None:
            raise not_found()  # It has just expired.
        if whole.is_lost:
            # Nothing says where reports should count the verdict.
            raise unreadable(label.job_id)
        if is_first:
            verdict = Verdict(label.correct)
            if isinstance(facts := whole.facts, Facts) and facts.is_reported:
                verdict = Verdict(label.correct, job.ended_s, facts.workflow, facts.trial)
            verdict = replace(verdict, job_id=job.job_id, created_at=job.created_at)
            record = Labelled(verdict_key_hash(key_hash, label.job_id), job.tenant, verdict)
            self._replica.propose(self._now(), shard, record)
        if lesson is not None:
            self._learn(label, lesson)
        return is_first

    async def _lesson(self, shard: int, job: Row) -> list[Entry] | None:
        """The job with its input. A verdict is saved even if that cannot be read."""
        first, *rest = history = history_of(job)
        with suppress(Problem):
            if (whole := await self._jobs.with_input(shard, acceptance(history))) is not None:
                return [replace(first, record=whole), *rest]
        return None

    def _learn(self, label: Label, history: list[Entry]) -> None:
        """Clients repeat requests, and a repeated label is no more evidence than the first."""
        if label in self._labels:
            return
        self._labels[label] = None
        if len(self._labels) > _LABELS_REMEMBERED:
            self._labels.popitem(last=False)
        self._leader.label(history, label.correct)
        self._pump()

    async def _find(
        self, shard: int, term: int, key_hash: bytes, *, is_drawn: bool = False
    ) -> StoredJob | int:
        found = await self._jobs.job_or_deletion(shard, key_hash, is_drawn=is_drawn)
        self._check(shard, term, NOT_LEADER)
        return found

    def _new_job_refusal(self, request: Accept) -> Refusal | Problem | None:
        if request.may_use_tokens and (problem := self._quota_refusal(request.record.tenant)):
            return problem
        if self._trouble is None:
            self._trouble = self._disk_trouble()
        record, has_begun, sessions = request.record, False, self._leader.sessions
        if record.call is not None:
            clock_s = self._replica.shards[request.shard].clock(self._now())
            has_begun = sessions.has_begun(clock_s, record.call, request.former)
            if not has_begun and (refusal := sessions.refusal_to_begin(record.tenant)):
                return refusal
        return self._refusal(record, _NEW_JOBS[record.open_steps > 0][has_begun], self._trouble)

    def _append_refusal(self, job: LiveJob, record: Addition) -> Refusal | None:
        stays_open = isinstance(record, Appended) and not record.close
        room_bytes, trouble = self._leader.room_bytes, self._disk_trouble()
        if len(record.body) > room_bytes:
            trouble = trouble or "The disks have no room for these steps."
        elif room_bytes < math.inf:
            # What nearly full disks have left is kept for the work that has begun.
            trouble = ""
        # Finding its standing takes a walk over many jobs, and it seldom matters.
        if self._refusal(job.record, Demand(stays_open, growth_order.Standing()), trouble) is None:
            return None
        shard = self._replica.shards[job.shard]
        standing = shard.ledger.growth_order.standing(record.key_hash, shard.clock(self._now()))
        return self._refusal(job.record, Demand(stays_open, standing), trouble)

    def _refusal(self, job: Accepted, demand: Demand, disk_trouble: str) -> Refusal | None:
        shards = self._replica.shards
        packed_bytes = sum(
            [s.ledger.live_bytes - s.ledger.background_packed_bytes + s.log.size for s in shards]
        )
        storage = Storage(disk_trouble, self._replica.congested, packed_bytes)
        if not job.is_background:
            return self._admission.refusal(job.tenant, storage, demand)
        if BOOKKEEPING_TAG in job.tags:
            return bookkeeping_refusal(storage)
        held = [shard.ledger.background_bytes for shard in shards]
        own_bytes = sum([by_tenant[job.tenant] for by_tenant in held])
        all_bytes = sum([by_tenant.total() for by_tenant in held])
        most_bytes = sum([max(by_tenant.values(), default=0) for by_tenant in held])
        return self._admission.background_refusal(
            storage, own_bytes, all_bytes, demand, most_bytes, job.tenant
        )

    async def _settle(
        self,
        number: int,
        term: int,
        code: Code,
        key_hashes: tuple[bytes, ...],
        kinds: type | tuple[type, ...] = object,
    ) -> int:
        """Wait until the records proposed so far, of these kinds and key hashes, are committed.

        Returns an index that is committed, and covers them.
        Under load some other record is always on its way, and on slow disks a request has no time
        to wait for that as well as for its own.
        """
        shard = self._replica.shards[number]
        index = shard.commit
        for place, entry in enumerate(shard.log.after(shard.commit), shard.commit + 1):
            record = entry.record
            if getattr(record, "key_hash", None) in key_hashes and isinstance(record, kinds):
                index = place
        self._pump()
        while shard.commit < index:
            self._check(number, term, code)
            await self._jobs.progressed.wait(number)
        # Under a later term, other entries may have taken those places.
        if shard.term != term:
            raise Problem(503, code, _MOVED)
        return index

    async def _confirm(self, shard: int, term: int, since: float | None = None) -> None:
        try:
            await self._read_barrier.catch_up(shard, since)
        except Problem as problem:
            # The caller's node may well reach a majority, and so the next leader.
            raise Problem(503, NOT_LEADER, problem.detail) from None
        self._check(shard, term, NOT_LEADER)

    def _check(self, shard: int, term: int, code: Code) -> None:
        if self._replica.shards[shard].term != term or not self._replica.serves(shard):
            raise Problem(503, code, _MOVED)
