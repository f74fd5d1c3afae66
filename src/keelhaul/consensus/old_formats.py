"""Reads the records of a write-ahead log in an earlier disk format.

Format 1 numbered the nodes from 0 to N - 1, and those numbers are now their ids. Format 3 began an
epoch at each restore or vouch, in the bits of a term that now count elections, and kept a fork for
each. No term needs a change, since each new one is higher.
"""

from collections.abc import Iterator

import msgspec

from keelhaul.consensus.lineage import NO_END, Lineage, Position, Span
from keelhaul.consensus.membership import count_of_term, first_term_of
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


class Fork(msgspec.Struct, frozen=True, array_like=True):
    """Where an epoch began in a log."""

    # Of its first entry.
    term: int
    index: int
    # The log that it took over, and the archive if that was further on.
    parent: Position
    rows: Position = (0, 0)
    # How much of that log was known to be committed.
    commit: int = 0


class _Format3State(msgspec.Struct, array_like=True):
    recovering: bool
    vouched: bool
    serial: msgspec.Raw
    incarnations: msgspec.Raw
    witnessed: msgspec.Raw
    terms: msgspec.Raw
    last_terms: msgspec.Raw
    last_indexes: msgspec.Raw
    # By shard: each range (after, through] that was given up, and the commit index at that time.
    abandoned: dict[int, list[tuple[int, int, int]]] = {}


class _Format3Batch(msgspec.Struct, array_like=True):
    changes: msgspec.Raw
    durable: _Format3State


_decode = msgspec.msgpack.Decoder(_Batch).decode


def read_format_1(payload: bytes) -> Batch:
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


def count_abandoned(payload: bytes) -> int:
    """How many of the log's indexes `--abandon-missing-jobs` had given up by this record."""
    count = 0
    for ranges in msgspec.msgpack.decode(payload, type=_Format3Batch).durable.abandoned.values():
        counted = 0
        for after, through, _ in sorted(ranges):
            count += max(0, through - max(after, counted))
            counted = max(counted, through)
    return count


def lineage_of(checkpoint: Transfer) -> Lineage:
    """For a checkpoint from before format 4, which does not say where each term ended."""
    forks = [
        f for f in msgspec.convert(checkpoint.forks, list[Fork]) if f.index <= checkpoint.index
    ]
    term = checkpoint.index_term
    since_the_last = first_term_of(count_of_term(term)), term - 1, checkpoint.index
    spans = (*(span for fork in forks for span in _taken_over(fork)), since_the_last)
    return Lineage(spans, max(forks[0].commit, forks[0].rows[1]) if forks else NO_END)


def _taken_over(fork: Fork) -> Iterator[Span]:
    (log_term, last_index), (rows_term, rows) = fork.parent, fork.rows
    first, last = _terms_of_epoch(log_term)
    archived = rows if first <= rows_term <= last else 0
    # A log that was lost is of no epoch, though its archive is.
    if last_index:
        yield first, log_term, max(last_index, archived)
        # A later leader may have replaced the entries that the fork took over uncommitted.
        yield log_term + 1, last, max(fork.commit, archived)
    if rows:
        yield *_terms_of_epoch(rows_term), rows


def _terms_of_epoch(term: int) -> tuple[int, int]:
    return first_term_of(count_of_term(term)), first_term_of(count_of_term(term) + 1) - 1
