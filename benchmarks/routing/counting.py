"""What predicted tokens gain over counts of steps, in the choice of model.

    python benchmarks/routing/counting.py [PROCESSES]

Both routers get the same jobs, on pools from a cell of the usual size down to one slot a model.
"""

import math
import multiprocessing
import sys
from dataclasses import replace
from itertools import product
from statistics import fmean, stdev

from keelhaul.routing import create_router
from keelhaul.routing.pool.model import ModelState
from keelhaul.sim.world import WORLDS
from keelhaul_bench.routing import stored
from keelhaul_bench.routing.arrivals import schedule
from keelhaul_bench.routing.cases import CASES, Case
from keelhaul_bench.routing.engine import Engine
from keelhaul_bench.routing.ground import Ground
from keelhaul_bench.routing.summary import run_and_summarise
from keelhaul_bench.routing.trial import OURS, Trial, collector_paused, set_up

WORLD_NAMES, SEEDS = ("quillmark", "atrium", "cellar"), (1, 2, 3, 4)
# A case on a cell of the usual size, or the slots of each model's one server.
POOLS = ("steady-70", "burst", "drift", "overload", 8, 2, 1)
SMALL_POOL_JOBS, SMALL_POOL_LOAD = 2500, 0.6


def _wait_s(model, priority=math.inf):
    if model.open and not model.waiting:
        return 0.0
    return (model.line.ahead_of(priority) + 1) * model.speed.step_s / model.slots


def count_steps():
    """Changes every router in this process."""
    ModelState.load = property(lambda model: model.taken + len(model.waiting))
    ModelState.wait_s = _wait_s


def small_pool(world, slots, seed):
    world = replace(world, models=tuple(replace(t, servers=1, slots=slots) for t in world.models))
    ground = Ground(world)
    source = ground.jobs(0, training=True)
    jobs, jobs_per_s = [source.next_job() for _ in range(500)], 0.0
    for index, model in enumerate(world.models):
        tokens = sum(
            ground.pairing(job, step, index).attempt(lives=1, nonce=0).tokens
            for job in jobs
            for step in range(len(job.request.steps))
        )
        jobs_per_s += slots * len(jobs) / (tokens * model.token_s(slots))
    measured_s = SMALL_POOL_JOBS / (SMALL_POOL_LOAD * jobs_per_s)
    case = Case("small", "", SMALL_POOL_LOAD, lead_in_s=measured_s / 6, measured_s=measured_s)
    engine = Engine(ground, case, schedule(ground, case, jobs_per_s, seed), [1] * len(world.models))
    engine.assign([create_router(seed)])
    return engine


@collector_paused()
def measure(pool, world, seed, counts):
    if counts:
        count_steps()
    if isinstance(pool, int):
        return run_and_summarise(small_pool(WORLDS[world], pool, seed))
    case, capacity = (
        replace(CASES[pool], lead_in_s=80),
        stored.load(stored.PACKAGED, world).capacity,
    )
    return run_and_summarise(set_up(Trial(world, case, OURS, seed, capacity), None))


def main():
    print("| pool | missed, counts | tokens | points, ± standard error | mean | p99 |")
    processes = int(sys.argv[1]) if sys.argv[1:] else None
    with multiprocessing.get_context("spawn").Pool(processes, maxtasksperchild=1) as workers:
        for pool in POOLS:
            runs = workers.starmap(measure, product([pool], WORLD_NAMES, SEEDS, (True, False)), 1)
            pairs = list(zip(runs[::2], runs[1::2], strict=True))
            points = [100 * (tokens.miss - counts.miss) for counts, tokens in pairs]
            print(
                f"| {pool} | {fmean(c.miss for c, _ in pairs):.1%} "
                f"| {fmean(t.miss for _, t in pairs):.1%} "
                f"| {fmean(points):+.2f} ± {stdev(points) / math.sqrt(len(points)):.2f} "
                f"| {fmean(t.mean_s / c.mean_s for c, t in pairs):.3f} "
                f"| {fmean(t.p99_s / c.p99_s for c, t in pairs):.3f} |",
                flush=True,
            )


if __name__ == "__main__":
    main()
