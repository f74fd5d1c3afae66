"""Misses of the same work as whole jobs, as sessions and as streamed sessions, on real processes.

    python benchmarks/routing/real_sessions.py --scale 0.034

Each run has fresh nodes and simulated servers, for which three cores are too few. It prints how
many of the cores that it may use were busy, in the mean and in its worst seconds.
"""

import argparse
import itertools
import os
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import fmean

import psutil

from keelhaul.config.schema import Cluster
from keelhaul.sim.load.report import summarize
from keelhaul.sim.load.run import LoadRun
from keelhaul.sim.servers.spec import PoolSpec
from keelhaul.sim.stage import staged
from keelhaul.sim.world import WORLDS
from keelhaul_bench.routing.ground import Ground
from keelhaul_bench.routing.trial import Pool

STYLES = {
    "whole": {},
    "sessions": {"sessions": 1.0},
    "streamed": {"sessions": 1.0, "streams_sessions": True},
}


def busy_cores():
    """Since this thread last asked. Time at a low priority is free for the taking."""
    times = psutil.cpu_times_percent(percpu=True)
    free = [times[n].idle + times[n].iowait + times[n].nice for n in os.sched_getaffinity(0)]
    return len(free) - sum(free) / 100


def run(options, seed, load, style):
    pool = Pool(Ground(WORLDS[options.world]), options.scale)
    spec = PoolSpec.sized(world=options.world, counts=tuple(pool.counts), servers_per_process=50)
    cluster = Cluster(partitions=options.partitions)
    with (
        tempfile.TemporaryDirectory() as folder,
        staged(Path(folder), spec, options.nodes, cluster=cluster) as stage,
    ):
        plan = stage.plan(
            jobs_per_s=load * pool.capacity,
            duration_s=options.seconds + options.lead_out,
            drain_s=options.drain,
            seed=seed,
            **STYLES[style],
        )
        with LoadRun(plan) as offers:
            offers.wait_until(0)
            busy_cores()
            cores = [busy_cores() for _ in offers.ticks(5, plan.duration_s)]
            if not (report := offers.report()).kept_promises:
                raise SystemExit(f"A job was lost or broken: {report.examples}")
            found = summarize(offers.rows(), 0, options.seconds)
        cpu_s = stage.nodes_cpu_s()
    return (
        f"{seed} {load:4} {style:8} jobs {found.offered} missed {found.miss_rate:.2%}"
        f" wrong {1 - found.share_right:.1%} busy {found.busy} failed {found.failed}"
        f" unfinished {found.unfinished} mean {found.job_s.mean:.1f} s"
        f" lag {found.lag_s.p99:.2f} s cpu {cpu_s:.0f} s"
        f" cores {fmean(cores):.1f}, at most {max(cores):.1f}"
    ) + "".join(f"\n    {count} {cause}" for cause, count in report.causes.items())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--world", default="quillmark")
    parser.add_argument("--loads", nargs="+", type=float, default=[0.7, 0.95, 1.1])
    parser.add_argument("--styles", nargs="+", choices=STYLES, default=list(STYLES))
    parser.add_argument("--seeds", nargs="+", type=int, default=[1, 2, 3])
    parser.add_argument("--scale", type=float, default=0.1, help="of the world's servers")
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--partitions", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=100)
    parser.add_argument("--lead-out", type=int, default=30, help="seconds of further jobs")
    parser.add_argument("--drain", type=int, default=45, help="seconds of waiting after those")
    parser.add_argument("--at-once", type=int, default=1)
    options = parser.parse_args()
    cases = itertools.product(options.seeds, options.loads, options.styles)
    with ThreadPoolExecutor(options.at_once) as threads:
        for line in threads.map(lambda case: run(options, *case), cases):
            print(line, flush=True)


if __name__ == "__main__":
    main()
