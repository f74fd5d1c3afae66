"""An archive that was set aside fills what it safely can of the gap that it left."""

import asyncio
import math
from contextlib import closing
from types import SimpleNamespace

import pytest
from keelhaul.disk.last_resort import keep_what_is_left
from keelhaul.disk.salvage import ReadsAgain, Salvage, put_back
from support.archive_rows import all_rows, deletion_row, job_row
from support.disk_faults import PAGE, flip_bit, overwrite

from keelhaul.consensus.membership import Membership
from keelhaul.consensus.outbox import Outbox
from keelhaul.consensus.shard import Shard
from keelhaul.disk.leftovers import Leftovers
from keelhaul.disk.opening import WorkerDisk
from keelhaul.disk.thread import DiskThread
from keelhaul.jobs.coverage import Coverage, RowRange
from keelhaul.jobs.records import Entry
from keelhaul.storage.archive import Archive
from keelhaul.storage.archive.remains import open_remains
from keelhaul.storage.files import copies_set_aside, set_aside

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


async def salvaged(folder, kept=30):
    """The rows that one round takes for the gap (2, 30], and the gaps that are left."""
    shard = shard_that_kept(kept, Coverage(30, ((2, 30),)))
    rows = []

    async def store(run):
        rows.extend(run.rows)
        shard.archived = shard.archived.plus(run.after, run.through)
        return True

    salvage = Salvage(folder, SimpleNamespace(shards=[shard]), store, lambda: math.inf)
    assert await asyncio.wait_for(salvage._try(folder.with_suffix(".damaged-1")), 20)
    await salvage.close()
    return rows, shard.archived.gaps


async def test_a_damaged_row_stays_a_gap_and_the_rows_after_it_are_taken(folder):
    (path,) = folder.parent.glob("*/rows/*")
    flip_bit(path, path.read_bytes().index(b"<text 0-7>"))
    assert await salvaged(folder) == (ROWS[2:6] + ROWS[7:], ((6, 7), (20, 30)))


def without_room(folder, peers):
    """The salvage of the first of three nodes."""
    Archive(folder).close()
    replica = SimpleNamespace(
        shards=[shard_that_kept(30, Coverage(30, ((0, 30),)))],
        me=0,
        membership=Membership.founding(("a", "b", "c")),
        up_peers=lambda: dict.fromkeys(peers),
    )
    return Salvage(folder, replica, None, lambda: 0)


async def test_it_is_not_put_back_while_the_node_could_not_recover_from_that(folder):
    salvage = without_room(folder, peers=[1])
    assert await salvage._try(folder.with_suffix(".damaged-1"))
    await salvage.close()


@pytest.mark.parametrize("copies_that_fit", [0.5, 1.5])
@pytest.mark.parametrize("reads", [False, True])
def test_a_vouch_begins_no_copy_that_cannot_fit_of_an_archive_that_may_be_put_back(
    tmp_path, monkeypatch, reads, copies_that_fit
):
    (tmp_path / "worker-1").mkdir()
    rows = [job_row(0, index, size=100_000) for index in range(1, 21)]
    set_aside_with(folder := tmp_path / "worker-0" / "archive", RowRange(0, rows, 20))
    usage = SimpleNamespace(free=copies_that_fit * 2e6, total=5e6)
    monkeypatch.setattr("keelhaul.disk.last_resort.can_be_read", lambda _: reads)
    monkeypatch.setattr("shutil.disk_usage", lambda _: usage)
    with closing(Archive(folder)) as archive:
        keep_what_is_left(folder, archive, RowRange(0, [], 25), shard_that_kept())
        assert archive.archived() == {0: Coverage(25, ((0, 25),))}


def test_giving_jobs_up_begins_no_copy_that_cannot_fit(tmp_path, monkeypatch):
    rows = [job_row(0, index, size=100_000) for index in range(1, 21)]
    copy = set_aside_with(folder := tmp_path / "worker-0" / "archive", RowRange(0, rows, 20))
    flip_bit(copy / "progress", 14)
    usage = SimpleNamespace(free=1.9e6, total=5e6)
    monkeypatch.setattr("shutil.disk_usage", lambda _: usage)
    with closing(Archive(folder)) as archive:
        with pytest.raises(OSError, match="room"):
            keep_what_is_left(folder, archive, RowRange(0, [], 25), shard_that_kept())
        assert not archive.archived()
        usage.free = 2.2e6
        keep_what_is_left(folder, archive, RowRange(0, [], 25), shard_that_kept())
        assert all_rows(archive, 0) == rows


def test_a_vouch_brings_back_no_expired_job(tmp_path):
    with closing(Archive(folder := tmp_path / "archive")) as archive:
        # While there is a gap, expired rows stay in the catalog, as they may in a freed page.
        archive.store([RowRange(0, ROWS, 20), RowRange(1, [], 9, after=8)])
        archive.expire(0, ROWS[9].ended_s)
    set_aside(folder)
    with closing(Archive(folder)) as archive:
        keep_what_is_left(folder, archive, RowRange(0, [], 20), shard_that_kept())
        assert all_rows(archive, 0) == ROWS[10:]


def test_one_that_has_been_removed_meanwhile_is_not_put_back(folder):
    put_back(folder.with_suffix(".damaged-2"), folder.with_suffix(".damaged-1"))
    assert [path.name for path in folder.parent.iterdir()] == ["archive.damaged-1"]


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
        await Leftovers(disk, thread).review(short_of_space=is_short)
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


async def test_a_sound_archive_is_put_back_if_there_is_no_room_to_copy_it(folder):
    salvage = without_room(folder, peers=[1, 2])
    with pytest.raises(ReadsAgain) as found:
        await asyncio.wait_for(salvage.run(), 20)
    await salvage.close()
    put_back(found.value.source, folder)
    with closing(Archive(folder)) as archive:
        assert all_rows(archive, 0) == ROWS
    assert len(copies_set_aside(folder)) == 1


def spoil_root(source, table):
    with closing(Archive(source)) as archive:
        sql = "SELECT rootpage FROM sqlite_schema WHERE name = ?"
        ((page,),) = archive._database.query(sql, table) or [(1,)]
    (source / "catalog.sqlite-wal").unlink()
    flip_bit(source / "catalog.sqlite", page * PAGE - 20)


def kept(folder, through, entries=30):
    with closing(Archive(folder)) as archive:
        keep_what_is_left(folder, archive, RowRange(0, [], through), shard_that_kept(entries))
        assert archive.archived() == {0: Coverage(through)}
        return all_rows(archive, 0)


def set_aside_with(folder, *runs):
    with closing(Archive(folder)) as archive:
        for run in runs:
            archive.store([run])
    set_aside(folder)
    return copies_set_aside(folder)[0]


@pytest.mark.parametrize("table", ["state", "shards", "slots"])
def test_a_lone_node_keeps_every_row_if_the_damaged_page_holds_none(folder, table):
    spoil_root(copies_set_aside(folder)[0], table)
    assert kept(folder, 25) == ROWS


@pytest.mark.parametrize("table", ["rows", "sqlite_schema"])
def test_a_lone_node_keeps_the_rows_below_a_damaged_root_but_no_deleted_one(tmp_path, table):
    rows = [job_row(0, index) for index in range(1, 401)]
    deletions = [deletion_row(400 + n, f"0-{n}") for n in range(1, 151)]
    runs = RowRange(0, rows, 400), RowRange(1, [job_row(1, 9)], 9), RowRange(0, deletions, 550, 400)
    spoil_root(set_aside_with(tmp_path / "archive", *runs), table)
    assert kept(tmp_path / "archive", 550) == rows[150:] + deletions


def test_a_row_that_is_found_through_a_loose_page_must_pass_its_checksum(folder):
    spoil_root(source := copies_set_aside(folder)[0], "sqlite_schema")
    (path,) = source.glob("rows/*")
    flip_bit(path, path.read_bytes().index(b"<text 0-7>"))
    assert kept(folder, 25) == ROWS[:6] + ROWS[7:]


def test_a_larger_copy_that_cannot_say_what_it_holds_hides_no_newer_one(folder):
    spoil_root(copies_set_aside(folder)[0], "state")
    (folder.with_suffix(".damaged-1") / "rows" / "padding").write_bytes(bytes(1 << 20))
    set_aside_with(folder, RowRange(0, [job_row(0, 23)], 25, after=20))
    assert kept(folder, 25) == [*ROWS, job_row(0, 23)]


def test_a_row_that_is_damaged_in_one_copy_is_taken_from_another(folder):
    (path,) = set_aside_with(folder, RowRange(0, [*ROWS, job_row(0, 21)], 21)).glob("rows/*")
    overwrite(path, path.read_bytes().index(b"<text 0-7>"), b"spoilt")
    assert kept(folder, 25) == [*ROWS, job_row(0, 21)]


def test_a_lone_node_takes_no_row_of_a_history_that_it_has_given_up(folder):
    assert kept(folder, 25, 10) == ROWS[:10]


@pytest.mark.parametrize("missing", [1, 2, 3])
def test_a_missing_file_costs_no_row_of_another(tmp_path, monkeypatch, missing):
    monkeypatch.setattr("keelhaul.storage.archive.writer.FILE_BYTES", 1)
    ends = [(0, 300), (300, 600), (600, 603)]
    runs = [RowRange(0, [job_row(0, n + 1) for n in range(a, b)], b, a) for a, b in ends]
    source = set_aside_with(tmp_path / "archive", *runs)
    (source / "rows" / f"{missing:012}.rows").unlink()
    lost = runs.pop(missing - 1).rows
    sound = [row for run in runs for row in run.rows]
    rows = kept(tmp_path / "archive", 603)
    assert [row for row in rows if not row.is_lost] == sound
    assert [row.job_id for row in rows if row.is_lost] == [row.job_id for row in lost]
    with open_remains(source, checked=True) as remains:
        assert [row for run in remains.readable(0, 0, 603) for row in run.rows] == sound


def test_a_lone_node_looks_past_newer_copies_that_are_empty_or_half_made(folder):
    Archive(folder).close()
    set_aside(folder)
    folder.mkdir()
    set_aside(folder)
    with closing(Archive(folder)) as archive:
        keep_what_is_left(folder, archive, RowRange(0, [], 25), shard_that_kept())
        assert (all_rows(archive, 0), archive.archived()) == (ROWS, {0: Coverage(25)})


@pytest.mark.parametrize(("kept_through", "taken"), [(20, ROWS[2:]), (19, [])])
async def test_nothing_is_taken_from_a_history_that_was_given_up(folder, kept_through, taken):
    rows, _ = await salvaged(folder, kept_through)
    assert rows == taken
