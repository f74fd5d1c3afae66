"""What is kept of a batch: two open jobs.

The **record** holds what was asked, and gains a step for each note of progress. It is cancelled
once the batch needs no more work. The **switch** ends when the batch is cancelled or expires.
That is a job of its own because a cancel, unlike an append, is never refused for lack of disk.
"""

from dataclasses import dataclass
from typing import Literal

import msgspec

from keelhaul.api.batch.lines import Endpoint
from keelhaul.api.batch.store import Note, Store, missing, place_of, public_id, unless_missing
from keelhaul.jobs.problem import Problem
from keelhaul.jobs.request import Append, StepRequest
from keelhaul.jobs.view import JobError

PREFIX = "batch_"
# Replicas index the unfinished jobs by such a tag, as they do a session's.
TAG = "\0batch"
WORKFLOW, SWITCH_WORKFLOW = "batches/record", "batches/switch"

Stop = Literal["cancelled", "expired"]


class Order(msgspec.Struct):
    input_file_id: str
    endpoint: Endpoint
    metadata: dict[str, str] | None
    lines: int
    expires_at: float
    switch: str


class Progress(msgspec.Struct, omit_defaults=True):
    completed: int = 0
    failed: int = 0
    # The rest is set only in the last note.
    ending: Literal["completed", "failed", Stop] | None = None
    ended_at: int | None = None
    output_file_id: str | None = None
    error_file_id: str | None = None
    error: JobError | None = None

    def as_step(self) -> StepRequest:
        return StepRequest(output=msgspec.json.encode(self).decode())


@dataclass(frozen=True, slots=True)
class Record:
    job: Note[Order]
    progress: Progress

    @classmethod
    async def read(cls, store: Store, job_id: str) -> "Record":
        job = await store.get(job_id, Order, with_request=True)
        try:
            progress = msgspec.json.decode(job.request.steps[-1].output, type=Progress)
        except msgspec.DecodeError:
            raise missing("batch", job_id) from None
        if progress.ending is None and job.duration_s is not None:
            error = JobError("cancelled", f"The job {job.id}, which kept the batch, was ended.")
            ended_at = int(job.created_at + job.duration_s)
            progress = Progress(
                progress.completed, progress.failed, "failed", ended_at, error=error
            )
        return cls(job, progress)

    @classmethod
    async def find(cls, store: Store, name: str) -> "Record":
        record = await unless_missing(cls.read(store, place_of(name)[1]))
        if record is None or record.id != name:
            raise missing("batch", name)
        return record

    @property
    def id(self) -> str:
        return public_id(PREFIX, self.job)

    @property
    def order(self) -> Order:
        return self.job.metadata

    async def stop(self, store: Store) -> Literal[Stop, "erased"] | None:
        reading = store.of(self.job).get(self.order.switch, msgspec.Raw, with_request=False)
        switch = await unless_missing(reading)
        if switch is None:
            return "erased"
        if switch.duration_s is None:
            return None
        return "expired" if switch.error and switch.error.code == "timed_out" else "cancelled"

    async def add(self, store: Store, progress: Progress) -> None:
        """Adds a note, unless the record has changed."""
        append = Append(len(self.job.request.steps), (progress.as_step(),))
        try:
            await store.retrying(lambda: store.service.append(self.job.id, store.tenant, append))
        except Problem as problem:
            if problem.code != "conflict":
                raise
