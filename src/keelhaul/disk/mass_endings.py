"""Tells when a large batch is timing out, so that the disks' upkeep can wait a few seconds.

Archiving and checkpoints share the interpreter with the event loop, and would nearly double the
time until the batch's last job has ended. The log has every ending meanwhile.
See journal/bugs/J10-background-time-outs-are-late.md.
"""

from collections.abc import Iterable

from keelhaul.consensus.shard import Shard

# The longest that either waits.
PUT_OFF_S = 8.0
# No leader accepts jobs at this rate, so it cannot last.
_ROWS, _WITHIN_S = 4000, 0.75
# Half of what would get new jobs refused.
_MOST_ROW_BYTES = 128 << 20


def is_ending_a_batch(shards: Iterable[Shard], now: float) -> bool:
    return any(
        shard.ledger.row_bytes < _MOST_ROW_BYTES
        and shard.ledger.count_rows_near(shard.clock(now), _WITHIN_S) >= _ROWS
        for shard in shards
    )
