"""Prints how admitted jobs fare in a lasting flood, by when they came and by their deadline.

    python benchmarks/routing/flood.py none pacing.MARGIN=0.08

Variants are as in ablate.py. One cell is offered ten times its capacity, from a cold start or after
a calm minute. The columns are the percentages of admitted jobs that were on time.
"""

import argparse
import multiprocessing
from itertools import product

import numpy as np
from ablate import cold_cell
from extra_worlds import GROUNDS

from keelhaul_bench.routing.arrivals import Fate
from keelhaul_bench.routing.cases import Case, Surge

FLOOD_S = 200


def figures(variant, world, calm_s):
    case = Case("", "", surges=(Surge(0, FLOOD_S, 9.3),), lead_in_s=calm_s, measured_s=FLOOD_S)
    engine = cold_cell(variant, GROUNDS[world], case, 1)
    engine.run()
    jobs = [job for job in engine.arrivals.values() if job.at_s >= 0 and job.fate != Fate.REFUSED]
    at_s = np.array([job.at_s for job in jobs])
    deadline_s = np.array([job.task.request.deadline_s for job in jobs])
    on_time = np.array([job.took_s or np.inf for job in jobs]) <= deadline_s
    # Jobs that are due after the flood has ended meet an emptying pool.
    due = at_s + deadline_s <= FLOOD_S
    tight = deadline_s <= np.median(deadline_s[due])
    groups = [due, due & (at_s < 40), due & (at_s >= 40), due & tight, due & ~tight]
    hits = sum(job.fate == Fate.HIT for job in jobs)
    return [*(100 * on_time[group].mean() for group in groups), hits / FLOOD_S]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--worlds", default="quillmark,harbor,foundry,lantern")
    parser.add_argument("variants", nargs="+")
    options = parser.parse_args()
    runs = list(product(options.variants, options.worlds.split(","), (0, 60)))
    with multiprocessing.Pool(maxtasksperchild=1) as pool:
        results = pool.starmap(figures, runs, chunksize=1)
    print("variant, world, calm s | all | first 40 s | later | tight | loose | hits a second")
    for run, result in zip(runs, results, strict=True):
        print(", ".join(map(str, run)), *(f"{figure:.1f}" for figure in result), sep=" | ")


if __name__ == "__main__":
    main()
