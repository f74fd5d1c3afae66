"""A job's outcome in the shape of OpenAI's chat completions."""

from collections.abc import Sequence
from dataclasses import dataclass
from itertools import chain, repeat
from typing import Any, Literal, Protocol

import msgspec

from keelhaul.backends.answer import estimate_tokens
from keelhaul.jobs.messages import ToolCall
from keelhaul.jobs.problem import Problem
from keelhaul.jobs.view import CompletedStep, Job


class ModelCard(msgspec.Struct):
    id: str
    object: Literal["model"] = "model"
    created: int = 0
    owned_by: str = "keelhaul"


class ModelList(msgspec.Struct):
    data: list[ModelCard]
    object: Literal["list"] = "list"


class Usage(msgspec.Struct):
    """The servers' own counts, summed over the committed steps."""

    prompt_tokens: int
    completion_tokens: int
    total_tokens: int


class Answer(msgspec.Struct, omit_defaults=True):
    role: Literal["assistant"]
    content: str | None
    tool_calls: tuple[ToolCall, ...] | None = None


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


@dataclass(frozen=True, slots=True)
class Outcome:
    text: str
    tool_calls: tuple[ToolCall, ...]
    truncated: bool
    usage: Usage

    @classmethod
    def of(cls, job: Job, prompt_chars: Sequence[int]) -> "Outcome":
        """`prompt_chars` is each step's prompt without the earlier outputs.

        It gives an estimate for a server that counts no tokens.
        """
        read = written = 0
        # A repeat may get a job with more steps than the workflow has now.
        sizes = chain(prompt_chars, repeat(prompt_chars[-1]))
        for step, chars in zip(job.steps, sizes, strict=False):
            if isinstance(step, CompletedStep) and step.model is not None:
                read += step.prompt_tokens or estimate_tokens(chars) + written
                written += step.output_tokens
        last = job.steps[-1]
        calls = last.tool_calls if isinstance(last, CompletedStep) else None
        usage = Usage(read, written, read + written)
        return cls(job.output or "", calls or (), job.truncated, usage)


class ReplyFormat(Protocol):
    """One of OpenAI's two ways to answer. All but `whole` give the bytes of a stream's events."""

    def whole(self, outcome: Outcome) -> Any: ...

    def opening(self) -> bytes: ...

    def text(self, text: str) -> bytes: ...

    def heartbeat(self) -> bytes:
        """A real event, since some clients give up on a stream that holds only comments."""

    def closing(self, outcome: Outcome) -> bytes:
        """What follows the last of the text."""

    def error(self, problem: Problem) -> bytes: ...


class ChatFormat:
    def __init__(self, heading: Heading, *, with_usage: bool) -> None:
        self._heading = heading
        self._with_usage = with_usage

    def whole(self, outcome: Outcome) -> ChatCompletion:
        heading, calls = self._heading, outcome.tool_calls or None
        answer = Answer("assistant", outcome.text or (None if calls else ""), calls)
        choices = [Choice(0, answer, _finish_reason(outcome))]
        return ChatCompletion(
            heading.id, "chat.completion", heading.created, heading.model, choices, outcome.usage
        )

    def opening(self) -> bytes:
        return self._chunk({"role": "assistant", "content": ""})

    def text(self, text: str) -> bytes:
        return self._chunk({"content": text})

    def heartbeat(self) -> bytes:
        return self._chunk({})

    def closing(self, outcome: Outcome) -> bytes:
        events = [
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
