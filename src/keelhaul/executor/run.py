"""A job, as the executor that runs it knows it."""

import math
from dataclasses import dataclass, field

import msgspec
from msgspec.structs import replace

from keelhaul.jobs.facts import untimed_facts
from keelhaul.jobs.history import JobState
from keelhaul.jobs.ledger import acceptance, crashes_met, latest_memo
from keelhaul.jobs.packing import pack_result, repack_history
from keelhaul.jobs.records import Appended, Entry, StepDone, Summary
from keelhaul.jobs.result import StepResult
from keelhaul.jobs.sizes import MAX_SHOWN_BYTES, shown_bytes
from keelhaul.leader.protocol import Claim, Output, fingerprints
from keelhaul.routing.interface import Task

# A step that has a draft would lose it in a move, so the router gets this long to commit it.
_DRAFT_KEPT_S = 2.0


@dataclass(slots=True, eq=False)
class RunningJob(Task):
    key_hash: bytes = b""
    nonce: str = ""
    tenant: str = ""
    handout: int = 0
    # Its committed records, still packed.
    history: list[Entry] = field(default_factory=list)
    # False until the job's acceptance is known to be committed.
    accepted: bool = False
    # The current step's result and the message that carries it, until the leader confirms it.
    pending: tuple[StepResult, Output] | None = None
    # Of the current step: its failed attempts, its open requests, and when one last finished.
    failures: int = 0
    requests: int = 0
    drafted_at: float = -math.inf
    # The servers that have failed it for more than being busy or away.
    failed_on: set[str] = field(default_factory=set)
    # The `obstacle` that the leader was last told of.
    told_obstacle: str = ""
    # How often the router raised an error while it was working on this job.
    strikes: int = 0
    # The requests made for the current step, and whether somebody watches their text.
    sent: int = 0
    is_watched: bool = False
    # Of its results.
    shown_bytes: int = 0

    @classmethod
    def from_history(cls, history: list[Entry], accepted_at: float) -> "RunningJob":
        job = JobState.from_history(history)
        record, request = job.accepted, job.request
        if request.metadata:
            # It is only passed on, and parsed it can take 40 times the room.
            request = replace(request, metadata=msgspec.Raw(msgspec.json.encode(request.metadata)))
        if job.appended_after_s:
            deadline_s = job.appended_after_s + request.time_limits_s[1]
            request = replace(request, deadline_s=deadline_s)
        return cls(
            record.job_id,
            request,
            accepted_at,
            job.results,
            inherited_failures=job.retries_spent,
            appended_after_s=job.appended_after_s,
            appends={
                entry.record.after: entry.time_s - job.accepted_s
                for entry in history
                if isinstance(entry.record, Appended)
            },
            memo=latest_memo(history),
            crashes=crashes_met(history),
            key_hash=record.key_hash,
            nonce=record.nonce,
            tenant=record.tenant,
            history=history,
            failures=job.retries_spent,
            sent=job.retries_spent,
            shown_bytes=sum(map(shown_bytes, job.results)),
        )

    @property
    def due_at(self) -> float:
        return self.accepted_at + self.request.time_limits_s[1]

    def claim(self) -> Claim:
        attempt = 0 if self.pending is None else self.pending[1].record.attempt
        records = fingerprints(self.history)
        return Claim(self.key_hash, self.nonce, len(self.results), attempt, self.handout, records)

    def has_room_for(self, result: StepResult) -> bool:
        return self.shown_bytes + shown_bytes(result) <= MAX_SHOWN_BYTES

    def output(self, result: StepResult, attempt: int) -> Output:
        """The message that carries the current step's result, which is pending from now on."""
        step, summary = len(self.results), None
        last = step + 1 == len(self.request.steps)
        record = StepDone(self.key_hash, step, last, pack_result(result), self.nonce, attempt)
        # An open job may have been appended to, which only its leader knows.
        if last and not acceptance(self.history).open_steps:
            repacked = repack_history([*self.history, Entry(0, 0.0, record)])
            outputs = [(each.model, each.output_tokens) for each in (*self.results, result)]
            summary = Summary(repacked or b"", untimed_facts(self.request, outputs))
        output = Output(record, result.model, result.output_tokens, self.handout, summary)
        self.pending = result, output
        return output

    def commit(self, result: StepResult, output: Output) -> StepDone:
        self.results.append(result)
        self.shown_bytes += shown_bytes(result)
        self.history.append(Entry(0, 0.0, output.record))
        self.pending, self.drafted_at, self.crashes = None, -math.inf, ()
        self.memo = b""
        self.failed_on.clear()
        self.failures = self.inherited_failures = self.sent = 0
        return output.record

    def may_move(self, now: float, stalled: int = 0) -> bool:
        """Whether another executor could take it and lose no work, but for `stalled` requests."""
        is_waiting = self.accepted and self.pending is None and self.requests == stalled
        return is_waiting and now - self.drafted_at > _DRAFT_KEPT_S
