"""What a job costs the leader and each follower of its partition, when it runs elsewhere.

    python benchmarks/partition_cost/run.py --nodes 12 --rate 1000 OLD/.venv .venv

The nodes are real, with one worker each. The runners are stand-ins (`stand_in.py`), so that one
machine can fill a leader. The named installations take turns. Leave `--folder` on a real disk.
"""

import argparse
import itertools
import json
import statistics
import subprocess
import tempfile
import time
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import psutil

from keelhaul.config.schema import Cluster, Model
from keelhaul.local.cluster import LocalCluster
from keelhaul.local.layout import lay_out, write_config
from keelhaul.local.ports import free_ports

HEADING = (
    "nodes   input offered  jobs/s | µs a job: leader follower | busy | KB written |"
    " ack ms: p50   p99   max | installation"
)


def ask(stand_ins):
    """The leader, and the acknowledgements' times and the totals since the last call."""
    for each in stand_ins:
        print(file=each.stdin, flush=True)
    told = [json.loads(each.stdout.readline()) for each in stand_ins]
    totals = sum((Counter(each["totals"]) for each in told), Counter())
    return told[0]["leader"], [ack for each in told for ack in each["acks"]], totals


def usage(cluster):
    """By node: its processes' CPU seconds, and the bytes that they have written to disk."""
    found = {}
    for name, child in cluster.children.items():
        processes = [(first := psutil.Process(child.pid)), *first.children(recursive=True)]
        spent = [(sum(each.cpu_times()[:4]), each.io_counters().write_bytes) for each in processes]
        found[name] = np.sum(spent, axis=0)
    return found


def start(stack, venv, nodes, plan, options):
    folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.folder)))
    # Nothing listens there, so the nodes reach no server and run no job.
    servers = tuple(f"http://127.0.0.1:{port}/v1" for port in free_ports(16))
    config = lay_out(
        nodes, [Model(name="m", servers=servers, slots=2000)], cluster=Cluster(workers=1)
    )
    file = write_config(folder / "keelhaul.toml", config)
    cluster = stack.enter_context(LocalCluster(file, folder, command=[venv / "bin/keelhaul"]))
    cluster.start()
    cluster.wait_ready()
    # Each installation has the stand-in that speaks its peer protocol.
    stand_in = venv.parent / "benchmarks/partition_cost/stand_in.py"
    command = [venv / "bin/python", stand_in, file, json.dumps(plan)]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    return cluster, [
        stack.enter_context(subprocess.Popen(command, **pipes)) for _ in range(options.processes)
    ]


def measure(venv, nodes, size, rate, options):
    plan = {name: getattr(options, name) for name in ("steps", "step_s", "reads")}
    share = {"rate": rate / options.processes, "runners": options.runners // options.processes}
    with ExitStack() as stack:
        cluster, stand_ins = start(
            stack, venv.absolute(), nodes, plan | share | {"input": size}, options
        )
        while not all(ask([each])[2]["accepted"] for each in stand_ins):
            time.sleep(0.5)
        time.sleep(options.warmup)
        ask(stand_ins)
        before, began_at = usage(cluster), time.monotonic()
        time.sleep(options.seconds)
        after, seconds = usage(cluster), time.monotonic() - began_at
        leader, acks, totals = ask(stand_ins)
    jobs = totals["accepted"]
    spent = {name: (after[name] - before[name]) / jobs for name in after}
    leader_s, written = spent.pop(leader)
    follower_s = statistics.fmean([cpu_s for cpu_s, _ in spent.values()] or [0])
    p50, p99, worst = 1e3 * np.percentile(acks, [50, 99, 100])
    faults = [
        f"{totals[k]} {k}" for k in ("refused", "failed", "wrong", "invitations") if totals[k]
    ]
    if totals["right"] < 0.9 * jobs * options.reads:
        faults.append(f"only {totals['right']} read")
    print(
        f"{nodes:5} {size:7} {totals['offered'] / seconds:7.0f} {jobs / seconds:7.0f} |"
        f" {leader_s * 1e6:16.0f} {follower_s * 1e6:8.0f} | {leader_s * jobs / seconds:4.0%} |"
        f" {written / 1e3:10.1f} | {p50:11.0f} {p99:5.0f} {worst:5.0f} |",
        ", ".join([str(venv), *faults]),
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    numbers = {"type": lambda text: list(map(int, text.split(","))), "metavar": "N,N"}
    parser.add_argument("venvs", nargs="+", type=Path)
    parser.add_argument("--nodes", default=[3, 12], **numbers)
    parser.add_argument("--input", default=[2000], help="characters", **numbers)
    parser.add_argument("--rate", default=[500], help="jobs offered a second", **numbers)
    parser.add_argument("--steps", type=int, default=5)
    parser.add_argument("--step-s", type=float, default=0.3)
    parser.add_argument("--reads", type=float, default=1.0, help="the share of jobs awaited")
    parser.add_argument("--runners", type=int, default=16)
    parser.add_argument("--processes", type=int, default=1, help="that stand in for the runners")
    parser.add_argument("--warmup", type=float, default=10.0)
    parser.add_argument("--seconds", type=float, default=20.0)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--folder", type=Path, default=Path())
    options = parser.parse_args()
    print(HEADING)
    cases = options.nodes, options.input, options.rate, range(options.runs), options.venvs
    for nodes, size, rate, _, venv in itertools.product(*cases):
        measure(venv, nodes, size, rate, options)


if __name__ == "__main__":
    main()
