"""A job in the shape of OpenAI's chat replies."""

from collections.abc import Sequence
from itertools import chain, repeat
from typing import Any, Literal

import msgspec

from keelhaul.backends.answer import estimate_tokens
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
    """Sums over the committed steps. Input and instructions count as a token in 4 characters."""

    prompt_tokens: int
    completion_tokens: int
    total_tokens: int


class Answer(msgspec.Struct):
    role: Literal["assistant"]
    content: str | None


class Choice(msgspec.Struct):
    index: int
    message: Answer
    # Servers have words of their own for an ending, and typed clients reject them.
    finish_reason: Literal["stop", "length"]


class ChatCompletion(msgspec.Struct):
    """`id` is the job's."""

    id: str
    object: Literal["chat.completion"]
    created: int
    model: str | None
    choices: list[Choice]
    usage: Usage


def completion(job: Job, prompt_chars: Sequence[int]) -> ChatCompletion:
    """`prompt_chars` is each step's prompt without the earlier outputs."""
    read = written = 0
    # A repeat may get a job with more steps than the workflow has now.
    for step, chars in zip(job.steps, chain(prompt_chars, repeat(prompt_chars[-1])), strict=False):
        if isinstance(step, CompletedStep) and step.model is not None:
            read += estimate_tokens(chars) + written
            written += step.output_tokens
    return ChatCompletion(
        id=job.id,
        object="chat.completion",
        created=int(job.created_at),
        model=job.workflow,
        choices=[Choice(0, Answer("assistant", job.output), "length" if job.truncated else "stop")],
        usage=Usage(read, written, read + written),
    )


def opening_chunk(job: Job) -> dict[str, Any]:
    head = _head(job.id, int(job.created_at), job.workflow)
    return _chunk(head, {"role": "assistant", "content": ""})


def closing_chunks(whole: ChatCompletion, *, with_usage: bool) -> list[dict[str, Any]]:
    head = _head(whole.id, whole.created, whole.model)
    choice = whole.choices[0]
    chunks = [
        _chunk(head, {"content": choice.message.content}),
        _chunk(head, {}, choice.finish_reason),
    ]
    if with_usage:
        chunks.append(head | {"choices": [], "usage": whole.usage})
    return chunks


def _head(job_id: str, created: int, model: str | None) -> dict[str, Any]:
    return {"id": job_id, "object": "chat.completion.chunk", "created": created, "model": model}


def _chunk(
    head: dict[str, Any], delta: dict[str, Any], finish_reason: str | None = None
) -> dict[str, Any]:
    return head | {"choices": [{"index": 0, "delta": delta, "finish_reason": finish_reason}]}
