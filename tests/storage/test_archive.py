import errno
import random
import threading
from contextlib import closing
from unittest.mock import Mock

import pytest
from msgspec.structs import replace
from support.archive_model import ArchiveModel, change, compare, random_change
from support.archive_rows import all_rows, deletion_row, job_row, segment_files, slot_of, text_in

from keelhaul.jobs.coverage import Coverage, RowRange
from keelhaul.storage.archive import (
    Archive,
    directory,
    frames,
    listing,
    reader,
    segment,
    text,
    upkeep,
)
from keelhaul.storage.archive.reader import MAX_PAGE_ROWS


@pytest.fixture
def archive(tmp_path):
    archive = Archive(tmp_path)
    yield archive
    archive.close()


@pytest.fixture
def small_limits(monkeypatch):
    """Makes segments fill, and the directory need several steps to merge, within a few stores."""
    monkeypatch.setattr(segment, "TEXT_BYTES", 8000)
    monkeypatch.setattr(text, "_SLICE_BYTES", 4000)
    monkeypatch.setattr(reader, "_SEGMENTS_A_CALL", 2)
    monkeypatch.setattr(listing, "_SEGMENTS_A_CALL", 2)
    monkeypatch.setattr(upkeep, "_MOST_ERASED", 3)
    monkeypatch.setattr(directory, "_PAGE_ENTRIES", 5)
    monkeypatch.setattr(directory, "_PAGE_BYTES", frames.HEADER.size + 8 * 5)
    monkeypatch.setattr(directory, "_PAGES_A_STEP", 50)
    monkeypatch.setattr(directory, "_HELD_BYTES", 2000)


@pytest.mark.parametrize("seed", range(3))
def test_it_behaves_like_a_list_of_rows(tmp_path, small_limits, seed):
    rng, model, archive = random.Random(seed), ArchiveModel(), Archive(tmp_path)
    for _ in range(50):
        change(archive, random_change(rng, model))
        for _ in range(rng.choice([0, 1, 30])):
            archive.tidy()
        if (action := rng.random()) < 0.2:
            # Either a stop or a crash.
            archive.close() if action < 0.1 else archive._upkeep.close()
            archive = Archive(tmp_path)
            change(archive, [("expire", n, model.expired_s(n)) for n in model.archived])
        compare(rng, archive, model)
    archive.close()


@pytest.mark.parametrize("seed", range(3))
def test_it_does_so_though_any_write_may_fail_or_be_the_last(
    tmp_path, small_limits, monkeypatch, seed
):
    rng, model, archive = random.Random(seed), ArchiveModel(), Archive(tmp_path)

    def sometimes_torn(descriptor, content, offset, write=frames.write_all):
        if rng.random() < 0.05:
            write(descriptor, content[: rng.choice([0, len(content) // 2, None])], offset)
            raise rng.choice([OSError(errno.EIO, "planted"), SystemExit()])
        write(descriptor, content, offset)

    monkeypatch.setattr(frames, "write_all", sometimes_torn)
    for _ in range(30):
        calls = random_change(rng, model) + [("tidy",)] * rng.choice([0, 1, 5])
        while calls:
            try:
                change(archive := archive or Archive(tmp_path), calls)
                calls = None
            except OSError:
                pass
            except SystemExit:
                archive = archive and archive._upkeep.close()
        compare(rng, archive, model)


def test_a_deletion_erases_the_text_and_is_kept_for_peers(archive, tmp_path):
    archive.store([RowRange(0, [job_row(0, 1, key="a"), job_row(0, 2, key="b")], 2)])
    archive.store(
        [RowRange(0, [job_row(0, 3, key="c"), deletion_row(4, "a"), deletion_row(5, "c")], 5)]
    )
    assert [row.index for row in all_rows(archive, 0)] == [2, 4, 5]
    assert archive.find(slot_of("a")) == deletion_row(4, "a")
    on_disk = text_in(tmp_path)
    assert [f"<text 0-{n}>".encode() in on_disk for n in (1, 2, 3)] == [False, True, False]


def test_a_page_is_complete_only_through_its_last_row_while_more_are_left(archive):
    count = MAX_PAGE_ROWS + 1
    archive.store([RowRange(2, [job_row(2, n + 1) for n in range(count)], count + 9)])
    assert archive.page(2, 0, 1) == ([job_row(2, 1)], 1)
    assert archive.page(2, 0, 1 << 30)[1] == MAX_PAGE_ROWS
    assert archive.page(2, count - 1, 1) == ([job_row(2, count)], count + 9)
    assert archive.page(2, count, 1) == ([], count + 9)
    assert archive.page(7, 0, 1) == ([], 0)


@pytest.mark.parametrize("rows", [[job_row(0, 2), job_row(0, 1)], [job_row(0, 9)]])
def test_rows_out_of_place_are_refused_whole(archive, rows):
    with pytest.raises(ValueError, match="of shard 0"):
        archive.store([RowRange(1, [job_row(1, 1)], 1), RowRange(0, rows, 5)])
    assert archive.archived() == {}


def store_many(archive, first, count):
    for start in range(first, first + count, 100):
        rows = [job_row(0, start + n + 1) for n in range(100)]
        archive.store([RowRange(0, rows, start + 100, after=start)])


def test_any_number_of_rows_go_with_their_files_at_once(archive, tmp_path, small_limits):
    store_many(archive, 0, 2000)
    archive.expire(0, 190)
    assert [row.index for row in all_rows(archive, 0)] == list(range(1901, 2001))
    archive.tidy()
    assert text_in(tmp_path).count(b"<text") == 100


def test_backfilled_rows_free_their_files_though_newer_ones_were_stored_among_them(
    archive, tmp_path, small_limits, monkeypatch
):
    monkeypatch.setattr(segment, "TEXT_BYTES", 1 << 20)
    for first in range(0, 500, 100):
        store_many(archive, 500 + first, 100)
        store_many(archive, first, 100)
    assert archive.archived() == {0: Coverage(1000)}
    archive.expire(0, 50)
    archive.tidy()
    assert text_in(tmp_path).count(b"<text") == 500


def test_a_job_that_was_deleted_during_a_backfill_is_never_written(archive, tmp_path):
    archive.store([RowRange(0, [deletion_row(9, "a")], 9, after=5)])
    archive.store([RowRange(0, [job_row(0, 1, key="a"), job_row(0, 2, key="b")], 5)])
    assert [row.index for row in all_rows(archive, 0)] == [2, 9]
    assert b"<text 0-1>" not in text_in(tmp_path)


def test_a_page_stops_at_a_gap(archive):
    archive.store([RowRange(0, [job_row(0, 2)], 3), RowRange(0, [job_row(0, 8)], 9, after=6)])
    pages = [archive.page(0, after, 1 << 20) for after in (0, 3, 5, 6)]
    assert pages == [([job_row(0, 2)], 3), ([], 3), ([], 5), ([job_row(0, 8)], 9)]


@pytest.mark.parametrize("has_long_job", [False, True])
def test_a_listing_passes_over_expired_rows_in_bounded_calls(archive, small_limits, has_long_job):
    store_many(archive, 0, 2000)
    last = job_row(0, 2001)
    last = replace(last, created_at=1.0) if has_long_job else last
    archive.store([RowRange(0, [last], 2001)])
    archive.expire(0, 200)
    archive.tidy()
    calls = [archive.summaries(None, None, None, 10, {})]
    while calls[-1].before:
        calls.append(archive.summaries(None, None, calls[-1].before, 10, {}))
    assert [job.id for call in calls for job in call.jobs] == [last.job_id]
    assert len(calls) == 1


def test_disk_use_is_flat_when_rows_expire_as_fast_as_they_come(archive, small_limits):
    sizes = []
    for second in range(90):
        rows = [job_row(0, second * 200 + n + 1, size=300) for n in range(200)]
        archive.store([RowRange(0, rows, rows[-1].index)])
        archive.expire(0, rows[-1].ended_s - 200)
        archive.seal()
        sizes.append(archive.used_bytes)
    assert max(sizes[60:]) < 1.1 * max(sizes[20:60])


def test_expired_text_leaves_the_disk_without_further_stores(archive, tmp_path):
    archive.store([RowRange(0, [job_row(0, 1)], 1)])
    archive.expire(0, 5)
    archive.tidy()
    assert text_in(tmp_path) == b""
    assert archive.archived() == {0: Coverage(1)}


def test_readers_see_a_job_or_its_deletion_while_stores_run(archive, small_limits):
    stored, wrong, stop = [0], [], threading.Event()

    def read():
        rng = random.Random(0)
        while not stop.is_set():
            key = max(1, stored[0] - rng.randrange(3))
            try:
                if stored[0] >= key and archive.find(slot_of(key)) is None:
                    wrong.append(key)
                archive.page(0, 2 * key - 2, 1000)
            except Exception as error:
                wrong.append(error)

    readers = [threading.Thread(target=read) for _ in range(2)]
    for thread in readers:
        thread.start()
    try:
        for key in range(1, 200):
            rows = [deletion_row(2 * key - 1, key - 1), job_row(0, 2 * key, key=key)]
            archive.store([RowRange(0, rows, 2 * key)])
            archive.tidy()
            stored[0] = key
    finally:
        stop.set()
        for thread in readers:
            thread.join()
    assert wrong == []


def test_only_the_owner_can_read_its_files(archive, tmp_path):
    archive.store([RowRange(0, [job_row(0, 1)], 1)])
    modes = {(path.is_dir(), path.stat().st_mode & 0o777) for path in tmp_path.rglob("*")}
    assert modes == {(True, 0o700), (False, 0o600)}


def test_many_slots_are_found_at_once(archive, small_limits):
    rows = [job_row(0, index) for index in range(1, 601)]
    for start in range(0, 600, 50):
        archive.store([RowRange(0, rows[start : start + 50], start + 50)])
    stored = {row.key_hash: row for row in rows}
    assert archive.find_all([*stored, b"a" * 16, b"\0" * 16], 1 << 30) == (stored, True)
    some, is_all = archive.find_all(stored, 0)
    assert (len(some), is_all) == (1, False) and some.items() <= stored.items()


def test_the_directory_stays_sharp_and_misses_no_row_as_rows_come_and_go(archive):
    rows = [job_row(0, index + 1) for index in range(20_000)]
    for start in range(0, len(rows), 250):
        archive.store([RowRange(0, rows[start : start + 250], start + 250)])
        archive.expire(0, (start - 3000) / 10)
        archive.tidy()
        assert all(
            archive.may_hold(row.key_hash) for row in rows[max(0, start - 3000) : start + 250]
        )
    assert sum(archive.may_hold(slot_of(("new", n))) for n in range(1000)) == 0


@pytest.mark.parametrize(("count", "writes"), [(1, 2), (30, 4), (3200, 17)])
def test_rows_are_written_in_slices_but_never_many(archive, monkeypatch, count, writes):
    monkeypatch.setattr(text, "_SLICE_BYTES", 10_000)
    monkeypatch.setattr(text, "_SLOW_SLICE_S", 1000)
    monkeypatch.setattr(frames, "write_all", write := Mock(wraps=frames.write_all))
    rows = [job_row(0, index + 1, size=1000) for index in range(count)]
    archive.store([RowRange(0, rows, count)])
    assert (write.call_count, all_rows(archive, 0)) == (writes, rows)


def test_after_a_slow_sync_the_rest_is_written_at_once(archive, monkeypatch):
    monkeypatch.setattr(text, "_SLICE_BYTES", 1000)
    monkeypatch.setattr(text, "_SLOW_SLICE_S", -1)
    monkeypatch.setattr(frames, "write_all", write := Mock(wraps=frames.write_all))
    rows = [job_row(0, index + 1, size=1000) for index in range(50)]
    archive.store([RowRange(0, rows, 50)])
    assert (write.call_count, all_rows(archive, 0)) == (3, rows)


def test_the_latest_term_is_kept_with_the_rows(tmp_path):
    with closing(Archive(tmp_path)) as archive:
        archive.store([RowRange(1, [job_row(1, 9)], 9, after=5, term=7 << 32)])
        archive.store([RowRange(1, [job_row(1, 2)], 5, term=3)])
    with closing(Archive(tmp_path)) as archive:
        assert archive.archived() == {1: Coverage(9, (), 7 << 32)}


def test_the_newest_row_of_a_key_is_known_without_reading_it(tmp_path):
    rows = [job_row(1, 1, key="a"), job_row(1, 2, key="b"), deletion_row(3, "a")]
    with closing(Archive(tmp_path)) as archive:
        archive.store([RowRange(1, rows, 4), RowRange(2, [job_row(2, 50)], 50)])
        segment_files(tmp_path)[0].write_bytes(b"")
        found = archive.newest_indexes([slot_of(key) for key in "abc"])
        assert found == {slot_of("a"): 3, slot_of("b"): 2}
        assert [archive.last_ended_s(shard) for shard in range(3)] == [-1, 0.3, 5]
