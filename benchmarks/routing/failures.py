"""Herding, leaked reservations and tail underprediction: the naive design beside keelhaul.

uv run python benchmarks/routing/failures.py FOLDER [herding] [leaks] [tails]
"""

import random
import sys
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from matplotlib.figure import Figure
from naive import Board, Design, Replica

from keelhaul.routing.interface import Fault
from keelhaul.sim.world import QUILLMARK
from keelhaul_bench.routing.cases import Case
from keelhaul_bench.routing.ground import Ground
from keelhaul_bench.routing.summary import miss_rate, run_and_summarise
from keelhaul_bench.routing.trial import OURS, Pool, Trial

SEED = 1
CRASHED_SHARE = 0.02


@dataclass(frozen=True)
class Experiment:
    case: Case
    cells: int
    # By label. None is keelhaul.
    designs: dict
    gauge: str
    crashes: bool = False


def busiest_server(engine, board):
    return max((len(s.running) + len(s.waiting)) / s.model.slots for s in engine.servers.values())


def reserved_over_live(engine, board):
    """Tokens reserved for each live request."""
    live = sum(len(s.running) + len(s.waiting) for s in engine.servers.values())
    if board:
        return sum(board.reserved.values()) / max(live, 1)
    loads = (load for router in engine.routers for load in router.server_loads(engine.now))
    return sum(load.reserved_tokens for load in loads) / max(live, 1)


def large_backlog(engine, board):
    steps = sum(len(s.running) + len(s.waiting) for s in engine.models[-1])
    if not board:
        steps += sum(router.model_loads(engine.now)[-1].waiting for router in engine.routers)
    return steps / sum(server.model.slots for server in engine.models[-1])


GAUGES = {
    "requests for each slot of the busiest server": busiest_server,
    "tokens reserved for each live request": reserved_over_live,
    "steps running or waiting for each large slot": large_backlog,
}
BUSIEST, RESERVED, BACKLOG = GAUGES

EXPERIMENTS = {
    "herding": Experiment(
        Case(lead_in_s=40, measured_s=60, lead_out_s=20),
        12,
        {
            "shared views, 200 ms old": Design(view_age_s=0.2),
            "the same with two choices": Design(view_age_s=0.2, two_choices=True),
            "shared views, 2 ms old": Design(view_age_s=0.002),
            "keelhaul": None,
        },
        BUSIEST,
    ),
    "leaks": Experiment(
        Case(measured_s=600, lead_out_s=30),
        1,
        {"counted, leaking": Design(leaks=True), "counted, no leak": Design(), "keelhaul": None},
        RESERVED,
        crashes=True,
    ),
    "tails": Experiment(
        Case(lead_in_s=40, lead_out_s=30, load=0.45, stretch=2),
        1,
        {"medians": Design(predicts_median=True), "means": Design(), "keelhaul": None},
        BACKLOG,
    ),
}


def measure(name, label):
    experiment = EXPERIMENTS[name]
    design, case, cells = experiment.designs[label], experiment.case, experiment.cells
    engine = Trial(Pool(Ground(QUILLMARK), cells / 12, cells), case, SEED).set_up(OURS)
    board = design and Board(design, engine.ground.world)
    if board:
        engine.assign([Replica(board, index) for index in range(cells)], shared=True)
    samples, rng, ticks, owed = {}, random.Random(SEED), 0, 0.0

    def watch():
        nonlocal ticks, owed
        ticks += 1
        at_s = engine.now - case.lead_in_s
        if ticks % 5 == 0 and 0 <= at_s <= case.measured_s:
            samples[at_s] = GAUGES[experiment.gauge](engine, board)
        while experiment.crashes and owed < CRASHED_SHARE * engine.attempts:
            owed += 1
            if running := [r for server in engine.servers.values() for r in server.running]:
                engine.fail(rng.choice(running), Fault.BROKEN)

    engine.watch = watch
    summary, period = run_and_summarise(engine), case.measured_s / 12
    misses = {
        (n + 0.5) * period: 100
        * miss_rate([a for a in engine.arrivals.values() if a.at_s // period == n])
        for n in range(12)
    }
    return summary, samples, misses


def draw(name, results, folder):
    experiment = EXPERIMENTS[name]
    figure = Figure(figsize=(10, 3.8), layout="constrained")
    left, right = figure.subplots(1, 2)
    for label, (summary, samples, misses) in results.items():
        style = {"color": "black"} if label == "keelhaul" else {}
        left.plot([*samples], [*samples.values()], label=label, linewidth=1.2, **style)
        right.plot([*misses], [*misses.values()], marker=".", **style)
        print(
            f"| {name} | {label} | {summary.miss:.1%} | {summary.wrong:.1%} | {summary.late:.1%} "
            f"| {summary.refused + summary.failed:.1%} | {summary.mean_s:.1f} "
            f"| {summary.p99_s:.1f} "
            f"| {max(samples.values()):.1f} | {summary.most_past_slots} |"
        )
    left.set(title=experiment.gauge, xlabel="s", yscale="linear" if name == "tails" else "log")
    right.set(title="jobs missed, %", xlabel="arrival, s", ylim=(0, None))
    figure.legend(loc="outside lower center", ncols=len(results))
    figure.savefig(folder / f"{name}.png", dpi=80)


def main():
    folder, names = Path(sys.argv[1]), sys.argv[2:] or [*EXPERIMENTS]
    folder.mkdir(parents=True, exist_ok=True)
    print(
        "| failure | design | miss | wrong | late | refused | mean s | p99 s | peak | past slots |"
    )
    with ProcessPoolExecutor(4) as pool:
        pending = {
            name: {label: pool.submit(measure, name, label) for label in EXPERIMENTS[name].designs}
            for name in names
        }
        for name, runs in pending.items():
            draw(name, {label: run.result() for label, run in runs.items()}, folder)


if __name__ == "__main__":
    main()
