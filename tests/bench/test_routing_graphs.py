"""What parallel steps and loops do to misses, in a small world of the routing benchmark."""

from statistics import fmean

import pytest

from keelhaul.sim.world.random_worlds import random_world
from keelhaul_bench.routing.cases import Case
from keelhaul_bench.routing.graphs import SHAPES, GraphEngine, with_shape
from keelhaul_bench.routing.ground import Ground
from keelhaul_bench.routing.summary import run_and_summarise
from keelhaul_bench.routing.trial import Pool, Trial


def run(shape, form, seed=1):
    """The world has tight deadlines."""
    pool = Pool(Ground(with_shape(random_world(11), SHAPES[shape])), 1 / 40)
    case = Case(measured_s=400 / (0.4 * pool.capacity), load=0.4)
    engine = GraphEngine(Trial(pool, case, seed), SHAPES[shape].forms[form])
    return run_and_summarise(engine), engine.done


def test_a_step_off_the_longest_path_spends_its_slack_on_stronger_models():
    _, done = run("fork", "needs")
    on_path, off_path = (fmean(int(each.model[-1]) for each in done[place]) for place in (1, 4))
    assert off_path > on_path + 0.2


@pytest.mark.timeout(600)
def test_a_higher_limit_on_rounds_neither_hurries_a_loop_nor_adds_misses():
    """With one seed, the difference in misses has a standard deviation of 0.023."""
    pairs = [[run("loop", form, seed)[0] for form in ("max 3", "max 16")] for seed in range(1, 17)]
    assert fmean(high.miss - low.miss for low, high in pairs) < 0.03
    assert all(high.mean_s > 0.9 * low.mean_s and not high.refused for low, high in pairs)
