"""Encodes a checkpoint so that a thread can do it beside a busy event loop.

One call of the encoder holds the interpreter until it returns, and for a partition's live jobs that
can outlast the peers' patience. The bytes are plain MessagePack either way.
"""

import io
from collections.abc import Iterator

import msgspec

from keelhaul.consensus.messages import Batch, Transfer
from keelhaul.jobs.ledger import LedgerImage, LiveSnapshot

_encode = msgspec.msgpack.Encoder().encode
_ARRAY_32, _MAP_32 = b"\xdd", b"\xdf"


def encode_in_pieces(value: Batch | Transfer) -> bytes:
    # Pieces kept for one join at the end would double the memory, which the allocator then keeps.
    out = io.BytesIO()
    out.writelines(pieces_of(value))
    return out.getvalue()


def pieces_of(value: object) -> Iterator[bytes]:
    if isinstance(value, Batch | Transfer | LedgerImage):
        tag = value.__struct_config__.tag
        value = [*([] if tag is None else [tag]), *msgspec.structs.astuple(value)]
    if isinstance(value, list):
        yield _ARRAY_32 + len(value).to_bytes(4)
        for item in value:
            yield from pieces_of(item)
    elif isinstance(value, dict | LiveSnapshot):
        yield _MAP_32 + len(value).to_bytes(4)
        for key, item in value.items():
            yield _encode(key)
            yield _encode(item)
    else:
        yield _encode(value)
