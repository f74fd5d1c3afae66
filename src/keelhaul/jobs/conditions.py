"""The tests of an output, by which a step is skipped or a loop ends."""

from typing import Any

import msgspec

from keelhaul.jobs.json_outputs import JsonOutputs
from keelhaul.jobs.request import SkipIf, Until

# An object may give a member twice.
_SPARE_MARKS = 1000
# As in \u0041.
_MOST_BYTES_FOR_ONE = 6


def holds(test: SkipIf | Until, output: str, parsed: JsonOutputs) -> bool:
    if test.starts_with is not None:
        return output.lstrip().startswith(test.starts_with.lstrip())
    if test.contains is not None:
        return parsed.contains(output, test.contains)
    member, wanted = parsed.member(output, test.field or ""), msgspec.json.encode(test.equals)
    # Many steps may test one large member, so one that plainly differs is not parsed.
    if member is None or _plainly_differs(member, wanted):
        return False
    try:
        return _is_same(parsed.value(output, test.field or ""), test.equals)
    except ValueError:
        return False


def _plainly_differs(member: bytes, wanted: bytes) -> bool:
    if member.startswith(b'"'):
        return len(member) > _MOST_BYTES_FOR_ONE * len(wanted)
    if member.startswith((b"{", b"[")):
        return member[0] != wanted[0] or _marks(member) > _marks(wanted) + _SPARE_MARKS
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
