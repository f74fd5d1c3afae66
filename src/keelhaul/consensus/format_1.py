"""Reads a record of a write-ahead log in disk format 1, which numbered the nodes from 0 to N - 1.

Those numbers are now the nodes' ids. Its terms need no change, since each new one is higher.
"""

import msgspec

from keelhaul.consensus.messages import Batch, DurableState, Extend, Serial, Transfer


class _DurableState(msgspec.Struct, array_like=True):
    recovering: bool
    vouched: bool
    serial: Serial
    incarnations: list[int]
    witnessed: list[Serial]
    terms: list[int]
    last_terms: list[int]
    last_indexes: list[int]


class _Batch(msgspec.Struct, array_like=True):
    changes: list[Extend | Transfer]
    durable: _DurableState
    commits: list[int]
    clock_offsets_s: list[float]
    clock_id: str


_decode = msgspec.msgpack.Decoder(_Batch).decode


def read_batch(payload: bytes) -> Batch:
    batch = _decode(payload)
    old = batch.durable
    durable = DurableState(
        old.recovering,
        old.vouched,
        old.serial,
        dict(enumerate(old.incarnations)),
        dict(enumerate(old.witnessed)),
        old.terms,
        old.last_terms,
        old.last_indexes,
    )
    return Batch(batch.changes, durable, batch.commits, batch.clock_offsets_s, batch.clock_id)
