"""Checks `keelhaul plan` on real processes, and what it costs the cluster.

    python benchmarks/planning/real_cluster.py --servers 6,3,1 --rate 20 --to 3,3,1 --load 1.5

One cluster takes the traffic, and is asked for a plan while that goes on. A fresh one with the
changed pool then takes other jobs. Simulated time runs `--speed` times as fast.
"""

import argparse
import json
import subprocess
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path

from keelhaul.config.schema import Cluster
from keelhaul.local.processes import KEELHAUL
from keelhaul.sim.load.report import summarize
from keelhaul.sim.load.run import LoadRun
from keelhaul.sim.servers.spec import PoolSpec
from keelhaul.sim.stage import staged

LEAD_S = 20


@contextmanager
def loaded(options, counts, load, seed):
    spec = PoolSpec.sized(
        world=options.world, counts=counts, speed=options.speed, servers_per_process=200
    )
    cluster = Cluster(workers=options.partitions, partitions=options.partitions)
    with (
        tempfile.TemporaryDirectory() as folder,
        staged(Path(folder), spec, options.nodes, cluster=cluster) as stage,
    ):
        shares = {name: getattr(options, name) for name in ("labelled", "graphs", "sessions")}
        offers = stage.plan(
            jobs_per_s=load * options.rate,
            duration_s=options.seconds + LEAD_S,
            drain_s=LEAD_S,
            seed=seed,
            **shares,
        )
        with LoadRun(offers) as run:
            yield stage, run


def shown(run, from_s, to_s):
    found = summarize(run.rows(), from_s, to_s)
    return f"{found.miss_rate:.1%} missed and {found.busy / found.offered:.1%} refused"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name in "--servers", "--to":
        parser.add_argument(name, type=lambda text: tuple(map(int, text.split(","))))
    defaults = {"world": "quillmark", "rate": 20.0, "load": 1.0, "speed": 4.0, "seconds": 120}
    defaults |= {"labelled": 1.0, "graphs": 0.0, "sessions": 0.0, "nodes": 1, "partitions": 1}
    for name, value in defaults.items():
        parser.add_argument(f"--{name}", type=type(value), default=value)
    options = parser.parse_args()
    seconds = options.seconds
    with loaded(options, options.servers, 1.0, 1) as (stage, run):
        next(elapsed_s for elapsed_s in run.ticks(1.0) if elapsed_s >= seconds)
        models = stage.pool.spec.models()
        servers = [f"{m.name}={n}" for m, n in zip(models, options.to or (), strict=False)]
        words = "--url", stage.cluster.urls[-1], "--load", str(options.load), "--json"
        began = time.monotonic()
        plan = subprocess.check_output([*KEELHAUL, "plan", *words, "--servers", ",".join(servers)])
        print(f"The plan took {time.monotonic() - began:.0f} s: {json.loads(plan)}")
        run.report()
        print(f"Now: {shown(run, 0, seconds)}")
        for name, at_s in ("before", seconds - 12), ("during", seconds + 1):
            acks = summarize(run.rows(), at_s, at_s + 10).acknowledgement_s
            print(
                f"Acknowledgements {name} it: {1000 * acks.p50:.0f} ms, p99 {1000 * acks.p99:.0f}"
            )
    if options.to:
        with loaded(options, options.to, options.load, 2) as (_, run):
            run.report()
            print(f"Then: {shown(run, LEAD_S, seconds)}")


if __name__ == "__main__":
    main()
