"""Reading a job back from its records."""

import hashlib
from dataclasses import dataclass
from typing import Any

import msgspec
from msgspec.structs import replace

from keelhaul.jobs.ledger import acceptance, retries_spent
from keelhaul.jobs.packing import expanded_bytes, unpack_history, unpack_request, unpack_result
from keelhaul.jobs.records import Accepted, Entry, Failed, Record, StepDone
from keelhaul.jobs.request import JobRequest
from keelhaul.jobs.result import StepResult
from keelhaul.jobs.row import Row
from keelhaul.jobs.view import CompletedStep, Job, JobError, PendingStep, Rendered, Status

_to_json = msgspec.json.Encoder().encode
_to_sorted_json = msgspec.json.Encoder(order="sorted").encode
_DIGEST_BYTES = 16


def unpacked_bytes(record: Record | None) -> int:
    return expanded_bytes(getattr(record, "body", b""))


def digest_overrides(overrides: dict[str, Any]) -> bytes:
    return hashlib.blake2b(_to_sorted_json(overrides), digest_size=_DIGEST_BYTES).digest()


def same_request(first: JobRequest, second: JobRequest) -> bool:
    """Whether `second` repeats the stored request `first`."""
    if first.messages is None and second.format_1_digest is not None:
        second = _as_in_format_1(second)
    second_digest = second.overrides_digest
    second = replace(second, overrides_digest=first.overrides_digest, traceparent=first.traceparent)
    if second_digest is not None and second_digest == first.overrides_digest:
        # Any difference in these comes from an edit of the workflow.
        settled = ("steps", "deadline_s", "timeout_s", "prefer")
        second = replace(second, **{name: getattr(first, name) for name in settled})
    # Not ==, to which true and 1 are the same.
    return _to_sorted_json(first) == _to_sorted_json(second)


def _as_in_format_1(chat: JobRequest) -> JobRequest:
    """Disk format 1 holds a chat's messages as one text, and lacks some of its fields."""
    messages = chat.messages or ()
    text = "\n\n".join(f"{message.role}: {message.text}" for message in messages)
    return replace(
        chat,
        input=messages[0].text if len(messages) == 1 else text,
        messages=None,
        prefer="balanced",
        prompt_cache_key=None,
        overrides_digest=chat.format_1_digest,
        format_1_digest=None,
    )


def history_of(row: Row) -> list[Entry]:
    return unpack_history(row.records)


@dataclass(slots=True)
class JobState:
    accepted: Accepted
    request: JobRequest
    results: list[StepResult]
    # On the shard's clock.
    accepted_s: float = 0.0
    changed_s: float = 0.0
    retries_spent: int = 0
    error: JobError | None = None

    @classmethod
    def from_history(cls, history: list[Entry]) -> "JobState":
        accepted = acceptance(history)
        job = cls(
            accepted, unpack_request(accepted.body), [], history[0].time_s, history[-1].time_s
        )
        job.retries_spent = retries_spent(history)
        for entry in history:
            record = entry.record
            if isinstance(record, StepDone):
                job.results.append(unpack_result(record.body))
            elif isinstance(record, Failed):
                job.error = JobError(record.code, record.message)
        return job

    @property
    def status(self) -> Status:
        if self.error is not None:
            return "failed"
        if len(self.results) == len(self.request.steps):
            return "completed"
        return "in_progress" if self.results else "accepted"

    @property
    def ended(self) -> bool:
        return self.status in ("completed", "failed")

    def render(self) -> Rendered:
        request, results, status = self.request, self.results, self.status
        ended = self.ended
        steps: list[PendingStep | CompletedStep] = [
            CompletedStep(step.kind, *msgspec.structs.astuple(result))
            for step, result in zip(request.steps, results, strict=False)
        ]
        steps += [PendingStep(step.kind) for step in request.steps[len(results) :]]
        job = Job(
            id=self.accepted.job_id,
            status=status,
            version=version_after(len(results)) + (self.error is not None),
            tenant=self.accepted.tenant,
            workflow=request.workflow,
            steps=steps,
            output=results[-1].output if status == "completed" else None,
            error=self.error,
            metadata=request.metadata or {},
            created_at=self.accepted.created_at,
            deadline_s=request.deadline_s,
            duration_s=round(self.changed_s - self.accepted_s, 3) if ended else None,
            truncated=any(result.finish_reason == "length" for result in results),
        )
        return Rendered(job.id, job.version, ended, _to_json(job))


def version_after(steps_done: int) -> int:
    return 1 + steps_done
