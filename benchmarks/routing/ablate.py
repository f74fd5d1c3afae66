"""Prints the miss rate with one part of the router changed at a time.

    python benchmarks/routing/ablate.py --cases steady-50 none planner.MAX_DRAFTS=1

A variant sets constants of keelhaul.routing, separated by commas. Each run is one cell that starts
cold 40 s before it is measured, so it also tests how quickly the router learns.
"""

import argparse
import ast
import importlib
import multiprocessing
import pkgutil
from dataclasses import replace
from itertools import product
from pathlib import Path
from statistics import mean

from extra_worlds import GROUNDS

from keelhaul import routing
from keelhaul_bench.routing import stored
from keelhaul_bench.routing.arrivals import schedule
from keelhaul_bench.routing.cases import CASES
from keelhaul_bench.routing.engine import Engine
from keelhaul_bench.routing.replay import OutcomeReplay
from keelhaul_bench.routing.summary import run_and_summarise

SCALE = 1 / 12
MODULES = {
    module.name.rpartition(".")[2]: module.name
    for module in pkgutil.walk_packages(routing.__path__, "keelhaul.routing.")
}


def jobs_per_s(world):
    """The extra worlds have the default world's servers, but for one."""
    if world.name == "beta":
        return 11_000 * SCALE / 60
    tuned = stored.load(stored.PACKAGED, world.name) or stored.load(stored.PACKAGED, "quillmark")
    return tuned.capacity * SCALE / 60


def apply(variant):
    for setting in variant.split(",") if variant != "none" else ():
        path, value = setting.split("=")
        module_name, name = path.split(".")
        module = importlib.import_module(MODULES[module_name])
        getattr(module, name)
        setattr(module, name, ast.literal_eval(value))


def cold_cell(variant, ground, case, seed):
    apply(variant)
    arrivals = schedule(ground, case, jobs_per_s(ground.world), seed)
    engine = Engine(
        ground, case, arrivals, [model.servers_at(SCALE) for model in ground.world.models]
    )
    engine.assign([routing.create_router(seed)])
    return engine


def summary(variant, ground, case_name, seed):
    ground = GROUNDS.get(ground) or OutcomeReplay(Path(ground), None)
    case = replace(CASES[case_name], measured_s=110, lead_out_s=10)
    return run_and_summarise(cold_cell(variant, ground, case, seed))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--worlds", default=",".join(GROUNDS), help="names, or files of outcomes")
    parser.add_argument("--cases", default="steady-70")
    parser.add_argument("--seeds", type=int, default=1)
    parser.add_argument("--processes", type=int)
    parser.add_argument("variants", nargs="+")
    options = parser.parse_args()
    worlds = options.worlds.split(",")
    runs = list(product(options.variants, worlds, options.cases.split(","), range(options.seeds)))
    with multiprocessing.Pool(options.processes, maxtasksperchild=1) as pool:
        results = dict(zip(runs, pool.starmap(summary, runs, chunksize=1), strict=True))
    print("| variant | " + " | ".join(worlds) + " | mean | requests a step |")
    for variant in options.variants:
        own = {run: result for run, result in results.items() if run[0] == variant}
        row = [100 * mean(r.miss for run, r in own.items() if run[1] == w) for w in worlds]
        requests = mean(result.attempts_per_step for result in own.values())
        misses = " | ".join(f"{miss:.1f}" for miss in row)
        print(f"| {variant} | {misses} | {mean(row):.2f} | {requests:.2f} |")


if __name__ == "__main__":
    main()
