"""Deleted and expired text leaves an archive's files, and deletions stay cheap."""

from contextlib import closing

import pytest
from support.archive_rows import all_rows, deletion_row, job_row, segment_files, slot_of, text_in
from support.disk_faults import flip_bit

from keelhaul.disk import archiver
from keelhaul.jobs.coverage import RowRange
from keelhaul.storage.archive import Archive


@pytest.fixture
def archive(tmp_path):
    with closing(Archive(tmp_path)) as archive:
        yield archive


def holds(folder, index):
    return f"<text 0-{index}>".encode() in text_in(folder)


def store(archive, *rows, after=None):
    after = archive.archived()[0].through if after is None and archive.archived() else after or 0
    archive.store([RowRange(0, rows, rows[-1].index, after)])


def test_a_key_that_is_used_again_and_again_leaves_nothing_to_walk(archive):
    for first in range(1, 2000, 100):
        pairs = [
            (job_row(0, n, key="k"), deletion_row(n + 1, "k")) for n in range(first, first + 100, 2)
        ]
        store(archive, *[row for pair in pairs for row in pair])
    assert [row.index for row in all_rows(archive, 0)] == [2000]
    store(archive, job_row(0, 2001, key="k"))
    assert archive.find(slot_of("k")).index == 2001


def test_one_commit_takes_a_bounded_part_of_a_backlog():
    small = RowRange(0, [job_row(0, n + 1, size=1) for n in range(50_000)], 50_007, term=3)
    large = RowRange(1, [job_row(1, n + 1, size=20 << 20) for n in range(3)], 3)
    first, second = archiver._bounded([small, large])
    assert first == RowRange(0, small.rows[:16_384], 16_384, term=3)
    assert second == RowRange(1, large.rows[:1], 1)
    assert archiver._bounded([first]) == [first]


def test_expired_text_goes_though_the_rows_after_it_were_deleted(archive, tmp_path):
    store(archive, job_row(0, 1), job_row(0, 2, key="probe"), deletion_row(3, "probe"))
    for index in range(4, 20, 2):
        store(archive, job_row(0, index, key="probe"), deletion_row(index + 1, "probe"))
        archive.expire(0, (index - 6) / 10)
    archive.tidy()
    assert not holds(tmp_path, 1)


def test_erased_rows_give_their_room_back(archive, tmp_path):
    for index in range(1, 20, 2):
        store(archive, deletion_row(index, "probe"), job_row(0, index + 1, key="probe", size=5000))
        archive.seal()
    assert len(text_in(tmp_path)) < 6000
    store(archive, job_row(0, 21, key="large", size=1 << 20), job_row(0, 22))
    store(archive, deletion_row(23, "large"))
    assert 512 * segment_files(tmp_path)[-1].stat().st_blocks < 50_000


@pytest.mark.parametrize("is_sealed", [False, True])
@pytest.mark.parametrize("lost", ["nothing", "manifest"])
def test_a_crash_brings_no_deleted_job_back_into_a_list(archive, tmp_path, is_sealed, lost):
    store(archive, job_row(0, 1), job_row(0, 2))
    archive.seal()
    store(archive, deletion_row(3, "0-1"))
    if is_sealed:
        archive.seal()
    (tmp_path / lost).unlink(missing_ok=True)
    with closing(Archive(tmp_path)) as again:
        assert [job.id for job in again.summaries(None, None, None, 9, {}).jobs] == ["job_0-2"]


def test_a_backfilled_file_goes_though_the_last_row_to_expire_is_in_another(archive, tmp_path):
    store(archive, job_row(0, 9), after=5)
    store(archive, job_row(0, 5), after=0)
    archive.expire(0, 1.0)
    archive.tidy()
    assert not list(tmp_path.glob("rows/*"))


@pytest.mark.parametrize("in_a_gap", [False, True])
def test_a_deletion_erases_a_job_that_has_expired_meanwhile(archive, tmp_path, in_a_gap):
    store(archive, job_row(0, 1, key="doomed"), job_row(0, 50))
    archive.expire(0, 0.1)
    if in_a_gap:
        store(archive, job_row(0, 70), after=60)
        archive.tidy()
    store(archive, deletion_row(60, "doomed"), after=50)
    assert (holds(tmp_path, 1), holds(tmp_path, 50)) == (False, True)


def test_a_damaged_deletion_is_read_from_the_index(archive, tmp_path):
    store(archive, deletion := deletion_row(1, "gone"))
    flip_bit(segment_files(tmp_path)[0], 5)
    assert all_rows(archive, 0) == [deletion]
