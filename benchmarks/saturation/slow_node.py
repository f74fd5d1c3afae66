"""What is refused while one of three nodes is held to a third of its CPU, and the others have room.

    taskset -c 0-3 python benchmarks/saturation/slow_node.py --rate 60 OLD/.venv .venv

Each node has one of the first three cores, and the clients and servers have the rest. `loops`
shares the node's core with two busy loops. `spells` stops the node for two thirds of the time, at
random, as a host that steals time does. The named installations take turns.
"""

import itertools
import json
import os
import random
import signal
import subprocess
import tempfile
import time
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

import click
import psutil

from keelhaul.config.schema import Cluster
from keelhaul.sim.load.report import summarize
from keelhaul.sim.load.run import LoadRun
from keelhaul.sim.servers.spec import PoolSpec
from keelhaul.sim.stage import staged

SPEED = 8
WARM_S, SETTLING_S = 10, 10
MEAN_SPELL_S = 0.06


def confine(pid, core):
    first = psutil.Process(pid)
    for process in first, *first.children(recursive=True):
        for thread in process.threads():
            os.sched_setaffinity(thread.id, {core})


def changes_of_lead(cluster):
    lines = [(n, line) for n in cluster.names for line in cluster.log(n).read_text().splitlines()]
    records = [(name, json.loads(line)) for name, line in lines if "took over a shard" in line]
    return sorted((record["time"], name) for name, record in records)


def hold_with_loops(pid, core, until):
    with ExitStack() as stack:
        for _ in range(2):
            command = ["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"]
            loop = stack.enter_context(subprocess.Popen(command, start_new_session=True))
            stack.callback(loop.kill)
        time.sleep(until - time.monotonic())


def hold_with_spells(pid, core, until):
    rng = random.Random(1)
    while time.monotonic() < until:
        os.killpg(pid, signal.SIGSTOP)
        time.sleep(spell_s := rng.expovariate(1 / MEAN_SPELL_S))
        os.killpg(pid, signal.SIGCONT)
        time.sleep(spell_s / 2)


HOLDS = {"loops": hold_with_loops, "spells": hold_with_spells}


def measure(venv, hold, cores, *, rate, seconds, partitions):
    spec = PoolSpec.sized(round(rate / 2), speed=SPEED)
    settings = {"command": [venv.absolute() / "bin/keelhaul"]}
    settings["cluster"] = Cluster(workers=1, partitions=partitions)
    with (
        tempfile.TemporaryDirectory() as folder,
        staged(Path(folder), spec, 3, **settings) as stage,
    ):
        cluster, ends_s = stage.cluster, WARM_S + SETTLING_S + seconds
        core_of = dict(zip(cluster.names, cores, strict=True))
        for name, core in core_of.items():
            confine(cluster.children[name].pid, core)
        with LoadRun(stage.plan(jobs_per_s=rate, duration_s=ends_s, drain_s=3)) as run:
            run.wait_until(WARM_S)
            before, cpu_s = changes_of_lead(cluster), stage.nodes_cpu_s()
            slow, until = before[-1][1], time.monotonic() + SETTLING_S + seconds
            HOLDS[hold](cluster.children[slow].pid, core_of[slow], until)
            used = (stage.nodes_cpu_s() - cpu_s) / (SETTLING_S + seconds)
            run.report()
            edges = 0, WARM_S, WARM_S + SETTLING_S, ends_s
            spans = [summarize(run.rows(), *span) for span in itertools.pairwise(edges)]
            causes = Counter(run.notes().causes).most_common(3)
        refused = ", ".join(f"{s.offered - s.acknowledged} of {s.offered}" for s in spans)
        moves = Counter(name for _, name in changes_of_lead(cluster)[len(before) :])
        print(f"{venv} {hold}: refused before, in the first 10 s and after: {refused}")
        print(f"  {used:.2f} cores; after: {spans[-1].acknowledgement_s}")
        print(f"  {slow} was slow; shards taken over: {dict(moves)}; {causes}", flush=True)


@click.command(help=__doc__)
@click.argument("venvs", nargs=-1, required=True, type=click.Path(exists=True, path_type=Path))
@click.option("--hold", "holds", type=click.Choice(list(HOLDS)), multiple=True, default=list(HOLDS))
@click.option("--rate", default=60.0, help="Jobs a second.")
@click.option("--seconds", default=20.0, help="How long to count, from 10 s after the hold begins.")
@click.option("--partitions", default=1)
@click.option("--runs", default=3)
def main(venvs, holds, runs, **options):
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[3:])
    for hold, _, venv in itertools.product(holds, range(runs), venvs):
        measure(venv, hold, cores[:3], **options)


if __name__ == "__main__":
    main()
