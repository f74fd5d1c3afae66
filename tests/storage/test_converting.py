"""An archive of an earlier disk format answers rightly at every stage of its conversion."""

import errno
import random
import tarfile
from contextlib import closing, suppress
from itertools import count
from pathlib import Path
from types import SimpleNamespace

import pytest
from support.archive_model import ArchiveModel, change, compare, random_change
from support.archive_rows import all_rows, deletion_row, job_row, text_in
from support.disk_faults import PAGE, flip_bit, overwrite
from support.old_archives import written_by

from keelhaul.disk.archiver import Archiver
from keelhaul.gateway.naming import verdict_key_hash
from keelhaul.jobs.coverage import RowRange
from keelhaul.jobs.records import Verdict
from keelhaul.jobs.row import Row
from keelhaul.storage import files
from keelhaul.storage.any_format import copy_archive
from keelhaul.storage.archive import frames
from keelhaul.storage.errors import Damaged, DamagedRow, WrongFolder
from keelhaul.storage.old_formats import conversion, converting, queries
from keelhaul.storage.old_formats.converting import open_archive


@pytest.fixture(autouse=True)
def small_steps(monkeypatch):
    monkeypatch.setattr(converting, "START_S", 0)
    monkeypatch.setattr(conversion, "PAGE_ROWS", 3)
    monkeypatch.setattr(queries, "SCANNED_A_CALL", 30)


def of_format_3(folder):
    with tarfile.open(Path(__file__).with_name("cluster_format_3.tar.xz")) as packed:
        own = [each for each in packed if each.name.startswith("./n1/worker-0/archive")]
        packed.extractall(folder, own, filter="data")
    return folder / "n1" / "worker-0" / "archive"


def answers(archive):
    rows, sums = all_rows(archive, 0), archive.sums(0, 0, "trial", None).by_name[""]
    assert rows and [archive.find(row.key_hash) for row in rows] == rows
    return rows, sums["ended"], archive.summaries(None, None, None, 99, {}).jobs


@pytest.mark.heavy
@pytest.mark.parametrize("seed", range(3))
def test_it_behaves_like_a_list_of_rows_meanwhile(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(conversion, "PAGE_ROWS", 20)
    rng, model, folder = random.Random(seed), ArchiveModel(), tmp_path / "archive"
    written_by("0.5.0", folder, [call for _ in range(40) for call in random_change(rng, model)])
    archive = open_archive(folder)
    for _ in range(20):
        compare(rng, archive, model)
        change(archive, random_change(rng, model))
        for _ in range(rng.choice([0, 3, 20])):
            archive.tidy()
        if rng.random() < 0.2:
            archive.close()
            archive = open_archive(folder)
    archive.seal()
    compare(rng, archive, model)
    archive.close()
    assert list(tmp_path.iterdir()) == [folder]


@pytest.mark.parametrize("error", [KeyboardInterrupt(), OSError(errno.ENOSPC, "full")], ids=repr)
def test_it_goes_on_after_a_kill_or_a_full_disk_at_any_write(tmp_path, monkeypatch, error):
    with closing(open_archive(of_format_3(tmp_path / "first"))) as archive:
        expected = answers(archive)

    def failing(call, calls, at):
        def fail_from_then_on(*arguments):
            if next(calls) >= at:
                raise error
            return call(*arguments)

        return fail_from_then_on

    for at in count():
        folder, calls, is_done = of_format_3(tmp_path / str(at)), count(), False
        with monkeypatch.context() as patch, suppress(type(error)):
            patch.setattr(files, "sync", failing(files.sync, calls, at))
            patch.setattr(frames, "write_all", failing(frames.write_all, calls, at))
            open_archive(folder).seal()
            is_done = True
        with closing(open_archive(folder)) as archive:
            assert answers(archive) == expected
            archive.seal()
            assert answers(archive) == expected and list(folder.parent.iterdir()) == [folder]
        if is_done:
            break
    assert at > 10


def test_it_waits_for_room_and_erases_deleted_text_meanwhile(tmp_path, monkeypatch):
    monkeypatch.setattr("shutil.disk_usage", lambda _: SimpleNamespace(free=0))
    with closing(open_archive(folder := of_format_3(tmp_path))) as archive:
        *_, job = [row for row in all_rows(archive, 0) if row.job_id]
        end = archive.archived()[0].through + 1
        assert job.records in text_in(tmp_path)
        archive.store([RowRange(0, [Row(end, job.key_hash, 1e6)], end)])
        assert job.records not in text_in(tmp_path) and job not in answers(archive)[0]
        assert not archive.tidy() and archive.is_converting
        with pytest.raises(WrongFolder, match="being converted"):
            copy_archive(folder, tmp_path / "copy")


@pytest.mark.parametrize("cure", ["a peer's copy", "it reads again"])
def test_a_damaged_job_keeps_its_file_until_it_is_whole_and_counts_once(tmp_path, cure):
    with closing(open_archive(of_format_3(tmp_path))) as archive:
        expected = answers(archive)
        job, (path,) = next(row for row in expected[0] if row.job_id), tmp_path.rglob("*.rows")
        flip_bit(path, at := path.read_bytes().index(job.records))
        with pytest.raises(DamagedRow, match=job.job_id):
            archive.find(job.key_hash)
        archive.seal()
        assert archive.find(job.key_hash).is_lost and path.exists()
        archive.mend(0, job) if cure == "a peer's copy" else flip_bit(path, at)
        archive.seal()
        assert answers(archive) == expected and not archive.is_converting


async def test_no_audit_passes_until_it_has_ended(tmp_path):
    archive = open_archive(of_format_3(tmp_path))
    archiver = Archiver(archive, SimpleNamespace(electing=False), pump=None, ask_peers=None)
    assert not await archiver.check_indexes()
    archive.seal()
    assert await archiver.check_indexes()
    await archiver.close()


@pytest.mark.heavy
def test_a_catalog_that_has_lost_a_write_is_neither_converted_nor_backed_up(tmp_path):
    rows, catalog = [job_row(0, n + 1) for n in range(400)], tmp_path / "archive" / "catalog.sqlite"
    written_by("0.5.0", catalog.parent, [("store", [RowRange(0, rows[:200], 200)])])
    before = catalog.read_bytes()
    written_by("0.5.0", catalog.parent, [("store", [RowRange(0, rows, n)]) for n in (400, 401)])
    at = before.index(rows[199].job_id.encode()) // PAGE * PAGE
    overwrite(catalog, at, before[at : at + PAGE])
    for use in lambda folder: copy_archive(folder, tmp_path / "copy"), open_archive:
        with pytest.raises(Damaged, match="has lost a write"):
            use(catalog.parent)


@pytest.mark.heavy
def test_it_drops_the_verdicts_that_format_2_left_of_deleted_jobs(tmp_path):
    def verdict_on(job, index):
        key_hash = verdict_key_hash(job.key_hash, job.job_id)
        return Row(index, key_hash, index / 10, facts=Verdict(True, job.ended_s))

    gone, again, other = job_row(0, 1, key="k"), job_row(0, 4, key="k"), job_row(0, 6)
    kept = [deletion_row(3, "k"), again, verdict_on(again, 5), other, verdict_on(other, 7)]
    runs = [RowRange(0, [gone, verdict_on(gone, 2), *kept], 7)]
    written_by("0.4.0", tmp_path / "archive", [("store", runs)])
    with closing(open_archive(tmp_path / "archive")) as archive:
        assert all_rows(archive, 0) == kept
