"""Read a run of events that differ only in their text, without decoding each one.

Nearly all of a stream is such a run. The module in C that finds it is optional. Without that, and
for any other event, `chunks.py` gives the same answer more slowly (journal/fewer-reads.md).
"""

import re
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from keelhaul.backends.chunks import Choice, Chunk, Delta, decode_events
from keelhaul.backends.faults import AttemptError

try:
    from keelhaul.backends._runs import join

    IS_NATIVE = True
except ImportError:
    IS_NATIVE = False

_LONGEST_EVENT_BYTES = 2048
_TEXT = re.compile(rb'"(content|reasoning|reasoning_content)": ?"((?:[^"\\]|\\.)+)"')
# Some servers date each event.
_DATE = re.compile(rb'("created": ?[1-9])([0-9]+)')
_decode_text = msgspec.json.Decoder(str).decode


class Envelope(NamedTuple):
    """The bytes around the text of an event that says nothing else."""

    before: bytes
    after: bytes
    is_reasoning: bool

    @classmethod
    def of_last(cls, events: bytearray) -> "Envelope | None":
        last = bytes(events[:-2].rpartition(b"\n\n")[2]) + b"\n\n"
        if len(last) > _LONGEST_EVENT_BYTES or (match := _TEXT.search(last)) is None:
            return None
        field, before, after = match[1].decode(), last[: match.start(2)], last[match.end(2) :]
        # Two texts show that it is this string, and no other, that the decoder takes.
        if not all(_says_only(before + text.encode() + after, field, text) for text in "ab"):
            return None
        return cls(_with_any_date(before), _with_any_date(after), field != "content")

    def take_run(self, buffer: bytearray) -> tuple[str, int]:
        """Remove such events from the front of `buffer`, and return their text and count."""
        size, count, quoted = join(buffer, self.before, self.after)
        try:
            text = _decode_text(quoted)
        except (msgspec.DecodeError, ValueError):
            return "", 0
        del buffer[:size]
        return text, count


def _says_only(event: bytes, field: str, text: str) -> bool:
    try:
        chunks, _ = decode_events(bytearray(event), Chunk)
    except AttemptError:
        return False
    if len(chunks) != 1 or not chunks[0].choices:
        return False
    # These two mean nothing without a finish_reason.
    sent = chunks[0].choices[0]
    plain = Choice(stop_reason=sent.stop_reason, matched_stop=sent.matched_stop)
    choice = replace(plain, delta=replace(Delta(), **{field: text}))
    return chunks == [Chunk([choice], model=chunks[0].model)]


def _with_any_date(part: bytes) -> bytes:
    return _DATE.sub(lambda date: date[1] + bytes(len(date[2])), part)
