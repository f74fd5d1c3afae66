"""Holds the working tree's router against the last release's, on the same jobs in today's engine.

    python benchmarks/routing/compare.py --answers DIR --cache DIR text caches

Without --answers, the replays of recorded text are left out.
"""

import argparse
import itertools
import multiprocessing
import os
import time
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from pathlib import Path
from statistics import fmean

import suites
import verdicts
from measuring import RELEASED, measure_all
from rich.console import Console

from keelhaul_bench.routing import stored
from keelhaul_bench.routing.cases import CASES
from keelhaul_bench.routing.trial import BOUND, CELLS_AT_FULL_SCALE, OURS, Trial, ground_of
from keelhaul_bench.routing.tuning import TUNING_SEED

FULL_JOBS = 20_000
# The first model is the fastest in every world of the suites.
FIRST_MODEL_ALONE = {"fill_middle": 0, "fill_top": 0, "patience": 1e6}


def parser_for(description):
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("groups", nargs="*", help=f"any of {', '.join(suites.GROUPS)} [all]")
    parser.add_argument("--size", choices=("quick", "full", "held-out"), default="quick")
    parser.add_argument("--worlds", help="comma-separated, in place of each group's own")
    parser.add_argument("--cases", help="comma-separated, in place of each group's own")
    parser.add_argument("--jobs", type=int, help="of a case, over its worlds [20,000 unless quick]")
    parser.add_argument("--seed", type=int, default=1, help="the first seed, and the warm-up's")
    parser.add_argument("--answers", type=Path, help="holds gsm8k.jsonl.gz and mmlu_pro.jsonl.gz")
    parser.add_argument("--tuned", type=Path, default=stored.PACKAGED, help="rivals' figures")
    parser.add_argument("--processes", type=int, default=os.cpu_count())
    return parser


def chosen(options):
    """Each group, with its places and one case."""
    groups = suites.suite(options.size, options.answers)
    for group in options.groups or groups:
        if group not in groups:
            raise SystemExit(f"{group!r} is not one of {', '.join(groups)}.")
        places, cases = groups[group]
        if options.worlds and group != "text":
            places = options.worlds.split(",")
        for case in options.cases.split(",") if options.cases else cases:
            yield group, places, case


def stored_for(options, place):
    return stored.load(options.tuned, ground_of(place).world.name)


def seeds_for(options, places, case):
    """Each place's seeds. They take turns to get one more, until the case has enough jobs."""
    jobs, case = options.jobs or (0 if options.size == "quick" else FULL_JOBS), CASES[case]
    load_s = case.load * case.measured_s
    load_s += sum(surge.extra_load * (surge.end_s - surge.start_s) for surge in case.surges)
    seeds = {place: [] for place in places}
    for place in itertools.cycle(places):
        if jobs <= 0 and seeds[place]:
            break
        seeds[place].append(options.seed + len(seeds[place]))
        per_s = stored_for(options, place).capacity / CELLS_AT_FULL_SCALE / 60
        jobs -= load_s * per_s * case.pool_share
    return seeds


def best_rival(kept, case, seeds):
    """As stored for these seeds, or else for whichever were stored, which the name then shows."""
    found = []
    for name, misses in kept.misses.get(case, {}).items():
        others = [miss for seed, miss in misses.items() if seed != TUNING_SEED]
        if name != BOUND and misses.keys() >= set(seeds):
            found.append((name, fmean(misses[seed] for seed in seeds)))
        elif name != BOUND and others:
            found.append((f"{name}~", fmean(others)))
    return min(found, key=lambda pair: pair[1], default=None)


def open_pool(options):
    return ProcessPoolExecutor(options.processes, multiprocessing.get_context("spawn"))


def main():
    parser = parser_for(__doc__)
    parser.add_argument("--cache", type=Path, help="keeps the release's results")
    parser.add_argument("--router", default=OURS, help="or module:function that takes a seed")
    options, started = parser.parse_args(), time.monotonic()
    if options.cache:
        options.cache.mkdir(parents=True, exist_ok=True)
    rows, wanted = [], {}
    for group, places, case in chosen(options):
        for place, seeds in seeds_for(options, places, case).items():
            kept, world = stored_for(options, place), ground_of(place).world.name
            row = verdicts.Row(group, case, world, [], [], [], best_rival(kept, case, seeds))
            rows.append(row)
            for seed in seeds:
                new = Trial(place, CASES[case], options.router, seed, kept.capacity)
                sides = [(new, row.new), (replace(new, router=RELEASED), row.old)]
                if group == "speed":
                    alone = replace(new, router="fixed-split", settings=FIRST_MODEL_ALONE)
                    sides.append((replace(alone, case=replace(new.case, cold=True)), row.alone))
                for trial, side in sides:
                    wanted.setdefault(trial, []).append(side)
    with open_pool(options) as pool:
        results = measure_all(pool, [*wanted], options.cache, options.seed)
    for sides, result in zip(wanted.values(), results, strict=True):
        for side in sides:
            side.append(result)
    Console(width=220, markup=False).print(verdicts.figures(rows), verdicts.targets(rows))
    if unrivalled := sum(row.rival is None for row in rows):
        print(f"{unrivalled} of {len(rows)} rows have no rival yet: see prepare_rivals.py.")
    cpu_s = os.times().children_user + os.times().children_system
    print(f"{time.monotonic() - started:.0f} s, {cpu_s / 60:.1f} core-minutes")


if __name__ == "__main__":
    main()
