"""Job times against Chimera's at equal shares right and completed, at 70% load, over three seeds.

Chimera's slack and margin are swept with no admission limit. Of the settings that complete and get
right at least our shares, less half a point, the quickest is shown. If none does, it is the one
most often right.

    uv run python benchmarks/routing/equal_quality.py PROCESSES WORLD...
"""

import sys
from dataclasses import replace
from itertools import product
from statistics import fmean
from typing import NamedTuple

from keelhaul_bench.routing import stored
from keelhaul_bench.routing.runner import open_runner
from keelhaul_bench.routing.trial import OURS, Trial

CASE, SEEDS, TOLERANCE = "steady-70", (1, 2, 3), 0.005
CHIMERAS = ("chimera-job", "chimera-step")
# Factors on the tuned slack and margin.
SWEEP = ((0.5, 1), (1, 1), (1, 0), (1.5, 1), (2, 0.5), (4, 0.5), (10, 0))


class Figures(NamedTuple):
    right: float
    completed: float
    mean_s: float
    p99_s: float

    def __str__(self):
        return f"{self.right:.1%} | {self.completed:.1%} | {self.mean_s:.1f} | {self.p99_s:.0f}"


def trials(world):
    kept = stored.load(stored.PACKAGED, world)
    yield Trial.tuned(kept, world, CASE, OURS, seed=0)
    for router, (wider, keener) in product(CHIMERAS, SWEEP):
        trial = Trial.tuned(kept, world, CASE, router, seed=0)
        slack = max(0, wider * (1 + trial.settings["slack"]) - 1)
        changes = {"slack": slack, "margin": keener * trial.settings["margin"], "patience": 1e6}
        yield replace(trial, settings=trial.settings | changes)


def measure(runner, trial):
    runs = runner.run_all([replace(trial, seed=seed) for seed in SEEDS])
    rows = ((s.right, 1 - s.refused - s.failed, s.mean_s, s.p99_s) for s in runs)
    return Figures(*map(fmean, zip(*rows, strict=True)))


def main():
    print("| world | ours: right | completed | mean s | p99 s | Chimera's four | equal? | ratios |")
    with open_runner(int(sys.argv[1])) as runner:
        for world in sys.argv[2:]:
            ours, *sweep = runner.map(lambda trial: measure(runner, trial), trials(world))
            equal = [
                found
                for found in sweep
                if min(found.right - ours.right, found.completed - ours.completed) >= -TOLERANCE
            ]
            rival = min(equal, key=lambda found: found.mean_s) if equal else max(sweep)
            ratios = f"{ours.mean_s / rival.mean_s:.2f} | {ours.p99_s / rival.p99_s:.2f}"
            print(f"| {world} | {ours} | {rival} | {bool(equal)} | {ratios} |")


if __name__ == "__main__":
    main()
