"""The tests of an output, by which a step is skipped or a loop ends."""

import json
from typing import Any

import msgspec

from keelhaul.jobs.request import SkipIf, Until
from keelhaul.jobs.sizes import without_strings

_decode_members = msgspec.json.Decoder(dict[str, msgspec.Raw]).decode
# An object may give a member twice.
_SPARE_MARKS = 1000
# Text with this few brackets cannot exhaust the stack. Any other may be nested only so deep.
_FEW_BRACKETS, _MOST_LEVELS = 200, 64
_TO_SQUARE = bytes.maketrans(b"{}", b"[]")
_NOT_BRACKETS = bytes(set(range(256)) - set(b"[]{}"))


def holds(test: SkipIf | Until, output: str) -> bool:
    if test.starts_with is not None:
        return output.lstrip().startswith(test.starts_with.lstrip())
    if test.contains is not None:
        return test.contains in output
    try:
        # Only the member is parsed, since many steps may test one large output.
        member = member_of(output, test.field or "")
        is_plain = not isinstance(test.equals, dict | list)
        if not member or (is_plain and member.startswith((b"{", b"["))):
            return False
        if _marks(member) > _marks(msgspec.json.encode(test.equals)) + _SPARE_MARKS:
            return False
        return _is_same(json.loads(member), test.equals)
    except ValueError:
        return False


def member_of(output: str, field: str | None) -> bytes:
    """The JSON of a member of the object, or with None of the whole. Raises ValueError.

    Every reader of a job asks this again, and must get the same answer however deep its stack is.
    """
    text = output.encode()
    if text.count(b"[") + text.count(b"{") > _FEW_BRACKETS and _is_too_deep(text):
        raise ValueError("It is nested too deeply.")
    return text if field is None else bytes(_decode_members(text).get(field, b""))


def _is_too_deep(text: bytes) -> bool:
    brackets = without_strings(text).translate(_TO_SQUARE, _NOT_BRACKETS)
    for _ in range(_MOST_LEVELS):
        if len(outer := brackets.replace(b"[]", b"")) == len(brackets):
            break
        brackets = outer
    return bool(brackets)


def _marks(text: bytes) -> int:
    """Equal values have about as many of these, and parsing takes time for each."""
    return text.count(b",") + text.count(b"[") + text.count(b"{")


def _is_same(found: Any, wanted: Any) -> bool:
    """Compares them as JSON values, in which true and 1 differ, unlike in Python."""
    if found != wanted or isinstance(found, bool) != isinstance(wanted, bool):
        return False
    if isinstance(found, dict):
        return all(_is_same(value, wanted[name]) for name, value in found.items())
    return not isinstance(found, list) or all(map(_is_same, found, wanted))
