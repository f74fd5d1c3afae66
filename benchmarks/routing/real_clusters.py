"""Runs cases of the benchmark on real processes, to see whether it ranks routers as they do.

    python benchmarks/routing/real_clusters.py scored:0 overload:0 no-scores:5 \
        --release 0.3.0=OLD/bin/keelhaul --release 0.5.0=LAST/bin/keelhaul

A case is a row and a world whose number is a multiple of 5, since simulated servers have only
those mechanics. It gets the row's small pool and its load, with no other trouble. Each turn runs
every router, one after another, on one fresh node and on the virtual clock. Turns start with
different routers and have different jobs.
"""

import argparse
import shlex
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from statistics import fmean

from keelhaul.sim.load.report import summarize
from keelhaul.sim.load.run import LoadRun
from keelhaul.sim.servers.spec import PoolSpec
from keelhaul.sim.stage import staged
from keelhaul.sim.world import WORLDS
from keelhaul_bench.routing.cases import Case
from keelhaul_bench.routing.rows import ROWS, SIZES, Source
from keelhaul_bench.routing.summary import miss_rate
from keelhaul_bench.routing.trial import OURS, Trial

# Jobs go on arriving for this long after those that are measured, which then get as long again.
LEAD_OUT_S = 40


def trial_of(name, seconds):
    row, number = name.split(":")
    trial = ROWS[row].trial(Source(), int(number), SIZES["small"])
    load = trial.case.load + sum(surge.extra_load for surge in trial.case.surges)
    case = Case(
        measured_s=seconds, lead_out_s=LEAD_OUT_S, load=load, has_scores=trial.case.has_scores
    )
    return Trial(trial.pool, case)


def real(trial, command):
    world, case = trial.pool.ground.world, trial.case
    spec = PoolSpec.sized(
        world=world.name + "-unscored" * (not case.has_scores),
        counts=tuple(trial.pool.counts),
        speed=WORLDS[world.name].models[0].token_ms / world.models[0].token_ms,
        servers_per_process=50,
    )
    with (
        tempfile.TemporaryDirectory() as folder,
        staged(Path(folder), spec, 1, command=command) as stage,
    ):
        plan = stage.plan(
            jobs_per_s=case.load * trial.pool.capacity,
            duration_s=case.measured_s + LEAD_OUT_S,
            drain_s=LEAD_OUT_S,
            seed=trial.seed,
        )
        with LoadRun(plan) as run:
            if not run.report().kept_promises:
                raise SystemExit(f"A job was lost or broken: {run.report().examples}")
            return summarize(run.rows(), 0, case.measured_s)


def virtual(trial, router):
    """The miss rate of a run that stops waiting when the real one does."""
    engine = trial.set_up(router)
    engine.run(until=trial.case.measured_s + 2 * LEAD_OUT_S)
    return miss_rate([*filter(engine.is_measured, engine.arrivals.values())])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+")
    parser.add_argument("--release", action="append", default=[], metavar="NAME=COMMAND")
    parser.add_argument("--seconds", type=int, default=120)
    parser.add_argument("--turns", type=int, default=3)
    parser.add_argument("--at-once", type=int, default=1, help="turns, of about a core each")
    options = parser.parse_args()
    releases = (each.split("=", 1) for each in options.release)
    commands = {name: shlex.split(command) for name, command in releases} | {OURS: None}
    routers = [*commands]
    print("| case | router | missed, real | each turn | virtual | each turn | lag, p99 |")
    for name in options.cases:
        trial = trial_of(name, options.seconds)
        turns = [replace(trial, seed=seed) for seed in range(1, options.turns + 1)]

        def run_turn(turn):
            first = turn.seed % len(routers)
            return {each: real(turn, commands[each]) for each in routers[first:] + routers[:first]}

        with ThreadPoolExecutor(options.at_once) as threads:
            found = list(threads.map(run_turn, turns))
        for router in routers:
            misses = [runs[router].miss_rate for runs in found], [virtual(t, router) for t in turns]
            cells = [f"{fmean(m):.1%} | {', '.join(f'{x:.1%}' for x in m)}" for m in misses]
            lag_s = max(runs[router].lag_s.p99 for runs in found)
            print(f"| {name} | {router} | {' | '.join(cells)} | {lag_s:.2f} s |", flush=True)


if __name__ == "__main__":
    main()
