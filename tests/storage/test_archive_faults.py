import errno
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from contextlib import closing, suppress
from pathlib import Path

import pytest
from support.archive_rows import all_rows, deletion_row, job_row, segment_files, slot_of, text_in
from support.disk_faults import PAGE, files_limited_to, flip_bit, overwrite

from keelhaul.jobs.coverage import Coverage, RowRange
from keelhaul.storage import files
from keelhaul.storage.any_format import copy_archive
from keelhaul.storage.archive import Archive, directory, text
from keelhaul.storage.errors import Damaged, DamagedRow, UnknownFormat

ROWS = [job_row(0, index + 1) for index in range(300)]


def fill(folder, rows=ROWS):
    """The first 100 are in a sealed segment, and the rest in an open one."""
    archive = Archive(folder)
    for start in range(0, len(rows), 100):
        batch = rows[start : start + 100]
        archive.store([RowRange(0, batch, batch[-1].index)])
        if batch[-1].index == 100:
            archive.seal()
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
    """Fails if any answer is wrong, before a repair or after it."""
    with closing(archive or Archive(folder)) as archive:
        held = archive.archived().get(0, Coverage())
        for outcome in "right", "repaired":
            for row in ROWS:
                with suppress(Damaged):
                    assert not held.holds(row.index) or archive.find(row.key_hash) == row
                    assert not held.holds(row.index) or archive.may_hold(row.key_hash)
            if held != Coverage(300):
                return "gap"
            with suppress(Damaged):
                assert answers_are_right(archive, ROWS)
                return outcome
            with suppress(Damaged):
                archive.repair()
        return "damaged"


OUTCOMES = {
    "manifest": {"right"},
    "derived/*.run": {"right", "repaired"},
    "segments/*.index": {"right", "repaired"},
    "segments/*.journal": {"right"},
    "segments/*1-0-*.rows": {"right", "damaged"},
    "segments/*2-0-*.rows": {"right", "damaged"},
}


def verdicts(tmp_path, name, spoilers, *, while_open):
    for spoil in spoilers:
        folder = shutil.copytree(tmp_path / "clean", tmp_path / "spoiled")
        archive = Archive(folder) if while_open else None
        spoil(next(folder.glob(name)))
        yield verdict(folder, archive)
        shutil.rmtree(folder)


@pytest.fixture
def clean(tmp_path, monkeypatch):
    monkeypatch.setattr(directory, "_HELD_BYTES", 0)
    fill(tmp_path / "clean").close()
    return tmp_path / "clean"


@pytest.mark.parametrize("while_open", [False, True])
@pytest.mark.parametrize("name", OUTCOMES)
def test_a_flipped_bit_or_a_lost_write_never_changes_an_answer(tmp_path, clean, name, while_open):
    rng, size = random.Random(name), next(clean.glob(name)).stat().st_size
    offsets = [*rng.sample(range(25), 3), *rng.sample(range(size), 4), size - 3, size - 12]
    spoilers = [lambda path, at=at: flip_bit(path, at, rng.randrange(8)) for at in offsets]
    spoilers += [
        lambda path, at=at: overwrite(path, at, bytes(min(PAGE, size - at)))
        for at in range(0, size, PAGE)
    ]
    found = set(verdicts(tmp_path, name, spoilers, while_open=while_open))
    assert OUTCOMES[name] - {"right", "repaired"} <= found <= OUTCOMES[name]


@pytest.mark.parametrize("while_open", [False, True])
@pytest.mark.parametrize("name", OUTCOMES)
def test_a_missing_or_emptied_file_changes_no_answer(tmp_path, clean, name, while_open):
    spoilers = os.unlink, lambda path: os.truncate(path, 0), lambda path: os.truncate(path, 50)
    found = set(verdicts(tmp_path, name, spoilers, while_open=while_open))
    assert found <= ({"damaged"} if name.endswith(".rows") else OUTCOMES[name])


def test_the_text_is_enough_to_make_all_the_rest_again(clean):
    for path in filter(Path.is_file, clean.rglob("*")):
        if path.suffix != ".rows":
            path.unlink()
    assert verdict(clean) == "right"


@pytest.mark.parametrize("spoil", [os.unlink, lambda path: flip_bit(path, 30)])
@pytest.mark.parametrize("number", [1, 2])
def test_a_segment_that_is_past_repair_becomes_a_gap(clean, number, spoil):
    for path in clean.glob(f"segments/*{number}-0-*"):
        spoil(path)
    with closing(Archive(clean)) as archive:
        archive.abandon_damaged(check_first=True)
    assert verdict(clean) == "gap"
    with closing(Archive(clean)) as archive:
        archive.store([RowRange(0, ROWS, 300)])
    assert verdict(clean) == "right"


def test_a_check_finds_damage_that_no_read_has_met_and_a_backup_is_whole(clean, tmp_path):
    with closing(Archive(clean)) as archive:
        for path in *segment_files(clean, "index"), *clean.glob("derived/*"):
            flip_bit(path, 30)
        assert copy_archive(clean, tmp_path / "copy") == 300
        assert not archive.needs_repair and list(archive.check()) == [] and archive.needs_repair
        archive.repair()
        archive.seal()
    assert verdict(clean) == verdict(tmp_path / "copy") == "right"


@pytest.mark.parametrize("name", ["manifest", "segments/*.index", "segments/*.journal"])
def test_an_earlier_version_of_a_file_is_not_believed(clean, monkeypatch, name):
    monkeypatch.setattr("keelhaul.storage.archive.upkeep._MOST_ERASED", 0)
    monkeypatch.setattr("keelhaul.storage.archive.upkeep._ERASED_SHARE", 0)
    earlier = (path := next(clean.glob(name))).read_bytes()
    deletions = [deletion_row(301, "0-7"), deletion_row(302, "0-207")]
    with closing(Archive(clean)) as archive:
        archive.store([RowRange(0, deletions, 302)])
        archive.seal()
    path.write_bytes(earlier)
    with closing(Archive(clean)) as archive:
        with suppress(Damaged):
            assert len(archive.summaries(None, None, None, 1000, {}).jobs) == 298
        archive.repair()
        assert len(archive.summaries(None, None, None, 1000, {}).jobs) == 298
        assert all_rows(archive, 0) == ROWS[:6] + ROWS[7:206] + ROWS[207:] + deletions


@pytest.mark.parametrize("name", ["derived/*.run", "segments/*.index"])
def test_a_deletion_that_meets_damage_leaves_no_text(clean, name):
    with closing(Archive(clean)) as archive:
        overwrite(path := next(clean.glob(name)), 0, bytes(path.stat().st_size))
        runs = [RowRange(0, [deletion_row(301, "0-7")], 301)]
        with pytest.raises(Damaged):
            archive.store(runs)
        archive.repair()
        archive.store(runs)
    assert b"<text 0-7>" not in text_in(clean)


@pytest.mark.parametrize("kind", ["rows", "journal"])
def test_rows_are_safe_that_are_stored_after_a_file_went_missing(tmp_path, kind):
    archive = fill(tmp_path, ROWS[:200])
    segment_files(tmp_path, kind)[-1].unlink()
    archive.store([RowRange(0, ROWS, 300)])
    with closing(Archive(tmp_path)) as again:
        assert again.page(0, 200, 1 << 20) == (ROWS[200:], 300)


def test_a_damaged_row_is_named_and_mended_only_by_its_exact_copy(tmp_path):
    archive = fill(tmp_path)
    path = segment_files(tmp_path)[0]
    flip_bit(path, path.read_bytes().index(b"<text 0-7>"))
    assert not archive.mend(0, job_row(0, 7, size=99))
    assert not archive.mend(1, ROWS[6])
    for read in (lambda: archive.find(ROWS[6].key_hash), lambda: archive.page(0, 0, 1 << 20)):
        with pytest.raises(DamagedRow) as damage:
            read()
        assert (damage.value.shard, damage.value.index) == (0, 7)
    assert archive.mend(0, ROWS[6])
    assert verdict(tmp_path, archive) == "right"


def test_a_newer_format_is_refused_and_left_alone(tmp_path, monkeypatch):
    fill(tmp_path).close()
    monkeypatch.setattr(files, "FORMAT_VERSION", 0)
    with pytest.raises(UnknownFormat):
        Archive(tmp_path)
    monkeypatch.undo()
    assert verdict(tmp_path) == "right"


@pytest.mark.parametrize("room", [0, 10, 20_000, 40_000, 50_000])
@pytest.mark.parametrize("restart", [False, True])
def test_a_store_that_ran_out_of_room_can_be_repeated(tmp_path, monkeypatch, room, restart):
    monkeypatch.setattr(text, "_SLICE_BYTES", 5000)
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
    assert b"<text 0-200>" not in text_in(tmp_path)
    archive.close()


@pytest.mark.parametrize("room", [0, 30])
def test_a_creation_that_ran_out_of_room_starts_again(tmp_path, room):
    with files_limited_to(room), pytest.raises(OSError):
        Archive(tmp_path)
    assert verdict(tmp_path, fill(tmp_path)) == "right"


def test_an_erasure_that_was_interrupted_is_finished_at_the_next_start(tmp_path, monkeypatch):
    def fail(*_):
        raise OSError(errno.EIO, "planted")

    archive = fill(tmp_path)
    monkeypatch.setattr(text, "erase", fail)
    with pytest.raises(OSError, match="planted"):
        archive.store([RowRange(0, [deletion_row(301, "0-7")], 301)])
    archive.close()
    monkeypatch.undo()
    Archive(tmp_path).close()
    assert b"<text 0-7>" not in text_in(tmp_path)


STORE_FOREVER = """
import pathlib, sys
from support.archive_rows import job_row
from keelhaul.jobs.coverage import Coverage, RowRange
from keelhaul.storage.archive import Archive, segment
segment.TEXT_BYTES = 10_000
archive = Archive(pathlib.Path(sys.argv[1]))
while True:
    after = archive.archived().get(1, Coverage()).through
    indexes = range(after + 1, after + 31)
    archive.store([RowRange(s, [job_row(s, n) for n in indexes], after + 30) for s in (0, 1)])
    print(after + 30, flush=True)
    archive.expire(0, after / 10 - 30)
    archive.tidy()
    archive.tidy()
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
        ahead, through = (archive.archived()[shard].through for shard in (0, 1))
        assert {ahead, through} <= {confirmed, confirmed + 30}
        assert all_rows(archive, 1) == [job_row(1, n + 1) for n in range(through)]
        kept = all_rows(archive, 0)
        assert kept == [job_row(0, n + 1) for n in range(ahead - len(kept), ahead)]
        assert len(kept) >= min(through, 300)
        assert all(archive.find(slot_of(f"1-{n + 1}")) for n in range(through))
        archive.close()
