"""A node that has no room to follow the log erases deleted jobs, and nothing else."""

import errno
import os
from contextlib import asynccontextmanager, closing
from random import Random
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import pytest
from msgspec.structs import replace
from support.archive_rows import all_rows, deletion_row, job_row
from support.stored_jobs import files_holding

from keelhaul.disk.archiver import Archiver
from keelhaul.disk.missed_deletions import MissedDeletions
from keelhaul.jobs.coverage import RowRange
from keelhaul.jobs.problem import Problem
from keelhaul.jobs.records import Verdict
from keelhaul.storage.archive import Archive

ROWS = [job_row(0, 1, key="gone"), job_row(0, 2), job_row(0, 3), deletion_row(4, "gone")]


class Node:
    def __init__(self, folder):
        self.folder, self.archive = folder, Archive(folder)
        ledger = SimpleNamespace(removable_through_s=-1.0)
        self.shard = SimpleNamespace(number=0, ledger=ledger)
        self.replica = Mock(electing=False, shards=[self.shard])
        self.archiver = Archiver(self.archive, self.replica, pump=list, ask_peers=None)

    def store(self, rows, after=0):
        self.archive.store([RowRange(0, rows, rows[-1].index, after, 1)])
        self.shard.archived = self.archive.archived()[0]


@asynccontextmanager
async def pair(folder, rows, held):
    """A full node with the first rows, a peer with all, and a round of asking."""
    full, peer = Node(folder / "full"), Node(folder / "peer")
    full.store(rows[:held])
    peer.store(rows)

    async def ask_peers(request):
        try:
            return [msgspec.msgpack.encode(await peer.archiver.copy_deletions(request))]
        except Problem:
            return []

    missed = MissedDeletions([full.shard], full.archiver, ask_peers, lambda: True)
    try:
        yield full, peer, lambda: missed.apply(full.shard)
    finally:
        await full.archiver.close()
        await peer.archiver.close()


@pytest.mark.parametrize("seed", range(4))
async def test_it_erases_only_deleted_jobs_and_ends_up_as_its_peer(tmp_path, monkeypatch, seed):
    monkeypatch.setattr("keelhaul.storage.archive.reader._DELETIONS_A_CALL", 20)
    monkeypatch.setattr("shutil.disk_usage", lambda _: SimpleNamespace(free=0))
    random, rows, taken = Random(seed), [], set()
    for index in range(1, 401):
        key = random.randrange(150)
        if key in taken and random.random() < 0.3:
            rows.append(replace(deletion_row(index, f"verdict {index}"), facts=Verdict(True)))
            continue
        rows.append(deletion_row(index, key) if key in taken else job_row(0, index, key=key))
        taken ^= {key}
    async with pair(tmp_path, rows, 150) as (full, peer, ask):
        kept = all_rows(peer.archive, 0)
        # A gap, and rows that come from a peer which has yet to hear of their deletions.
        for after, through in (250, 300), (150, 200):
            full.store(rows[after:through], after)
            await ask()
            held = full.shard.archived
            assert all_rows(full.archive, 0) == [row for row in kept if held.holds(row.index)]
            assert full.archive.archived()[0] == held
        for row in [row for row in rows[:200] if row.job_id]:
            assert bool(files_holding(full.folder, f"<text 0-{row.index}>")) == (row in kept)
        full.store(rows[200:], 200)
    with closing(Archive(tmp_path / "full")) as archive:
        assert all_rows(archive, 0) == kept
        newest = {row.key_hash: row for row in kept}
        assert all(archive.find(key_hash) == row for key_hash, row in newest.items())


async def test_it_believes_no_deletion_of_a_node_that_is_recovering(tmp_path):
    async with pair(tmp_path, ROWS, 2) as (full, peer, ask):
        peer.replica.up = False
        await ask()
        assert all_rows(full.archive, 0) == ROWS[:2]


async def test_a_commit_that_finds_no_room_is_tried_again(tmp_path, monkeypatch):
    async with pair(tmp_path, ROWS, 2) as (full, _, ask):
        with monkeypatch.context() as patch:
            no_room = Mock(side_effect=OSError(errno.ENOSPC, os.strerror(errno.ENOSPC)))
            patch.setattr("keelhaul.storage.archive.text.erase", no_room)
            await ask()
        assert files_holding(full.folder, "<text 0-1>") and not full.archiver.failure
        await ask()
        assert not files_holding(full.folder, "<text 0-1>")
        assert all_rows(full.archive, 0) == ROWS[1:2]


async def test_a_file_of_nothing_but_erased_jobs_is_freed(tmp_path):
    async with pair(tmp_path, ROWS, 1) as (full, _, ask):
        full.archive.seal()
        full.store(ROWS[1:2], 1)
        await ask()
        assert min(full.folder.glob("segments/*.rows")).stat().st_size < 50
        assert all_rows(full.archive, 0) == ROWS[1:2]


async def test_it_hears_of_an_expiry_that_has_taken_the_deletion(tmp_path):
    async with pair(tmp_path, ROWS, 2) as (full, peer, ask):
        peer.archive.expire(0, 1.0)
        peer.shard.ledger.removable_through_s = 1.0
        await ask()
        assert full.archiver._heard_s == {0: 1.0}
