"""Reading jobs from a file: one JSON object, a JSON list of them, or JSON Lines."""

import json
import re
from collections import Counter
from collections.abc import Iterator, Sequence
from typing import Any, NoReturn

from msgspec.structs import replace

from keelhaul.api.parsing import check_size, check_steps, check_tenant, decode_body
from keelhaul.client import InvalidRequest
from keelhaul.client._transport import encode_body
from keelhaul.jobs.bodies import ImagePartBody, JobBody
from keelhaul.jobs.problem import Problem

_NOT_SPACE = re.compile(r"\S")


def read_jobs(content: bytes, images: Sequence[ImagePartBody] = ()) -> list[dict[str, Any]]:
    """Every job is checked before any is returned. A ValueError names the place and the cause."""
    try:
        text = content.decode("utf-8-sig")
    except UnicodeDecodeError as error:
        line = content.count(b"\n", 0, error.start) + 1
        raise ValueError(f"line {line} is not UTF-8; save the file as UTF-8") from None
    jobs = []
    for line, value in _values(text):
        if isinstance(value, list):
            jobs += [
                _checked(job, f"job {n} of the list", images) for n, job in enumerate(value, 1)
            ]
        else:
            jobs.append(_checked(value, f"the job on line {line}", images))
    if not jobs:
        raise ValueError("it holds no jobs")
    return jobs


def _with_images(job: dict[str, Any], images: Sequence[ImagePartBody]) -> dict[str, Any]:
    """They follow the input, or the content of the last user message."""
    messages = list(job.get("messages") or [{"role": "user", "content": job["input"]}])
    users = [index for index, message in enumerate(messages) if message["role"] == "user"]
    if not users:
        raise ValueError("--image needs a user's message in each job's `messages`")
    content = messages[users[-1]]["content"]
    if isinstance(content, str):
        content = [{"type": "text", "text": content}] if content else []
    messages[users[-1]] = messages[users[-1]] | {"content": [*content, *images]}
    return {name: value for name, value in job.items() if name != "input"} | {"messages": messages}


def _values(text: str) -> Iterator[tuple[int, Any]]:
    decoder = json.JSONDecoder(object_pairs_hook=_without_repeats, parse_constant=_no_constant)
    line, counted, end = 1, 0, 0
    while found := _NOT_SPACE.search(text, end):
        line += text.count("\n", counted, found.start())
        counted = found.start()
        try:
            value, end = decoder.raw_decode(text, found.start())
        except json.JSONDecodeError as error:
            near = text[error.pos : error.pos + 20]
            raise ValueError(
                f"line {error.lineno}, column {error.colno} is not JSON: "
                f"{error.msg.removesuffix(' at')}, at {near!r}"
            ) from None
        except (ValueError, RecursionError) as error:
            raise ValueError(f"the job on line {line}: {error}") from None
        yield line, value


def _without_repeats(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
    fields = dict(pairs)
    if len(fields) < len(pairs):
        repeated, _ = Counter(name for name, _ in pairs).most_common(1)[0]
        raise ValueError(f"`{repeated}` is given twice")
    return fields


def _no_constant(word: str) -> NoReturn:
    raise ValueError(f"{word} is not JSON")


def _checked(job: Any, place: str, images: Sequence[ImagePartBody]) -> dict[str, Any]:
    if not isinstance(job, dict):
        raise ValueError(f"{place} must be a JSON object")
    _check_body(job, place)
    if ("input" in job) == (job.get("messages") is not None):
        raise ValueError(f"{place}: `input` is required, or `messages` in its place, but not both.")
    # Only the cluster knows whether a workflow of that name can supply the steps.
    if "steps" not in job and not job.get("workflow"):
        raise ValueError(f"{place}: `steps` is required.")
    if not images:
        return job
    illustrated = _with_images(job, images)
    _check_body(illustrated, f"{place}, with --image")
    return illustrated


def _check_body(job: dict[str, Any], place: str) -> None:
    try:
        body = encode_body(job)
        check_size(len(body))
        request = decode_body(body, JobBody)
        check_tenant(request.tenant)
        # A workflow's steps are known only to the cluster.
        check_steps(request if "steps" in job else replace(request, output_from=None))
    except (Problem, InvalidRequest) as error:
        raise ValueError(f"{place}: {error.detail}") from None
