"""Runs a grid of worlds, cases, routers and seeds, and holds the results."""

from collections.abc import Callable, Mapping, Sequence
from itertools import product
from operator import attrgetter
from pathlib import Path
from statistics import fmean

import msgspec

from keelhaul.bench.routing.cases import CASES
from keelhaul.bench.routing.rivals import RIVALS
from keelhaul.bench.routing.runner import Runner
from keelhaul.bench.routing.stored import Stored, save
from keelhaul.bench.routing.summary import Summary
from keelhaul.bench.routing.trial import CELLS_AT_FULL_SCALE, TUNABLE, Place, Trial, ground_of
from keelhaul.bench.routing.tuning import PARENTS, TUNING_SEED, UNTUNED, settings_for

# Stands for the rivals that missed least while each case was tuned.
LEADERS = "leaders"
_LEADING_BY = 0.02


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

    def cases(self) -> list[tuple[str, str]]:
        return list(dict.fromkeys((run.world, run.case) for run in self.runs))

    def routers(self, world: str, case: str) -> list[str]:
        return list(
            dict.fromkeys(r.router for r in self.runs if (r.world, r.case) == (world, case))
        )

    def mean(self, world: str, case: str, router: str, of: Callable[[Summary], float]) -> float:
        key = world, case, router
        return fmean(of(r.summary) for r in self.runs if (r.world, r.case, r.router) == key)

    def miss(self, world: str, case: str, router: str) -> float | None:
        """As just run, or else as stored for the same seeds, or else for whichever were stored."""
        if router in self.routers(world, case):
            return self.mean(world, case, router, lambda summary: summary.miss)
        stored = self.stored[world].misses.get(case, {}).get(router, {})
        kept = {seed: miss for seed, miss in stored.items() if seed != TUNING_SEED}
        same = [kept[run.seed] for run in self.runs if run.seed in kept]
        return fmean(same or kept.values()) if kept else None

    def best_rival(self, world: str, case: str) -> tuple[str, float] | None:
        fresh = [router for router in self.routers(world, case) if router in RIVALS]
        known = ((name, self.miss(world, case, name)) for name in fresh or RIVALS)
        return min(((n, m) for n, m in known if m is not None), key=lambda x: x[1], default=None)


def plan(
    stored: Mapping[Place, Stored],
    cases: Sequence[str],
    routers: Sequence[str],
    seeds: Sequence[int],
    *,
    cells: int,
    scale: float | None,
) -> list[Trial]:
    trials = []
    for (place, kept), case in product(stored.items(), cases):
        named = [name for r in routers for name in (_leaders(kept, case) if r == LEADERS else [r])]
        for router, seed in product(dict.fromkeys(named), seeds):
            share = scale or cells / CELLS_AT_FULL_SCALE
            settings = settings_for(kept, case, router)
            trials.append(
                Trial(place, CASES[case], router, seed, kept.capacity, cells, share, settings)
            )
    return trials


def measure(runner: Runner, trials: list[Trial], stored: Mapping[Place, Stored]) -> Report:
    runs = [
        Run(ground_of(trial.place).world.name, trial.case.name, trial.router, trial.seed, summary)
        for trial, summary in zip(trials, runner.run_all(trials), strict=True)
    ]
    return Report(runs, {ground_of(place).world.name: kept for place, kept in stored.items()})


def _leaders(stored: Stored, case: str) -> list[str]:
    kept = stored.misses.get(PARENTS[case] if case in UNTUNED else case, {})
    misses = {n: kept[n][TUNING_SEED] for n in RIVALS if TUNING_SEED in kept.get(n, ())}
    ranked = sorted(misses, key=misses.__getitem__)
    return [n for n in ranked[:3] if misses[n] <= misses[ranked[0]] + _LEADING_BY] or [*RIVALS]
