"""Runs cases of the benchmark on real processes, to see whether it ranks routers as they do.

    python benchmarks/routing/real_clusters.py scored:0 overload:0 no-scores:5 \
        --release 0.3.0=OLD/bin/keelhaul --release 0.5.0=LAST/bin/keelhaul

A case is a row and a world whose number is a multiple of 5, since simulated servers have only
those mechanics. It gets the row's pool and its load, with no other trouble. Each turn runs every
router, one after another, on fresh nodes and on the virtual clock. Turns start with different
routers and have different jobs. `--size full` has 12 nodes and 600 servers, and wants 12 cores.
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


def trial_of(name, options):
    row, number = name.split(":")
    trial = ROWS[row].trial(Source(), int(number), SIZES[options.size])
    load = trial.case.load + sum(surge.extra_load for surge in trial.case.surges)
    case = Case(
        measured_s=options.seconds,
        lead_out_s=options.lead_out,
        load=load,
        has_scores=trial.case.has_scores,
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
        staged(Path(folder), spec, trial.pool.cells, command=command) as stage,
    ):
        plan = stage.plan(
            jobs_per_s=case.load * trial.pool.capacity,
            duration_s=case.measured_s + case.lead_out_s,
            drain_s=case.lead_out_s,
            seed=trial.seed,
        )
        with LoadRun(plan) as run:
            if not run.report().kept_promises:
                raise SystemExit(f"A job was lost or broken: {run.report().examples}")
            return summarize(run.rows(), 0, case.measured_s)


def virtual(trial, router):
    """The miss rate of a run that stops waiting when the real one does."""
    engine = trial.set_up(router)
    engine.run(until=trial.case.measured_s + 2 * trial.case.lead_out_s)
    return miss_rate([*filter(engine.is_measured, engine.arrivals.values())])


def shown(misses):
    return f"{fmean(misses):.1%} | {', '.join(f'{each:.1%}' for each in misses)}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+")
    parser.add_argument("--release", action="append", default=[], metavar="NAME=COMMAND")
    parser.add_argument("--seconds", type=int, default=120)
    parser.add_argument(
        "--lead-out", type=int, default=40, help="seconds of further jobs, and then of waiting"
    )
    parser.add_argument("--size", choices=SIZES, default="small")
    parser.add_argument("--turns", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1, help="of the first turn")
    parser.add_argument("--without-self", action="store_true")
    parser.add_argument("--real-only", action="store_true")
    parser.add_argument("--at-once", type=int, default=1, help="turns, of about a core each")
    options = parser.parse_args()
    releases = (each.split("=", 1) for each in options.release)
    commands = {name: shlex.split(command) for name, command in releases}
    commands |= {} if options.without_self else {OURS: None}
    routers = [*commands]
    print(
        "| case | router | missed, real | each turn | virtual | each turn | mean time | lag, p99 |"
    )
    for name in options.cases:
        trial = trial_of(name, options)
        turns = [replace(trial, seed=options.seed + turn) for turn in range(options.turns)]

        def run_turn(turn):
            first = turn.seed % len(routers)
            return {each: real(turn, commands[each]) for each in routers[first:] + routers[:first]}

        with ThreadPoolExecutor(options.at_once) as threads:
            found = list(threads.map(run_turn, turns))
        for router in routers:
            cells = [
                shown([runs[router].miss_rate for runs in found]),
                " | " if options.real_only else shown([virtual(turn, router) for turn in turns]),
            ]
            lag_s = max(runs[router].lag_s.p99 for runs in found)
            cells += f"{fmean(runs[router].job_s.mean for runs in found):.1f} s", f"{lag_s:.2f} s"
            print(f"| {name} | {router} | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
