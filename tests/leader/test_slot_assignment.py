from collections import ChainMap, Counter

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from support.lone_dealer import dealing
from support.scripted_partition import pool

from keelhaul.config.schema import Model
from keelhaul.leader import slots
from keelhaul.leader.protocol import Profile, Status
from keelhaul.leader.sizing import (
    Demand,
    default_partitions,
    default_workers,
    executors_wanted,
    reweighed,
)
from keelhaul.leader.slots import pool_slots

QUILLMARK = pool((360, 24), (180, 32), (60, 32))
TEN_TIMES = pool((3600, 24), (1800, 32), (600, 32))
sizes = st.lists(st.tuples(st.integers(1, 40), st.integers(1, 64)), min_size=1, max_size=3)


def whole(models):
    return list(map(pool_slots, models))


def assign(capacities, held, down, weights=()):
    dealt = [slots.assign(capacity, held, down, weights) for capacity in capacities]
    return [dict(ChainMap(*shares)) for shares in zip(*dealt, strict=True)]


def moved(before, after):
    return sum(
        (Counter(old) - Counter(new)).total() for old, new in zip(before, after, strict=False)
    )


@settings(derandomize=True, max_examples=150, deadline=None)
@given(sizes, st.lists(st.integers(1, 12), min_size=1, max_size=3), st.randoms(), st.floats(0, 1))
def test_every_holder_reaches_every_live_model_and_no_slot_is_held_twice(
    sizes, counts, random, death_rate
):
    models, shares = pool(*sizes), []
    for count in counts:
        down = {url for model in models for url in model.servers if random.random() < death_rate}
        shares = assign(whole(models), (shares + [{}] * count)[:count], down)
        held = sum(map(Counter, shares), Counter())
        for model in models:
            live = set(model.servers) - down
            assert not live or all(live & share.keys() for share in shares)
            assert all(held[url] >= model.slots for url in model.servers)
            if len(live) * model.slots >= count:
                assert all(held[url] == model.slots for url in model.servers)
        if all(len(set(m.servers) - down) * m.slots >= count for m in models):
            assert assign(whole(models), shares, down) == shares


def test_a_thirteenth_holder_moves_only_its_own_part():
    before = assign(whole(QUILLMARK), [{}] * 12, ())
    assert [len(share) for share in before] == [50] * 12
    after = assign(whole(QUILLMARK), [*before, {}], ())
    assert moved(before, after) == sum(after[-1].values())
    assert abs(sum(after[-1].values()) - 16_320 / 13) <= 24 + 32 + 32
    assert sum(map(len, after)) == 600, "no server is split"
    assert moved(before[:-1], assign(whole(QUILLMARK), before[:-1], ())) == 0


def test_one_dead_server_moves_nothing_and_many_are_made_up_for():
    shares = assign(whole(QUILLMARK), [{}] * 12, ())
    assert assign(whole(QUILLMARK), shares, {next(iter(shares[0]))}) == shares
    large = set(QUILLMARK[2].servers)
    down = shares[0].keys() & large
    shares = assign(whole(QUILLMARK), shares, down)
    assert min(sum(share.get(url, 0) for url in large - down) for share in shares) >= 55 // 12 * 32
    assert down <= shares[0].keys(), "their holder must notice when they are well"


def test_no_holder_depends_on_a_single_server():
    shares = [{}]
    for _ in range(3):
        shares = assign(whole(pool((3, 16))), [*shares, {}], ())
        assert all(len(share) > 1 for share in shares)


@pytest.mark.parametrize("first", [{}, dict.fromkeys("abc", 16)], ids=["new", "had all"])
def test_a_server_is_split_between_no_more_holders_than_that_needs(first):
    shares = slots.assign(dict.fromkeys("abc", 16), [first, {}, {}], ())
    assert [list(share.values()) for share in shares] == [[8, 8]] * 3


def test_a_draining_server_gets_no_slots():
    model = Model("m", tuple(f"http://s{n}" for n in range(9)), draining=("http://s0",))
    held = Counter()
    for share in assign(whole([model]), [{}] * 3, ()):
        held.update(share)
    assert dict(held) == {url: 0 if url in model.draining else 16 for url in model.servers}


def test_workers_and_partitions_grow_with_the_pool():
    assert default_workers(QUILLMARK, 12, 8) == 3
    assert [default_workers(TEN_TIMES, 12, cores) for cores in (0, 2, 24)] == [1, 2, 16]
    assert [default_partitions(models, None, 16) for models in (QUILLMARK, TEN_TIMES)] == [1, 12]
    assert default_partitions(pool((600, 8), (2, 4)), 8, 16) == 1


def test_there_are_as_few_routers_as_the_pool_the_load_and_the_runners_allow():
    assert executors_wanted(whole(pool((1, 1), (1, 1))), 5, 5) == 1
    small = whole(pool((60, 8), (6, 4)))
    assert [executors_wanted(small, 1, runners) for runners in (0, 3, 50)] == [1, 3, 6]
    assert executors_wanted(whole(QUILLMARK), 1, 0) == 8
    demand, counts = Demand(0.0), {}
    for second in range(100):
        demand.observe(second, 2.0 if 0 < second < 20 else 0.1)
        counts[second] = demand.executors
    assert [counts[second] for second in (0, 1, 45, 99)] == [1, 3, 3, 1]


def test_slots_move_to_the_executors_that_have_cpu_to_spare():
    speeds, weights, shares = [1, 1, 2, 4], [1.0] * 4, [{}] * 4
    for _ in range(20):
        before, shares = shares, assign(whole(QUILLMARK), shares, (), weights)
        work = [sum(share.values()) / 2600 for share in shares]
        utilizations = [each / speed for each, speed in zip(work, speeds, strict=True)]
        weights = reweighed(weights, utilizations)
    assert max(utilizations) < 1, "equal shares would need 1.57 cores of the slowest"
    assert shares == before
    assert reweighed([1.0, 0.5], [0.6, 0.1]) == [1.0, 0.5], "nothing moves while all have room"


def test_a_holder_that_joins_while_a_model_is_failing_can_test_its_servers():
    capacity = {"a": 4, "b": 4}
    shares = assign([capacity], [capacity, {}], down={"a", "b"})
    assert all(shares)
    assert all(sum(share.get(url, 0) for share in shares) == 4 for url in capacity)
    assert assign([capacity], shares, down={"a", "b"}) == shares


def holders_when_full(profiles, unfit=()):
    def status(profile):
        return Status(reaches_servers=profile not in unfit, utilization=20.0)

    executors = dealing(QUILLMARK, profiles, status, partitions=2, first_connection=0)
    for now in 0.5, 1.0, 1.5:
        executors.tick(now)
        executors.review(now)
    return {executor.profile for executor in executors.dealer.holders}


def test_no_process_that_keeps_a_partition_runs_jobs_beside_a_spare_worker():
    keepers, spares = ([Profile(f"n{n}", worker) for n in range(3)] for worker in (0, 2))
    assert holders_when_full(keepers + spares) == set(spares)
    assert holders_when_full(keepers + spares, unfit=spares) == set(keepers)


def test_nodes_with_no_spare_worker_help_a_few_runners_but_not_many():
    nodes = [Profile(f"n{n}", 0) for n in range(12)]
    runners = [Profile(f"r{n}", 0, is_runner=True) for n in range(6)]
    assert holders_when_full(nodes + runners) == set(runners)
    assert holders_when_full(nodes + runners[:2]) == {*nodes[1:], *runners[:2]}
