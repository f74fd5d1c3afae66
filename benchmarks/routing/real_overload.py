"""Three times capacity for ten minutes on real processes, after a calm minute.

    python benchmarks/routing/real_overload.py WORLD SCALE [KEELHAUL]

A SCALE of 1 is 600 servers, here on 3 nodes. KEELHAUL is another release's command. Times are of
all completed jobs, so they do not compare like with like, as those of compare.py do.
"""

import sys
import tempfile
from pathlib import Path

import numpy as np

from keelhaul.sim.load.report import summarize
from keelhaul.sim.load.run import LoadRun
from keelhaul.sim.servers.spec import PoolSpec
from keelhaul.sim.stage import staged
from keelhaul_bench.routing import stored

CALM_S, MEASURED_S, LEAD_OUT_S, DRAIN_S = 60, 600, 45, 150
NODES = 3


def overloaded(world, scale, command):
    """Every job's rows, with times that count from the start of the overload."""
    capacity = stored.load(stored.PACKAGED, world).capacity * scale / 60
    spec = PoolSpec.sized(round(600 * scale), world=world, servers_per_process=10)
    with (
        tempfile.TemporaryDirectory() as folder,
        staged(Path(folder), spec, NODES, command=command) as stage,
    ):
        calm = stage.plan(jobs_per_s=0.7 * capacity, duration_s=CALM_S, drain_s=DRAIN_S, seed=2)
        flood = stage.plan(
            jobs_per_s=3 * capacity, duration_s=MEASURED_S + LEAD_OUT_S, drain_s=DRAIN_S
        )
        with LoadRun(calm) as first:
            first.wait_until(CALM_S - 1)
            with LoadRun(flood) as second:
                second.report()
                return np.copy(second.rows())


def main():
    rows = overloaded(sys.argv[1], float(sys.argv[2]), sys.argv[3:] or None)
    print("| period | jobs | missed | refused | admitted on time | mean | unfinished | lost |")
    for start, end in (0, 60), (60, 180), (180, MEASURED_S), (0, MEASURED_S):
        ran = summarize(rows, start, end)
        on_time = ran.share_on_time * ran.completed / ran.acknowledged
        print(
            f"| {start} to {end} s | {ran.offered} | {ran.miss_rate:.1%} "
            f"| {ran.busy / ran.offered:.1%} | {on_time:.1%} | {ran.job_s.mean:.1f} s "
            f"| {ran.unfinished} | {ran.lost + ran.broken} |"
        )


if __name__ == "__main__":
    main()
