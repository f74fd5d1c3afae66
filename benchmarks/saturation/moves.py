"""Counts the shards that move, by cause, in a cluster that is short of CPU but has no fault.

python benchmarks/saturation/moves.py --cores 2,3 --rate 200 --hogs 12

Each node is confined to one of the cores. Every 10 s, the busy loops move to another of them.
"""

import argparse
import json
import os
import subprocess
import tempfile
import threading
from collections import Counter
from contextlib import ExitStack
from itertools import cycle
from pathlib import Path

from keelhaul.local.cluster import LocalCluster
from keelhaul.local.layout import lay_out, write_config
from keelhaul.sim.load.plan import LoadPlan
from keelhaul.sim.load.run import run_load
from keelhaul.sim.servers.pool import LocalPool
from keelhaul.sim.servers.spec import PoolSpec

SPEED = 4


def confine(pid, core):
    for thread in Path(f"/proc/{pid}/task").iterdir():
        os.sched_setaffinity(int(thread.name), {core})


def hog(cores, count, stop):
    for core in cycle(cores):
        if stop.wait(2):
            return
        command = ["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"]
        # Sessions of their own, as the nodes have, or the kernel may count them all as one.
        loops = [subprocess.Popen(command, start_new_session=True) for _ in range(count)]
        stop.wait(8)
        for loop in loops:
            loop.kill()
            loop.wait()


def take_overs(cluster):
    lines = [line for name in cluster.names for line in cluster.log(name).read_text().splitlines()]
    return Counter(
        (record["message"], record["cause"])
        for record in (json.loads(line) for line in lines if '"shard":' in line)
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cores", required=True, type=lambda text: [*map(int, text.split(","))])
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--rate", type=float, default=200, help="jobs a second")
    parser.add_argument("--hogs", type=int, default=0)
    parser.add_argument("--seconds", type=float, default=60)
    options = parser.parse_args()
    os.sched_setaffinity(0, os.sched_getaffinity(0) - set(options.cores))
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        spec = PoolSpec.sized(servers=150, speed=SPEED, servers_per_process=75)
        pool = stack.enter_context(LocalPool(spec))
        write_config(folder / "keelhaul.toml", lay_out(options.nodes, pool.spec.models()))
        cluster = stack.enter_context(LocalCluster(folder / "keelhaul.toml", folder))
        cluster.start()
        cluster.wait_ready()
        stop = threading.Event()
        stop.wait(4)
        for name, core in zip(cluster.names, cycle(options.cores), strict=False):
            confine(cluster.children[name].pid, core)
        before = take_overs(cluster)
        hogs = threading.Thread(target=hog, args=(options.cores, options.hogs, stop))
        hogs.start()
        stack.callback(hogs.join)
        stack.callback(stop.set)
        report = run_load(
            LoadPlan(
                urls=cluster.urls,
                jobs_per_s=options.rate,
                duration_s=options.seconds,
                speed=SPEED,
                drain_s=5,
            )
        )
        total = report.total
        print(f"{total.completed} of {total.offered} jobs completed; {total.acknowledgement_s}")
        for (message, cause), count in sorted((take_overs(cluster) - before).items()):
            print(f"{count:4} {message}: {cause}")


if __name__ == "__main__":
    main()
