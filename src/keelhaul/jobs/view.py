"""A job as a client reads it."""

from typing import Any, ClassVar, Literal

import msgspec

from keelhaul.jobs.messages import ToolCall
from keelhaul.jobs.result import Decision

Status = Literal["accepted", "in_progress", "completed", "failed"]


class PendingStep(msgspec.Struct, tag_field="status", tag="pending"):
    kind: str

    status: ClassVar[Literal["pending"]] = "pending"


class CompletedStep(msgspec.Struct, tag_field="status", tag="completed", omit_defaults=True):
    kind: str
    output: str
    model: str
    quality_score: float | None
    output_tokens: int
    finish_reason: str
    attempts: int
    routing: tuple[Decision, ...]
    tool_calls: tuple[ToolCall, ...] | None = None
    prompt_tokens: int | None = None

    status: ClassVar[Literal["completed"]] = "completed"


class JobError(msgspec.Struct, frozen=True):
    code: str
    message: str


class Job(msgspec.Struct):
    id: str
    status: Status
    version: int
    tenant: str
    workflow: str | None
    steps: list[PendingStep | CompletedStep]
    output: str | None
    error: JobError | None
    metadata: dict[str, Any]
    # Unix seconds on the accepting node's wall clock. For display only.
    created_at: float
    deadline_s: float | None
    # From acceptance to the end; None until then.
    duration_s: float | None
    # Whether any step's output stopped at its `max_tokens`.
    truncated: bool = False


class JobSummary(msgspec.Struct, frozen=True):
    id: str
    status: Status
    tenant: str
    created_at: float


class Rendered(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A `Job` encoded once as JSON, with the few facts that the API acts on."""

    id: str
    version: int
    ended: bool
    json: bytes
