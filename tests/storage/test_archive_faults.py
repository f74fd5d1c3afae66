import errno
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import apsw
import pytest
from keelhaul.storage.archive.row_files import RowFiles
from support.archive_rows import all_rows, deletion_row, job_row, slot_of
from support.disk_faults import files_limited_to, flip_bit

from keelhaul.jobs.coverage import Coverage, RowRange
from keelhaul.storage import files
from keelhaul.storage.archive import Archive, database, index_buffer, writer
from keelhaul.storage.errors import Damaged, DamagedRow, UnknownFormat

ROWS = [job_row(0, index + 1) for index in range(300)]


def fill(folder, rows=ROWS):
    archive = Archive(folder)
    for start in range(0, len(rows), 100):
        batch = rows[start : start + 100]
        archive.store([RowRange(0, batch, batch[-1].index)])
    return archive


def answers_are_right(archive, rows):
    return (
        archive.archived() == {0: Coverage(rows[-1].index)}
        and all_rows(archive, 0) == rows
        and all(archive.find(row.key_hash) == row for row in rows)
        and len(archive.summaries(None, None, None, 1000, {}).jobs) == len(rows)
        and len(archive.summaries("tenant-0", None, None, 1000, {}).jobs) == len(rows) // 3
    )


def verdict(folder, archive=None):
    try:
        archive = archive or Archive(folder)
        return "right" if answers_are_right(archive, ROWS) else "wrong"
    except Damaged:
        return "damaged"
    finally:
        if archive:
            archive.close()


@pytest.fixture
def index_on_disk(monkeypatch):
    """Sends most of the slot index to the catalog, where it can be damaged."""
    monkeypatch.setattr(index_buffer, "_ROWS_A_TURN", 1)
    monkeypatch.setattr(writer, "CYCLE_ROWS", 256)


@pytest.mark.parametrize("while_open", [False, True])
@pytest.mark.parametrize(
    "name", ["catalog.sqlite", "catalog.sqlite-wal", "progress", "rows/000000000001.rows"]
)
def test_a_flipped_bit_never_changes_an_answer(tmp_path, index_on_disk, name, while_open):
    fill(tmp_path / "clean").close()
    rng, verdicts = random.Random(name), set()
    size = (tmp_path / "clean" / name).stat().st_size
    for offset in [20, *rng.sample(range(min(size, 100)), 8), *rng.sample(range(size), 16)]:
        folder = shutil.copytree(tmp_path / "clean", tmp_path / "spoiled")
        archive = Archive(folder) if while_open else None
        flip_bit(folder / name, offset, rng.randrange(8))
        verdicts.add(verdict(folder, archive))
        shutil.rmtree(folder)
    assert "wrong" not in verdicts
    if name in ("catalog.sqlite", "rows/000000000001.rows"):
        assert "damaged" in verdicts


@pytest.mark.parametrize("spoil", [os.unlink, lambda path: os.truncate(path, 0)])
@pytest.mark.parametrize("name", ["catalog.sqlite", "progress", "rows/000000000001.rows"])
def test_a_missing_or_emptied_file_is_damage(tmp_path, name, spoil):
    fill(tmp_path).close()
    spoil(tmp_path / name)
    assert verdict(tmp_path) == "damaged"


def test_rows_outlast_the_loss_of_their_whole_catalog(tmp_path):
    fill(tmp_path).close()
    for path in *tmp_path.glob("catalog*"), tmp_path / "progress":
        path.unlink()
    assert verdict(tmp_path) == "damaged"
    assert b"<text 0-7>" in (tmp_path / "rows" / "000000000001.rows").read_bytes()


def test_a_progress_file_that_goes_missing_meanwhile_is_damage(tmp_path):
    archive = fill(tmp_path)
    (tmp_path / "progress").unlink()
    with pytest.raises(Damaged):
        archive.store([RowRange(0, [], 301)])
    archive.close()


@pytest.mark.parametrize("commits_in_log", [1, 2])
def test_a_commit_that_only_a_damaged_sqlite_log_held_is_missed(tmp_path, commits_in_log):
    archive = fill(tmp_path, ROWS[: 300 - 100 * commits_in_log])
    reader = database.connect(tmp_path / "catalog.sqlite", apsw.SQLITE_OPEN_READONLY)
    reader.execute("BEGIN; SELECT count(*) FROM rows").fetchall()
    archive.store([RowRange(0, ROWS[:200], 200)])
    archive.store([RowRange(0, ROWS, 300)])
    reader.close()
    archive.close()
    intact = shutil.copytree(tmp_path, tmp_path / "intact")
    assert verdict(intact) == "right"
    log = tmp_path / "catalog.sqlite-wal"
    flip_bit(log, log.read_bytes().rindex(ROWS[-1].job_id.encode()))
    assert verdict(tmp_path) == "damaged"


def test_a_half_copied_commit_needs_the_sqlite_log(tmp_path):
    fill(tmp_path).close()
    database._write_progress(tmp_path, database.read_progress(tmp_path)._replace(is_copying=True))
    assert verdict(shutil.copytree(tmp_path, tmp_path / "intact")) == "right"
    flip_bit(tmp_path / "catalog.sqlite-wal", 100)
    assert verdict(tmp_path) == "damaged"


def test_a_damaged_row_is_named_and_mended_only_by_its_exact_copy(tmp_path):
    archive = fill(tmp_path)
    path = tmp_path / "rows" / "000000000001.rows"
    flip_bit(path, path.read_bytes().index(b"<text 0-7>"))
    assert not archive.mend(0, job_row(0, 7, size=99))
    assert not archive.mend(1, ROWS[6])
    for read in (lambda: archive.find(ROWS[6].key_hash), lambda: archive.page(0, 0, 1 << 20)):
        with pytest.raises(DamagedRow) as damage:
            read()
        assert (damage.value.shard, damage.value.index) == (0, 7)
    assert archive.mend(0, ROWS[6])
    assert verdict(tmp_path, archive) == "right"


def test_archives_that_open_at_once_load_the_checksum_extension_once(tmp_path, monkeypatch):
    loads, load = [], apsw.sqlite_extra.load

    def load_slowly(*arguments):
        loads.append(time.sleep(0.2))
        load(*arguments)

    monkeypatch.setattr(apsw.sqlite_extra, "load", load_slowly)
    database._load_checksum_vfs.cache_clear()
    with ThreadPoolExecutor(4) as threads:
        list(threads.map(lambda name: Archive(tmp_path / name).close(), "abcd"))
    assert len(loads) == 1


def test_a_newer_format_is_refused_and_left_alone(tmp_path, monkeypatch):
    fill(tmp_path).close()
    monkeypatch.setattr(files, "FORMAT_VERSION", 0)
    with pytest.raises(UnknownFormat):
        Archive(tmp_path)
    monkeypatch.undo()
    assert verdict(tmp_path) == "right"


@pytest.mark.parametrize("room", [0, 10, 20_000, 40_000, 60_000])
@pytest.mark.parametrize("restart", [False, True])
def test_a_store_that_ran_out_of_room_can_be_repeated(tmp_path, monkeypatch, room, restart):
    monkeypatch.setattr(writer, "_SLICE_BYTES", 5000)
    archive = fill(tmp_path, ROWS[:30])
    with files_limited_to(room):
        with pytest.raises(OSError):
            archive.store([RowRange(0, ROWS, 300)])
        assert answers_are_right(archive, ROWS[: archive.archived()[0].through])
    if restart:
        archive.close()
        archive = Archive(tmp_path)
    archive.store([RowRange(0, ROWS, 300)])
    archive.store([RowRange(0, [deletion_row(301, "0-200")], 301)])
    assert all_rows(archive, 0)[:-1] == ROWS[:199] + ROWS[200:]
    assert not any(b"<text 0-200>" in path.read_bytes() for path in tmp_path.glob("rows/*"))
    archive.close()


@pytest.mark.parametrize("room", [0, 3000, 10_000])
def test_a_creation_that_ran_out_of_room_starts_again(tmp_path, room):
    with files_limited_to(room), pytest.raises(OSError):
        Archive(tmp_path)
    assert verdict(tmp_path, fill(tmp_path)) == "right"


def test_an_erasure_that_was_interrupted_is_finished_at_the_next_start(tmp_path, monkeypatch):
    def fail(*_):
        raise OSError(errno.EIO, "planted")

    archive = fill(tmp_path)
    monkeypatch.setattr(RowFiles, "remove", fail)
    with pytest.raises(OSError, match="planted"):
        archive.store([RowRange(0, [deletion_row(301, "0-7")], 301)])
    archive.close()
    monkeypatch.undo()
    Archive(tmp_path).close()
    assert b"<text 0-7>" not in (tmp_path / "rows" / "000000000001.rows").read_bytes()


STORE_FOREVER = """
import pathlib, sys
from support.archive_rows import job_row
from keelhaul.jobs.coverage import Coverage, RowRange
from keelhaul.storage.archive import Archive, writer
writer.FILE_BYTES = 20_000
archive = Archive(pathlib.Path(sys.argv[1]))
while True:
    after = archive.archived().get(0, Coverage()).through
    indexes = range(after + 1, after + 31)
    archive.store([RowRange(s, [job_row(s, n) for n in indexes], after + 30) for s in (0, 1)])
    print(after + 30, flush=True)
    archive.expire(0, after / 10 - 30)
"""


def test_a_kill_at_any_moment_keeps_every_confirmed_batch_whole(tmp_path):
    rng = random.Random(1)
    for _ in range(10):
        with subprocess.Popen(
            [sys.executable, "-c", STORE_FOREVER, tmp_path],
            stdout=subprocess.PIPE,
            cwd=Path(__file__).parents[1],
        ) as child:
            first = child.stdout.readline()
            time.sleep(rng.uniform(0, 0.05))
            child.send_signal(signal.SIGKILL)
            confirmed = int((first + child.stdout.read()).split()[-1])
        archive = Archive(tmp_path)
        through = archive.archived()[0].through
        assert through in (confirmed, confirmed + 30)
        assert all_rows(archive, 1) == [job_row(1, n + 1) for n in range(through)]
        kept = all_rows(archive, 0)
        assert kept == [job_row(0, n + 1) for n in range(through - len(kept), through)]
        assert len(kept) >= min(through, 300)
        assert all(archive.find(slot_of(f"1-{n + 1}")) for n in range(through))
        archive.close()
