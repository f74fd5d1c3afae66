"""Stored text goes only once it is deleted, has expired, or was read back from another file."""

import errno
import os
from contextlib import closing, contextmanager, nullcontext
from types import SimpleNamespace

import pytest
from msgspec.structs import replace
from support.archive_rows import all_rows, deletion_row, job_row, segment_files, text_in
from support.disk_faults import flip_bit
from support.file_faults import intercepted

from keelhaul.consensus.membership import Membership
from keelhaul.consensus.outbox import Outbox
from keelhaul.consensus.shard import Shard
from keelhaul.disk.gaps import Sources
from keelhaul.disk.leftovers import Leftovers
from keelhaul.disk.opening import WorkerDisk
from keelhaul.disk.thread import DiskThread
from keelhaul.jobs.coverage import Coverage, RowRange
from keelhaul.jobs.row import LOST
from keelhaul.storage.any_format import copy_archive
from keelhaul.storage.archive import Archive, text
from keelhaul.storage.errors import DamagedRow
from keelhaul.storage.files import set_aside

ROWS = [job_row(0, index) for index in range(1, 7)]
STAND_INS = [replace(row, records=LOST) for row in ROWS]


def shard_of(archive):
    return Shard(0, Membership.founding("a"), archive.archived().get(0, Coverage()), Outbox())


def failing(kind, *paths):
    return intercepted("/", lambda called, path: called == kind and path in paths)


def spoil_row(path, index):
    flip_bit(path, path.read_bytes().index(b"<text 0-%d>" % index))


@pytest.fixture
def folder(tmp_path):
    """One open segment of two batches."""
    with closing(Archive(tmp_path / "archive")) as archive:
        archive.store([RowRange(0, ROWS[:3], 3), RowRange(0, ROWS, 6)])
    return tmp_path / "archive"


async def review(folder, archive, peers_page=None):
    """With a `peers_page`, the node is refilling and short of room."""

    async def copies(*_):
        return [peers_page], True

    is_short, thread = peers_page is not None, DiskThread("test")
    replica = SimpleNamespace(up=True, retention_s=100, shards=[shard_of(archive)])
    replica.backfilling = replica.can_spare_archive = is_short
    disk = WorkerDisk(folder.parent, archive, None, replica, None, False, 1)
    await Leftovers(disk, thread, SimpleNamespace(copies=copies)).review(short_of_space=is_short)
    await thread.close()


def without_its_segment(folder, how):
    """The archive, and the file of sound text that no longer counts."""
    if how == "set aside":
        set_aside(folder)
    with failing("read", *folder.glob("segments/*")):
        return Archive(folder), next(folder.parent.rglob("*.rows"))


@pytest.mark.parametrize("how", ["stray", "set aside"])
@pytest.mark.parametrize("refill", ["stand-ins", "damaged since"])
async def test_a_copy_outlasts_a_read_error_and_mends_what_took_its_place(folder, how, refill):
    archive, old = without_its_segment(folder, how)
    with closing(archive):
        archive.store([RowRange(0, STAND_INS if refill == "stand-ins" else ROWS, 6)])
        if refill == "damaged since":
            spoil_row(segment_files(folder)[-1], 2)
        with failing("read", old):
            await review(folder, archive)
        assert old.exists()
        await review(folder, archive)
        assert all_rows(archive, 0) == ROWS
        await review(folder, archive)
        assert not old.exists()


async def test_a_stray_that_must_stay_loses_only_its_deleted_jobs_until_it_expires(folder):
    archive, old = without_its_segment(folder, "stray")
    with closing(archive):
        archive.store([RowRange(0, [*ROWS[:5], deletion_row(7, "0-2")], 7)])
        await review(folder, archive)
        assert [row for row in ROWS if row.records not in old.read_bytes()] == [ROWS[1]]
        archive.expire(0, ROWS[5].ended_s)
        await review(folder, archive)
        assert not old.exists()


async def test_a_stray_that_never_reads_again_goes_once_it_is_replaced(folder):
    archive, old = without_its_segment(folder, "stray")
    with closing(archive), failing("read", old):
        archive.store([RowRange(0, ROWS[3:], 6, after=3)])
        await review(folder, archive)
        assert old.exists()
        archive.store([RowRange(0, ROWS, 6)])
        await review(folder, archive)
        assert not old.exists()


@pytest.mark.parametrize("at_peers", [ROWS, STAND_INS], ids=["text", "stand-ins"])
async def test_a_copy_makes_way_for_a_refill_only_if_a_peer_gives_the_text(folder, at_peers):
    archive, old = without_its_segment(folder, "set aside")
    with closing(archive):
        archive.store([RowRange(0, [], 6, after=6)])
        await review(folder, archive, RowRange(0, at_peers, 6))
    assert old.exists() == (at_peers is STAND_INS)


def move_and_spoil_a_row(folder):
    (path,) = segment_files(folder)
    with closing(Archive(folder)) as archive:
        archive.seal()
        with failing("read", path):
            assert archive.mend(0, ROWS[1])
        archive.store([])
    spoil_row(path, 2)


def test_the_blank_of_a_moved_row_closes_no_gap(folder):
    move_and_spoil_a_row(folder)
    flip_bit(segment_files(folder, "index")[0], 100)
    with closing(Archive(folder)) as archive, Sources(archive, []) as sources:
        runs = list(sources.whole_runs(shard_of(archive), 6))
    assert [(run.after, run.rows) for run in runs] == [(3, ROWS[3:])]


@pytest.mark.parametrize("marker", [b"\x01", b"\0"], ids=["marked", "as 0.6.0 left it"])
@pytest.mark.parametrize("is_readable", [True, False])
def test_a_torn_tail_does_not_void_the_batch_of_a_deleted_row(
    folder, monkeypatch, marker, is_readable
):
    fault = nullcontext if is_readable else bad_last_sector
    with monkeypatch.context() as patch, closing(Archive(folder)) as archive:
        patch.setattr(text, "_DELETED", marker)
        archive.store([RowRange(0, [deletion := deletion_row(7, "0-2")], 7, after=6)])
    with segment_files(folder)[0].open("ab") as file:
        file.write(b"half a batch" * 200)
    archive, old = without_its_segment(folder, "stray")
    with fault(old), closing(archive), Sources(archive, []) as sources:
        archive.store(list(sources.whole_runs(shard_of(archive), 7)))
        assert all_rows(archive, 0) == [ROWS[0], *ROWS[2:], deletion]


def test_a_row_that_was_erased_ahead_of_its_deletion_does_not_stop_a_backup(folder, tmp_path):
    with closing(Archive(folder)) as archive:
        archive.erase_ahead(0, [deletion_row(9, "0-2")])
        assert copy_archive(folder, tmp_path / "copy") == len(ROWS) - 1


def test_the_blank_of_a_moved_row_closes_no_gap_after_a_survey_that_failed(folder):
    with closing(Archive(folder)) as archive, failing("read", *segment_files(folder)):
        assert archive.mend(0, ROWS[1])
    archive, old = without_its_segment(folder, "stray")
    with closing(archive):
        (stray,) = archive.strays()
        with failing("read", old):
            stray.held(0)
        assert [run.rows for run in stray.readable(0, 0, 6)] == [ROWS[3:]]
        assert [run.rows for run in archive.strays()[0].readable(0, 0, 6)] == [ROWS[:3], ROWS[3:]]


def test_the_blank_of_a_moved_row_is_not_read_as_a_deletion(folder):
    move_and_spoil_a_row(folder)
    segment_files(folder, "journal")[0].write_bytes(b"")
    with closing(Archive(folder)) as archive:
        for read in lambda: archive.find(ROWS[1].key_hash), lambda: all_rows(archive, 0):
            with pytest.raises(DamagedRow):
                read()


def test_an_unread_manifest_closes_the_gaps_of_expired_jobs_at_a_later_start(folder):
    with closing(Archive(folder)) as archive:
        archive.expire(0, 1.0)
        archive.store([RowRange(0, [job_row(0, 20)], 20, after=6)])
    with failing("read", folder / "manifest"), closing(Archive(folder)) as archive:
        archive.seal()
    with closing(Archive(folder)) as archive, Sources(archive, []) as sources:
        assert archive.archived()[0].gaps == ((0, 6),)
        archive.store(list(sources.whole_runs(shard_of(archive), 20)))
        assert archive.archived() == {0: Coverage(20)}


def test_a_torn_erasure_voids_no_batch_that_a_start_found_in_the_text_alone(folder):
    (path,), (journal,) = segment_files(folder), segment_files(folder, "journal")
    journal.write_bytes(b"")
    at = path.read_bytes().index(b"<text 0-2>")
    with closing(Archive(folder)) as archive:
        archive.store([RowRange(0, [deletion := deletion_row(7, "0-2")], 7, after=6)])
    flip_bit(path, at)
    with closing(Archive(folder)) as archive:
        assert all_rows(archive, 0) == [ROWS[0], *ROWS[2:], deletion]


def test_a_vouch_takes_the_sound_rows_of_a_tail_that_no_journal_names(folder):
    segment_files(folder, "journal")[0].write_bytes(b"")
    spoil_row(segment_files(folder)[0], 4)
    with closing(Archive(folder)) as archive, Sources(archive, []) as sources:
        archive.store(list(sources.closing_runs(shard_of(archive), 6, 0)))
        assert all_rows(archive, 0) == ROWS[:3] + ROWS[4:]


@contextmanager
def bad_last_sector(path):
    bad, pread = path.stat(), os.pread

    def fail_at_the_end(descriptor, size, offset):
        if os.path.samestat(os.fstat(descriptor), bad) and offset < bad.st_size <= offset + size:
            raise OSError(errno.EIO, "a bad sector")
        return pread(descriptor, size, offset)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(os, "pread", fail_at_the_end)
        yield


def test_a_journal_that_cannot_be_completed_holds_up_no_erasure_for_good(folder):
    (journal,) = segment_files(folder, "journal")
    flip_bit(journal, 30)
    with failing("write", journal), closing(Archive(folder)) as archive:
        archive.store([RowRange(0, [deletion_row(7, "0-2")], 7, after=6)])
        archive.seal()
    assert ROWS[1].records not in text_in(folder)


def test_a_tail_behind_a_read_error_is_not_cut_off(folder):
    segment_files(folder, "journal")[0].write_bytes(b"")
    with bad_last_sector(segment_files(folder)[0]):
        archive = Archive(folder)
    with closing(archive):
        archive.seal()
    assert all(row.records in text_in(folder) for row in ROWS)


def test_an_expired_segment_whose_removal_failed_is_not_forgotten(folder):
    with closing(Archive(folder)) as archive:
        archive.expire(0, 1.0)
        with failing("unlink", *segment_files(folder)), pytest.raises(OSError):
            archive.tidy()
        archive.tidy()
        assert not text_in(folder)


def test_an_index_that_is_made_again_lists_no_deleted_job(folder):
    (path,) = segment_files(folder)
    before = path.read_bytes()
    with closing(Archive(folder)) as archive:
        archive.store([RowRange(0, [deletion := deletion_row(7, "0-2")], 7, after=6)])
        archive.seal()
        path.write_bytes(before + path.read_bytes()[len(before) :])
        flip_bit(segment_files(folder, "index")[0], 100)
        list(archive.check())
        archive.repair()
        assert all_rows(archive, 0) == [ROWS[0], *ROWS[2:], deletion]
    assert ROWS[1].records not in text_in(folder)
