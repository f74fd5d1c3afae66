"""The items for which a step with `for_each` runs."""

from collections.abc import Sequence
from typing import NamedTuple

import msgspec

from keelhaul.jobs.json_outputs import JsonOutputs, shallow_json
from keelhaul.jobs.request import MAX_ITEMS, ForEach

_decode_array = msgspec.json.Decoder(list[msgspec.Raw]).decode


class Items(NamedTuple):
    texts: Sequence[str]
    # Why there are none, if that fails the job.
    objection: str = ""


def items_of(asked: ForEach, output: str, parsed: JsonOutputs) -> Items:
    """`output` is that of the step which `asked` names, if it names one."""
    if asked.items is not None:
        return Items([i if isinstance(i, str) else _to_json(i) for i in asked.items])
    place = f"the output of {asked.step!r}"
    if asked.field is not None:
        place = f"the field {asked.field[:80]!r} of {place}"
    missing = Items((), f"finds no JSON array in {place}")
    try:
        array = shallow_json(output) if asked.field is None else parsed.member(output, asked.field)
        if array is None:
            return missing
        members = _decode_array(array)
        if len(members) > MAX_ITEMS:
            return Items((), f"finds {len(members)} items in {place}, and the limit is {MAX_ITEMS}")
        return Items([_text_of(bytes(member)) for member in members])
    except ValueError:
        return missing


def _to_json(item: object) -> str:
    return msgspec.json.encode(item).decode()


def _text_of(member: bytes) -> str:
    """Anything but a string stays JSON, with its numbers as they were written."""
    if member.startswith(b'"'):
        return msgspec.json.decode(member, type=str)
    return msgspec.json.format(member, indent=-1).decode()
