import random
import threading
from contextlib import closing
from unittest.mock import Mock

import pytest
from msgspec.structs import replace
from support.archive_rows import (
    ArchiveModel,
    all_rows,
    all_summaries,
    deletion_row,
    job_row,
    slot_of,
)

from keelhaul.jobs.coverage import Coverage, RowRange
from keelhaul.storage.archive import Archive, bloom_filter, index_buffer, row_files, writer
from keelhaul.storage.archive.archive import MAX_PAGE_ROWS


@pytest.fixture
def archive(tmp_path):
    archive = Archive(tmp_path)
    yield archive
    archive.close()


@pytest.fixture
def small_limits(monkeypatch):
    """Makes files roll, and the slot buckets come round, within a few hundred rows."""
    monkeypatch.setattr(index_buffer, "_ROWS_A_TURN", 1)
    monkeypatch.setattr(writer, "CYCLE_ROWS", 256)
    monkeypatch.setattr(writer, "FILE_BYTES", 8000)
    monkeypatch.setattr(writer, "_SLICE_BYTES", 1000)
    monkeypatch.setattr(writer, "PURGED_A_COMMIT", 20)
    monkeypatch.setattr("keelhaul.storage.archive.archive._SCANNED_A_CALL", 10)


@pytest.fixture
def small_filter(monkeypatch):
    """Makes a filter fill up within a few stores, and take several calls to renew."""
    monkeypatch.setattr(bloom_filter, "_LEAST_WORDS", 20)
    monkeypatch.setattr("keelhaul.storage.archive.archive._CATALOG_BYTES_A_ROW", 2000)
    monkeypatch.setattr("keelhaul.storage.archive.archive._FILTERED_A_READ", 2)


def everything_in(folder):
    return b"".join(path.read_bytes() for path in (folder / "rows").iterdir())


def random_batches(rng, model):
    """They go on from the end, overlap it, skip ahead, or fill some of a gap."""
    batches = []
    for shard in rng.sample(range(3), rng.randint(1, 3)):
        held = model.archived.get(shard, Coverage())
        starts = [held.through] * 2 + [max(0, held.through - 5), held.through + 70]
        rows = []
        index = after = rng.choice(starts + [held.whole_through] * 3)
        for _ in range(rng.choice([0, 1, 10, 60])):
            index += rng.randint(1, 3)
            key = (shard, rng.randrange(300))
            is_deletion = rng.random() < 0.1
            rows.append(deletion_row(index, key) if is_deletion else job_row(shard, index, key=key))
        batches.append(RowRange(shard, rows, index + rng.randint(0, 2), after))
    return batches


@pytest.mark.parametrize("seed", range(8))
def test_it_behaves_like_a_list_of_rows(tmp_path, small_limits, small_filter, seed):
    rng, model, archive = random.Random(seed), ArchiveModel(), Archive(tmp_path)
    for _ in range(60):
        action, shard = rng.random(), rng.randrange(3)
        if action < 0.65:
            batches = random_batches(rng, model)
            archive.store(batches)
            model.store(batches)
        elif action < 0.85:
            through_s = (
                model.archived.get(shard, Coverage()).through / 10 * rng.choice([0.2, 0.5, 1])
            )
            archive.expire(shard, through_s)
            model.expire(shard, through_s)
        else:
            archive.close()
            archive = Archive(tmp_path)
        archive.renew_filter()
        assert all(archive.may_hold(row.key_hash) for _, row in model.rows)
        assert archive.archived() == model.archived
        assert all_rows(archive, shard, rng.choice([1, 2000, 10**6])) == model.of_shard(shard)
        for key in rng.sample(range(300), 60):
            assert archive.find(slot_of((shard, key))) == model.find(slot_of((shard, key)))
        some = rng.choice(model.rows)[1] if model.rows and rng.random() < 0.5 else None
        listing = (
            rng.choice([None, "tenant-1", "nobody"]),
            rng.choice([None, True, False]),
            some and (some.created_at, some.job_id),
            rng.choice([1, 7, 500]),
            {shard: rng.uniform(0, 20)},
        )
        assert all_summaries(archive, *listing) == model.summaries(*listing)
    archive.close()


def test_a_deletion_erases_the_text_and_is_kept_for_peers(archive, tmp_path):
    archive.store([RowRange(0, [job_row(0, 1, key="a"), job_row(0, 2, key="b")], 2)])
    archive.store(
        [RowRange(0, [job_row(0, 3, key="c"), deletion_row(4, "a"), deletion_row(5, "c")], 5)]
    )
    assert [row.index for row in all_rows(archive, 0)] == [2, 4, 5]
    assert archive.find(slot_of("a")) == deletion_row(4, "a")
    on_disk = everything_in(tmp_path)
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


def test_any_number_of_rows_go_with_their_files_at_once_and_leave_the_catalog_later(
    archive, tmp_path, small_limits
):
    store_many(archive, 0, 2000)
    archive.expire(0, 190)
    assert [row.index for row in all_rows(archive, 0)] == list(range(1901, 2001))
    assert archive.purge()
    assert everything_in(tmp_path).count(b"<text") == 100
    assert len(list(iter(archive.purge, False))) == 1900 // 20 - 2


def test_expiry_keeps_up_however_many_rows_a_commit_stores(archive, small_limits):
    for first in range(0, 1000, 100):
        archive.expire(0, first / 10)
        store_many(archive, first, 100)
    assert not archive.purge()


def test_backfilled_rows_free_their_files_though_newer_ones_were_stored_among_them(
    archive, tmp_path, small_limits, monkeypatch
):
    monkeypatch.setattr(writer, "FILE_BYTES", 1 << 20)
    for first in range(0, 500, 100):
        store_many(archive, 500 + first, 100)
        store_many(archive, first, 100)
    assert archive.archived() == {0: Coverage(1000)}
    archive.expire(0, 50)
    archive.purge()
    assert everything_in(tmp_path).count(b"<text") == 500


def test_a_job_that_was_deleted_during_a_backfill_is_never_written(archive, tmp_path):
    archive.store([RowRange(0, [deletion_row(9, "a")], 9, after=5)])
    archive.store([RowRange(0, [job_row(0, 1, key="a"), job_row(0, 2, key="b")], 5)])
    assert [row.index for row in all_rows(archive, 0)] == [2, 9]
    assert b"<text 0-1>" not in everything_in(tmp_path)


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
    archive.purge()
    calls = [archive.summaries(None, None, None, 10, {})]
    while calls[-1].before:
        calls.append(archive.summaries(None, None, calls[-1].before, 10, {}))
    assert [job.id for call in calls for job in call.jobs] == [last.job_id]
    # Only a job that ran for long makes it look at the time when the expired ones were created.
    assert len(calls) > 15 if has_long_job else len(calls) <= 2


def test_disk_use_is_flat_when_rows_expire_as_fast_as_they_come(archive, small_limits):
    sizes = []
    for second in range(120):
        rows = [job_row(0, second * 200 + n + 1, size=300) for n in range(200)]
        archive.store([RowRange(0, rows, rows[-1].index)])
        archive.expire(0, rows[-1].ended_s - 200)
        sizes.append(archive.used_bytes)
    assert max(sizes[80:]) < 1.1 * max(sizes[20:60])


def test_expired_text_leaves_the_disk_without_further_stores(archive, tmp_path):
    archive.store([RowRange(0, [job_row(0, 1)], 1)])
    archive.expire(0, 5)
    archive.purge()
    assert everything_in(tmp_path) == b""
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
    for reader in readers:
        reader.start()
    try:
        for key in range(1, 200):
            rows = [deletion_row(2 * key - 1, key - 1), job_row(0, 2 * key, key=key)]
            archive.store([RowRange(0, rows, 2 * key)])
            stored[0] = key
    finally:
        stop.set()
        for reader in readers:
            reader.join()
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


def test_a_slot_is_not_mistaken_for_the_bytes_between_two_others():
    recent, half = index_buffer.IndexBuffer(), b"a" * 8
    recent.add([(half + half, int.from_bytes(b"b" * 8)), (half + b"c" * 8, 7), (half + half, 9)])
    assert list(recent.row_ids(half + b"b" * 8)) == []
    assert list(recent.row_ids(half + half)) == [int.from_bytes(b"b" * 8), 9]


def test_the_filter_stays_sharp_and_misses_no_row_as_rows_come_and_go(archive, monkeypatch):
    monkeypatch.setattr(index_buffer, "_ROWS_A_TURN", 4)
    monkeypatch.setattr(bloom_filter, "_LEAST_WORDS", 100)
    monkeypatch.setattr("keelhaul.storage.archive.archive._FILTERED_A_READ", 32)
    rows = [job_row(0, index + 1) for index in range(20_000)]
    for start in range(0, len(rows), 250):
        archive.store([RowRange(0, rows[start : start + 250], start + 250)])
        archive.expire(0, (start - 3000) / 10)
        archive.renew_filter()
        assert all(
            archive.may_hold(row.key_hash) for row in rows[max(0, start - 3000) : start + 250]
        )
    assert sum(archive.may_hold(slot_of(("new", n))) for n in range(1000)) < 50


@pytest.mark.parametrize(("count", "writes"), [(1, 1), (30, 3), (3200, 16)])
def test_rows_are_written_in_slices_but_never_many(archive, monkeypatch, count, writes):
    monkeypatch.setattr(writer, "_SLICE_BYTES", 10_000)
    monkeypatch.setattr(writer, "_SLOW_SLICE_S", 1000)
    monkeypatch.setattr(row_files, "_write_all", write := Mock(wraps=row_files._write_all))
    rows = [job_row(0, index + 1, size=1000) for index in range(count)]
    archive.store([RowRange(0, rows, count)])
    assert (write.call_count, all_rows(archive, 0)) == (writes, rows)


def test_after_a_slow_sync_the_rest_is_written_at_once(archive, monkeypatch):
    monkeypatch.setattr(writer, "_SLICE_BYTES", 1000)
    monkeypatch.setattr(writer, "_SLOW_SLICE_S", -1)
    monkeypatch.setattr(row_files, "_write_all", write := Mock(wraps=row_files._write_all))
    rows = [job_row(0, index + 1, size=1000) for index in range(50)]
    archive.store([RowRange(0, rows, 50)])
    assert (write.call_count, all_rows(archive, 0)) == (2, rows)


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
        (tmp_path / "rows" / "000000000001.rows").write_bytes(b"")
        found = archive.newest_indexes([slot_of(key) for key in "abc"])
        assert found == {slot_of("a"): 3, slot_of("b"): 2}
        assert [archive.last_ended_s(shard) for shard in range(3)] == [-1, 0.3, 5]
