"""The items for which a step with `for_each` runs."""

from collections.abc import Sequence
from typing import NamedTuple

import msgspec

from keelhaul.jobs.conditions import member_of
from keelhaul.jobs.request import MAX_ITEMS, ForEach

_decode_array = msgspec.json.Decoder(list[msgspec.Raw]).decode


class Items(NamedTuple):
    texts: Sequence[str]
    # Why there are none, if that fails the job.
    objection: str = ""


def items_of(asked: ForEach, output: str) -> Items:
    """`output` is that of the step which `asked` names, if it names one."""
    if asked.items is not None:
        return Items([i if isinstance(i, str) else _to_json(i) for i in asked.items])
    place = f"the output of {asked.step!r}"
    if asked.field is not None:
        place = f"the field {asked.field[:80]!r} of {place}"
    try:
        members = _decode_array(member_of(output, asked.field))
        if len(members) > MAX_ITEMS:
            return Items((), f"finds {len(members)} items in {place}, and the limit is {MAX_ITEMS}")
        return Items([_text_of(bytes(member)) for member in members])
    except ValueError:
        return Items((), f"finds no JSON array in {place}")


def _to_json(item: object) -> str:
    return msgspec.json.encode(item).decode()


def _text_of(member: bytes) -> str:
    """Anything but a string stays JSON, with its numbers as they were written."""
    if member.startswith(b'"'):
        return msgspec.json.decode(member, type=str)
    return msgspec.json.format(member, indent=-1).decode()
