"""Three nodes and one server of one slot for each model, against one shared queue.

uv run python benchmarks/routing/small_pool.py
"""

from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from statistics import fmean

from keelhaul.config.schema import Model
from keelhaul.leader.sizing import executors_wanted
from keelhaul.leader.slots import partition_slots
from keelhaul.routing import create_router
from keelhaul.sim.world import QUILLMARK
from keelhaul_bench.routing.arrivals import schedule
from keelhaul_bench.routing.cases import Case
from keelhaul_bench.routing.engine import Engine
from keelhaul_bench.routing.ground import Ground
from keelhaul_bench.routing.summary import run_and_summarise

NODES, SEEDS = 3, (1, 2, 3)
WORLD = replace(QUILLMARK, models=tuple(replace(t, servers=1, slots=1) for t in QUILLMARK.models))
# With every slot busy, the three servers would finish about this many jobs a second.
THROUGHPUT = 0.17
CASE = Case("small-pool", "", load=0.5, cold=True, lead_in_s=2000, measured_s=12_000)
MODELS = [Model(model.name, (model.name,), slots=1) for model in WORLD.models]
# The routers, and whether each believes that it holds every slot.
LAYOUTS = {
    "one shared queue": (1, False),
    "3 nodes, as keelhaul deals them": (
        executors_wanted(partition_slots(MODELS, 0, 1), 1, 0),
        False,
    ),
    "3 nodes that each use every server": (NODES, True),
}


def measure(cells, shared, seed):
    ground = Ground(WORLD)
    engine = Engine(ground, CASE, schedule(ground, CASE, THROUGHPUT, seed), [1] * len(MODELS))
    engine.assign([create_router(seed + index) for index in range(cells)], shared=shared)
    return run_and_summarise(engine)


def main():
    with ProcessPoolExecutor(3) as pool:
        pending = {
            layout: [pool.submit(measure, *layout, seed) for seed in SEEDS]
            for layout in set(LAYOUTS.values())
        }
        for label, layout in LAYOUTS.items():
            runs = [run.result() for run in pending[layout]]
            mean_s, miss = fmean(run.mean_s for run in runs), fmean(run.miss for run in runs)
            print(f"{label}: {layout[0]} cells, mean {mean_s:.1f} s, miss {miss:.1%}")


if __name__ == "__main__":
    main()
