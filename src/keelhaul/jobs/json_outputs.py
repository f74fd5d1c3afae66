"""Reading the outputs that a job's steps take for JSON."""

import json
from decimal import Decimal
from itertools import accumulate

import msgspec

from keelhaul.jobs.sizes import without_strings

_decode_members = msgspec.json.Decoder(dict[str, msgspec.Raw]).decode
# Text with this few brackets cannot exhaust the stack. Any other may be nested only so deep.
_FEW_BRACKETS, _MOST_LEVELS = 200, 64
# As signed bytes, an opening bracket becomes 1 and a closing one -1.
_TO_LEVEL_CHANGE = bytes.maketrans(b"[{]}", b"\x01\x01\xff\xff")
_NOT_BRACKETS = bytes(set(range(256)) - set(b"[]{}"))
# No JSON holds this byte.
_SEPARATOR = b"\0"
# A shorter member is quick to parse again, and its objects could take many times its room.
_LEAST_KEPT_BYTES = 16 << 10


class JsonOutputs:
    """One job's. Hundreds of steps may read one large output, so each is parsed only once."""

    __slots__ = ("_found", "_members", "_values")

    def __init__(self) -> None:
        # By output: its members, each between separators. A dict could take 20 times the room.
        self._members: dict[str, bytes] = {}
        # By output and field.
        self._values: dict[tuple[str, str], object] = {}
        # By output and the text that was sought in it.
        self._found: dict[tuple[str, str], bool] = {}

    def contains(self, output: str, text: str) -> bool:
        """The array of a step's items may be many megabytes, and be tested in every round."""
        if (output, text) not in self._found:
            self._found[output, text] = text in output
        return self._found[output, text]

    def member(self, output: str, field: str) -> bytes | None:
        """The JSON of a top-level member, if the output is an object that has it."""
        if output not in self._members:
            self._members[output] = _separated_members(output)
        members, name = self._members[output], _heading(field)
        if (found := members.find(name)) < 0:
            return None
        start = found + len(name)
        return members[start : members.index(_SEPARATOR, start)]

    def value(self, output: str, field: str) -> object:
        """That member, parsed. Raises ValueError. It may be kept, so it should hold few values."""
        if (output, field) in self._values:
            return self._values[output, field]
        member = self.member(output, field) or b""
        # Making an `int` takes time quadratic in its digits.
        value = json.loads(member, parse_int=Decimal)
        if len(member) >= _LEAST_KEPT_BYTES:
            self._values[output, field] = value
        return value


def shallow_json(output: str) -> bytes | None:
    """The output as bytes, unless it is nested too deeply to parse.

    Every reader of a job asks this again, and must get the same answer however deep its stack is.
    """
    text = output.encode()
    if text.count(b"[") + text.count(b"{") <= _FEW_BRACKETS:
        return text
    changes = without_strings(text).translate(_TO_LEVEL_CHANGE, _NOT_BRACKETS)
    levels = accumulate(memoryview(changes).cast("b"))
    return None if _MOST_LEVELS + 1 in levels else text


def _separated_members(output: str) -> bytes:
    try:
        text = shallow_json(output)
        members = {} if text is None else _decode_members(text)
    except ValueError:
        members = {}
    return b"".join([_heading(name) + value for name, value in members.items()]) + _SEPARATOR


def _heading(name: str) -> bytes:
    return _SEPARATOR + msgspec.json.encode(name)
