"""Run many schedules, or replay one.

PYTHONPATH=tests python -m simulation run 3:1000 5:500 jobs:3:100
PYTHONPATH=tests python -m simulation replay 5 1234
PYTHONPATH=tests python -m simulation plant
"""

import os
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from itertools import repeat

import click

from simulation.planted import BUGS, hunt
from simulation.schedule import WORKLOADS, run_schedule

_CHUNK = 10
_FAILURES_SHOWN = 4


@click.group(help=__doc__)
def main():
    pass


@main.command()
@click.argument("size", type=click.IntRange(1))
@click.argument("seed", type=int)
@click.option("--workload", type=click.Choice(list(WORKLOADS)), default="records")
def replay(size, seed, workload):
    """Print one schedule's faults, elections and final state."""
    run_schedule(size, seed, workload, trace=print)


def _parse_batch(text):
    try:
        workload, size, count = (
            text.split(":") if text.count(":") == 2 else ("records", *text.split(":"))
        )
        if workload in WORKLOADS and int(size) > 0 and int(count) > 0:
            return workload, int(size), int(count)
    except ValueError:
        pass
    raise click.BadParameter(f"{text} is not SIZE:COUNT or WORKLOAD:SIZE:COUNT")


def _run_chunk(chunk):
    workload, size, seeds = chunk
    counters, failures, slowest = Counter(), [], (0.0, "")
    for seed in seeds:
        command = f"replay {size} {seed} --workload {workload}"
        try:
            cluster = run_schedule(size, seed, workload)
        except Exception as error:
            kind = getattr(error, "rule", repr(error)[:60])
            failures.append((kind, command))
        else:
            counters.update(cluster.counters)
            counters[f"passed: {workload} on {size} nodes"] += 1
            counters["simulated seconds"] += cluster.timeline.now
            slowest = max(slowest, (max(cluster.waits_s, default=0.0), command))
    return counters, failures, slowest


@main.command()
@click.argument("batches", nargs=-1, required=True, type=_parse_batch)
@click.option("--first-seed", default=0)
@click.option("--jobs", default=os.cpu_count(), help="Processes to run at once.")
def run(batches, first_seed, jobs):
    """Run COUNT schedules on SIZE nodes, for each [WORKLOAD:]SIZE:COUNT."""
    chunks = [
        (workload, size, range(first_seed, first_seed + count)[start : start + _CHUNK])
        for workload, size, count in batches
        for start in range(0, count, _CHUNK)
    ]
    total, failed, slowest, began = Counter(), Counter(), (0.0, ""), time.monotonic()
    with ProcessPoolExecutor(jobs) as pool:
        for counters, failures, wait in pool.map(_run_chunk, chunks):
            total.update(counters)
            slowest = max(slowest, wait)
            for kind, command in failures:
                failed[kind] += 1
                if failed[kind] <= _FAILURES_SHOWN:
                    print(f"FAILED {kind}: {command}", flush=True)
    for name, count in sorted(
        (total + Counter({f"FAILED {k}": n for k, n in failed.items()})).items()
    ):
        print(f"{count:14,.0f}  {name}")
    print("longest wait for progress: {:.2f} s, in {}".format(*slowest))
    print(f"took {time.monotonic() - began:.0f} s")
    print(f"{sum(count for *_, count in batches) - failed.total()} passed, {failed.total()} failed")
    sys.exit(bool(failed))


@main.command()
@click.argument("names", nargs=-1, type=click.Choice(list(BUGS)), metavar="[BUG]...")
@click.option("--seeds", default=10_000, help="Schedules to try on each bug before giving up.")
@click.option("--jobs", default=os.cpu_count(), help="Processes to run at once.")
def plant(names, seeds, jobs):
    """Plant each bug in turn, and run schedules until one fails."""
    names, missed = names or list(BUGS), 0
    with ProcessPoolExecutor(jobs) as pool:
        for name, found in zip(names, pool.map(hunt, names, repeat(seeds)), strict=True):
            missed += found is None
            outcome = "MISSED" if found is None else "seed {:5}: {}".format(*found)
            print(f"{name:42} {outcome}", flush=True)
    print(f"{len(names) - missed} passed, {missed} failed")
    sys.exit(bool(missed))


if __name__ == "__main__":
    main()
