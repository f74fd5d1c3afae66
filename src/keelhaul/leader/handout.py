"""Which executor has each job, and the jobs that wait for one."""

import heapq
import itertools
import math
from collections.abc import Callable

from msgspec.structs import replace

from keelhaul.consensus.membership import count_of_term, first_term_of
from keelhaul.consensus.status import ReplicaStatus
from keelhaul.jobs.ledger import History
from keelhaul.jobs.records import Addition, Appended, Entry, StepDone
from keelhaul.leader.attached import Attached
from keelhaul.leader.background import BackgroundQueue
from keelhaul.leader.drafts import Subscriber
from keelhaul.leader.executors import Executors
from keelhaul.leader.job import ACCEPTED, OFFERED, Handover, LiveJob
from keelhaul.leader.protocol import (
    Assign,
    Claim,
    Committed,
    Drop,
    Extend,
    Offer,
    Resume,
    Watch,
    fingerprint,
    fingerprints,
)
from keelhaul.telemetry.counters import Counters

# At most this many jobs are handed out in a tick, so that new jobs and running steps never queue
# behind the thousands of a fail-over.
_JOBS_A_TICK = 200
_BYTES_A_TICK = 4 << 20
# The others may elect a new leader while this process stands still for so long.
_PAUSE_S = 1.0


class Handout:
    def __init__(
        self,
        replica: ReplicaStatus,
        partition: int,
        partitions: int,
        counters: Counters,
        jobs: dict[bytes, LiveJob],
        find: Callable[[bytes], LiveJob | None],
        ask_majority: Callable[[], Callable[[], bool]],
    ) -> None:
        """A background job is taken out of `jobs` while it waits, and `find` puts it back.

        `ask_majority` returns a test of whether a majority has confirmed the leader since.
        """
        self._ask_majority = ask_majority
        self.background = BackgroundQueue()
        self._jobs, self._find = jobs, find
        self.executors = Executors(partition, partitions, counters, self._take_back_all)
        # Offers with no verdict yet, each with when it was made, on the pause-aware clock.
        self.offers: dict[LiveJob, float] = {}
        # The disk's room for outputs, and the size of the last one that did not fit.
        self.room_bytes, self._lacking_bytes = math.inf, 0
        self.output_bytes = 0
        # The jobs that wait for their input to be read, before they can wait for an executor.
        self.lacking_input: dict[LiveJob, None] = {}
        self._replica = replica
        # A heap, with the job that is due first on top. An entry is stale if its job no longer
        # needs an executor.
        self._waiting: list[tuple[float, int, LiveJob]] = []
        # The jobs that their last executor has parked, and with how many steps.
        self._parked: dict[LiveJob, int] = {}
        self._order = itertools.count()
        self._last_handout = 0
        self._is_confirmed: Callable[[], bool] = lambda: True
        self._ran_at = math.inf
        self._jobs_left, self._bytes_left = _JOBS_A_TICK, _BYTES_A_TICK

    def offer(self, job: LiveJob) -> bool:
        """Choose an executor for a new job, in place of any that was asked before.

        Asking costs the client a round trip, so one that has room for a chain is not asked.
        """
        executor = self.executors.placer.next_in_turn(job)
        if executor is None and job.executor is None:
            executor = self.executors.placer.overloaded()
        if executor is None:
            return False
        self.take_back(job, tell=True)
        now = self._replica.waking_s
        job.is_unasked = not job.record.may_be_wide and executor.has_room(now)
        self._give(job, executor)
        if not job.is_unasked:
            self.offers[job] = now
            self.executors.outbox[executor.connection].append(Offer(job.record))
        return True

    def claim(self, executor: Attached, claim: Claim, job: LiveJob | None) -> None:
        """Leaves a job with the executor that claims it, if that is up to date with the log.

        Of two such claims the later hand-out wins, since its text is what watchers are reading.
        """
        self._last_handout = max(self._last_handout, claim.handout)
        if job is None or (missed := self._missed(claim, job)) is None:
            self.executors.outbox[executor.connection].append(Drop(claim.key_hash, claim.nonce))
            return
        self.take_back(job, tell=True)
        self._give(job, executor)
        job.handout = claim.handout
        self.tell_watched(job)
        if job.stage is ACCEPTED and not claim.records:
            self.tell_committed(job, 0)
        for entry in missed:
            if isinstance(entry.record, Addition):
                self.tell_appended(job, entry.record, job.appended_after_s)
            elif isinstance(entry.record, StepDone):
                self.tell_committed(job, entry.record.attempt)

    def tell_watched(self, job: LiveJob) -> None:
        if job.watchers is not None and job.executor is not None:
            job.watchers.lapse(self._replica.waking_s)
            if subscribers := job.watchers.current():
                self.executors.outbox[job.executor].append(self.watch_order(job, subscribers))

    def watch_order(self, job: LiveJob, subscribers: list[Subscriber]) -> Watch:
        """Once the claims are in, a job's executor outranks all those of earlier terms."""
        handout = job.handout
        if self.executors.is_settled:
            handout = max(handout, self._first_of_term())
        return Watch(job.record.key_hash, job.nonce, subscribers, handout)

    def _first_of_term(self) -> int:
        """Each term's numbers begin above those of earlier terms, even ones that nobody claimed."""
        return first_term_of(count_of_term(self._replica.shards[0].term))

    def tell_committed(self, job: LiveJob, attempt: int) -> None:
        if job.executor is None:
            self.queue(job)
        elif job.is_unasked:
            offer = job.short_offer or Offer(job.record, is_binding=True)
            self.executors.outbox[job.executor].append(offer)
            job.is_unasked, job.short_offer = False, None
        else:
            committed = Committed(job.record.key_hash, job.nonce, attempt)
            self.executors.outbox[job.executor].append(committed)

    def offer_whole(self, job: LiveJob) -> None:
        """Its executor lacks the earlier turns, and has passed over all orders about it so far."""
        if job.executor is not None and not (job.handout or job.ending):
            self.executors.outbox[job.executor].append(Offer(job.record, is_binding=True))
            self.tell_watched(job)

    def tell_appended(self, job: LiveJob, record: Addition, after_s: float) -> None:
        if job.executor is None:
            self.queue(job)
        else:
            self.executors.outbox[job.executor].append(Extend(record, after_s))

    def take_back(self, job: LiveJob, *, tell: bool) -> None:
        if job.executor is not None:
            self.executors.attached[job.executor].remove(job)
            if tell:
                self.executors.outbox[job.executor].append(Drop(job.record.key_hash, job.nonce))
            job.executor, job.is_unasked = None, False

    def release(self, job: LiveJob, parked_steps: int) -> None:
        if parked_steps and job.executor is not None:
            self._parked[job] = parked_steps
            # The release may be older than the latest hand-out.
            drop = Drop(job.record.key_hash, job.nonce, stays_parked=True)
            self.executors.outbox[job.executor].append(drop)
        self.take_back(job, tell=not parked_steps)
        self.queue(job)

    def unpark(self, job: LiveJob) -> None:
        """The job will not be resumed where it was parked, if it was."""
        if self._parked.pop(job, 0) and job.last_executor in self.executors.attached:
            self.executors.outbox[job.last_executor].append(Drop(job.record.key_hash, job.nonce))

    def queue(self, job: LiveJob, *, first: bool = False) -> None:
        if not _needs_executor(job):
            return
        if job.record.is_background:
            del self._jobs[job.record.key_hash]
            self.background.add(job.record, job.accepted_at, first=first)
        else:
            heapq.heappush(self._waiting, (job.due_at, next(self._order), job))

    def unplaced(self) -> list[LiveJob]:
        """The jobs that wait for an executor, apart from background ones."""
        return list(filter(_needs_executor, dict.fromkeys([job for *_, job in self._waiting])))

    def take_room(self, size: int) -> bool:
        """If there is none for an output, no job is handed out until there is."""
        fits = size <= self.room_bytes
        self.room_bytes -= size * fits
        self.output_bytes += size * fits
        self._lacking_bytes = 0 if fits else size
        return fits

    def tick(self) -> None:
        self._jobs_left, self._bytes_left = _JOBS_A_TICK, _BYTES_A_TICK

    def forget_ended(self) -> None:
        self._waiting = [place for place in self._waiting if not place[2].ending]
        heapq.heapify(self._waiting)

    def hand_out(self, now: float) -> None:
        if now - self._ran_at > _PAUSE_S and self.executors.term is not None:
            self._doubt_lead()
        while self.executors.removed:
            self._take_back_from_removed(self.executors.removed.pop())
        waiting, self._ran_at = self._waiting, now
        while waiting and self._may_hand_out():
            if _needs_executor(job := waiting[0][2]) and job.record.place is not None:
                self.lacking_input[job] = None
            elif _needs_executor(job):
                if (executor := self._next_executor(job)) is None:
                    return
                self._assign(now, job, executor)
            heapq.heappop(waiting)
        if self.background.tenants:
            self._hand_out_background(now)

    def _next_executor(self, job: LiveJob) -> Attached | None:
        placer, chosen = self.executors.placer, None
        if job.handover is not None:
            chosen = self._successor(job.handover)
        elif job.is_open or self._history(job).answers:
            chosen = placer.if_not_full(job.last_executor)
        elif job.affinity and job.rereading_s:
            # Its next turn will go there too, so the prompt is read again only once.
            chosen = placer.home(job)
        return chosen or placer.emptiest()

    def _successor(self, handover: Handover) -> Attached | None:
        """The best executor to go on from the text. None if any will do."""
        placer = self.executors.placer
        for step, stem in handover.stems.items():
            if stem.search is not None:
                asked = stem.search.asked | {handover.share_id}
                executor = placer.next_to_ask(asked)
                search = replace(stem.search, asked=asked, is_over=executor is None)
                handover.stems[step] = replace(stem, search=search)
                return executor
        # One that is not half as old as the executor that stopped.
        return placer.restarted((self._replica.waking_s + handover.started_at) / 2)

    def _hand_out_background(self, now: float) -> None:
        wanting = list(filter(_wants_background, self.executors.placer.holders.values()))
        while wanting and self.background.tenants and self._may_hand_out():
            executor = min(wanting, key=_background_fill)
            if (job := self._find(self.background.pop())) is not None and _needs_executor(job):
                self._assign(now, job, executor)
                self.executors.note_sent(
                    executor, sum([entry.size for entry in self._history(job)])
                )
                if not _wants_background(executor):
                    wanting.remove(executor)
            else:
                self._jobs_left -= 1

    def _doubt_lead(self) -> None:
        """A deposed leader would start again the steps that its successor's executors run."""
        self._is_confirmed = self._ask_majority()

    def _may_hand_out(self) -> bool:
        if not self._is_confirmed():
            return False
        is_open = self.executors.is_settled and self.room_bytes >= self._lacking_bytes
        return is_open and min(self._jobs_left, self._bytes_left) > 0

    def _assign(self, now: float, job: LiveJob, executor: Attached) -> None:
        history, outbox = self._history(job), self.executors.outbox[executor.connection]
        parked_steps = self._parked.get(job, 0) if job.last_executor == executor.connection else 0
        if appends := _appends_since(history, parked_steps):
            del self._parked[job]
        stems = job.handover.stems if job.handover else {}
        self._give(job, executor)
        self._last_handout = job.handout = max(self._last_handout, self._first_of_term()) + 1
        if appends:
            outbox.append(Resume(job.record.key_hash, job.nonce, parked_steps, job.handout))
            outbox += appends
            self._bytes_left -= sum([len(append.record.body) for append in appends])
        else:
            whole = job.with_input(history)
            outbox.append(Assign(whole, now - job.accepted_at, job.handout, stems))
            self._bytes_left -= job.request_bytes + sum([entry.size for entry in whole])
            self._bytes_left -= sum([len(stem.text) for stem in stems.values()])
        self.tell_watched(job)
        self._jobs_left -= 1

    def _give(self, job: LiveJob, executor: Attached) -> None:
        self.unpark(job)
        job.handover = None
        job.executor = job.last_executor = executor.connection
        executor.add(job)
        self.executors.placer.note_placed(executor, job)

    def _take_back_all(self, executor: Attached) -> None:
        if self.executors.term is not None and (executor.jobs or executor.background_jobs):
            # It may be this process that was lost, and not the executor.
            self._doubt_lead()
        for job in (*executor.jobs.values(), *reversed(executor.background_jobs.values())):
            job.executor, job.is_unasked = None, False
            self.queue(job, first=True)

    def _take_back_from_removed(self, executor: Attached) -> None:
        if self.executors.attached.get(executor.connection) is executor:
            for job in (*executor.jobs.values(), *reversed(executor.background_jobs.values())):
                self.take_back(job, tell=True)
                self.queue(job, first=True)

    def _history(self, job: LiveJob) -> History:
        return self._replica.shards[job.shard].ledger.live[job.record.key_hash]

    def _missed(self, claim: Claim, job: LiveJob) -> list[Entry] | None:
        """The committed outputs and appends that the claim has not heard of.

        None unless the log holds all that it builds on, and no other executor's output.
        """
        if job.stage is OFFERED or claim.handout < job.handout:
            return None
        # Once the claims are in, watchers read its present executor's text in preference to any.
        is_being_read = job.watchers is not None and self.executors.is_settled
        if job.executor is not None and (claim.handout == job.handout or is_being_read):
            return None
        history: list[Entry] = self._history(job) if job.stage is ACCEPTED else []
        known = set(claim.records)
        if (job.ending and not job.outputs) or not known <= set(fingerprints(history)):
            return None
        missed = [
            entry
            for entry in history
            if isinstance(entry.record, StepDone | Addition)
            and fingerprint(entry.record) not in known
        ]
        outputs = [entry.record for entry in missed if isinstance(entry.record, StepDone)]
        outputs += [output.record for output in job.outputs.values()]
        is_own = {output.attempt for output in outputs} <= set(claim.attempts)
        return missed if is_own else None


def _appends_since(history: list[Entry], steps: int) -> list[Extend]:
    """Those since the job had this many steps. Empty if anything else has happened since."""
    appends: list[Extend] = []
    for entry in reversed(history):
        if not isinstance(record := entry.record, Appended):
            break
        appends.insert(0, Extend(record, entry.time_s - history[0].time_s))
        if record.after == steps:
            return appends
    return []


def _wants_background(executor: Attached) -> bool:
    has_room = len(executor.background_jobs) < executor.status.background_window
    return has_room and executor.has_memory and not executor.is_behind


def _background_fill(executor: Attached) -> float:
    return len(executor.background_jobs) / executor.status.background_window


def _needs_executor(job: LiveJob) -> bool:
    """A job is queued again once an output or an append that is on its way is committed."""
    is_idle = job.executor is None and not job.outputs and not job.appending
    is_wanted = not (job.is_waiting or job.is_suspended or job.ending)
    return is_idle and is_wanted and job.stage is ACCEPTED
