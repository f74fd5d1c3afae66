"""How few jobs of the `agents` rows could be wrong, with one attempt at each step and none late.

    python benchmarks/routing/agents_bounds.py [tuning|held-out] [--each]

- `strongest` runs every job on the strongest model, which no pool here has room for.
- `all-knowing` is told each job's size and its true chance on each model. It gives whole jobs to
  models, and may keep every server exactly full. That is a linear program, solved by its dual.
- `sizes only` is the same, but is told only the mean chances of jobs of that kind and about that
  size. So it knows all that a router could learn without a signal of each job's difficulty.

Second attempts can beat all three, where a job is not streamed and its scores are good.
"""

import sys

import numpy as np

from keelhaul.sim.world.truth import Pairing
from keelhaul_bench.agents.schedule import schedule
from keelhaul_bench.agents.traffic import server_seconds
from keelhaul_bench.routing.rows import AGENT_ROWS, SIZES, Source

ROUNDS, SIZE_CLASSES = 3000, 6


def chance_of_right(world, work, models):
    """With these models for its steps. Every world here gives a job one life."""
    sound = 1.0
    for index, (step, model) in enumerate(zip(work.steps, models, strict=True)):
        right = Pairing(world, work.truth, index, step.kind, model).chance
        sound += (1 - sound) * right * step.kind.repair - sound * (1 - right) * step.kind.harm
    return sound


def most_right(chances, costs, room):
    """The most that the mean chance can be. Any prices give a bound, and the best is exact."""
    costs, rows = costs / room, np.arange(len(costs))
    prices, least = np.zeros(len(room)), np.inf
    for number in range(ROUNDS):
        gains = chances - costs * prices
        picks = gains.argmax(axis=1)
        is_run = gains[rows, picks] > 0
        least = min(least, gains[rows, picks][is_run].mean() * is_run.mean() + prices.sum())
        used = np.bincount(picks, costs[rows, picks] * is_run, len(room)) / len(rows)
        prices = np.maximum(prices + 0.05 * (used - 1) / (1 + number) ** 0.5, 0)
    return least


def bounds(trial):
    world, plan = trial.world, schedule(trial.world, trial.kinds, trial.seed, trial.length)
    works, models = [each.work for each in plan.arrivals], range(len(world.fleets))
    chances = np.array(
        [[chance_of_right(world.base, w, [m] * len(w.steps)) for m in models] for w in works]
    )
    costs = np.array([[server_seconds(work, fleet) for fleet in world.fleets] for work in works])
    usual, sorts = chances.copy(), np.array([f"{w.kind} {w.is_conversation}" for w in works])
    for sort in set(sorts):
        alike = np.flatnonzero(sorts == sort)
        for part in np.array_split(alike[costs[alike, -1].argsort()], SIZE_CLASSES):
            usual[part] = chances[part].mean(axis=0)
    # A job that names an adapter can run only on the weakest model.
    is_barred = np.outer([work.adapter is not None for work in works], models) > 0
    room = np.array([fleet.servers for fleet in world.fleets]) * plan.arrivals[-1].at_s / len(works)
    return 1 - np.array(
        [
            np.where(is_barred[:, -1], chances[:, 0], chances[:, -1]).mean(),
            most_right(np.where(is_barred, -1, chances), costs, room),
            most_right(np.where(is_barred, -1, usual), costs, room),
        ]
    )


def show(name, figures):
    print("{}: strongest {:.1%}, all-knowing {:.1%}, sizes only {:.1%}".format(name, *figures))


if __name__ == "__main__":
    source = Source(*[each for each in sys.argv[1:] if each != "--each"])
    for row in AGENT_ROWS.values():
        found = [bounds(row.trial(source, n, SIZES["small"])) for n in range(row.worlds)]
        for number, figures in enumerate(found) if "--each" in sys.argv else ():
            show(f"  {number}", figures)
        show(row.name, np.mean(found, axis=0))
