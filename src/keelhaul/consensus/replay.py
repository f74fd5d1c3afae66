"""Rebuilding the shards from the write-ahead log."""

from collections.abc import Iterable, Sequence

import msgspec
from msgspec.structs import replace

from keelhaul.consensus import old_formats
from keelhaul.consensus.limits import Limits
from keelhaul.consensus.lineage import Lineage
from keelhaul.consensus.membership import Membership, first_term_of
from keelhaul.consensus.messages import Batch, BatchAfterBoot, DurableState, Transfer
from keelhaul.consensus.outbox import Outbox
from keelhaul.consensus.shard import Shard
from keelhaul.jobs.ledger import Ledger

_decode = msgspec.msgpack.Decoder(BatchAfterBoot).decode


def founding_batch(shards: int, checkpoints: Sequence[Transfer] = ()) -> bytes:
    """The first record of a new cluster's disk, which has lost nothing.

    A cluster that `keelhaul recover` makes begins with a checkpoint of each shard.
    """
    terms = [checkpoint.index_term for checkpoint in checkpoints] or [0] * shards
    indexes = [checkpoint.index for checkpoint in checkpoints] or [0] * shards
    durable = DurableState(True, False, (0, 1), {}, {}, terms, terms, indexes)
    return msgspec.msgpack.encode(Batch([*checkpoints], durable, indexes, [0.0] * shards, ""))


def added_partitions_batch(shards: int, membership: Membership) -> bytes:
    """The first record of a partition that is added. Every founder writes the same.

    It is a checkpoint, so that a node with an empty disk is sent the membership too.
    """
    term, empty = first_term_of(1) | min(membership.voters), Ledger().image(0)
    first = Transfer(0, 1, term, 0.0, [], empty, membership, lineage=Lineage((), 0))
    return founding_batch(shards, [replace(first, shard=shard) for shard in range(shards)])


def replay(
    payloads: Iterable[bytes], shards: list[Shard], outbox: Outbox, limits: Limits
) -> Batch | None:
    """Returns the last batch. A shard whose records do not reach it is left short of it."""
    batch = None
    for payload in payloads:
        batch = read_batch(payload)
        for change in batch.changes:
            shard = shards[change.shard]
            if isinstance(change, Transfer):
                lineage = change.lineage or old_formats.lineage_of(change)
                shard.install(replace(change, lineage=lineage))
            # The oldest segment may begin with changes that its checkpoints later supersede.
            elif shard.commit <= change.index <= shard.log.last_index:
                shard.splice(change.index, change.entries)
        for shard, commit in zip(shards, batch.commits, strict=True):
            if commit > shard.commit and shard.log.position == batch.durable.position(shard.number):
                shard.commit_through(commit)
                shard.trim(shard.log.last.time_s - limits.tail_s, limits.tail_bytes)
        outbox.events.clear()
    return batch


def read_batch(payload: bytes) -> Batch:
    try:
        return _decode(payload)
    except msgspec.ValidationError:
        return old_formats.read_format_1(payload)
