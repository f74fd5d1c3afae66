"""Resizes a simulated pool to `keelhaul_model_servers_wanted`, while its load rises and falls.

python benchmarks/planning/closed_loop.py [SEED]
"""

import sys
from concurrent.futures import ProcessPoolExecutor
from itertools import groupby, repeat
from math import inf
from statistics import fmean

from keelhaul.sim.world import QUILLMARK
from keelhaul_bench.autoscaling import Autoscaled
from keelhaul_bench.routing.ground import Ground
from keelhaul_bench.routing.summary import miss_rate

RATES, PHASE_S = (5, 15, 2.5), 720
CASES = {
    "all models, starting at once": {},
    "with weights, starting in 1, 2 and 4 min": {"weights": (6, 3, 1), "start_s": (60, 120, 240)},
    "only the large model, starting in 2 min": {"start_s": (inf, inf, 120)},
}


def run(name, seed):
    pool = Autoscaled(Ground(QUILLMARK), (6, 3, 1), RATES, PHASE_S, seed=seed, **CASES[name])
    pool.run()
    lines = [name]
    for number, rate in enumerate(RATES):
        readings = [each for each in pool.readings if each.at_s // PHASE_S == number]
        changes = [next(same) for _, same in groupby(readings, lambda each: each.wanted)]
        settled = [job for job in pool.arrivals.values() if 0.6 < job.at_s / PHASE_S - number < 1]
        lines.append(
            f"  {rate} jobs/s: {miss_rate(settled):.1%} missed at last, "
            f"large {fmean(each.busy for each in readings):.0%} busy, wanted "
            + ", ".join(f"{each.wanted} at {each.at_s % PHASE_S:.0f} s" for each in changes)
        )
    return "\n".join(lines)


if __name__ == "__main__":
    with ProcessPoolExecutor(len(CASES)) as processes:
        seeds = repeat(int(sys.argv[1]) if sys.argv[1:] else 1)
        print(*processes.map(run, CASES, seeds), sep="\n")
