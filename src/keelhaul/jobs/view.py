"""A job as a client reads it."""

import zlib
from typing import Any, ClassVar, Literal

import msgspec

from keelhaul.jobs.messages import ToolCall
from keelhaul.jobs.open_calls import PostedResult
from keelhaul.jobs.request import Priority, output_index
from keelhaul.jobs.result import Decision

Status = Literal["accepted", "in_progress", "completed", "failed"]
ListedStatus = Literal[Status, "unfinished"]


class PendingStep(msgspec.Struct, tag_field="status", tag="pending", omit_defaults=True):
    kind: str
    name: str | None = None
    # With `for_each`, once its array is known.
    items: "list[Step] | None" = None
    # In a loop: those that are committed.
    rounds: "list[Step] | None" = None
    # With `repeat`: no round met its test.
    exhausted: bool = False
    # Of one of `items`, and only beside the job's `request`: the start of its text.
    item: str | None = None

    status: ClassVar[Literal["pending"]] = "pending"


class CompletedStep(msgspec.Struct, tag_field="status", tag="completed", omit_defaults=True):
    kind: str
    output: str
    # None for the client's own text, and for a step with `for_each`.
    model: str | None
    quality_score: float | None
    output_tokens: int
    finish_reason: str
    attempts: int
    routing: tuple[Decision, ...]
    tool_calls: tuple[ToolCall, ...] | None = None
    prompt_tokens: int | None = None
    cached_tokens: int = 0
    reasoning_tokens: int = 0
    # Only beside `tool_calls`.
    reasoning: str | None = None
    stop_sequence: str | None = None
    # With "length": whether even the last of `tool_calls` is known to be whole.
    cut_after_calls: bool = False
    name: str | None = None
    items: "list[Step] | None" = None
    rounds: "list[Step] | None" = None
    exhausted: bool = False
    item: str | None = None
    # How many posts of tools' results came before it was committed.
    turn: int = 0

    status: ClassVar[Literal["completed"]] = "completed"


# A step has its counts under these names only until the API has seen who reads it. A path that
# passed that over would thus lose a count, and not show it.
HIDDEN = "hidden "


class StepWithHiddenCache(CompletedStep):
    cached_tokens: int = msgspec.field(default=0, name=f"{HIDDEN}cached_tokens")


class StepWithHiddenCounts(StepWithHiddenCache):
    prompt_tokens: int | None = msgspec.field(default=None, name=f"{HIDDEN}prompt_tokens")


class SkippedStep(msgspec.Struct, tag_field="status", tag="skipped", omit_defaults=True):
    kind: str
    # The output of the step that its `skip_if` says to use.
    output: str
    name: str | None = None
    items: "list[Step] | None" = None
    rounds: "list[Step] | None" = None
    exhausted: bool = False
    item: str | None = None

    status: ClassVar[Literal["skipped"]] = "skipped"


Step = PendingStep | CompletedStep | SkippedStep


def parts_of(step: Step) -> list[Step]:
    """What was run and committed by itself: its items, its rounds, or else the step."""
    return (
        step.items if step.items is not None else step.rounds if step.rounds is not None else [step]
    )


def crc_with(step: CompletedStep | SkippedStep, crc: int) -> int:
    """Carries a CRC-32 on over what a finished step said."""
    calls = step.tool_calls if isinstance(step, CompletedStep) else None
    texts = [step.output, *[call.id + call.function.arguments for call in calls or ()]]
    return zlib.crc32("".join(texts).encode(), crc)


class Draft(msgspec.Struct, omit_defaults=True):
    """Provisional text of one attempt at a step, from `offset` code points on."""

    step: int
    attempt: int
    offset: int
    text: str
    # Drawn at random for each attempt, since after a fail-over two may have the same number.
    # Clients are not sent it.
    source: int = 0
    # Of a step with `for_each`, and of one in a loop. Both count from 0.
    item: int | None = None
    round: int = 0


class AwaitedCall(ToolCall, frozen=True, kw_only=True):
    """A call whose result the job needs, and the step, item and round that made it, from 0."""

    step: int
    item: int | None = None
    round: int = 0
    # The step's `max_tokens` may have cut its arguments, so it must not be run as it stands.
    cut: bool = False


class JobError(msgspec.Struct, frozen=True):
    code: str
    message: str


class Job(msgspec.Struct):
    id: str
    status: Status
    version: int
    tenant: str
    workflow: str | None
    steps: list[Step]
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
    # Whether nothing runs until its client acts: by posting results for `tool_calls`, or else by
    # appending to an open job that has done all its steps.
    waiting: bool = False
    tags: tuple[str, ...] = ()
    priority: Priority = "normal"
    trial: str | None = None
    session: str | None = None
    # Its first feedback.
    correct: bool | None = None
    # Only if it ended after its deadline: by how much.
    late_s: float | msgspec.UnsetType = msgspec.UNSET
    # Only if asked for: the job as it was submitted, with the steps that were appended.
    request: dict[str, Any] | msgspec.UnsetType = msgspec.UNSET
    # Only if it was given.
    output_from: str | msgspec.UnsetType = msgspec.UNSET
    # Only if steps were left out, as `?from_step=` asks: the place of the first of `steps`.
    from_step: int | msgspec.UnsetType = msgspec.UNSET
    # Of those steps. A cluster that was restored from a backup may have run them again.
    earlier_crc: int | msgspec.UnsetType = msgspec.UNSET
    # Only if there are any: the calls whose results later steps need, and the results so far.
    tool_calls: list[AwaitedCall] | msgspec.UnsetType = msgspec.UNSET
    tool_results: list[PostedResult] | msgspec.UnsetType = msgspec.UNSET
    # Only if it failed or was cancelled while `waiting`: what its `tool_calls` were.
    unanswered_calls: list[AwaitedCall] | msgspec.UnsetType = msgspec.UNSET

    @property
    def output_index(self) -> int:
        """The place of the step whose text is the job's `output`."""
        return output_index(
            self.steps, self.output_from if isinstance(self.output_from, str) else None
        )


class JobSummary(msgspec.Struct, frozen=True):
    id: str
    status: Status
    tenant: str
    created_at: float
    workflow: str | None = None


class Rendered(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A `Job` encoded once as JSON, with the few facts that the API acts on."""

    id: str
    version: int
    ended: bool
    json: bytes
    # Whether the step that gives its output keeps to its first text, so that this may be streamed.
    live: bool = False
    # How many steps come before the first pending one.
    finished_steps: int = 0
    # Its servers in the order of their commits, unless `json` shows them all in that order.
    servers: tuple[str, ...] = ()
    # In place of all that: an ended job as it is stored, for the process that asked to unpack.
    records: bytes = b""
    # See `JobRequest.options_digest`.
    options_digest: bytes | None = None
    # `JobRequest.response` as JSON, since a schema may hold numbers that MessagePack cannot.
    response: bytes | None = None
