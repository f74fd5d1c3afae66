"""A single node's log is the only copy of its unfinished jobs, whatever befalls its archive."""

import shutil
from contextlib import closing

import msgspec
import pytest
from support.archive_rows import all_rows, deletion_row, job_row
from support.disk_faults import flip_bit

from keelhaul.consensus.messages import NO_SERIAL, Batch, DurableState, Transfer
from keelhaul.disk.opening import open_worker_disk
from keelhaul.jobs.coverage import RowRange
from keelhaul.jobs.ledger import LedgerImage
from keelhaul.jobs.records import Accepted, Entry
from keelhaul.membership.identity import DISK_FORMAT, CannotStart, ClusterLayout, Identity
from keelhaul.recover.recovery import recover
from keelhaul.storage.archive import Archive
from keelhaul.storage.files import set_aside

ALONE = Identity(DISK_FORMAT, "a", ("a",), b"disk", ClusterLayout(b"cluster", 1, ()))
LIVE = {b"slot": [Entry(1, 0.0, Accepted(b"slot", "job_live", "tenant", 0.0, b""))]}


def open_disk(folder, *, vouched=False):
    return open_worker_disk(folder, ALONE, 0, 0.0, vouched=vouched)


def live_jobs(folder, *, vouched=False):
    disk = open_disk(folder, vouched=vouched)
    disk.archive.close()
    disk.log.close()
    return disk.replica.shards[0].ledger.live


@pytest.fixture
def folder(tmp_path):
    """With one ended job that only the archive has, and one live job that only the log has."""
    ALONE.save(tmp_path)
    disk = open_disk(folder := tmp_path / "worker-0")
    disk.archive.store([RowRange(0, [job_row(0, 4)], 4)])
    checkpoint = Transfer(0, 5, 1, 0.0, [], LedgerImage(LIVE, [], 4, -1.0, 0.0))
    durable = DurableState(False, False, (1, 1), {0: 1}, {0: NO_SERIAL}, [1], [1], [5])
    disk.log.append(msgspec.msgpack.encode(Batch([checkpoint], durable, [5], [0.0], "")))
    disk.archive.close()
    disk.log.close()
    assert live_jobs(folder) == LIVE
    return folder


def spoil(folder):
    """Its journals, and the end of each file of text, so that only its rows can be read."""
    for path in folder.glob("archive/segments/*"):
        flip_bit(path, path.stat().st_size - 1 if path.suffix == ".rows" else 0)


def test_it_needs_no_vouch_if_a_sound_copy_that_was_set_aside_has_what_is_missing(folder):
    set_aside(folder / "archive")
    assert live_jobs(folder) == LIVE


@pytest.mark.parametrize("loss", ["missing", "damaged"])
def test_without_its_archive_it_waits_for_the_operator_and_then_keeps_its_live_jobs(folder, loss):
    if loss == "missing":
        shutil.rmtree(folder / "archive")
    else:
        spoil(folder)
    with pytest.raises(CannotStart, match="with a backup"):
        open_disk(folder)
    assert live_jobs(folder, vouched=True) == LIVE
    assert live_jobs(folder) == LIVE


def ended_jobs(folder, **flags):
    disk = open_disk(folder, **flags)
    with closing(disk.archive), closing(disk.log):
        assert not disk.replica.backfilling
        return all_rows(disk.archive, 0)


@pytest.mark.parametrize("log", ["damaged", "missing", "behind"])
def test_only_a_recovery_keeps_the_ended_jobs_that_its_log_knows_nothing_of(folder, log):
    with closing(Archive(folder / "archive")) as archive:
        archive.store([RowRange(0, [job_row(0, 9)], 9, after=4, term=1)])
    spoil(folder)
    if log == "damaged":
        flip_bit(folder / "log" / "manifest", 20)
    elif log == "missing":
        shutil.rmtree(folder / "log")
    with pytest.raises(CannotStart, match="keelhaul recover"):
        open_disk(folder, vouched=True)
    recover(folder.parent)
    assert ended_jobs(folder) == [job_row(0, 4), job_row(0, 9)]


def test_a_recovery_closes_a_gap_with_the_jobs_that_can_be_found(folder):
    spoil(folder)
    with closing(Archive(folder / "archive")) as archive:
        archive.store([RowRange(0, [], 4, after=4)])
    assert recover(folder.parent).partitions[0].ended[0].gaps == ((0, 4),)
    assert ended_jobs(folder) == [job_row(0, 4)]


def test_a_draft_of_the_log_that_a_crash_left_is_removed(folder):
    shutil.copytree(folder / "log", folder / "log.new")
    assert live_jobs(folder) == LIVE
    assert not (folder / "log.new").exists()


@pytest.mark.parametrize("other_files", [0, 1])
def test_the_jobs_of_a_missing_file_stay_known_as_lost(folder, monkeypatch, other_files):
    monkeypatch.setattr("keelhaul.storage.archive.segment.TEXT_BYTES", 1)
    rows = [job_row(0, 6, key="gone"), deletion_row(7, "gone"), job_row(0, 8)]
    later = [job_row(0, 9)] * other_files
    with closing(Archive(folder / "archive")) as archive:
        archive.store([RowRange(0, rows, 8, after=4, term=1)])
        archive.store([RowRange(0, later, 9, after=8, term=1)])
    for path in sorted(folder.glob("archive/segments/*.rows"))[:2]:
        path.unlink()
    assert recover(folder.parent).partitions[0].unreadable_jobs == ["job_0-4", "job_0-8"]
    disk = open_disk(folder)
    with closing(disk.archive) as archive, closing(disk.log):
        stand_ins = {(0, index): archive.stand_in(0, index) for index in (4, 8)}
        first, deletion, last, *rest = archive.page(0, 0, 1 << 20, stand_ins)[0]
    assert [row.job_id for row in (first, last) if row.is_lost] == ["job_0-4", "job_0-8"]
    assert (deletion, rest) == (rows[1], later) and not disk.replica.backfilling
