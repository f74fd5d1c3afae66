"""What the `agents` rows would miss if the strongest model ran every step once, with no waiting.

    python benchmarks/routing/agents_on_the_strongest.py [tuning|held-out]

No pool could do that, since the load needs the weaker models' servers too. Only a router that has
scores, and room for second attempts, could miss less.
"""

import sys
from statistics import fmean

from keelhaul.sim.world.asks import LONGEST_OUTPUT_TOKENS
from keelhaul_bench.agents.schedule import schedule
from keelhaul_bench.routing.rows import AGENT_ROWS, SIZES, Source


def is_wrong(world, work):
    lives, strongest = world.lives, len(world.models) - 1
    for step in range(len(work.steps)):
        ask = work.ask(step)
        lives = ask.attempt(world, work.truth, strongest, lives, 0, LONGEST_OUTPUT_TOKENS).lives
    return not lives


def wrong_share(trial):
    arrivals = schedule(trial.world, trial.kinds, trial.seed, trial.length).arrivals
    return fmean(is_wrong(trial.world.base, each.work) for each in arrivals if each.is_measured)


if __name__ == "__main__":
    for row in AGENT_ROWS.values():
        trials = [row.trial(Source(*sys.argv[1:]), n, SIZES["small"]) for n in range(row.worlds)]
        print(f"{row.name}: {fmean(map(wrong_share, trials)):.1%}")
