"""Reading the records of disk format 1, where they differ from today's."""

import struct

import msgspec

from keelhaul.jobs.result import StepResult

# A request's `overrides_digest` follows its JSON in a skippable frame (RFC 8878, 3.1.2).
_DIGEST_BYTES = 16
_DIGEST_HEADER = struct.pack("<II", 0x184D2A50, _DIGEST_BYTES)

# A result is a MessagePack map.
decode_result = msgspec.msgpack.Decoder(StepResult).decode


def digest_after(body: bytes) -> bytes | None:
    return body[-_DIGEST_BYTES:] if body.endswith(_DIGEST_HEADER, 0, -_DIGEST_BYTES) else None
