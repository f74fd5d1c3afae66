"""What a step produced, and why it ran where it did."""

import enum

import msgspec

from keelhaul.jobs.messages import ToolCall

# The `finish_reason` that marks a skipped step. Clients see it as the step's status.
SKIPPED = "skipped"


class Hidden(enum.IntEnum):
    """The counts that tenants are not shown, since they could tell of another tenant's prompts."""

    NOTHING = 0
    CACHED_TOKENS = 1
    # `prompt_tokens` too.
    BOTH_COUNTS = 2


class Option(msgspec.Struct, frozen=True, gc=False):
    """How one model looked when a step was routed."""

    model: str
    confidence: float
    predicted_tokens: int
    predicted_s: float
    price: float


class Decision(msgspec.Struct, frozen=True, gc=False, omit_defaults=True):
    """One attempt at a step: where it went, why, and how it ended."""

    model: str
    server: str
    # Why the attempt was made, such as "first", "retry", "stalled" or "low_score".
    reason: str
    # How it ended, such as "committed", "outscored", "closed" or "failed".
    outcome: str
    # Seconds since the job was accepted.
    started_s: float
    ended_s: float
    job_remaining_tokens: int = 0
    quality_score: float | None = None
    options: tuple[Option, ...] = ()
    # On the first attempt: how long the step waited for a slot.
    queued_s: float = 0.0
    # On the last: how long it then waited for a slot for one more attempt, which was not made.
    held_s: float = 0.0
    # If final answers were compared: attempts that gave the same one have the same number, from 1.
    answer: int = 0
    # The model that was asked for `quality_score`, and how long the step waited for that.
    judge: str = ""
    judged_s: float = 0.0
    # The mean number of requests that its executor had on that server meanwhile, itself included.
    batch_size: float = 0.0
    # If it went on from an earlier attempt's text: how many of the output's characters that was.
    stem_chars: int = 0


class StepResult(msgspec.Struct, frozen=True, gc=False):
    output: str
    # Empty if no server was called.
    model: str
    quality_score: float | None
    output_tokens: int
    finish_reason: str
    attempts: int
    routing: tuple[Decision, ...] = ()
    tool_calls: tuple[ToolCall, ...] | None = None
    # As the server counted them, if it did.
    prompt_tokens: int | None = None
    # The parts of `prompt_tokens` and of `output_tokens`.
    cached_tokens: int = 0
    reasoning_tokens: int = 0
    # Kept if the client asked for it, and beside `tool_calls`, with which models need it back.
    reasoning: str | None = None
    # The step's own stop string that ended it, if the server said so.
    stop_sequence: str | None = None
    # With "length": whether the limit fell in text that followed the calls, so that all are whole.
    cut_after_calls: bool = False
    # A `Hidden`. Releases before 0.8.0 let all tenants share one cache.
    hidden_counts: int = Hidden.CACHED_TOKENS

    @property
    def chars(self) -> int:
        """What it adds to later default prompts."""
        if self.finish_reason == SKIPPED:
            return 0
        if self.tool_calls is None:
            return len(self.output) + 2
        arguments = sum(len(call.function.arguments) for call in self.tool_calls)
        return len(self.output) + len(self.reasoning or "") + arguments
