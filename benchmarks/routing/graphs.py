"""Misses of the same work as chains, and with parallel steps or loops, on the virtual clock.

python benchmarks/routing/graphs.py --worlds 0 1 2 3 --processes 3
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from statistics import fmean

from keelhaul.sim.world.random_worlds import random_world
from keelhaul_bench.routing.cases import Case
from keelhaul_bench.routing.graphs import SHAPES, GraphEngine, with_shape
from keelhaul_bench.routing.ground import Ground
from keelhaul_bench.routing.summary import run_and_summarise
from keelhaul_bench.routing.trial import Pool, Trial

# The places of a fork's two like steps.
TWINS = {"on path": 1, "off path": 4}


def run(options: argparse.Namespace, shape: str, form: str, number: int) -> dict[str, float]:
    world = with_shape(random_world(number), SHAPES[shape])
    pool = Pool(Ground(world), options.scale)
    seconds = options.jobs / (options.load * pool.capacity)
    case = Case(measured_s=seconds, lead_out_s=seconds / 8, load=options.load)
    engine = GraphEngine(Trial(pool, case, options.seed), SHAPES[shape].forms[form])
    summary = run_and_summarise(engine)
    figures = {name: 100 * getattr(summary, name) for name in ("miss", "wrong", "late", "refused")}
    figures["mean s"] = summary.mean_s
    for name, place in TWINS.items() if form == "needs" else ():
        done = engine.done[place]
        figures[f"{name}: s"] = fmean(each.seconds for each in done)
        figures[f"{name}: attempts"] = fmean(each.attempts for each in done)
        figures[f"{name}: weakest"] = 100 * fmean(d.model == world.models[0].name for d in done)
        figures[f"{name}: wrong"] = 100 * fmean(not each.is_right for each in done)
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--worlds", nargs="+", type=int, default=range(8))
    parser.add_argument("--shapes", nargs="+", choices=SHAPES, default=list(SHAPES))
    parser.add_argument("--load", type=float, default=0.6)
    parser.add_argument("--scale", type=float, default=1 / 20, help="of a world's servers")
    parser.add_argument("--jobs", type=int, default=2000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--processes", type=int, default=1)
    options = parser.parse_args()
    with ProcessPoolExecutor(options.processes) as processes:
        rows = {
            (shape, form): [processes.submit(run, options, shape, form, n) for n in options.worlds]
            for shape in options.shapes
            for form in SHAPES[shape].forms
        }
        for (shape, form), futures in rows.items():
            runs = [future.result() for future in futures]
            means = "  ".join(f"{name} {fmean(r[name] for r in runs):.2f}" for name in runs[0])
            misses = " ".join(f"{each['miss']:4.1f}" for each in runs)
            print(f"{shape:6} {form:9} {means}  by world: {misses}", flush=True)


if __name__ == "__main__":
    main()
