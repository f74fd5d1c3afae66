"""Guards the router's gain over the best tuned rival. Runs are seeded, so they repeat exactly."""

from dataclasses import replace

import pytest

from keelhaul_bench.routing import stored, trial
from keelhaul_bench.routing.trial import OURS, Trial
from keelhaul_bench.routing.tuning import leaders


def miss(kept, world, router):
    tuned = Trial.tuned(kept, world, "steady-70", router, seed=1, scale=1 / 30)
    return trial.run(replace(tuned, case=replace(tuned.case, lead_out_s=0)), None).miss


@pytest.mark.parametrize(("world", "most"), [("bazaar", 0.7), ("dockyard", 0.9)])
def test_the_router_misses_fewer_jobs_than_the_best_rival(world, most):
    kept = stored.load(stored.PACKAGED, world)
    [rival, *_] = leaders(kept, "steady-70", within=0)
    ours, theirs = (miss(kept, world, router) for router in (OURS, rival))
    assert ours < most * theirs, f"{ours} against {rival}'s {theirs}"
