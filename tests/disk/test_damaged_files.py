"""Damaged files fill what they safely can of the gap that they left, and then go."""

from contextlib import closing
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from support.archive_rows import all_rows, deletion_row, job_row
from support.disk_faults import PAGE, flip_bit
from support.old_archives import written_by

from keelhaul.consensus.membership import Membership
from keelhaul.consensus.outbox import Outbox
from keelhaul.consensus.shard import Shard
from keelhaul.disk.gaps import Sources, set_aside_beside
from keelhaul.disk.leftovers import Leftovers
from keelhaul.disk.opening import WorkerDisk
from keelhaul.disk.thread import DiskThread
from keelhaul.jobs.coverage import Coverage, RowRange
from keelhaul.jobs.records import Entry
from keelhaul.storage.archive import Archive
from keelhaul.storage.files import copies_set_aside, set_aside
from keelhaul.storage.old_formats.catalog import Catalog

ROWS = [job_row(0, index) for index in range(1, 21)]


def shard_that_kept(entries=30, archived=None):
    """It has that many entries of term 5, in which the rows were archived, and then a later one."""
    shard = Shard(0, Membership.founding("a"), archived or Coverage(), Outbox())
    shard.splice(0, [Entry(5, 0.0)] * entries + [Entry(7, 0.0)])
    shard.commit_through(entries + 1)
    return shard


@pytest.fixture
def folder(tmp_path):
    with closing(Archive(tmp_path / "archive")) as archive:
        archive.store([RowRange(0, ROWS, 20, term=5)])
    set_aside(tmp_path / "archive")
    return tmp_path / "archive"


def salvaged(folder, kept=30):
    """The rows that are taken for sure for the gap (2, 30], and the gaps that are left."""
    with closing(Archive(folder)) as archive, Sources(archive, set_aside_beside(folder)) as sources:
        archive.store([RowRange(0, [], 2), RowRange(0, [], 30, after=30)])
        for run in sources.whole_runs(shard_that_kept(kept), 30):
            archive.store([run])
        return all_rows(archive, 0), archive.archived()[0].gaps


def spoil_row(folder, index):
    (path,) = folder.glob("*/*.rows")
    flip_bit(path, path.read_bytes().index(b"<text 0-%d>" % index))


def test_a_damaged_row_stays_a_gap_and_the_rows_after_it_are_taken(folder):
    spoil_row(copies_set_aside(folder)[0], 7)
    assert salvaged(folder) == (ROWS[2:6] + ROWS[7:], ((6, 7), (20, 30)))


def test_a_segment_with_no_index_gives_its_whole_batches_and_then_every_sound_row(tmp_path):
    batches = [RowRange(0, ROWS[:end], end) for end in (5, 10, 20)]
    written_by(None, folder := tmp_path / "archive", [("store", batches)])
    flip_bit(*folder.glob("segments/*.journal"), 0)
    spoil_row(folder, 7)
    assert salvaged(folder) == (ROWS[2:5] + ROWS[10:], ((5, 10), (20, 30)))
    assert kept(folder, 30) == ROWS[2:6] + ROWS[7:]


def test_a_vouch_brings_back_no_expired_job(tmp_path):
    calls = ("store", [RowRange(0, ROWS, 20)]), ("expire", 0, ROWS[9].ended_s)
    written_by(None, folder := tmp_path / "archive", calls)
    set_aside(folder)
    assert kept(folder, 20) == ROWS[10:]


async def look_for_leftovers(
    folder, rows, *later, is_only_copy=False, up=True, kept=30, recovered=False, is_short=False
):
    """As a start does whose archive holds these rows."""
    shard = shard_that_kept(kept)
    replica = SimpleNamespace(up=up, backfilling=False, retention_s=100, shards=[shard])
    thread = DiskThread("test")
    replica.backfilling = replica.can_spare_archive = is_short
    with closing(Archive(folder)) as archive:
        archive.store([RowRange(0, rows, 30)])
        disk = WorkerDisk(folder.parent, archive, None, replica, None, is_only_copy, 1, recovered)
        archive.store(later)
        peers = SimpleNamespace(copies=AsyncMock(return_value=([RowRange(0, rows, 30)], True)))
        await Leftovers(disk, thread, peers).review(short_of_space=is_short)
    await thread.close()


@pytest.mark.parametrize("was_only_copy", [False, True])
async def test_what_a_vouch_set_aside_outlasts_the_next_start(folder, was_only_copy):
    await look_for_leftovers(folder, ROWS, is_only_copy=was_only_copy, up=False)
    await look_for_leftovers(folder, ROWS)
    assert len(copies_set_aside(folder)) == was_only_copy


async def test_a_deletion_still_counts_against_such_a_copy_after_a_restart(folder):
    deletion = RowRange(0, [deletion_row(31, "0-7")], 31, after=30)
    await look_for_leftovers(folder, ROWS, deletion, is_only_copy=True, up=False)
    assert copies_set_aside(folder)
    await look_for_leftovers(folder, [], is_only_copy=True)
    assert not copies_set_aside(folder)


@pytest.mark.parametrize(("name", "stays"), [("worker-0", True), ("worker-0/log", False)])
async def test_a_copy_that_gives_no_sign_goes_only_if_it_must_be_of_this_history(
    tmp_path, name, stays
):
    (tmp_path / "worker-0" / "log").mkdir(parents=True)
    set_aside(tmp_path / name)
    await look_for_leftovers(tmp_path / "worker-0" / "archive", ROWS)
    assert len(list(tmp_path.rglob("*.damaged-1"))) == stays


@pytest.mark.parametrize("recovered", [False, True])
async def test_a_folder_that_lost_its_identity_stays_if_a_recovery_may_have_left_it_out(
    tmp_path, recovered
):
    with closing(Archive(folder := tmp_path / "worker-0" / "archive")) as archive:
        archive.store([RowRange(0, ROWS, 20, term=5)])
    set_aside(folder.parent)
    await look_for_leftovers(folder, ROWS, recovered=recovered)
    assert len(list(tmp_path.rglob("*.damaged-1"))) == recovered


@pytest.mark.parametrize("kept", [20, 19])
async def test_a_vouch_that_gave_nothing_up_keeps_no_copy_in_the_way_of_a_refill(folder, kept):
    await look_for_leftovers(folder, ROWS, is_only_copy=True, kept=kept, is_short=True)
    assert len(copies_set_aside(folder)) == 20 - kept


@pytest.mark.parametrize("is_whole_folder", [False, True])
@pytest.mark.parametrize(
    ("rows", "stays"), [(ROWS[:10], True), ([*ROWS, deletion_row(21, "0-20")], False)]
)
async def test_a_copy_stays_if_it_has_a_job_that_the_cluster_never_had(
    tmp_path, rows, stays, is_whole_folder
):
    with closing(Archive(folder := tmp_path / "worker-0" / "archive")) as archive:
        archive.store([RowRange(0, ROWS, 20)])
    set_aside(folder.parent if is_whole_folder else folder)
    await look_for_leftovers(folder, rows)
    assert len(list(tmp_path.rglob("*.damaged-1"))) == stays


def spoil_root(source, table):
    with closing(Catalog(source)) as catalog:
        sql = "SELECT rootpage FROM sqlite_schema WHERE name = ?"
        ((page,),) = catalog.query(sql, table) or [(1,)]
    (source / "catalog.sqlite-wal").unlink()
    flip_bit(source / "catalog.sqlite", page * PAGE - 20)


def kept(folder, through, entries=30):
    with closing(Archive(folder)) as archive, Sources(archive, set_aside_beside(folder)) as sources:
        archive.store(list(sources.closing_runs(shard_that_kept(entries), through, 0)))
        assert archive.archived()[0].whole_through == through
        return all_rows(archive, 0)


def set_aside_with(folder, *runs, version=None):
    written_by(version, folder, [("store", [run]) for run in runs])
    set_aside(folder)
    return copies_set_aside(folder)[0]


@pytest.mark.heavy
@pytest.mark.parametrize("table", ["state", "shards", "slots", "rows", "sqlite_schema"])
def test_a_catalog_gives_the_rows_below_a_damaged_root_but_no_deleted_one(tmp_path, table):
    rows = [job_row(0, index) for index in range(1, 401)]
    deletions = [deletion_row(400 + n, f"0-{n}") for n in range(1, 151)]
    runs = RowRange(0, rows, 400), RowRange(1, [job_row(1, 9)], 9), RowRange(0, deletions, 550, 400)
    spoil_root(set_aside_with(folder := tmp_path / "archive", *runs, version="0.5.0"), table)
    set_aside_with(folder, RowRange(0, [job_row(0, 553)], 555, after=550))
    assert kept(folder, 555) == [*rows[150:], *deletions, job_row(0, 553)]


@pytest.mark.heavy
def test_a_row_that_is_found_through_a_loose_page_must_pass_its_checksum(tmp_path):
    source = set_aside_with(tmp_path / "archive", RowRange(0, ROWS, 20), version="0.5.0")
    spoil_root(source, "sqlite_schema")
    spoil_row(source, 7)
    assert kept(tmp_path / "archive", 25) == ROWS[:6] + ROWS[7:]


def test_a_row_that_is_damaged_in_one_copy_is_taken_from_another(folder):
    spoil_row(set_aside_with(folder, RowRange(0, [*ROWS, job_row(0, 21)], 21)), 7)
    assert kept(folder, 25) == [*ROWS, job_row(0, 21)]


def test_a_lone_node_takes_no_row_of_a_history_that_it_has_given_up(folder):
    assert kept(folder, 25, 10) == ROWS[:10]


@pytest.mark.parametrize("missing", [0, 1, 2])
def test_a_missing_file_costs_no_row_of_another(tmp_path, monkeypatch, missing):
    monkeypatch.setattr("keelhaul.storage.archive.segment.TEXT_BYTES", 1)
    ends = [(0, 300), (300, 600), (600, 603)]
    runs = [RowRange(0, [job_row(0, n + 1) for n in range(a, b)], b, a) for a, b in ends]
    sorted(set_aside_with(tmp_path / "archive", *runs).glob("segments/*.rows"))[missing].unlink()
    lost = runs.pop(missing).rows
    rows = kept(tmp_path / "archive", 603)
    assert [row for row in rows if not row.is_lost] == [row for run in runs for row in run.rows]
    assert [row.job_id for row in rows if row.is_lost] == [row.job_id for row in lost]


def test_a_lone_node_looks_past_newer_copies_that_are_empty_or_half_made(folder):
    set_aside_with(folder)
    folder.mkdir()
    set_aside(folder)
    assert kept(folder, 25) == ROWS


@pytest.mark.parametrize("shared_through", [20, 19])
def test_nothing_is_taken_from_a_history_that_was_given_up(folder, shared_through):
    assert salvaged(folder, shared_through)[0] == ROWS[2:shared_through]
