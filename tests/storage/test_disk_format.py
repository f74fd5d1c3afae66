"""Pins the disk format with a folder that format 1 wrote. Never regenerate that fixture."""

import shutil
import tarfile
from contextlib import closing, suppress
from itertools import count
from pathlib import Path

import pytest
from support.archive_rows import all_rows

from keelhaul.jobs.aggregates import report_row
from keelhaul.jobs.coverage import RowRange
from keelhaul.jobs.row import Row
from keelhaul.storage import files
from keelhaul.storage.archive import text
from keelhaul.storage.backup import restore
from keelhaul.storage.log import WriteAheadLog
from keelhaul.storage.old_formats import conversion
from keelhaul.storage.old_formats.converting import open_archive

FIXTURE = Path(__file__).with_name("format_1.tar.xz")
RECORDS = [b"first", b"second" * 1000, b"third"]
# More than one turn of the slot buckets, so that some slots are in the catalog and some are not.
ROWS = [
    Row(
        n,
        (n % 256).to_bytes() + n.to_bytes(15),
        n / 2,
        b"job %d" % n,
        f"job_{n}",
        "é",
        n % 2 == 0,
        n,
    )
    for n in range(1, 601)
]
DELETION = Row(601, ROWS[9].key_hash, 301.0)
KEPT = [*ROWS[4:9], *ROWS[10:], DELETION]


@pytest.fixture
def fixture(tmp_path):
    with tarfile.open(FIXTURE) as archive:
        archive.extractall(tmp_path / "fixture", filter="data")
    return tmp_path / "fixture"


@pytest.mark.parametrize("from_backup", [False, True])
def test_the_fixture_can_be_read_and_added_to(fixture, from_backup):
    node = fixture / "node"
    if from_backup:
        shutil.rmtree(node)
        assert restore(fixture / "backup", node).ended_jobs == len(KEPT) - 1
    assert files.read_checked(node / "identity") == b"identity"
    with closing(WriteAheadLog(node / "worker-0" / "log")) as log:
        assert (list(log.replay()), log.damaged) == (RECORDS, False)
        log.append(b"fourth")
    with closing(open_archive(node / "worker-0" / "archive")) as archive:
        archive.store([RowRange(3, [], 611)])
        assert all_rows(archive, 3) == KEPT
        assert [archive.find(row.key_hash) for row in KEPT] == KEPT
        listed = archive.summaries("é", True, (7, ""), 10, {}).jobs
        assert [(job.id, job.status) for job in listed] == [("job_6", "failed")]


def test_an_upgrade_that_is_cut_short_again_and_again_ends_the_same(tmp_path, monkeypatch):
    with tarfile.open(FIXTURE.with_name("cluster_format_1.tar.xz")) as packed:
        packed.extractall(tmp_path, filter="data")
    folder = tmp_path / "n1" / "worker-0" / "archive"

    def counted(folder):
        with closing(open_archive(folder)) as archive:
            sums = [
                archive.sums(shard, 0, "workflow", None) for shard in sorted(archive.archived())
            ]
            sums = [
                {name: report_row(name, own) for name, own in each.by_name.items()} for each in sums
            ]
            return sums, archive.summaries(None, None, None, 100, {}, workflow="review").jobs

    def append_five_times(*arguments, append=text.append):
        if next(writes) == 5:
            raise InterruptedError
        append(*arguments)

    expected, found, starts = counted(shutil.copytree(folder, tmp_path / "copy")), None, 0
    monkeypatch.setattr(conversion, "PAGE_ROWS", 2)
    monkeypatch.setattr(text, "append", append_five_times)
    while found is None and (starts := starts + 1) < 30:
        writes = count()
        with suppress(InterruptedError):
            found = counted(folder)
    assert found == expected and expected[1] and starts > 3
