import errno
from contextlib import closing
from random import Random
from unittest.mock import patch

import pytest
from msgspec.structs import replace
from support.archive_rows import all_summaries, deletion_row, job_row, slot_of, text_in
from support.disk_faults import flip_bit

from keelhaul.cli.report import interval
from keelhaul.gateway.naming import verdict_key_hash
from keelhaul.jobs import aggregates
from keelhaul.jobs.coverage import RowRange
from keelhaul.jobs.records import Facts, Verdict
from keelhaul.jobs.row import Mark, Row
from keelhaul.storage import files
from keelhaul.storage.archive import Archive
from keelhaul.storage.archive.segment import Segment


@pytest.fixture
def archive(tmp_path):
    archive = Archive(tmp_path)
    yield archive
    archive.close()


def rows_over_an_hour():
    random, rows = Random(0), []
    for index in range(1, 1201):
        milliseconds, tokens = round(random.expovariate(1 / 9000)), {"a 'b'": random.randrange(99)}
        facts = Facts(random.choice(["", 'w"é']), milliseconds, index % 7 > 0, tokens)
        rows.append(replace(job_row(0, index), ended_s=3.0 * index, facts=facts, tags=("t", "t")))
    return rows


@pytest.mark.parametrize("tenant", [None, "tenant-1"])
def test_sums_match_the_rows_from_any_tick_though_some_came_twice_or_late(archive, tenant):
    rows = rows_over_an_hour()
    for after, through in (600, 1200), (0, 300), (200, 700):
        archive.store([RowRange(0, rows[after:through], through, after)])
    archive.expire(0, 1500)
    archive.tidy()
    for tick in 150, 191, 192, 193, 300:
        stored = archive.sums(0, tick, "workflow", tenant)
        wanted = [r for r in rows if r.ended_s >= 10 * tick and tenant in (None, r.tenant)]
        assert stored.through == 1200
        for name in "", 'w"é':
            facts = [row.facts for row in wanted if row.facts.workflow == name]
            shown = aggregates.report_row(name, stored.by_name[name])
            times = sorted(fact.milliseconds / 1000 for fact in facts)
            assert (shown.ended, shown.on_time) == (len(facts), sum(f.on_time for f in facts))
            assert shown.tokens == {"a 'b'": sum(f.tokens["a 'b'"] for f in facts)}
            assert shown.mean_s == pytest.approx(sum(times) / len(times), abs=0.001)
            assert shown.p99_s == pytest.approx(times[-1 - len(times) // 100], rel=0.021)


def test_sums_over_days_are_exact_from_any_tick(archive):
    rows = [replace(row, ended_s=100 * row.ended_s) for row in rows_over_an_hour()]
    archive.store([RowRange(0, rows, 1200)])
    for tick in 0, 4095, 4096, 4097, *Random(0).sample(range(36_000), 50):
        counts = archive.sums(0, tick, "trial", None).by_name[""]
        assert counts["ended"] == sum(row.ended_s >= 10 * tick for row in rows)


def test_sums_of_a_past_period_are_exact_and_have_its_later_verdicts(tmp_path):
    rows = [replace(row, ended_s=100 * row.ended_s) for row in rows_over_an_hour()]
    verdicts = [verdict_on(row, 1201 + n) for n, row in enumerate(rows[::40])]
    verdicts = [replace(row, ended_s=360_000.0 + 9000 * n) for n, row in enumerate(verdicts)]
    with closing(Archive(tmp_path)) as archive:
        for row in [*rows, *verdicts][19::20] + verdicts[-1:]:
            after = archive.archived()[0].through if archive.archived() else 0
            archive.store([RowRange(0, [*rows, *verdicts][after : row.index], row.index, after)])
            archive.seal()
        assert list(tmp_path.glob("**/*.sums"))
        for seed in range(40):
            first, last = sorted(Random(seed).sample(range(36_000), 2))
            counts = archive.sums(0, first, "trial", None, last).by_name.get("", {})
            within = [row for row in rows if first <= row.ended_s // 10 <= last]
            assert counts.get("ended", 0) == len(within)
            assert counts.get("labelled", 0) == sum(row in within for row in rows[::40])


def verdict_on(job, index):
    verdict = Verdict(False, job.ended_s, job.facts.workflow, "", job.job_id, job.created_at)
    key_hash = verdict_key_hash(job.key_hash, job.job_id)
    return Row(index, key_hash, job.ended_s, tenant=job.tenant, facts=verdict)


def test_marks_lead_to_late_and_wrong_jobs_and_to_no_other_list(archive):
    rows = rows_over_an_hour()
    verdicts = [replace(verdict_on(r, 1201 + n), ended_s=4000.0) for n, r in enumerate(rows[::9])]
    archive.store([RowRange(0, rows + verdicts, verdicts[-1].index)])
    archive.tidy()

    def listed(tenant, tag):
        return {job.id for job in all_summaries(archive, tenant, None, None, 2000, {}, tag)}

    for tenant in None, "tenant-1":
        own = [row for row in rows if tenant in (None, row.tenant)]
        late = {row.job_id for row in own if not (row.facts.on_time or row.failed)}
        assert listed(tenant, Mark.LATE) == late
        assert listed(tenant, Mark.WRONG) == {row.job_id for row in own if row in rows[::9]}
        assert not listed(tenant, Mark.RIGHT)
        assert len(all_summaries(archive, tenant, None, None, 2000, {})) == len(own)


def test_no_sums_are_kept_that_count_an_expired_job(archive):
    archive.store([RowRange(0, rows_over_an_hour(), 1200)])
    archive.expire(0, 1500)
    archive.tidy()
    assert archive.sums(0, 0, "trial", None).by_name[""]["ended"] == 701


def test_tags_and_sums_leave_with_their_jobs(archive, tmp_path):
    archive.store([RowRange(0, rows_over_an_hour(), 1200)])
    archive.store(
        [RowRange(0, [replace(deletion_row(1201, "0-1200"), ended_s=50_000)], 1201, 1200)]
    )
    assert archive.summaries(None, None, None, 1, {}, "t").jobs[0].id == "job_0-1199"
    archive.expire(0, 50_000)
    assert archive.summaries(None, None, None, 5, {}, "t").jobs == []
    archive.tidy()
    assert not list(tmp_path.glob("segments/*"))


def test_a_rare_tenants_jobs_are_found_in_bounded_calls(archive, monkeypatch):
    monkeypatch.setattr("keelhaul.storage.archive.reader._SEGMENTS_A_CALL", 1)
    rows = [job_row(0, 2 * n) for n in range(1, 501)]
    rows = [replace(row, tenant="rare") if row.index % 142 == 0 else row for row in rows]
    for end in range(50, 501, 50):
        archive.store([RowRange(0, rows[:end], 2 * end)])
        archive.seal()
    archive.store([RowRange(0, [], 1005)])
    for limit in 1, 3, 1000:
        found, after, calls = [], 0, 0
        while after < 1005:
            page, after = archive.jobs_after(0, after, limit, "rare")
            found, calls = found + page, calls + 1
        assert found == [row for row in rows if row.tenant == "rare"]
        assert calls > 5


@pytest.mark.parametrize(("share", "labels"), [(0.5, 30), (0.9, 150), (0.97, 2000)])
def test_the_reports_interval_holds_the_true_share_19_times_in_20(share, labels):
    random = Random(1)
    hits = [sum(random.random() < share for _ in range(labels)) for _ in range(1000)]
    held = sum(low <= share <= high for low, high in (interval(n, labels) for n in hits))
    assert 930 <= held <= 975


def test_a_verdict_can_be_stored_after_its_job_has_expired_and_lost_its_file(archive):
    job = job_row(0, 5)
    archive.store([RowRange(0, [job], 5, after=4)])
    archive.expire(0, job.ended_s)
    archive.tidy()
    verdict = Row(11, verdict_key_hash(job.key_hash, job.job_id), 1.1, facts=Verdict(True))
    archive.store([RowRange(0, [verdict], 11, after=5)])
    assert archive.find(verdict.key_hash) == verdict


def test_a_verdict_that_is_deleted_with_its_job_counts_as_long_as_the_job(archive):
    job = replace(job_row(0, 5), facts=Facts("", 1, True, {}))
    key_hash = verdict_key_hash(job.key_hash, job.job_id)
    verdict = Row(11, key_hash, 1.1, tenant=job.tenant, facts=Verdict(True, job.ended_s))
    archive.store([RowRange(0, [job, verdict], 11)])
    archive.store([RowRange(0, [deletion_row(12, "0-5"), Row(13, key_hash, 1.3)], 13, after=11)])
    sums = archive.sums(0, 0, "trial", None).by_name[""]
    assert (sums["ended"], sums["labelled"], sums["correct"]) == (1, 1, 1)


def test_a_verdict_is_not_counted_if_its_job_is_deleted_before_it_is_backfilled(archive):
    verdict = Row(11, slot_of("verdict"), 1.1, tenant="tenant-2", facts=Verdict(True, 0.5))
    archive.store([RowRange(0, [verdict], 11, after=10)])
    deletions = [deletion_row(12, "0-5"), deletion_row(13, "verdict")]
    archive.store([RowRange(0, deletions, 13, after=11)])
    archive.store([RowRange(0, [], 10)])
    sums = archive.sums(0, 0, "trial", None).by_name.get("", {})
    assert sums.get("labelled", 0) <= sums.get("ended", 0)


@pytest.mark.parametrize("rare", ["workflow", "tag", "tenant"])
def test_a_list_of_rare_jobs_reads_only_the_segments_that_have_them(archive, monkeypatch, rare):
    rows = [job_row(0, index) for index in range(1, 201)]
    rows[7] = replace(rows[7], facts=Facts("rare", 1, True, {}), tags=("rare",), tenant="rare")
    for end in range(10, 201, 10):
        archive.store([RowRange(0, rows[:end], end)])
        archive.seal()
    filters = {
        "tenant": None,
        "failed": None,
        "before": None,
        "expired_through_s": {},
        rare: "rare",
    }
    with patch.object(Segment, "query", autospec=True, side_effect=Segment.query) as query:
        listed = archive.summaries(limit=10, **filters)
    assert ([job.id for job in listed.jobs], listed.before) == (["job_0-8"], None)
    assert query.call_count == 1


def test_a_long_report_reads_few_segments_and_believes_no_damaged_roll_up(archive, tmp_path):
    rows = [replace(row, ended_s=10 * row.ended_s) for row in rows_over_an_hour()]
    for end in range(10, 1201, 10):
        archive.store([RowRange(0, rows[end - 10 : end], end, end - 10)])
        archive.seal()
    with patch.object(Segment, "tallies", autospec=True, side_effect=Segment.tallies) as read:
        assert archive.sums(0, 0, "trial", None).by_name[""]["ended"] == 1200
    assert read.call_count < 12
    for path in tmp_path.glob("derived/*.sums"):
        flip_bit(path, 50)
    assert archive.sums(0, 0, "trial", None).by_name[""]["ended"] == 1200


def test_an_expiry_of_tagged_jobs_frees_their_files_on_a_full_disk(archive, tmp_path):
    rows = [job_row(0, index) for index in range(1, 2001)]
    rows = [replace(row, tags=tuple(f"{row.index}-{n}" for n in range(9))) for row in rows]
    archive.store([RowRange(0, rows, 2000)])
    archive.expire(0, rows[-1].ended_s)

    def write_if_there_is_room(*arguments, write=files.write_atomically):
        if text_in(tmp_path):
            raise OSError(errno.ENOSPC, "No space left on device")
        write(*arguments)

    with patch.object(files, "write_atomically", write_if_there_is_room):
        archive.tidy()
    assert not list(tmp_path.glob("segments/*"))


def test_a_tick_that_has_partly_expired_counts_no_verdict_without_its_job(tmp_path):
    jobs = [replace(job_row(0, index), facts=Facts("", 1, True, {})) for index in (1, 2, 3)]
    verdict = Row(4, slot_of("verdict"), 0.4, facts=Verdict(True, jobs[0].ended_s))
    with closing(Archive(tmp_path)) as archive:
        for row in *jobs, verdict:
            archive.store([RowRange(0, [row], row.index)])
            archive.expire(0, 0.2)
            archive.seal()
    with closing(Archive(tmp_path)) as archive:
        sums = archive.sums(0, 0, "trial", None).by_name[""]
        assert (sums["ended"], sums["labelled"]) == (3, 1)
        assert not archive.sums(0, 1, "trial", None).by_name
