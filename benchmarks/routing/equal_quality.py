"""Job times against Chimera's at equal shares right and completed, at 70% load.

Chimera's slack is swept with no admission limit. Of the settings that complete and get right at
least our shares, less half a point, the quickest is shown; if none does, the one most often right.

    uv run python benchmarks/routing/equal_quality.py PROCESSES WORLD...
"""

import sys
from itertools import product

from keelhaul.bench.routing import stored
from keelhaul.bench.routing.cases import CASES
from keelhaul.bench.routing.runner import open_runner
from keelhaul.bench.routing.trial import OURS, Trial
from keelhaul.bench.routing.tuning import settings_for

CASE, SEED, TOLERANCE = "steady-70", 1, 0.005
CHIMERAS = ("chimera-job", "chimera-step")
SLACK_FACTORS = (0.5, 1, 2, 4)


def trials(world):
    kept = stored.load(stored.PACKAGED, world)
    yield Trial(world, CASES[CASE], OURS, SEED, kept.capacity)
    for router, factor in product(CHIMERAS, SLACK_FACTORS):
        tuned = settings_for(kept, CASE, router)
        settings = tuned | {"slack": factor * (1 + tuned["slack"]) - 1, "patience": 1e6}
        settings["slack"] = max(0, settings["slack"])
        yield Trial(world, CASES[CASE], router, SEED, kept.capacity, settings=settings)


def completed(summary):
    return 1 - summary.refused - summary.failed


def describe(summary):
    return f"{summary.right:.1%} | {completed(summary):.1%} | {summary.mean_s} | {summary.p99_s}"


def main():
    worlds = sys.argv[2:]
    with open_runner(int(sys.argv[1])) as runner:
        results = runner.map(lambda world: runner.run_all([*trials(world)]), worlds)
    print("| world | ours: right | completed | mean s | p99 s | Chimera's four | equal? | ratios |")
    for world, (ours, *sweep) in zip(worlds, results, strict=True):
        equal = [
            found
            for found in sweep
            if found.right >= ours.right - TOLERANCE
            and completed(found) >= completed(ours) - TOLERANCE
        ]
        rival = min(equal, key=lambda s: s.mean_s) if equal else max(sweep, key=lambda s: s.right)
        ratios = f"{ours.mean_s / rival.mean_s:.2f} | {ours.p99_s / rival.p99_s:.2f}"
        print(f"| {world} | {describe(ours)} | {describe(rival)} | {bool(equal)} | {ratios} |")


if __name__ == "__main__":
    main()
