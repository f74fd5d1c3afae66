"""An archive counts each job and label once, however it came by them and their deletions."""

from contextlib import ExitStack, closing
from random import Random

import msgspec
import pytest
from msgspec.structs import replace
from support.archive_rows import deletion_of, job_row

from keelhaul.gateway.naming import verdict_key_hash
from keelhaul.jobs.coverage import Coverage, RowRange
from keelhaul.jobs.records import Facts, Verdict
from keelhaul.jobs.row import Row
from keelhaul.storage.archive import Archive, copying, deleted_counts, reader, text


@pytest.fixture
def opened(tmp_path, monkeypatch):
    monkeypatch.setattr(deleted_counts, "_INDEXES_A_FILE", 16)
    monkeypatch.setattr(reader, "_COUNTS_A_PAGE", 5)
    with ExitStack() as stack:
        yield lambda name: stack.enter_context(closing(Archive(tmp_path / name)))


def history(random, deleted_share):
    rows, kept = [], []
    for _ in range(40):
        own = [job := replace(job_row(0, len(rows) + 1), facts=Facts("", 1000, True, {"m": 3}))]
        if random.random() < 0.5:
            key, verdict = verdict_key_hash(job.key_hash, job.job_id), Verdict(True, job.ended_s)
            own.append(Row(job.index + 1, key, job.ended_s, tenant=job.tenant, facts=verdict))
        rows += own
        kept += [own] * (random.random() < deleted_share)
        while kept and random.random() < 0.4:
            for row in kept.pop(random.randrange(len(kept))):
                rows.append(deletion_of(row, len(rows) + 1))
    return rows


def counts(archive):
    sums = archive.sums(0, 0, "workflow", None).by_name[""]
    return sums["ended"], sums["tokens m"], sums.get("labelled", 0)


@pytest.mark.parametrize("seed", range(8))
def test_copies_of_copies_agree_in_any_order(tmp_path, opened, seed):
    rows = history(random := Random(seed), deleted_share=1 if seed % 2 else 0.5)
    end, source = len(rows), opened("first")
    expected = 40, 120, sum(isinstance(row.facts, Verdict) for row in rows)
    for after in range(0, end, 30):
        source.store([RowRange(0, rows[after : after + 30], min(after + 30, end), after)])
    source.seal()
    copying.copy(tmp_path / "first", tmp_path / "backup", None)
    source = opened("backup")
    for name in "ab":
        target, (low, high) = opened(name), sorted(random.sample(range(end), 2))
        # It follows the log, falls behind, takes a checkpoint, and fills the gap.
        target.store([RowRange(0, rows[:low], low), RowRange(0, rows[high:], end, high)])
        while (after := target.archived().get(0, Coverage()).whole_through) < end:
            target.store([source.copy_page(0, after, random.choice([0, 9999]))] * 2)
        target.seal()
        target.close()
        source = opened(name)
        assert counts(source) == expected


def test_a_range_of_only_deleted_jobs_counts_until_it_expires(tmp_path, opened):
    jobs = [replace(job_row(0, n), facts=Facts("", 1, True, {"m": 1})) for n in (1, 2)]
    deletions = RowRange(0, [deletion_of(job, 20 + job.index) for job in jobs], 22, 2)
    source, target = opened("source"), opened("target")
    source.store([RowRange(0, jobs, 2), deletions])
    target.store([deletions, source.copy_page(0, 0, 9999)])
    target.store([RowRange(0, [job_row(0, 99)], 99, 22)])
    target.seal()
    assert counts(target) == (2, 2, 0)
    assert list(tmp_path.glob("target/deleted/*"))
    target.expire(0, 5.0)
    target.tidy()
    assert not list(tmp_path.glob("target/deleted/*"))


def test_a_torn_count_stops_no_page_and_hides_no_later_one(tmp_path, opened):
    jobs, source = [job_row(0, n) for n in (1, 2, 3)], opened("source")
    source.store([RowRange(0, [*jobs, deletion_of(jobs[0], 4)], 4)])
    (path,) = tmp_path.glob("source/deleted/*")
    path.write_bytes(path.read_bytes()[:-3])
    source.store([RowRange(0, [deletion_of(jobs[1], 5)], 5, 4)])
    page = source.copy_page(0, 0, 9999)
    assert (page.rows[0], page.counted) == (jobs[2], [jobs[1].as_counted()])


def test_a_row_without_counts_is_stored_as_release_0_6_0_stored_it():
    stored = msgspec.msgpack.encode([1, b"k", 0.0, b"", "", "", False, 0.0, None, []])
    assert text.encode_row(Row(1, b"k", 0.0)) == stored
