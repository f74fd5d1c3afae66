import errno
import os
import random
import shutil
from contextlib import nullcontext, suppress
from pathlib import Path
from unittest.mock import Mock

import pytest
from support.disk_faults import files_limited_to, flip_bit

from keelhaul.storage import files
from keelhaul.storage.errors import UnknownFormat
from keelhaul.storage.log import WriteAheadLog, copy_log
from keelhaul.storage.segment import BLOCK_BYTES, record_bytes

RECORDS = [random.Random(size).randbytes(size) for size in (10, 5000, 1, 4064, 9000, 13000)]


def opened(folder):
    log = WriteAheadLog(folder)
    return log, list(log.replay())


def replayed(folder):
    log, records = opened(folder)
    log.close()
    return records, log.damaged


@pytest.fixture
def segments(tmp_path):
    """Three segments of two records each."""
    log, _ = opened(tmp_path)
    for count, record in enumerate(RECORDS):
        if count in (2, 4):
            log.roll()
        log.append(record)
    log.close()
    return sorted(tmp_path.glob("*.segment"))


def assert_recovers(folder, prefix, *, damaged):
    log, records = opened(folder)
    assert (records, log.damaged) == (prefix, damaged)
    log.append(b"next")
    log.close()
    assert replayed(folder) == ([*prefix, b"next"], False)


def test_records_come_back_in_order(tmp_path, segments):
    assert_recovers(tmp_path, RECORDS, damaged=False)


@pytest.mark.parametrize("later", [[], RECORDS[:2]])
@pytest.mark.parametrize("fails", [False, True])
def test_a_checkpoint_replaces_older_records_only_once_it_is_whole(tmp_path, later, fails):
    log, _ = opened(folder := tmp_path / "log")
    log.append(b"old")
    log.roll()
    piece = random.Random(0).randbytes(3 << 20)

    def pieces():
        yield piece
        for record in later:
            log.append(record)
        shutil.copytree(folder, tmp_path / "crashed")
        if fails:
            raise OSError(errno.ENOSPC, "full")
        yield b"end"

    with pytest.raises(OSError, match="full") if fails else nullcontext():
        log.replace_older(log.segment_number, pieces())
    log.close()
    assert len(list(folder.glob("*.segment"))) == 2
    expected = [b"old" if fails else piece + b"end", *later]
    copy_log(folder, tmp_path / "copy")
    assert replayed(tmp_path / "copy")[0] == expected
    assert_recovers(folder, expected, damaged=False)
    assert_recovers(tmp_path / "crashed", [b"old", *later], damaged=False)


@pytest.mark.parametrize(
    "harm", [Path.unlink, lambda p: os.truncate(p, 0), lambda p: flip_bit(p, 99)]
)
def test_nothing_is_replayed_past_a_damaged_checkpoint(tmp_path, segments, harm):
    log, _ = opened(tmp_path)
    log.roll()
    log.append(b"later")
    log.replace_older(log.segment_number, RECORDS)
    log.close()
    harm(min(tmp_path.glob("*.segment")))
    assert_recovers(tmp_path, [], damaged=True)


@pytest.mark.parametrize("rolls", [False, True])
def test_a_checkpoint_that_may_be_listed_is_never_written_again(tmp_path, monkeypatch, rolls):
    log, _ = opened(tmp_path)
    log.append(b"old")
    log.roll()
    log.append(b"later")
    write_atomically, no_room = files.write_atomically, OSError(errno.ENOSPC, "full")

    def fail_after_the_rename(*arguments):
        write_atomically(*arguments)
        raise no_room

    with monkeypatch.context() as patch, pytest.raises(OSError, match="full"):
        patch.setattr(files, "write_atomically", fail_after_the_rename)
        log.replace_older(log.segment_number, [b"checkpoint"])
    if rolls:
        log.roll()
    with suppress(OSError):
        log.replace_older(log.segment_number, iter(Mock(side_effect=no_room), None))
    log.close()
    assert len(list(tmp_path.glob("*.segment"))) == 2 + rolls
    assert_recovers(tmp_path, [b"checkpoint", b"later"], damaged=False)


@pytest.mark.parametrize("size", [0, 4063, 4065, (4 << 20) - 32, (9 << 20) + 1])
def test_a_record_may_have_any_size(tmp_path, size):
    log, _ = opened(tmp_path)
    record = random.Random(size).randbytes(size)
    log.append(record)
    assert log.segment_bytes == record_bytes(size)
    log.close()
    assert_recovers(tmp_path, [record], damaged=False)


def test_dropping_keeps_only_the_current_segment(tmp_path, segments):
    log, _ = opened(tmp_path)
    log.drop_older(log.segment_number)
    log.close()
    assert list(tmp_path.glob("*.segment")) == segments[-1:]
    assert_recovers(tmp_path, RECORDS[4:], damaged=False)


def test_a_drop_that_runs_late_spares_the_segment_that_it_was_meant_to_keep(tmp_path, segments):
    log, _ = opened(tmp_path)
    whole = log.segment_number
    log.roll()
    log.append(b"half a checkpoint")
    log.drop_older(whole)
    log.close()
    assert_recovers(tmp_path, [*RECORDS[4:], b"half a checkpoint"], damaged=False)


def test_a_segment_that_could_not_be_removed_goes_with_the_next_drop(
    tmp_path, segments, monkeypatch
):
    log, _ = opened(tmp_path)
    with monkeypatch.context() as failing, pytest.raises(OSError, match="planted"):
        failing.setattr(Path, "unlink", Mock(side_effect=OSError(errno.EIO, "planted")))
        log.drop_older(log.segment_number)
    log.roll()
    log.drop_older(log.segment_number)
    log.close()
    assert [path.name for path in tmp_path.glob("*.segment")] == ["000000000007.segment"]


@pytest.mark.parametrize("seed", range(20))
def test_a_last_write_that_lost_any_of_its_sectors_is_a_torn_tail(tmp_path, segments, seed):
    rng, start = random.Random(seed), record_bytes(len(RECORDS[-2]))
    with segments[-1].open("r+b") as file:
        for sector in rng.sample(range(25), rng.choice([1, 3, 24])):
            file.seek(start + 512 * sector)
            file.write(bytes(512))
        if rng.random() < 0.3:
            file.truncate(start + rng.randrange(13000))
    assert_recovers(tmp_path, RECORDS[:-1], damaged=False)


def test_garbage_after_the_last_record_is_a_torn_tail(tmp_path, segments):
    with segments[-1].open("ab") as file:
        file.write(random.Random(0).randbytes(10000))
    assert_recovers(tmp_path, RECORDS, damaged=False)


@pytest.mark.parametrize("record", range(len(RECORDS)))
@pytest.mark.parametrize("byte", [0, 8, 9, 15, 16, 24])
def test_a_flipped_bit_is_damage_even_in_the_last_record(tmp_path, segments, record, byte):
    start = record_bytes(len(RECORDS[record - 1])) if record % 2 else 0
    flip_bit(segments[record // 2], start + byte, bit=record)
    spoiled = segments[record // 2].read_bytes()
    assert_recovers(tmp_path, RECORDS[:record], damaged=True)
    assert (tmp_path / "segments.damaged-1" / segments[record // 2].name).read_bytes() == spoiled


def test_zeros_in_the_last_record_do_not_hide_a_flipped_bit(tmp_path):
    log, _ = opened(tmp_path)
    log.append(b"text" * 50 + bytes(600) + b"text")
    log.close()
    flip_bit(next(tmp_path.glob("*.segment")), 30)
    assert_recovers(tmp_path, [], damaged=True)


@pytest.mark.parametrize("segment", range(3))
def test_any_missing_segment_is_damage(tmp_path, segments, segment):
    segments[segment].unlink()
    assert_recovers(tmp_path, RECORDS[: 2 * segment], damaged=True)


def test_a_finished_segment_cut_between_records_is_damage(tmp_path, segments):
    os.truncate(segments[1], BLOCK_BYTES)
    assert_recovers(tmp_path, RECORDS[:3], damaged=True)


@pytest.mark.parametrize("spoil", [os.unlink, lambda path: flip_bit(path, 8)])
def test_a_spoiled_manifest_is_damage(tmp_path, segments, spoil):
    spoil(tmp_path / "manifest")
    assert_recovers(tmp_path, [], damaged=True)


def test_a_crash_straight_after_a_repair_does_not_hide_the_damage(tmp_path, segments):
    flip_bit(segments[1], 0)
    assert replayed(tmp_path) == (RECORDS[:2], True)
    assert_recovers(tmp_path, RECORDS[:2], damaged=True)


def test_a_newer_format_is_refused_and_left_alone(tmp_path, segments, monkeypatch):
    before = {path: path.read_bytes() for path in tmp_path.iterdir()}
    monkeypatch.setattr(files, "FORMAT_VERSION", 0)
    with pytest.raises(UnknownFormat, match="format 5"):
        opened(tmp_path)
    assert {path: path.read_bytes() for path in tmp_path.iterdir()} == before


@pytest.mark.parametrize("room", [0, 4096, 8192])
@pytest.mark.parametrize("retry", [b"short", b"long" * 9000], ids=["shorter", "longer"])
def test_an_append_takes_the_place_of_one_that_ran_out_of_room(tmp_path, room, retry):
    log, _ = opened(tmp_path)
    log.append(b"first")
    with files_limited_to(BLOCK_BYTES + room), pytest.raises(OSError):
        log.append(RECORDS[-1])
    log.append(retry)
    log.close()
    assert replayed(tmp_path) == ([b"first", retry], False)


@pytest.mark.parametrize("failing_sync", range(4))
def test_appends_survive_a_roll_that_failed_at_any_sync(tmp_path, monkeypatch, failing_sync):
    log, _ = opened(tmp_path)
    log.append(bytes(range(256)) * 200)
    calls, real_fsync = iter(range(100)), os.fsync

    def fsync(descriptor):
        if next(calls) == failing_sync:
            raise OSError(errno.EIO, "planted")
        real_fsync(descriptor)

    monkeypatch.setattr(os, "fsync", fsync)
    with pytest.raises(OSError, match="planted"):
        log.roll()
    log.append(b"second")
    log.close()
    assert replayed(tmp_path) == ([bytes(range(256)) * 200, b"second"], False)


def test_moving_on_to_a_prepared_segment_needs_no_sync(tmp_path, monkeypatch):
    log, _ = opened(tmp_path)
    log.append(b"first")
    log.prepare()
    log.append(b"second")
    with monkeypatch.context() as failing:
        failing.setattr(os, "fsync", Mock(side_effect=OSError(errno.EIO, "planted")))
        log.roll()
        log.append(b"third")
    log.close()
    assert len(list(tmp_path.glob("*.segment"))) == 2
    assert_recovers(tmp_path, [b"first", b"second", b"third"], damaged=False)


@pytest.mark.parametrize("rolled", [False, True])
def test_a_crash_before_a_new_segment_has_a_record_resumes_the_old_one(tmp_path, segments, rolled):
    log, _ = opened(tmp_path)
    log.prepare()
    if rolled:
        log.roll()
    log.close()
    assert_recovers(tmp_path, RECORDS, damaged=False)
    assert sorted(tmp_path.glob("*.segment")) == segments


def test_appending_before_replay_is_refused(tmp_path):
    with pytest.raises(RuntimeError, match="replayed"):
        WriteAheadLog(tmp_path).append(b"early")
