"""How many jobs a cluster that is short of CPU refuses while a minority is down, and afterwards.

    python benchmarks/saturation/recovery.py --nodes 5 --servers 70

Tracing allocations makes each node about three times slower, so a few cores can saturate it.
"""

import argparse
import shlex
import tempfile
from pathlib import Path

from keelhaul.config.schema import Cluster
from keelhaul.sim.load.report import summarize
from keelhaul.sim.load.run import LoadRun
from keelhaul.sim.servers.spec import PoolSpec
from keelhaul.sim.stage import staged

PERIOD_S = 5


def run(options, folder):
    spec = PoolSpec.sized(options.servers, servers_per_process=50)
    settings = {"env": {"PYTHONTRACEMALLOC": "1"}, "cluster": Cluster(workers=1)}
    back_s = options.calm + options.down
    with staged(folder, spec, options.nodes, command=options.command, **settings) as stage:
        lost = stage.cluster.running()[: (options.nodes - 1) // 2]
        plan = stage.plan(duration_s=back_s + options.after, drain_s=options.drain)
        with LoadRun(plan) as load:
            if options.down:
                load.wait_until(options.calm)
                stage.cluster.kill(*lost)
                load.wait_until(back_s)
                stage.cluster.start(*lost)
            load.report()
            return load.rows().copy()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--servers", type=int, default=70, help="offered 70%% of their capacity")
    for name, seconds in {"calm": 25, "down": 40, "after": 30, "drain": 60}.items():
        parser.add_argument(f"--{name}", type=int, default=seconds, help="seconds")
    parser.add_argument("--command", type=shlex.split, help="another release's keelhaul")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        rows = run(options, Path(folder))
    print("| offered from, s | refused | missed | acknowledgement p99, s | mean, s | lost |")
    end_s = options.calm + options.down + options.after
    for start, end in *((s, s + PERIOD_S) for s in range(0, end_s, PERIOD_S)), (0, end_s):
        ran = summarize(rows, start, end)
        print(
            f"| {start} | {ran.busy / ran.offered:.1%} | {ran.miss_rate:.1%} "
            f"| {ran.acknowledgement_s.p99 if ran.acknowledged else 0:.2f} "
            f"| {ran.job_s.mean if ran.completed else 0:.1f} | {ran.lost + ran.broken} |"
        )


if __name__ == "__main__":
    main()
