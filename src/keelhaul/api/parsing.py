"""Bodies and queries as typed values, or a refusal that names the field."""

import codecs
import difflib
import re
from collections.abc import Mapping
from itertools import accumulate
from typing import Any, TypeVar

import msgspec
import msgspec.inspect

from keelhaul.api import limits
from keelhaul.jobs.problem import Problem

T = TypeVar("T")

_DEPTH_CHANGE = dict(zip(b"[{]},", (1, 1, -1, -1, 0), strict=True))
_NOT_MARKS = bytes(set(range(256)) - set(_DEPTH_CHANGE))
_UNKNOWN = re.compile(r"Object contains unknown field `(.*)`", re.DOTALL)
_MISSING = re.compile(r"Object missing required field `(\w+)`")


def invalid(detail: str) -> Problem:
    return Problem(422, "invalid_request", detail)


def decode_body(body: bytes, shape: type[T]) -> T:
    _check_structure(body)
    try:
        return msgspec.json.decode(body.removeprefix(codecs.BOM_UTF8), type=shape)
    except msgspec.ValidationError as error:
        raise invalid(explain(error, shape)) from None
    except msgspec.DecodeError as error:
        raise Problem(400, "malformed_json", f"The body is not JSON. {error}.") from None
    except UnicodeError:
        raise Problem(400, "malformed_json", "The body is not UTF-8 text.") from None


def decode_query(query: Mapping[str, str], shape: type[T]) -> T:
    fields = dict(query)
    if len(fields) < len(query):
        raise Problem(400, "invalid_request", "The query gives a parameter twice.")
    try:
        return msgspec.convert(fields, shape, strict=False)
    except msgspec.ValidationError as error:
        raise Problem(400, "invalid_request", explain(error, shape)) from None


def explain(error: msgspec.ValidationError, shape: type) -> str:
    """Reword the decoder's complaint so that it starts from the field."""
    complaint, _, place = str(error).partition(" - at `$")
    path = place[:200].strip(".`")
    parent = f"{path}." if path else ""
    if unknown := _UNKNOWN.fullmatch(complaint):
        name, known = unknown[1][:80], _fields_at(shape, path)
        nearest = difflib.get_close_matches(name.lower(), known, n=1)
        hint = f"Did you mean `{nearest[0]}`?" if nearest else f"The fields are: {known}."
        return f"`{parent}{name}` is not a known field. {hint}"
    if missing := _MISSING.fullmatch(complaint):
        return f"`{parent}{missing[1]}` is required."
    subject = f"`{path}`" if path else "The body"
    return f"{subject} is wrong. {complaint[:200]}."


def _fields_at(shape: type, path: str) -> list[str]:
    info: Any = msgspec.inspect.type_info(shape)
    # A field's name is the client's text, so what looks like a path may lead nowhere.
    for part in re.findall(r"\w+", path):
        inner = {field.name: field.type for field in getattr(info, "fields", ())}
        info = getattr(info, "item_type", None) or inner.get(part)
    return [field.name for field in getattr(info, "fields", ())]


def _check_structure(body: bytes) -> None:
    """Bound depth and the number of values before the decoder builds any of them."""
    if len(body) <= limits.BODY_MARKS and body.count(b"[") + body.count(b"{") <= limits.BODY_DEPTH:
        return
    unescaped = body.replace(b"\\\\", b"").replace(b'\\"', b"")
    # A mark goes with at most two strings, so a body with more quotes has too many marks as well.
    outside_strings = unescaped.split(b'"', 4 * limits.BODY_MARKS)[::2]
    marks = b"".join(outside_strings).translate(None, _NOT_MARKS)
    depths = accumulate(map(_DEPTH_CHANGE.__getitem__, marks[: limits.BODY_MARKS]))
    if max(depths, default=0) > limits.BODY_DEPTH:
        raise invalid(f"The body's nesting passes the limit of {limits.BODY_DEPTH} levels.")
    if len(marks) > limits.BODY_MARKS:
        raise Problem(
            413,
            "too_large",
            f"The body passes the limit of {limits.BODY_MARKS} commas and brackets outside text.",
        )
