"""Prints the miss rate with one part of the router changed at a time.

    python benchmarks/routing/ablate.py --cases steady-50 none planner.MAX_DRAFTS=1

A variant sets constants of keelhaul.routing, separated by commas. Each run is one small cell that
starts cold a minute before it is measured.
"""

import argparse
import ast
import importlib
import multiprocessing
import pkgutil
from dataclasses import replace
from itertools import product
from statistics import mean

from extra_worlds import GROUNDS

from keelhaul import routing
from keelhaul.bench.routing.arrivals import schedule
from keelhaul.bench.routing.cases import CASES
from keelhaul.bench.routing.engine import Engine
from keelhaul.bench.routing.summary import run_and_summarise
from keelhaul.routing import create_router

JOBS_PER_S = 15
MODULES = {
    module.name.rpartition(".")[2]: module.name
    for module in pkgutil.walk_packages(routing.__path__, "keelhaul.routing.")
}


def size_pool(ground):
    """The servers of each model, and the jobs a second that they can do when full."""
    source, tiers = ground.jobs(99, training=True), ground.world.tiers
    jobs = [source.next_job() for _ in range(3000)]
    rates = []
    for index, tier in enumerate(tiers):
        seconds = sum(
            min(8192, ground.prospect(job, step, index).tokens * 1.04) * tier.token_s(tier.slots)
            + tier.prefill_s(800)
            for job in jobs
            for step in range(len(job.request.steps))
        )
        rates.append(tier.slots * len(jobs) / seconds)
    scale = JOBS_PER_S / sum(rate * tier.servers for rate, tier in zip(rates, tiers, strict=True))
    counts = [tier.servers_at(scale) for tier in tiers]
    return counts, 0.95 * sum(rate * count for rate, count in zip(rates, counts, strict=True))


def miss_rate(variant, world, case_name, seed):
    for setting in variant.split(",") if variant != "none" else ():
        path, value = setting.split("=")
        module_name, name = path.split(".")
        module = importlib.import_module(MODULES[module_name])
        getattr(module, name)
        setattr(module, name, ast.literal_eval(value))
    ground, case = GROUNDS[world], CASES[case_name]
    if not case.cold:
        case = replace(case, lead_in_s=60, lead_out_s=15)
    counts, capacity = size_pool(ground)
    engine = Engine(ground, case, schedule(ground, case, capacity, seed), counts)
    engine.deal([create_router(100 * seed)])
    return 100 * run_and_summarise(engine).miss


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--worlds", default=",".join(GROUNDS))
    parser.add_argument("--cases", default="steady-50,steady-85")
    parser.add_argument("--seeds", type=int, default=2)
    parser.add_argument("--processes", type=int)
    parser.add_argument("variants", nargs="+")
    options = parser.parse_args()
    worlds = options.worlds.split(",")
    runs = list(product(options.variants, worlds, options.cases.split(","), range(options.seeds)))
    with multiprocessing.Pool(options.processes, maxtasksperchild=1) as pool:
        misses = dict(zip(runs, pool.starmap(miss_rate, runs, chunksize=1), strict=True))
    print("| variant | " + " | ".join(worlds) + " |")
    for variant in options.variants:
        row = [mean(m for run, m in misses.items() if run[:2] == (variant, w)) for w in worlds]
        print(f"| {variant} | " + " | ".join(f"{miss:.1f}" for miss in row) + " |")


if __name__ == "__main__":
    main()
