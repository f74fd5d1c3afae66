from itertools import groupby

import pytest

from keelhaul.config.schema import Cost, Model
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.jobs.result import Option
from keelhaul.planning.demand import Demand, servers_wanted
from keelhaul.routing import create_router
from keelhaul.routing.interface import ModelLoad, Task
from keelhaul.sim.world import QUILLMARK
from keelhaul_bench.autoscaling import Autoscaled
from keelhaul_bench.routing.ground import Ground

EITHER = {"small": 1.0, "large": 1.0}


def model(name, servers, **fields):
    return Model(name, tuple(f"{name}{n}" for n in range(servers)), slots=10, **fields)


def wanted(models, *flows, seconds=400, busy=0.0, down=(), steps_left=lambda now: 0):
    """Each flow is steps a second, and their seconds on each model that they may use."""
    demand = Demand()
    for now in range(seconds):
        demand.tick(now, {None: steps_left(now)})
        for rate, times in flows:
            demand.count([Option(name, 0.9, 1, rate * s, 0.0) for name, s in times.items()])
    loads = [
        ModelLoad(
            m.name,
            slots := 10 * len(m.servers) * (m.name not in down),
            busy * slots,
            0,
            0,
            0,
            0,
            False,
        )
        for m in models
        if m.base is None
    ]
    return tuple(servers_wanted(models, [demand.slots(seconds), []], loads).values())


@pytest.mark.parametrize(
    ("rate", "servers"), [(0, (1, 1)), (54, (8, 2)), (100, (16, 4)), (130, (16, 4)), (219, (32, 8))]
)
def test_the_pool_follows_the_load_in_its_own_mix_and_ignores_small_changes(rate, servers):
    assert wanted([model("small", 16), model("large", 4)], (rate, EITHER)) == servers


@pytest.mark.parametrize(("growth_per_s", "servers"), [(0, 10), (-0.5, 5), (0.5, 15), (100, 20)])
def test_a_backlog_counts_as_it_grows_and_not_again_as_it_drains(growth_per_s, servers):
    flow = 53, {"small": 1.0}
    found = wanted([model("small", 1)], flow, steps_left=lambda now: 200 + growth_per_s * now)
    assert found == (servers,)


def test_weights_restore_the_mix():
    models = [model("small", 1, scale_weight=4), model("large", 1, scale_weight=1)]
    assert wanted(models, (219, EITHER)) == (32, 8)


def test_steps_that_need_one_model_or_its_adapter_grow_only_that_one():
    models = [model("small", 10), model("large", 2), Model("tuned", base="large")]
    flows = (55, EITHER), (30, {"large": 1.0}), (24, {"tuned": 1.0})
    assert wanted(models, *flows) == (10, 10)
    assert wanted([models[0], model("large", 10), models[2]], *flows) == (10, 10)


@pytest.mark.parametrize("doubt", [{"seconds": 50}, {"busy": 0.8}, {"down": EITHER}])
def test_a_pool_is_kept_while_its_demand_is_unknown(doubt):
    assert wanted([model("small", 16), model("large", 4)], **doubt) == (16, 4)


def test_a_paid_model_neither_scales_nor_counts_as_room():
    models = [model("small", 2), model("large", 1, cost=Cost(1, 1))]
    assert wanted(models, (54, EITHER)) == (10, 1)


def test_work_that_has_moved_to_another_process_counts_once():
    processes = Demand(), Demand()
    for now in range(400):
        for demand in processes:
            demand.tick(now)
        processes[now >= 330].count([Option("small", 0.9, 1, 54.0, 0.0)])
    demands = [demand.slots(400) for demand in processes]
    load = ModelLoad("small", 10, 0, 0, 0, 0, 0, False)
    assert servers_wanted([model("small", 1)], demands, [load]) == {"small": 10}


@pytest.mark.simulation
def test_in_a_closed_loop_it_settles_though_the_large_model_is_full_and_falls_with_the_load():
    pool = Autoscaled(Ground(QUILLMARK), (1, 1, 1), (3.5, 0.3), 420, weights=(6, 3, 1))
    pool.run()
    high = [each for each in pool.readings if 240 <= each.at_s < 420]
    assert len([*groupby(each.wanted for each in high)]) <= 2
    assert 5 <= sum(high[-1].wanted) <= 10 and sum(each.busy for each in high) > 0.85 * len(high)
    for counts in zip(*(each.wanted for each in pool.readings), strict=True):
        peak = counts.index(max(counts))
        assert [*counts] == sorted(counts[:peak]) + sorted(counts[peak:], reverse=True)
    assert pool.readings[-1].wanted == (1, 1, 1)


@pytest.mark.parametrize(
    ("bounds", "servers"),
    [
        ({"models": ("large",)}, [10, 20]),
        ({"min_model": "large"}, [10, 20]),
        ({"max_model": "small"}, [20, 10]),
    ],
)
def test_a_backlog_grows_only_the_models_that_it_may_use(bounds, servers):
    models, router, demand = [model("small", 10), model("large", 10)], create_router(0), Demand()
    router.hold(0, models, {url: 10 for each in models for url in each.servers})
    for now in range(60):
        demand.tick(now, router.steps_left())
        for each in models:
            demand.count([Option(each.name, 0.9, 1, 54.0, 0.0)])
    for number in range(60):
        request = JobRequest("text", (StepRequest(**bounds),), deadline_s=900)
        assert router.admit(60, Task(str(number), request, 60)) is None
    demand.tick(60, router.steps_left())
    assert [*servers_wanted(models, [demand.slots(60)], router.model_loads(60)).values()] == servers


def test_traffic_whose_set_of_models_has_changed_counts_once():
    demand, models = Demand(), [model("small", 20), model("large", 1)]
    for now in range(400):
        demand.tick(now)
        names = EITHER if now >= 330 else ["small"]
        demand.count([Option(name, 0.9, 1, 110.0, 0.0) for name in names])
    loads = [ModelLoad(m.name, 10 * len(m.servers), 0, 0, 0, 0, 0, False) for m in models]
    assert servers_wanted(models, [demand.slots(400)], loads) == {"small": 20, "large": 1}
