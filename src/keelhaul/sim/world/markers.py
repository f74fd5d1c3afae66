"""Opaque markers that carry the truth through prompts, to servers that keep no state.

A marker is masked with a hash of its own content, so that no part of it correlates with the truth.
It keeps a learning router honest; it is no secret from a person who reads this file.
"""

import re
import struct
from collections.abc import Iterator
from hashlib import blake2b
from typing import Any

_TAG_BYTES = 4


class Marker:
    def __init__(self, label: str, layout: str) -> None:
        self._label = label
        self._layout = struct.Struct(layout)
        digits = 2 * (_TAG_BYTES + self._layout.size)
        self._pattern = re.compile(rf"\[{label} ([0-9a-f]{{{digits}}})\]")

    def seal(self, *fields: int) -> str:
        content = self._layout.pack(*fields)
        tag = _hash(content, _TAG_BYTES)
        return f"[{self._label} {(tag + _mask(tag, content)).hex()}]"

    def last_in(self, text: str) -> tuple[Any, ...] | None:
        """The fields of the last marker in the text, unless there is none or it was altered."""
        return next(self.from_last_in(text), None)

    def from_last_in(self, text: str) -> Iterator[tuple[Any, ...] | None]:
        """As `last_in`, and then the same for each earlier marker."""
        end = len(text)
        while (end := text.rfind(f"[{self._label} ", 0, end)) >= 0:
            yield self._open(self._pattern.match(text, end))

    def _open(self, found: re.Match[str] | None) -> tuple[Any, ...] | None:
        if found is None:
            return None
        sealed = bytes.fromhex(found[1])
        tag = sealed[:_TAG_BYTES]
        content = _mask(tag, sealed[_TAG_BYTES:])
        return self._layout.unpack(content) if _hash(content, _TAG_BYTES) == tag else None


def _hash(content: bytes, size: int) -> bytes:
    return blake2b(content, digest_size=size, person=b"keelhaul-world").digest()


def _mask(tag: bytes, content: bytes) -> bytes:
    size = len(content)
    return (int.from_bytes(content) ^ int.from_bytes(_hash(tag, size))).to_bytes(size)


# seed, difficulty and log size in thousandths, topic
JOB = Marker("ticket", "<QhhB")
# step, model, the job's lives, tokens, checksum of the prompt, nonce
OUTPUT = Marker("draft", "<BBBIII")
# step, its usual tokens, the part of them that is reasoning, its difficulty, harm and repair (these
# four in thousandths), whether it ends in a tool call
ASK = Marker("ask", "<BIHhHH?")
