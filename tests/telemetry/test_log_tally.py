"""What a replica counts of its log's last minute."""

from keelhaul.consensus.outbox import Applied
from keelhaul.jobs.records import Accepted, Entry, Facts, Failed, StepDone
from keelhaul.runtime.log_tally import LogTally


class ShardClock:
    terms_began_s = (900.0, 950.0, 999.0)

    def clock(self, now):
        return now + 1000.0


def accepted(at):
    return Entry(1, at, Accepted(b"key", "job", "tenant", 0.0, b""))


def ended(at, record, **facts):
    return Entry(1, at, record, facts=Facts("", 1500, **{"on_time": False, "tokens": {}} | facts))


def test_a_catch_up_does_not_make_old_jobs_recent():
    tally = LogTally([ShardClock()])
    tally.count(Applied(0, [accepted(at + 0.5) for at in range(1000)]))
    assert tally.recent(0.0, 60.0).jobs_accepted == 60
    assert tally.recent(45.0, 60.0).jobs_accepted == 15
    assert tally.recent(0.0, 10.0).jobs_accepted == 10


def test_a_young_process_knows_a_whole_minutes_elections():
    assert LogTally([ShardClock()]).recent(0.0, 2.0).elections_won == 2


def test_each_kind_of_end_is_counted():
    done, failed = StepDone(b"key", 0, True, b""), Failed(b"key", "timed_out", "")
    entries = [ended(990, done, on_time=True), ended(990, done), ended(990, failed)]
    entries += [ended(990, record, is_reported=False) for record in (done, failed)]
    tally = LogTally([ShardClock()])
    tally.count(Applied(0, [*entries, Entry(1, 990, StepDone(b"key", 0, False, b""))]))
    recent = tally.recent(0.0, 60.0)
    assert (recent.jobs_completed, recent.jobs_on_time, sum(recent.job_duration.sums_s)) == (
        2,
        1,
        3,
    )
    assert recent.jobs_failed == {"timed_out": 2}
    assert (recent.background_jobs_completed, recent.background_jobs_failed) == (1, 1)
