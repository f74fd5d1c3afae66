"""Describe the events of a stream that differ only in their text, for its inlet to join.

Nearly all of a stream is a run of such events. What one means is asked of `chunks.py`, so the
module in C knows no field's name (journal/native-reader.md).
"""

import functools
import re
from typing import NamedTuple

from msgspec.structs import replace

from keelhaul.backends.chunks import Choice, Chunk, Delta, decode_events
from keelhaul.backends.faults import AttemptError

_LONGEST_EVENT_BYTES = 2048
_TEXT = re.compile(rb'"(content|reasoning|reasoning_content)": ?"((?:[^"\\]|\\.)+)"')
# The decoder reads none of these. Without them, all of a server's streams share their envelopes.
_VARYING = re.compile(rb'("created": ?[1-9])([0-9]+)|("(?:id|obfuscation)": ?")[\w-]*(?=")')
# These stand for one digit, and for any number of the characters of an id.
_ANY_DIGIT, _ANY_ID = b"\1", b"\2"
_RESERVED = re.compile(rb"[\0\1\2]")


class Envelope(NamedTuple):
    """The bytes around the text of an event that says nothing else."""

    before: bytes
    after: bytes
    is_reasoning: bool


# By model: the envelope that its last stream had, which the next mostly has too.
_latest: dict[str, tuple[re.Pattern[bytes], Envelope]] = {}


def envelope_of_last(events: bytearray, model: str) -> Envelope | None:
    """`events` are whole, and have been decoded without an error."""
    start = end + 2 if (end := events.rfind(b"\n\n", 0, -2)) >= 0 else 0
    if (latest := _latest.get(model)) is not None and latest[0].fullmatch(events, start):
        return latest[1]
    if (envelope := _find(bytes(events[start:]))) is not None:
        _latest[model] = _matcher(envelope), envelope
    return envelope


@functools.lru_cache(maxsize=1024)
def _matcher(envelope: Envelope) -> re.Pattern[bytes]:
    pattern = re.escape(envelope.before) + rb'(?:[^"\\]++|\\.)++' + re.escape(envelope.after)
    return re.compile(pattern.replace(_ANY_DIGIT, b"[0-9]").replace(_ANY_ID, rb"[\w-]*+"))


def _find(last: bytes) -> Envelope | None:
    if len(last) > _LONGEST_EVENT_BYTES or _RESERVED.search(last):
        return None
    pattern = _VARYING.sub(_wildcard, last)
    if (text := _TEXT.search(pattern)) is None:
        return None
    return _checked(pattern[: text.start(2)], pattern[text.end(2) :], text[1].decode())


def _wildcard(found: re.Match[bytes]) -> bytes:
    return found[3] + _ANY_ID if found[3] else found[1] + _ANY_DIGIT * len(found[2])


@functools.lru_cache(maxsize=1024)
def _checked(before: bytes, after: bytes, field: str) -> Envelope | None:
    # Two texts show that it is this string, and no other, that the decoder takes.
    for text in "ab":
        event = (before + text.encode() + after).replace(_ANY_DIGIT, b"0").replace(_ANY_ID, b"")
        if not _says_only(event, field, text):
            return None
    return Envelope(before, after, field != "content")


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
