from random import Random
from unittest.mock import Mock

import pytest
from support.lone_dealer import dealing, runners

from keelhaul.config.schema import Model
from keelhaul.jobs.records import Accepted
from keelhaul.leader import dealer
from keelhaul.leader.attached import Attached
from keelhaul.leader.homes import Homes
from keelhaul.leader.job import OFFERED, LiveJob
from keelhaul.leader.placer import Placer
from keelhaul.leader.protocol import Attach, Load, Pool, Profile, Status, digest_of, listing_of
from keelhaul.telemetry.counters import Counters


def test_a_burst_of_failures_in_a_large_pool_is_dealt_with_once_and_soon(monkeypatch):
    def working_slots():
        return sum(count for url, count in unlucky.slots.items() if url not in urls[:100])

    model = Model("m", tuple(f"http://s{n}" for n in range(1000)), slots=16)
    executors = dealing([model], runners(8))
    monkeypatch.setattr(dealer, "assign", assign := Mock(wraps=dealer.assign))
    urls = list((unlucky := executors.dealer.holders[0]).slots)
    for count in range(1, 101):
        executors.hear(unlucky, Status(unlucky.version, urls[:count], reaches_servers=True))
        executors.review(0.0)
    assert working_slots() == 25 * 16 and not assign.called
    executors.tick(0.25)
    executors.review(0.25)
    assert working_slots() in (112 * 16, 113 * 16) and assign.call_count == 1


def test_a_failure_in_one_model_leaves_the_others_undealt(monkeypatch):
    models = [Model(name, tuple(f"http://{name}{n}" for n in range(90))) for name in "ab"]
    executors = dealing(models, runners(3))
    unlucky = executors.dealer.holders[0]
    executors.hear(unlucky, Status(unlucky.version, reaches_servers=True, access=b"new"))
    executors.review(0.0)
    monkeypatch.setattr(dealer, "assign", assign := Mock(wraps=dealer.assign))
    down = [url for url in unlucky.slots if url in models[1].servers]
    executors.hear(unlucky, Status(unlucky.version, down, reaches_servers=True, access=b"new"))
    executors.review(0.0)
    assert [call.args[0].keys() for call in assign.call_args_list] == [set(models[1].servers)]
    assert len(unlucky.slots.keys() - down) == 30 + 20


def test_only_an_executor_whose_servers_differ_is_sent_the_list():
    def status(model, at=0.0):
        return Status(reaches_servers=True, echo=at, listing=digest_of(listing_of([model])))

    def lists_sent():
        orders = [(to, order) for to, sent in executors.outbox.items() for order in sent]
        executors.outbox.clear()
        return [(to, bool(order.servers)) for to, order in orders if isinstance(order, Pool)]

    old, new = (Model("m", tuple(f"http://s{n}" for n in range(count))) for count in (999, 1000))
    executors = dealing([old], runners(2), lambda _: status(old))
    first, second = executors.attached.values()
    assert lists_sent() == [(-1, False), (-2, False)]
    executors.configure([new])
    executors.hear(first, status(new))
    executors.hear(second, status(old))
    assert lists_sent() == [(-1, False)], "the other may yet hear of the new settings"
    executors.dealer.note_time(3.0)
    for _ in range(2):
        executors.hear(first, status(new, 3.0))
        executors.hear(second, status(old, 3.0))
    assert lists_sent() == [(-2, True)]


@pytest.mark.parametrize(("slots", "machines"), [(4, 1), (16, 3)])
def test_a_small_pool_is_spread_over_three_machines_unless_it_is_tiny(slots, machines):
    profiles = [Profile(f"n{node}", worker) for node in range(5) for worker in range(3)]
    holders = dealing([Model("m", ("http://a", "http://b"), slots=slots)], profiles).dealer.holders
    assert len(holders) == len({holder.profile.machine for holder in holders}) == machines
    assert all(holder.profile.worker for holder in holders)


def placers_of(holders):
    placers = [Placer(number, 16, Counters()) for number in range(16)]
    for placer in placers:
        for number, profile in enumerate(runners(holders)):
            placer.holders[number] = executor = Attached(number, profile, number, Status(), 0.0)
            executor.load = Load(working_slots=1000)
        placer.review_holders()
    return placers


def new_job(tenant="t", affinity=0):
    job = LiveJob.of(Accepted(b"", "", tenant, 0.0, b"x", 900.0, 60.0), 0, 0.0, OFFERED)
    job.affinity = affinity
    return job


def test_only_a_tenant_that_hardly_repeats_its_prompts_gives_up_their_homes():
    def place(tenant, affinity, rereading_s=0.0):
        job = new_job(tenant, affinity)
        job.rereading_s = rereading_s
        return placer.next_in_turn(job)

    def home(affinity):
        return next(homes.of(affinity))

    placer, random = placers_of(240)[3], Random(1)
    homes, once, again = Homes(placer.holders.values()), [], []
    for number in range(2000):
        once.append((affinity := random.getrandbits(32), place("once", affinity)))
        # Of 16 leaders, one sees so few of the repeats where every third prompt is one.
        again.append(again[-1] if number % 50 == 49 else random.getrandbits(32))
        assert place("again", again[-1]) is home(again[-1])
    assert all(executor is home(affinity) for affinity, executor in once[:900])
    assert len({executor for _, executor in once[1000:]}) == 30
    assert all(place("once", n << 20, rereading_s=1.0) is home(n << 20) for n in range(1, 20))
    assert all(place("once", affinity) is home(affinity) for affinity, _ in once[-3:])


@pytest.mark.parametrize(("holders", "busiest_partition"), [(240, 1), (50, 1), (240, 8)])
def test_each_partition_keeps_to_a_few_holders_and_all_are_evenly_used(holders, busiest_partition):
    def place(number):
        executor = placers[number].next_in_turn(job)
        executor.jobs[len(executor.jobs)] = job
        placers[number].note_placed(executor, job)

    job, placers = new_job(), placers_of(holders)
    totals = [0] * holders
    for _ in range(40):
        for number, placer in enumerate(placers):
            for each in placer.holders.values():
                each.load = Load(totals[each.connection] - len(each.jobs), working_slots=1000)
                each.unreported_jobs = 0
            placer.weigh_loads()
            for _ in range(holders // 3 * (1 if number else busiest_partition)):
                place(number)
        totals = [sum(len(each.holders[n].jobs) for each in placers) for n in range(holders)]
    assert max(totals) < 1.25 * sum(totals) / holders
    counts = sorted(len(each.jobs) for each in placers[8].holders.values())
    assert sum(counts[-holders // 6 :]) > 0.9 * sum(counts)


@pytest.mark.parametrize(("late_s", "away_s", "are_kept"), [(0.2, 8, 1), (0.2, 12, 0), (0.0, 1, 0)])
def test_a_late_dealer_waits_for_the_many_processes_that_it_has_lost(late_s, away_s, are_kept):
    def pass_time(now):
        for executor in executors.attached.values():
            executor.heard_at, executor.status = now, Status(reaches_servers=True, echo=now)
        executors.tick(now)
        executors.note_lateness(late_s)
        if roster := executors.review(now):
            executors.hear_roster(now, roster)

    executors = dealing([Model("m", tuple(f"http://s{n}" for n in range(100)))], runners(20))
    before, lost = list(executors.attached.values()), list(executors.attached.values())[:8]
    slots, roster = [each.slots for each in before], executors.roster
    pass_time(0.0)
    for each in lost:
        executors.disconnected(each.connection)
    for second in range(away_s + 1):
        pass_time(second)
    for each in lost:
        executors.connected(each.connection)
        status, held = (
            Status(reaches_servers=True, echo=away_s),
            ({}, each.process, each.hold.stint),
        )
        attach = Attach(1, each.profile, status, each.slots, [], False, *held)
        executors.attach(away_s, each.connection, attach)
    pass_time(away_s)
    assert (executors.roster == roster) == are_kept and executors.dealer.is_settled
    assert ([executors.attached[each.connection].slots for each in before] == slots) == are_kept
