"""Runs a grid of worlds, cases, routers and seeds, and holds the results."""

from collections.abc import Mapping, Sequence
from itertools import product
from operator import attrgetter
from pathlib import Path
from statistics import fmean

import msgspec

from keelhaul_bench.routing.rivals import RIVALS
from keelhaul_bench.routing.runner import Runner
from keelhaul_bench.routing.stored import Stored, save
from keelhaul_bench.routing.summary import Summary
from keelhaul_bench.routing.trial import TUNABLE, Place, Trial, ground_of
from keelhaul_bench.routing.tuning import TUNING_SEED, leaders

# Stands for the rivals that missed least while each case was tuned.
LEADERS = "leaders"


class Run(msgspec.Struct):
    world: str
    case: str
    router: str
    seed: int
    summary: Summary


class Report(msgspec.Struct):
    runs: list[Run]
    stored: dict[str, Stored]

    def include(self, earlier: "Report") -> None:
        """Add an earlier report's runs, but for those that were repeated."""
        key = attrgetter("world", "case", "router", "seed")
        repeated = set(map(key, self.runs))
        self.runs += [run for run in earlier.runs if key(run) not in repeated]
        self.stored = earlier.stored | self.stored

    def store(self, folder: Path) -> None:
        """Keep the rivals' and the bound's misses. Ours are always measured afresh."""
        for run in self.runs:
            if run.router in TUNABLE:
                misses = self.stored[run.world].misses.setdefault(run.case, {})
                misses.setdefault(run.router, {})[run.seed] = run.summary.miss
        for world, kept in self.stored.items():
            save(folder, world, kept)

    def worlds(self) -> list[str]:
        return list(dict.fromkeys(run.world for run in self.runs))

    def cases(self, world: str) -> list[str]:
        return list(dict.fromkeys(run.case for run in self.runs if run.world == world))

    def routers(self, world: str, case: str) -> dict[str, list[Summary]]:
        """Each router that was run, with a summary for each seed."""
        found: dict[str, list[Summary]] = {}
        for run in self.runs:
            if (run.world, run.case) == (world, case):
                found.setdefault(run.router, []).append(run.summary)
        return found

    def miss(self, world: str, case: str, router: str) -> float | None:
        """As just run, or else as stored for the same seeds, or else for whichever were stored."""
        if summaries := self.routers(world, case).get(router):
            return fmean(summary.miss for summary in summaries)
        stored = self.stored[world].misses.get(case, {}).get(router, {})
        kept = {seed: miss for seed, miss in stored.items() if seed != TUNING_SEED}
        same = [kept[run.seed] for run in self.runs if run.seed in kept]
        return fmean(same or kept.values()) if kept else None

    def best_rival(self, world: str, case: str) -> tuple[str, float] | None:
        fresh = [router for router in self.routers(world, case) if router in RIVALS]
        known = ((name, self.miss(world, case, name)) for name in fresh or RIVALS)
        return min(((n, m) for n, m in known if m is not None), key=lambda x: x[1], default=None)


def grid(
    stored: Mapping[Place, Stored], cases: Sequence[str], routers: Sequence[str]
) -> list[tuple[Place, str, str]]:
    """Every place, case and router once, with `LEADERS` spelled out."""
    found = (
        (place, case, name)
        for place, case, router in product(stored, cases, routers)
        for name in (leaders(stored[place], case) if router == LEADERS else [router])
    )
    return list(dict.fromkeys(found))


def measure(runner: Runner, trials: list[Trial], stored: Mapping[Place, Stored]) -> Report:
    runs = [
        Run(ground_of(trial.place).world.name, trial.case.name, trial.router, trial.seed, summary)
        for trial, summary in zip(trials, runner.run_all(trials), strict=True)
    ]
    return Report(runs, {ground_of(place).world.name: kept for place, kept in stored.items()})
