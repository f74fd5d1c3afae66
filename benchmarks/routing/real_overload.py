"""Three times capacity on real processes, after a calm minute.

    python benchmarks/routing/real_overload.py quillmark --scale 0.067 [--seconds 50]

A scale of 1 is 600 servers, here on 3 nodes. A shorter overload is followed by a calm,
of which 50 s are measured too. Times are of all completed jobs, so they do not compare like with
like, as those of compare.py do.
"""

import argparse
import itertools
import shlex
import tempfile
from pathlib import Path

import numpy as np

from keelhaul.sim.load.report import summarize
from keelhaul.sim.load.run import LoadRun
from keelhaul.sim.servers.spec import PoolSpec
from keelhaul.sim.stage import staged
from keelhaul_bench.routing import stored

CALM_S, LONGEST_S, AFTER_S, LEAD_OUT_S, DRAIN_S = 60, 600, 50, 45, 150
NODES = 3


def overloaded(options, measured_s):
    """Every job's rows, with times that count from the start of the overload."""
    capacity = stored.load(stored.PACKAGED, options.world).capacity * options.scale / 60
    spec = PoolSpec.sized(round(600 * options.scale), world=options.world, servers_per_process=10)
    surge_s = options.seconds + LEAD_OUT_S * (options.seconds == LONGEST_S)
    with (
        tempfile.TemporaryDirectory() as folder,
        staged(Path(folder), spec, NODES, command=options.command) as stage,
    ):

        def plan(load, duration_s, seed):
            seed += 2 * options.seed
            rate = load * capacity
            return stage.plan(jobs_per_s=rate, duration_s=duration_s, drain_s=DRAIN_S, seed=seed)

        with LoadRun(plan(0.7, CALM_S + measured_s + LEAD_OUT_S, 0)) as calm:
            calm.wait_until(CALM_S - 1)
            with LoadRun(plan(2.3, surge_s, 1)) as surge:
                offset_s = calm.elapsed_s - surge.elapsed_s
                surge.report(), calm.report()
                usual = np.copy(calm.rows())
                usual["due_s"] -= offset_s
                return np.concatenate([usual, surge.rows()])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("world")
    parser.add_argument("--scale", type=float, default=1.0)
    parser.add_argument("--seconds", type=int, default=LONGEST_S)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--command", type=shlex.split, help="another release's keelhaul")
    options = parser.parse_args()
    measured_s = min(options.seconds + AFTER_S, LONGEST_S)
    rows = overloaded(options, measured_s)
    print("| period | jobs | missed | refused | admitted on time | mean | unfinished | lost |")
    edges = [edge for edge in (0, 60, 180) if edge < measured_s] + [measured_s]
    for start, end in *itertools.pairwise(edges), (0, measured_s):
        ran = summarize(rows, start, end)
        on_time = ran.share_on_time * ran.completed / ran.acknowledged
        print(
            f"| {start} to {end} s | {ran.offered} | {ran.miss_rate:.1%} "
            f"| {ran.busy / ran.offered:.1%} | {on_time:.1%} | {ran.job_s.mean:.1f} s "
            f"| {ran.unfinished} | {ran.lost + ran.broken} |"
        )


if __name__ == "__main__":
    main()
