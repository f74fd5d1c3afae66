"""When a folder's last entry was made. That of a stopped node may be long before its backup."""

from collections.abc import Iterable
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path

from keelhaul.consensus.shard import Shard
from keelhaul.jobs.facts import readable_history
from keelhaul.jobs.records import Accepted
from keelhaul.jobs.row import Row
from keelhaul.storage.any_format import read_only
from keelhaul.storage.errors import Damaged


def last_entry_at(shard: Shard, archive: Path) -> float:
    """In Unix seconds, or 0 if it holds no job.

    Entries have only the shard's clock, but an acceptance has the wall's too. The shard's can lose
    time since then and not gain it, so this is never too late. Rows that are past the end of the
    log do not count, since the jobs that were unfinished beside them are lost.
    """
    ledger, log = shard.ledger, shard.log
    archived = [row for row in _last_job(shard, archive) if row.index <= log.last_index]
    rows = [row for row in ledger.rows_since(0) if row.is_job][-1:] + archived
    histories = [*ledger.live.values(), *map(readable_history, rows)]
    entries = [*(history[0] for history in histories if history), *log.after(shard.commit)]
    # A deposed leader may add entries long after the last that it shares with the cluster.
    last_s = max([log.at(shard.commit).time_s, *(row.ended_s for row in rows)])
    estimates = [
        entry.record.created_at + last_s - entry.time_s
        for entry in entries
        if isinstance(entry.record, Accepted)
    ]
    return max([ledger.last_created_at, *estimates])


def earliest(times: Iterable[float]) -> float:
    """The time through which all of some logs have their jobs. Those with no job are left out."""
    return min((at for at in times if at > 0), default=0.0)


def as_of(at: float) -> str:
    return f"Its last entry is of {in_utc(at)}" if at else "It holds no job"


def in_utc(at: float) -> str:
    return f"{datetime.fromtimestamp(at, UTC):%F %T} UTC"


def _last_job(shard: Shard, archive: Path) -> list[Row]:
    with suppress(OSError, Damaged), read_only(archive) as remains:
        if (job := remains.last_jobs().get(shard.number)) is not None:
            return list(remains.copy_page(shard.number, job.index - 1, 0).rows[:1])
    return []
