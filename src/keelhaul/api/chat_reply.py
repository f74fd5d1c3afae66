"""A job's outcome in the shape of OpenAI's chat completions."""

from collections.abc import Sequence
from dataclasses import dataclass
from itertools import chain, repeat
from typing import Any, ClassVar, Literal, Protocol, cast

import msgspec

from keelhaul.api.chat_turns import asked_in
from keelhaul.jobs.graph import Graph
from keelhaul.jobs.messages import ToolCall
from keelhaul.jobs.problem import Code, Problem
from keelhaul.jobs.prompt_size import PromptSize, estimate_tokens
from keelhaul.jobs.request import StepRequest
from keelhaul.jobs.view import CompletedStep, Job, JobError, SkippedStep, parts_of

# Sending the same request again cannot help with these, which a 400 tells OpenAI's clients.
CALLERS_FAULTS = ("context_exceeded", "rejected")
# Agents shorten their history when an error has the words of Anthropic's, vLLM's or OpenAI's.
_OVERFLOW = "The prompt is too long for the maximum context length (context_length_exceeded). "


class ModelCard(msgspec.Struct):
    id: str
    object: Literal["model"] = "model"
    created: int = 0
    owned_by: str = "keelhaul"


class ModelList(msgspec.Struct):
    data: list[ModelCard]
    object: Literal["list"] = "list"


class PromptDetails(msgspec.Struct, frozen=True):
    cached_tokens: int = 0


class CompletionDetails(msgspec.Struct, frozen=True):
    reasoning_tokens: int = 0


class Usage(msgspec.Struct, omit_defaults=True):
    """The servers' own counts, summed over the steps that were committed for this request."""

    prompt_tokens: int
    completion_tokens: int
    total_tokens: int
    prompt_tokens_details: PromptDetails | None = None
    completion_tokens_details: CompletionDetails | None = None

    @property
    def cached_tokens(self) -> int:
        return (self.prompt_tokens_details or PromptDetails()).cached_tokens

    @property
    def reasoning_tokens(self) -> int:
        return (self.completion_tokens_details or CompletionDetails()).reasoning_tokens


class Answer(msgspec.Struct, omit_defaults=True):
    role: Literal["assistant"]
    content: str | None
    tool_calls: tuple[ToolCall, ...] | None = None
    # If it was asked for, and beside calls, with which a caller should send it back.
    reasoning_content: str | None = None


class Choice(msgspec.Struct):
    index: int
    message: Answer
    # Servers have words of their own for an ending, and typed clients reject them.
    finish_reason: Literal["stop", "length", "tool_calls"]


class ChatCompletion(msgspec.Struct):
    """`id` is the job's."""

    id: str
    object: Literal["chat.completion"]
    created: int
    model: str | None
    choices: list[Choice]
    usage: Usage


@dataclass(frozen=True, slots=True)
class Heading:
    """What every reply and chunk says about its job."""

    id: str
    created: int
    model: str | None
    # See `chat_turns`.
    turn: int = 0


@dataclass(frozen=True, slots=True)
class Outcome:
    text: str
    # Only whole ones.
    tool_calls: tuple[ToolCall, ...]
    # Whether any step reached its `max_tokens`.
    truncated: bool
    usage: Usage
    reasoning: str | None = None
    stop_sequence: str | None = None

    @classmethod
    def of(cls, job: Job, prompts: Sequence[PromptSize], turn: int = 0) -> "Outcome":
        """The calls of a skipped step's stand-in are found only with `job.request`."""
        text, usage = job.output or "", _usage(job, prompts, turn)
        if (asked := asked_in(job, turn)) is not None:
            calls = tuple(asked.calls.values())
            return cls(asked.text, calls, asked.is_cut, usage, asked.reasoning)
        if (answer := _answering_step(job)) is None:
            return cls(text, (), job.truncated, usage)
        calls = answer.tool_calls or ()
        if answer.finish_reason == "length" and not answer.cut_after_calls:
            # However a cut call is marked, some framework completes its arguments and runs it.
            calls = calls[:-1]
        return cls(text, calls, job.truncated, usage, answer.reasoning, answer.stop_sequence)

    def reasoning_to_show(self, *, is_asked_for: bool) -> str | None:
        return self.reasoning if is_asked_for or self.tool_calls else None


def failure_of(job_id: str, error: JobError) -> Problem:
    status = 400 if error.code in CALLERS_FAULTS else 502
    cause = _OVERFLOW if error.code == "context_exceeded" else ""
    return Problem(status, cast(Code, error.code), f"Job {job_id} failed. {cause}{error.message}")


def may_answer_with_earlier_calls(job: Job) -> bool:
    return isinstance(job.steps[job.output_index], SkippedStep) and any(
        isinstance(part, CompletedStep) and part.tool_calls
        for step in job.steps
        for part in step.rounds or [step]
    )


def _answering_step(job: Job) -> CompletedStep | None:
    """The step or round that wrote the job's output."""
    place = job.output_index
    part = job.steps[place]
    if job.request is not msgspec.UNSET:
        asked, graph = msgspec.convert(job.request["steps"], list[StepRequest]), Graph()
        for step in asked:
            graph.add(step)
        rounds = [step.rounds or [step] for step in job.steps]
        turn = len(rounds[place]) - 1
        while isinstance(part, SkippedStep) and (test := asked[place].skip_if):
            if (used := graph.places.get(test.use)) is None:
                return None
            if used not in graph.loops.get(place, ()):
                turn = len(rounds[used]) - 1
            elif used >= place:
                turn -= 1
            if turn < 0:
                return None
            place, part = used, rounds[used][turn]
    return part if isinstance(part, CompletedStep) else None


def _usage(job: Job, prompts: Sequence[PromptSize], turn: int) -> Usage:
    read = written = cached = reasoned = 0
    named = {step.name or "": len(getattr(step, "output", "")) for step in job.steps}
    # A repeat may get a job with more steps than the workflow has now.
    sized = zip(job.steps, chain(prompts, repeat(prompts[-1])), strict=False)
    for step, prompt in [(part, size) for whole, size in sized for part in parts_of(whole)]:
        if not isinstance(step, CompletedStep) or step.model is None or step.turn != turn:
            continue
        if step.prompt_tokens:
            read += step.prompt_tokens
        elif prompt.quotes is None:
            read += estimate_tokens(prompt.own_chars) + written
        else:
            read += estimate_tokens(prompt.chars(0, named))
        written += step.output_tokens
        cached, reasoned = cached + step.cached_tokens, reasoned + step.reasoning_tokens
    return Usage(
        read,
        written,
        read + written,
        PromptDetails(cached) if cached else None,
        CompletionDetails(reasoned) if reasoned else None,
    )


@dataclass(slots=True)
class Place:
    """How far a stream has got. All are numbers, since a client may hold them as a cursor."""

    # Those that have ended. They all come before the text.
    reasoning_blocks: int = 0
    is_in_reasoning: int = False
    is_in_text: int = False
    events: int = 0


class ReplyFormat(Protocol):
    """A protocol's way to answer. All but `whole` give the bytes of a stream's events."""

    place: Place
    # Whether reasoning is sent as it comes, and so before the text.
    streams_reasoning: bool
    # Whether the events for two pieces of text differ only in that text.
    has_fixed_frame: ClassVar[bool]

    def whole(self, outcome: Outcome) -> Any: ...

    def opening(self) -> bytes: ...

    def reasoning(self, text: str) -> bytes: ...

    def end_reasoning(self, whole: str | None) -> bytes:
        """`whole` is the block's text, or None if its attempt was given up."""

    def text(self, text: str) -> bytes: ...

    def heartbeat(self) -> bytes:
        """A real event, since some clients give up on a stream that holds only comments."""

    def closing(self, outcome: Outcome) -> bytes:
        """What follows the last of the text."""

    def error(self, problem: Problem) -> bytes: ...


class ChatFormat:
    __slots__ = ("_heading", "_template", "_with_usage", "place", "streams_reasoning")
    has_fixed_frame: ClassVar = True

    def __init__(self, heading: Heading, *, with_usage: bool, shows_reasoning: bool) -> None:
        self.place, self.streams_reasoning = Place(), shows_reasoning
        self._heading = heading
        self._with_usage = with_usage
        self._template = b""

    def whole(self, outcome: Outcome) -> ChatCompletion:
        heading, calls = self._heading, outcome.tool_calls or None
        text = outcome.text or (None if calls else "")
        thoughts = outcome.reasoning_to_show(is_asked_for=self.streams_reasoning)
        answer = Answer("assistant", text, calls, thoughts)
        choices = [Choice(0, answer, _finish_reason(outcome))]
        return ChatCompletion(
            heading.id, "chat.completion", heading.created, heading.model, choices, outcome.usage
        )

    def opening(self) -> bytes:
        return self._chunk({"role": "assistant", "content": ""})

    def reasoning(self, text: str) -> bytes:
        # A chat has no blocks, so a blank line stands between two attempts' reasoning.
        follows = self.place.reasoning_blocks and not self.place.is_in_reasoning
        self.place.is_in_reasoning = True
        return self._chunk({"reasoning_content": "\n\n" + text if follows else text})

    def end_reasoning(self, whole: str | None) -> bytes:
        self.place.is_in_reasoning = False
        self.place.reasoning_blocks += 1
        return b""

    def text(self, text: str) -> bytes:
        if not self._template:
            before, _, after = self._chunk({"content": ""}).replace(b"%", b"%%").rpartition(b'""')
            self._template = before + b"%b" + after
        return self._template % msgspec.json.encode(text)

    def heartbeat(self) -> bytes:
        return self._chunk({})

    def closing(self, outcome: Outcome) -> bytes:
        thoughts = outcome.reasoning_to_show(is_asked_for=self.streams_reasoning)
        events = [self.reasoning(thoughts)] if thoughts and not self.place.reasoning_blocks else []
        events += [
            self._chunk({"tool_calls": [msgspec.to_builtins(call) | {"index": index}]})
            for index, call in enumerate(outcome.tool_calls)
        ]
        events.append(self._chunk({}, _finish_reason(outcome)))
        if self._with_usage:
            events.append(self._event(choices=[], usage=outcome.usage))
        return b"".join(events) + b"data: [DONE]\n\n"

    def error(self, problem: Problem) -> bytes:
        error = {"message": problem.detail, "code": problem.code}
        return b"data: %b\n\n" % msgspec.json.encode({"error": error})

    def _chunk(self, delta: dict[str, Any], finish_reason: str | None = None) -> bytes:
        return self._event(choices=[{"index": 0, "delta": delta, "finish_reason": finish_reason}])

    def _event(self, **fields: Any) -> bytes:
        heading = self._heading
        head = {"id": heading.id, "object": "chat.completion.chunk", "created": heading.created}
        return b"data: %b\n\n" % msgspec.json.encode(head | {"model": heading.model} | fields)


def _finish_reason(outcome: Outcome) -> Literal["stop", "length", "tool_calls"]:
    return "length" if outcome.truncated else "tool_calls" if outcome.tool_calls else "stop"
