"""What a job takes beyond the bytes of its request, and the limits on that."""

from collections.abc import Iterable

import msgspec

from keelhaul.jobs.problem import Problem
from keelhaul.jobs.request import StepRequest
from keelhaul.jobs.result import StepResult

MAX_OUTPUT_BYTES = 1 << 20
# A job is shown as one piece, with a copy of an earlier output for each step that was skipped.
# This leaves room for a request's 32 steps at their largest.
MAX_SHOWN_BYTES = 40 << 20
# For one job, with all that was appended to it.
MAX_OBJECT_BYTES = 128 << 20
# About what an unpacked record takes beside its text. Most of that tells how a step was routed.
RECORD_OBJECT_BYTES = 2 << 10
# About what Python takes for an object, for an array, and for each member of either.
_BYTES_BY_MARK = {b"{": 200, b"[": 100, b",": 50}

_to_json = msgspec.json.Encoder().encode


def shown_bytes(result: StepResult) -> int:
    others = filter(None, (result.tool_calls, result.reasoning, result.stop_sequence))
    return sum([len(_to_json(part)) for part in (result.output, *others)])


def too_many_values() -> Problem:
    detail = "The job's tools, schemas and sampling options would hold too many values."
    return Problem(413, "too_large", detail)


def without_strings(json: bytes, most_quotes: int = -1) -> bytes:
    """Past `most_quotes`, which must be even, the rest is left as it is."""
    unescaped = json.replace(b"\\\\", b"").replace(b'\\"', b"")
    return b"".join(unescaped.split(b'"', most_quotes)[::2])


def object_bytes(steps: Iterable[StepRequest]) -> int:
    """The memory that their free-form fields take once parsed, which can be 40 times their text."""
    free_form = [
        value
        for step in steps
        for value in (
            step.sampling,
            step.response_format,
            step.tools,
            step.tool_choice,
            step.skip_if and step.skip_if.equals,
            step.repeat and step.repeat.until.equals,
            step.for_each and step.for_each.items,
        )
        if value
    ]
    return parsed_bytes(free_form)


def parsed_bytes(free_form: object) -> int:
    encoded = without_strings(_to_json(free_form)) if free_form else b""
    return sum([size * encoded.count(mark) for mark, size in _BYTES_BY_MARK.items()])
