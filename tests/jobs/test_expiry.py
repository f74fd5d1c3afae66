import random
from types import SimpleNamespace

import pytest

from keelhaul.consensus.log import Log
from keelhaul.consensus.messages import Reboot
from keelhaul.jobs.expiry import expiry_period_s, next_expiry
from keelhaul.jobs.ledger import Ledger
from keelhaul.jobs.records import Entry, Expired
from keelhaul.leader.timekeeping import Timekeeping


@pytest.mark.parametrize("retention_s", [0.5, 100, 3600])
def test_jobs_expire_after_their_commit_and_not_long_after(retention_s):
    rng, period_s = random.Random(0), expiry_period_s(retention_s) + 0.5
    last, clock_s, kept, grace_ends_s = Ledger().last_expiry, 0.0, [], 0.0
    for _ in range(2000):
        stamped_s = clock_s + rng.uniform(0, period_s)
        outage_s = rng.uniform(0, 3 * retention_s) if rng.random() < 0.02 else 0.0
        clock_s += period_s + outage_s
        if outage_s:
            grace_ends_s = max(grace_ends_s, clock_s + min(period_s + outage_s, retention_s))
        kept.append((stamped_s, clock_s if outage_s else stamped_s))
        last = next_expiry(last, clock_s, clock_s, retention_s)
        assert all(clock_s - end >= retention_s for stamp, end in kept if stamp <= last.through_s)
        kept = [(stamp, end) for stamp, end in kept if stamp > last.through_s]
        assert clock_s <= grace_ends_s or clock_s - kept[0][1] < retention_s + 2 * period_s


@pytest.mark.parametrize(("outage_s", "grace_s"), [(600, 600), (10_000, 3600)])
def test_after_an_outage_nothing_expires_for_as_long_again_or_the_retention(outage_s, grace_s):
    before = last = next_expiry(Expired(0.0, 9970.0), 10_000.0, 10_000.0, 3600.0)
    for passed_s in range(0, grace_s + 60, 30):
        clock_s = 10_000.0 + outage_s + passed_s
        last = next_expiry(last, clock_s, clock_s, 3600.0)
        assert (last.through_s == before.through_s) == (passed_s < grace_s)


def test_a_record_that_is_not_yet_committed_does_not_expire():
    assert next_expiry(Expired(0.0, 499.0), 500.0, 20.0, 100.0).through_s < 20.0


def test_a_log_from_before_holds_existed_goes_on_expiring():
    assert next_expiry(Expired(370.0), 500.0, 500.0, 100.0).through_s == pytest.approx(389.0)


@pytest.mark.parametrize("is_stalled", [False, True])
def test_a_lowered_retention_holds_jobs_back_only_if_commits_were_late(is_stalled):
    ledger = Ledger()
    ledger.last_ended_s = 1.0
    shard = SimpleNamespace(clock=float, ledger=ledger, log=Log(), commit=0, reboot=None)

    def propose(now, _, record):
        ledger.apply(0, Entry(1, now, record))

    timekeeping = Timekeeping(SimpleNamespace(shards=[shard], propose=propose))
    for tick in range(1180):
        if not (is_stalled and 950 < tick < 1150):
            timekeeping.keep(tick / 10, 0, 86_400 if tick < 1170 else 5)
    assert (ledger.expired_through_s > 110) != is_stalled


@pytest.mark.parametrize(("lost_s", "grace_s"), [(-500, 0), (0, 0), (600, 600), (10_000, 3600)])
def test_an_outage_that_the_clock_has_missed_holds_expiry_back_too(lost_s, grace_s):
    ledger = Ledger()
    ledger.last_ended_s = 10_000.0
    ledger.apply(0, Entry(1, 0.0, next_expiry(Expired(0.0, 9970.0), 10_000.0, 10_000.0, 3600.0)))
    before_s, reboot = ledger.expired_through_s, Reboot(10_000.0, 10_000.0 + lost_s)
    shard = SimpleNamespace(clock=float, ledger=ledger, log=Log(), commit=0, reboot=reboot)

    def propose(now, _, record):
        ledger.apply(0, Entry(1, now, record))

    for passed_s in range(1, 8000, 30):
        # A new leader neither forgets the hold nor begins it again.
        timekeeping = Timekeeping(SimpleNamespace(shards=[shard], propose=propose))
        timekeeping.keep(10_000.0 + passed_s, 0, 3600.0)
        assert (ledger.expired_through_s == before_s) == (passed_s < grace_s) or (
            0 < grace_s < passed_s < grace_s + 60
        )
        assert len(ledger.last_expiry.holds) <= 1
