"""The tests of an output, by which a step is skipped."""

import json
from typing import Any

import msgspec

from keelhaul.jobs.request import SkipIf

_decode_members = msgspec.json.Decoder(dict[str, msgspec.Raw]).decode
# An object may give a member twice.
_SPARE_MARKS = 1000


def holds(test: SkipIf, output: str) -> bool:
    if test.starts_with is not None:
        return output.lstrip().startswith(test.starts_with.lstrip())
    if test.contains is not None:
        return test.contains in output
    try:
        # Only the member is parsed, since many steps may test one large output.
        member = bytes(_decode_members(output).get(test.field or "", b""))
        is_plain = not isinstance(test.equals, dict | list)
        if not member or (is_plain and member.startswith((b"{", b"["))):
            return False
        if _marks(member) > _marks(msgspec.json.encode(test.equals)) + _SPARE_MARKS:
            return False
        return _is_same(json.loads(member), test.equals)
    except (ValueError, msgspec.DecodeError, RecursionError):
        return False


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
