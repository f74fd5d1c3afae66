"""Release 0.6.0 and this one take turns with one archive, as in an upgrade that is rolled back."""

import random
import subprocess
from contextlib import closing
from pathlib import Path

import pytest
from support.archive_model import ArchiveModel, compare, random_change
from support.archive_rows import all_rows, deletion_row, job_row
from support.file_faults import intercepted
from support.old_archives import written_by
from support.releases import release

from keelhaul.consensus.membership import Membership
from keelhaul.consensus.outbox import Outbox
from keelhaul.consensus.shard import Shard
from keelhaul.disk.gaps import Sources, set_aside_beside
from keelhaul.disk.opening import open_archive
from keelhaul.jobs.coverage import RowRange
from keelhaul.storage.archive import Archive
from keelhaul.storage.old_formats import converting

pytestmark = pytest.mark.heavy

ROWS = [job_row(0, index) for index in range(1, 61)]
CONVERT_SOME = """
import os, pathlib, sys
from keelhaul.storage.old_formats import conversion, converting
converting.START_S, conversion.PAGE_ROWS = 0, 7
archive = converting.open_archive(pathlib.Path(sys.argv[1]))
for _ in range(int(sys.argv[2])):
    archive.tidy()
os._exit(0)
"""


def half_converted(folder, steps):
    stores = [("store", [RowRange(0, ROWS[:end], end)]) for end in range(10, 61, 10)]
    written_by("0.5.0", folder, stores, file_bytes=1)
    python = Path(release("0.6.0")[0]).with_name("python")
    subprocess.run([python, "-c", CONVERT_SOME, folder, str(steps)], check=True)
    return len(list(folder.with_suffix(".old").glob("rows/*")))


@pytest.mark.parametrize("seed", range(2))
def test_this_release_goes_on_from_what_earlier_ones_have_written(tmp_path, seed):
    rng, model, folder = random.Random(seed), ArchiveModel(), tmp_path / "archive"
    for version in "0.6.0", "0.7.0", None:
        written_by(version, folder, [call for _ in range(15) for call in random_change(rng, model)])
    with closing(Archive(folder)) as archive:
        compare(rng, archive, model)


@pytest.mark.parametrize(("steps", "old_files"), [(1, 6), (4, 4), (9, 0)])
def test_a_conversion_that_it_left_unfinished_is_whole_and_goes_on(
    tmp_path, monkeypatch, steps, old_files
):
    monkeypatch.setattr(converting, "START_S", 0)
    folder = tmp_path / "archive"
    assert half_converted(folder, steps) == old_files
    with closing(open_archive(folder, dispensable=False)) as archive:
        assert archive.is_converting and all_rows(archive, 0) == ROWS
        archive.seal()
        assert all_rows(archive, 0) == ROWS
    assert list(tmp_path.iterdir()) == [folder]


def test_jobs_deleted_in_a_conversion_leave_no_gap_once_its_catalog_reads_again(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(converting, "START_S", 0)
    monkeypatch.setattr("time.sleep", lambda _: None)
    half_converted(folder := tmp_path / "archive", 2)
    deletions = [deletion_row(40 + index, f"0-{index}") for index in range(21, 51)]
    with closing(open_archive(folder, dispensable=False)) as archive:
        archive.store([RowRange(0, deletions, 90, after=60)])
    with intercepted(folder.with_suffix(".old"), lambda kind, _: kind == "read"):
        archive = open_archive(folder, dispensable=True)
    with closing(archive), Sources(archive, set_aside_beside(folder)) as sources:
        shard = Shard(0, Membership.founding("a"), archive.archived()[0], Outbox())
        assert shard.gaps
        archive.store(list(sources.whole_runs(shard, 90)))
        assert not archive.archived()[0].gaps
        assert all_rows(archive, 0) == ROWS[:20] + ROWS[50:] + deletions
