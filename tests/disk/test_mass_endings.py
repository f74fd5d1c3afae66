import asyncio
from contextlib import asynccontextmanager
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from support.scripted_api import until

from keelhaul.disk import archiver, mass_endings
from keelhaul.disk.checkpoints import Checkpoints
from keelhaul.jobs.coverage import RowRange
from keelhaul.jobs.ledger import Ledger, LedgerImage
from keelhaul.jobs.records import Facts
from keelhaul.jobs.row import Row


def replica_with(count, age_s=0.0, records=b"job"):
    """So many jobs ended that long ago, by a clock that stands still."""
    facts = Facts("", 0, False, {})
    rows = [Row(n, n.to_bytes(16), 50 - age_s, records, facts=facts) for n in range(1, count + 1)]
    ledger = Ledger(LedgerImage({}, rows, 0, -1.0, -1.0))
    shard = SimpleNamespace(number=0, has_skipped=False, head=0, ledger=ledger, clock=lambda _: 50)
    return Mock(shards=[shard], me=0, others=[], electing=False)


@pytest.mark.parametrize(
    ("rows", "expected"),
    [
        ((5000,), True),
        ((3000,), False),
        ((5000, 2), False),
        ((5000, -2), False),
        ((5000, 0, bytes(32 << 10)), False),
    ],
)
def test_only_many_small_jobs_that_have_just_ended_are_a_batch(rows, expected):
    assert mass_endings.is_ending_a_batch(replica_with(*rows).shards, 0.0) == expected


@asynccontextmanager
async def archive_that_waits(monkeypatch):
    monkeypatch.setattr(archiver, "_ROUND_S", 0.001)
    monkeypatch.setattr(archiver, "_STORE_EVERY_S", 0)
    monkeypatch.setattr(archiver, "PUT_OFF_S", 1e12)
    replica, archive = replica_with(5000, records=bytes(2000)), Mock(tidy=bool, expired=int)
    rows = replica.shards[0].ledger.rows_since(0)
    replica.unarchived.side_effect = lambda: [RowRange(0, list(rows), len(rows))]
    keeper = archiver.Archiver(archive, replica, pump=list, ask_peers=None)
    running = asyncio.create_task(keeper.run())
    await until(lambda: replica.unarchived.call_count > 5)
    assert not archive.store.called
    yield replica.shards[0], rows
    await until(lambda: archive.store.called)
    running.cancel()
    await keeper.close()


async def test_the_archive_waits_until_the_batch_has_ended(monkeypatch):
    async with archive_that_waits(monkeypatch) as (shard, _):
        shard.clock = lambda _: 52


async def test_it_waits_only_for_so_long(monkeypatch):
    async with archive_that_waits(monkeypatch):
        monkeypatch.setattr(archiver, "PUT_OFF_S", 0.0)


async def test_a_deletion_does_not_wait(monkeypatch):
    async with archive_that_waits(monkeypatch) as (_, rows):
        rows.append(Row(5001, bytes(16), 50))


@pytest.mark.parametrize(
    ("rows", "age_s", "grown_bytes", "is_short", "is_due"),
    [
        (0, 121, 0, False, True),
        (5000, 121, 0, False, False),
        (5000, 129, 0, False, True),
        (0, 0, 1 << 30, False, True),
        (5000, 0, 1 << 30, False, False),
        (5000, 0, 1 << 30, True, True),
    ],
)
async def test_a_checkpoint_waits_unless_it_is_overdue_or_frees_needed_room(
    rows, age_s, grown_bytes, is_short, is_due
):
    log, begun = Mock(age_s=0, segment_bytes=grown_bytes), []
    checkpoints = Checkpoints(replica_with(rows), log, begun.append)
    checkpoints.begin_if_due(checkpoints._taken_at + age_s, short_of_space=is_short)
    await checkpoints.close()
    assert bool(begun) == is_due
