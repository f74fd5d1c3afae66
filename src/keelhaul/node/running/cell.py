"""Runs the jobs of the shards that this worker owns. Like the cores, it does no I/O.

The router acts only on committed steps, and what it decides becomes a proposal to the log.
"""

import math
from collections import Counter, deque
from dataclasses import dataclass

from keelhaul.jobs.expiry import expiry_period_s, next_expiry
from keelhaul.jobs.history import JobState, pack_result, unpacked_bytes
from keelhaul.jobs.records import Accepted, Entry, Failed, RetrySpent, StepDone
from keelhaul.jobs.request import DEFAULT_DEADLINE_S, DEFAULT_TIMEOUT_S, JobRequest
from keelhaul.jobs.result import StepResult
from keelhaul.replication.outbox import Applied, Event, Gained, Lost
from keelhaul.replication.replica import Replica
from keelhaul.routing.interface import (
    Close,
    Commit,
    Fail,
    Probe,
    Refusal,
    Router,
    Send,
    SpendRetry,
    Task,
)
from keelhaul.telemetry.tally import Tally, add

_SWEEP_S = 0.5
# How much of a shard's clock a power loss on every node can cost a time-out.
_SAVE_CLOCK_S = 2.0
# One tenant's impossible deadlines must not pass for a worker that is behind.
_SHORTEST_DEADLINE_S = 5.0


@dataclass(slots=True, eq=False)
class Run(Task):
    shard: int = 0
    slot: bytes = b""
    tenant: str = ""
    request_bytes: int = 0
    # False until the job's acceptance is committed.
    accepted: bool = False
    # The step that is on its way through the log.
    proposed: StepResult | None = None
    # The record that ends the job is on its way, so no other may follow.
    ending: bool = False

    @property
    def timeout_s(self) -> float:
        return self.request.timeout_s or DEFAULT_TIMEOUT_S


class Cell:
    def __init__(self, replica: Replica, router: Router, tally: Tally) -> None:
        self.runs: dict[bytes, Run] = {}
        # By tenant: how many they are, and the size of their requests, which are kept unpacked.
        self.jobs = Counter[str]()
        self.request_bytes = Counter[str]()
        self.shards: set[int] = set()
        # Jobs whose next step the router has not been told of, each with the time since when.
        self.ready: deque[tuple[float, Run]] = deque()
        self._replica = replica
        self.router = router
        self._tally = tally
        self._sweep_at = 0.0
        # Or earlier. It spares most sweeps a look at every job.
        self._first_time_out_at = math.inf
        self._expire_at: dict[int, float] = {}

    def accept(
        self, now: float, shard: int, record: Accepted, request: JobRequest
    ) -> Refusal | None:
        run = Run(record.job_id, request, now, shard=shard, slot=record.slot)
        if (refusal := self.router.admit(now, run)) is None:
            self._enter(run, record)
            self._replica.propose(now, shard, record)
        return refusal

    def fail(self, now: float, run: Run, code: str, message: str) -> None:
        if not run.ending and self._replica.serves(run.shard):
            run.ending = True
            self.router.drop(now, run)
            self._replica.propose(now, run.shard, Failed(run.slot, code, message))

    def brief_new_router(self, now: float, culprit: Task | None) -> None:
        self.ready.clear()
        for run in self.runs.values():
            if run is culprit:
                self.fail(now, run, "internal_error", "Routing this job raised an error.")
            elif run.accepted and run.proposed is None:
                self.ready.append((now, run))

    def start_next(self, now: float) -> bool:
        """Give the router the step that has been ready for longest. True if more are ready."""
        if self.ready:
            _, run = self.ready.popleft()
            if self.runs.get(run.slot) is run and not run.ending:
                self.router.advance(now, run)
        return bool(self.ready)

    def lag(self, now: float) -> float:
        """The share of its time that a job loses if every step waits as long as the next has."""
        if not self.ready:
            return 0.0
        since, run = self.ready[0]
        deadline_s = min(run.request.deadline_s or DEFAULT_DEADLINE_S, DEFAULT_DEADLINE_S)
        return (now - since) * len(run.request.steps) / max(deadline_s, _SHORTEST_DEADLINE_S)

    def handle(self, now: float, event: Event) -> None:
        if isinstance(event, Applied):
            if event.shard in self.shards:
                for entry in event.entries:
                    self._committed(now, entry)
        elif isinstance(event, Gained):
            self._take_over(now, event.shard)
        elif isinstance(event, Lost):
            self.shards.discard(event.shard)
            for run in [run for run in self.runs.values() if run.shard == event.shard]:
                self._forget(run)
                self.router.drop(now, run)

    def tick(self, now: float, retention_s: float) -> None:
        self.router.tick(now)
        if now < self._sweep_at:
            return
        self._sweep_at = now + _SWEEP_S
        if now > self._first_time_out_at:
            self._time_out(now)
        for number in self.shards:
            if self._replica.serves(number):
                self._keep_time(now, number, retention_s)

    def take_requests(self, now: float) -> list[Send | Close | Probe]:
        """Propose what the router decided, and return what it wants from the model servers."""
        requests: list[Send | Close | Probe] = []
        while actions := self.router.take_actions():
            for action in actions:
                if isinstance(action, Send | Close | Probe):
                    requests.append(action)
                elif isinstance(run := action.task, Run):
                    self._propose(now, run, action)
        return requests

    def _time_out(self, now: float) -> None:
        self._first_time_out_at = math.inf
        for run in self.runs.values():
            self._note_time_out(run)
            if now - run.accepted_at > run.timeout_s:
                message = f"The job did not end within {run.timeout_s:g} s. {run.obstacle}"
                self.fail(now, run, "timed_out", message.rstrip())

    def _note_time_out(self, run: Run) -> None:
        self._first_time_out_at = min(self._first_time_out_at, run.accepted_at + run.timeout_s)

    def _enter(self, run: Run, record: Accepted) -> None:
        self.runs[run.slot] = run
        self._note_time_out(run)
        run.tenant, run.request_bytes = record.tenant, unpacked_bytes(record)
        self.jobs[run.tenant] += 1
        self.request_bytes[run.tenant] += run.request_bytes

    def _forget(self, run: Run) -> None:
        del self.runs[run.slot]
        self.jobs[run.tenant] -= 1
        self.request_bytes[run.tenant] -= run.request_bytes
        if not self.jobs[run.tenant]:
            del self.jobs[run.tenant], self.request_bytes[run.tenant]

    def _propose(self, now: float, run: Run, action: Commit | SpendRetry | Fail) -> None:
        if self.runs.get(run.slot) is not run or run.ending or not self._replica.serves(run.shard):
            return
        if isinstance(action, Fail):
            self.fail(now, run, action.code, action.message)
        elif run.proposed is not None:
            return
        elif isinstance(action, SpendRetry):
            self._replica.propose(now, run.shard, RetrySpent(run.slot))
        else:
            step = len(run.results)
            run.proposed, run.ending = action.result, step + 1 == len(run.request.steps)
            record = StepDone(run.slot, step, run.ending, pack_result(action.result))
            self._replica.propose(now, run.shard, record)

    def _committed(self, now: float, entry: Entry) -> None:
        record, tally = entry.record, self._tally
        if not isinstance(record, Accepted | StepDone | Failed):
            return
        run = self.runs[record.slot]
        tally.commit_duration.observe(self._replica.shards[run.shard].clock(now) - entry.time_s)
        if isinstance(record, Failed):
            self._forget(run)
            add(tally.jobs_failed, record.code)
            return
        last = False
        if isinstance(record, Accepted):
            run.accepted = True
            tally.jobs_accepted += 1
        elif (result := run.proposed) is not None:
            run.results.append(result)
            run.proposed, run.inherited_failures, last = None, 0, record.last
            add(tally.steps_committed, result.model)
            add(tally.output_tokens, result.model, result.output_tokens)
        if last:
            self._forget(run)
            took_s = now - run.accepted_at
            tally.jobs_completed += 1
            tally.jobs_on_time += took_s <= (run.request.deadline_s or DEFAULT_DEADLINE_S)
            tally.job_duration.observe(took_s)
            self.router.advance(now, run)
        else:
            self.ready.append((now, run))

    def _take_over(self, now: float, number: int) -> None:
        self.shards.add(number)
        self._tally.elections_won += 1
        shard = self._replica.shards[number]
        for slot, history in shard.ledger.live.items():
            job = JobState.from_history(history)
            run = Run(
                job.accepted.job_id,
                job.request,
                job.accepted_s - shard.clock_offset_s,
                job.results,
                job.retries_spent,
                number,
                slot,
                accepted=True,
            )
            self._enter(run, job.accepted)
            self.ready.append((now, run))

    def _keep_time(self, now: float, number: int, retention_s: float) -> None:
        """Expire ended jobs, and get the shard's clock onto disk while any job depends on it."""
        shard = self._replica.shards[number]
        clock_s, ledger = shard.clock(now), shard.ledger
        retains = ledger.last_ended_s > ledger.expired_through_s
        if retains and now >= self._expire_at.get(number, 0.0):
            self._expire_at[number] = now + expiry_period_s(retention_s)
            waiting = shard.log.after(shard.commit)
            settled_s = waiting[0].time_s if waiting else clock_s
            expiry = next_expiry(ledger.last_expiry, clock_s, settled_s, retention_s)
            self._replica.propose(now, number, expiry)
        elif ledger.live and clock_s - shard.log.last.time_s > _SAVE_CLOCK_S:
            self._replica.propose(now, number, None)
