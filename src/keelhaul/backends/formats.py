"""Check an output against its step's `response_format`.

The schema is a tenant's, and a short one can ask for exponential work or a download. So no regular
expression of it is run, no reference leaves it, and every keyword looks at the clock.
"""

import asyncio
import contextlib
import functools
import json
import re
import time
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from typing import Any, NoReturn

import jsonschema
import referencing

from keelhaul.backends.faults import AttemptError
from keelhaul.routing.interface import Fault

# A format is checked at once if that takes less CPU than this, and otherwise on a thread.
QUICK_CHECK_S = 0.002
# On the thread, a check gets several times the CPU that an ordinary schema needs for an output of
# that length.
LONG_CHECK_S = 0.25
LONG_CHECK_S_PER_CHAR = 20e-6

_UNCHECKED = ("pattern", "format", "$dynamicRef", "$recursiveRef")
_HAS_UNCHECKED = re.compile(r'"(pattern|format)": "|"patternProperties": |"\$ref": "[^#]')
# Unchecked keywords always pass, so under one of these they could wrongly reject a valid output.
_NEGATIONS = ("not", "if", "contains", "unevaluatedProperties", "unevaluatedItems")

_deadline: ContextVar[float] = ContextVar("deadline")
Keyword = Callable[[Any, Any, Any, Any], Any]


class _OutOfTimeError(Exception):
    pass


async def require_format(text: str, response_format: dict[str, Any] | None) -> None:
    """Raises AttemptError unless the text is valid."""
    if response_format is None:
        return None
    with contextlib.suppress(_OutOfTimeError):
        return _check(text, response_format, QUICK_CHECK_S)
    cpu_s = LONG_CHECK_S + LONG_CHECK_S_PER_CHAR * len(text)
    try:
        await asyncio.to_thread(_check, text, response_format, cpu_s)
    except _OutOfTimeError:
        raise _invalid("took too long to check against the schema") from None


def _check(text: str, response_format: dict[str, Any], cpu_s: float) -> None:
    kind, wrapper = response_format.get("type"), response_format.get("json_schema")
    if kind not in ("json_object", "json_schema"):
        return
    _deadline.set(time.thread_time() + cpu_s)
    try:
        value = json.loads(text, parse_constant=_refuse_constant)
    except (ValueError, RecursionError):
        raise _invalid("is not JSON") from None
    # llama.cpp also takes a schema beside `type`.
    schema = (wrapper if isinstance(wrapper, dict) else response_format).get("schema")
    if isinstance(schema, dict):
        if (error := _first_error(value, schema)) is not None:
            raise _invalid(f"breaks the schema's `{error.validator}` at {error.json_path}")
    elif kind == "json_object" and not isinstance(value, dict):
        raise _invalid("is not a JSON object")


def _invalid(cause: str) -> AttemptError:
    return AttemptError(Fault.UNUSABLE, f"the output is invalid for response_format, as it {cause}")


def _refuse_constant(name: str) -> NoReturn:
    raise ValueError(name)


def _first_error(value: object, schema: dict[str, Any]) -> jsonschema.ValidationError | None:
    try:
        source = json.dumps(schema)
        draft = jsonschema.validators.validator_for(schema, jsonschema.Draft202012Validator)
        validator = _validator_class(draft, lenient=bool(_HAS_UNCHECKED.search(source)))
        safe = json.loads(source, object_hook=_without_escapes)
        return next(validator(safe, registry=referencing.Registry()).iter_errors(value), None)
    except _OutOfTimeError:
        raise
    except Exception:
        # The library may raise anything for a malformed schema, which says nothing of the output.
        return None


def _without_escapes(members: dict[str, Any]) -> dict[str, Any]:
    """Drops the schema members that would make the library bypass the guarded keywords below."""
    if isinstance(members.get("$schema"), str):
        del members["$schema"]  # it would switch to the library's own validator
    if members.pop("patternProperties", None) is not None:
        members.pop("additionalProperties", None)
    return members


@functools.cache
def _validator_class(draft: Any, *, lenient: bool) -> Any:
    keywords: dict[str, Keyword] = dict(draft.VALIDATORS)
    follow = keywords["$ref"]

    def local_ref(validator: Any, ref: str, value: object, schema: object) -> Any:
        return follow(validator, ref, value, schema) if ref.startswith("#") else None

    keywords |= {"$ref": local_ref, "uniqueItems": _unique_items}
    keywords |= dict.fromkeys(_UNCHECKED + _NEGATIONS * lenient, lambda *_: None)
    if lenient and "anyOf" in keywords:
        keywords["oneOf"] = keywords["anyOf"]
    timed = {name: functools.partial(_timed, keyword) for name, keyword in keywords.items()}
    return jsonschema.validators.extend(draft, timed)  # type: ignore[no-untyped-call]


def _timed(keyword: Keyword, *arguments: Any) -> Any:
    if time.thread_time() > _deadline.get():
        raise _OutOfTimeError
    return keyword(*arguments)


def _unique_items(
    validator: Any, wanted: bool, value: object, schema: object
) -> Iterator[jsonschema.ValidationError]:
    """Takes linear time, where the library's own check compares every pair of objects."""
    if wanted and isinstance(value, list):
        distinct = {json.dumps(item, sort_keys=True) for item in value}
        if len(distinct) < len(value):
            yield jsonschema.ValidationError("has repeated items")
