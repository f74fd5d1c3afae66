"""Holds the router against the last release's in many random worlds, each with its own warm-up.

    python benchmarks/routing/survey.py --cache DIR --worlds 24 --cases steady-70,cold

One world's ratio of misses has a noise of about 4%, so only the last line of a case means much.
"""

import argparse
import math
import os
from dataclasses import replace
from pathlib import Path
from statistics import fmean, geometric_mean, median, stdev

import numpy as np
from compare import open_pool
from measuring import RELEASED, measure_all
from random_worlds import random_ground

from keelhaul_bench.routing.cases import CASES
from keelhaul_bench.routing.trial import OURS, Trial, throughputs

# The tuning worlds can carry about this share of what their slots could with none ever idle.
USABLE = 0.85


def ratios(new, old):
    """Of misses, and of the mean and the p99 of the jobs that both completed."""
    times = np.array([pair for pair in zip(new.took_s, old.took_s, strict=True) if all(pair)])
    mean, p99 = times.mean(axis=0), np.percentile(times, 99, axis=0)
    return new.summary.miss / old.summary.miss, mean[0] / mean[1], p99[0] / p99[1]


def report(case, numbers, news, olds):
    rows = [ratios(new, old) for new, old in zip(news, olds, strict=True)]
    for number, new, old, (_, mean, p99) in zip(numbers, news, olds, rows, strict=True):
        missed = f"{100 * new.summary.miss:.1f}% against {100 * old.summary.miss:.1f}%"
        print(f"{case} in world {number}: missed {missed}, mean {mean:.2f}, p99 {p99:.2f}")
    misses, means, p99s = zip(*rows, strict=True)
    error = stdev(map(math.log, misses)) / math.sqrt(len(misses))
    print(
        f"{case}: misses {geometric_mean(misses):.3f} ± {error:.3f} (median {median(misses):.3f}),"
        f" mean {geometric_mean(means):.3f}, p99 {geometric_mean(p99s):.3f},"
        f" {fmean(new.summary.attempts_per_step for new in news):.2f} requests a step"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--worlds", type=int, default=24, help="how many, 2 or more")
    parser.add_argument("--first", type=int, default=0, help="the first world's number")
    parser.add_argument("--cases", default="steady-70", help="comma-separated")
    parser.add_argument("--cache", type=Path, help="keeps the release's results")
    parser.add_argument("--processes", type=int, default=os.cpu_count())
    options = parser.parse_args()
    if options.cache:
        options.cache.mkdir(parents=True, exist_ok=True)
    numbers = range(options.first, options.first + options.worlds)
    places = [(random_ground, number) for number in numbers]
    with open_pool(options) as pool:
        capacities = [USABLE * sum(rates) for rates in pool.map(throughputs, places)]
        for case in options.cases.split(","):
            trials = [
                Trial(place, CASES[case], OURS, 1, capacity)
                for place, capacity in zip(places, capacities, strict=True)
            ]
            trials += [replace(trial, router=RELEASED) for trial in trials]
            results = measure_all(pool, trials, options.cache, 1)
            report(case, numbers, results[: len(places)], results[len(places) :])


if __name__ == "__main__":
    main()
