"""Encodes a checkpoint so that a thread can do it beside a busy event loop.

One call of the encoder holds the interpreter until it returns, and for a partition's live jobs that
can outlast the peers' patience. The bytes are plain MessagePack either way.
"""

from collections.abc import Iterator

import msgspec

from keelhaul.consensus.messages import Batch, Transfer
from keelhaul.jobs.ledger import LedgerImage

_encode = msgspec.msgpack.Encoder().encode
_ARRAY_32, _MAP_32 = b"\xdd", b"\xdf"


def encode_in_pieces(value: Batch | Transfer) -> bytes:
    return b"".join(_pieces(value))


def _pieces(value: object) -> Iterator[bytes]:
    if isinstance(value, Batch | Transfer | LedgerImage):
        tag = value.__struct_config__.tag
        value = [*([] if tag is None else [tag]), *msgspec.structs.astuple(value)]
    if isinstance(value, list):
        yield _ARRAY_32 + len(value).to_bytes(4)
        for item in value:
            yield from _pieces(item)
    elif isinstance(value, dict):
        yield _MAP_32 + len(value).to_bytes(4)
        for key, item in value.items():
            yield _encode(key) + _encode(item)
    else:
        yield _encode(value)
