"""An archive that was set aside fills what it safely can of the gap that it left."""

import asyncio
import math
from contextlib import closing
from types import SimpleNamespace

import pytest
from support.archive_rows import all_rows, job_row
from support.disk_faults import PAGE, flip_bit

from keelhaul.consensus.epochs import Fork, History
from keelhaul.disk.salvage import ReadsAgain, Salvage, keep_what_is_left, put_back
from keelhaul.jobs.coverage import Coverage, RowRange
from keelhaul.storage.archive import Archive
from keelhaul.storage.files import copies_set_aside, set_aside

ROWS = [job_row(0, index) for index in range(1, 21)]


@pytest.fixture
def folder(tmp_path):
    with closing(Archive(tmp_path / "archive")) as archive:
        archive.store([RowRange(0, ROWS, 20, term=5)])
    set_aside(tmp_path / "archive")
    return tmp_path / "archive"


async def salvaged(folder, history):
    """The rows that one round takes for the gap (2, 30], and the gaps that are left."""
    shard = SimpleNamespace(number=0, archived=Coverage(30, ((2, 30),)), history=history)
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
    assert await salvaged(folder, History()) == (ROWS[2:6] + ROWS[7:], ((6, 7), (20, 30)))


async def test_a_sound_archive_is_put_back_if_there_is_no_room_to_copy_it(folder):
    Archive(folder).close()
    shard = SimpleNamespace(number=0, archived=Coverage(30, ((0, 30),)), history=History())
    salvage = Salvage(folder, SimpleNamespace(shards=[shard]), None, lambda: 0)
    with pytest.raises(ReadsAgain) as found:
        await asyncio.wait_for(salvage.run(), 20)
    await salvage.close()
    put_back(found.value.source, folder)
    with closing(Archive(folder)) as archive:
        assert all_rows(archive, 0) == ROWS
    assert len(copies_set_aside(folder)) == 1


@pytest.mark.parametrize("table", ["state", "shards", "slots"])
def test_a_lone_node_keeps_every_row_if_the_damaged_page_holds_none(folder, table):
    with closing(Archive(source := copies_set_aside(folder)[0])) as archive:
        sql = "SELECT rootpage FROM sqlite_schema WHERE name = ?"
        ((page,),) = archive._database.query(sql, table)
    (source / "catalog.sqlite-wal").unlink()
    flip_bit(source / "catalog.sqlite", page * PAGE - 20)
    with closing(Archive(folder)) as archive:
        keep_what_is_left(folder, archive, RowRange(0, [], 25))
        assert (all_rows(archive, 0), archive.archived()) == (ROWS, {0: Coverage(25)})


def test_a_lone_node_looks_past_newer_copies_that_are_empty_or_half_made(folder):
    Archive(folder).close()
    set_aside(folder)
    folder.mkdir()
    set_aside(folder)
    with closing(Archive(folder)) as archive:
        keep_what_is_left(folder, archive, RowRange(0, [], 25))
        assert (all_rows(archive, 0), archive.archived()) == (ROWS, {0: Coverage(25)})


@pytest.mark.parametrize(("kept_through", "taken"), [(20, ROWS[2:]), (19, [])])
async def test_nothing_is_taken_from_a_history_that_a_restore_gave_up(folder, kept_through, taken):
    fork = Fork(7 << 32, kept_through + 1, (5, kept_through))
    rows, _ = await salvaged(folder, History((fork,), (7 << 32, 30)))
    assert rows == taken
