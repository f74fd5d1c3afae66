"""Finds a world's capacity and each rival's best settings, on a seed that no report uses."""

from collections.abc import Iterator, Mapping, Sequence
from random import Random

from keelhaul_bench.routing.cases import CASES, Case
from keelhaul_bench.routing.rivals import RIVALS
from keelhaul_bench.routing.rivals.base import Knob, Settings
from keelhaul_bench.routing.runner import Runner
from keelhaul_bench.routing.stored import USUAL_CASE, Stored
from keelhaul_bench.routing.trial import BOUND, TUNABLE, Place, Trial, ground_of, throughputs

TUNING_SEED = 0
ON_TIME_AT_CAPACITY = 0.95
_TRIES_PER_ROUND = 4
# A rival's search goes on while it is this close to the best rival. Early on it has more leeway.
_CONTENDING, _LEEWAY = 0.025, 0.16


def calibrate(runner: Runner, place: Place) -> float:
    """The highest rate, to about 2%, at which some fixed split finishes 95% of jobs on time."""
    rates = throughputs(place)
    case = Case("calibration", "", load=1.0, cold=True, lead_in_s=90)
    caches = _has_caches(place)

    def holds(share: float, middle: float, top: float) -> bool:
        rate = share * sum(rates)
        if rate - share * (middle * sum(rates[1:-1]) + top * rates[-1]) > rates[0]:
            return False
        settings = {"fill_middle": share * middle, "fill_top": share * top, "patience": 1e6}
        settings["whole_jobs"] = caches
        trial = Trial(place, case, "fixed-split", TUNING_SEED, rate, settings=settings)
        summary = runner.run(trial)
        return 1 - summary.late - summary.refused - summary.failed >= ON_TIME_AT_CAPACITY

    splits = ((1, 1), (1, 0.6), (0.9, 0.9), (0.75, 0.4), (0.4, 0))
    low, high = 0.3 if caches else 0.4, 1.0
    for _ in range(5):
        share = (low + high) / 2
        if any(holds(share, *split) for split in splits):
            low = share
        else:
            high = share
    return round(low * sum(rates), -2)


class Search:
    """Climbs from the best settings so far, turning a few knobs at a time."""

    def __init__(self, knobs: Mapping[str, Knob], starts: Sequence[Settings], rng: Random) -> None:
        self._knobs, self._rng = knobs, rng
        self._queued = [*starts]
        self._tried: list[Settings] = []
        self.best, self.least = starts[0], 1.0

    def propose(self, count: int) -> list[Settings]:
        """Settings not tried before. Fewer than `count` when they are running out."""
        first = len(self._tried)
        for _ in range(50 * count):
            settings = self._queued.pop(0) if self._queued else self._neighbour()
            if settings not in self._tried:
                self._tried.append(settings)
            if len(self._tried) - first == count:
                break
        return self._tried[first:]

    def learn(self, tries: Sequence[Settings], misses: Sequence[float]) -> None:
        gains = [pair for pair in zip(misses, tries, strict=True) if pair[0] < self.least]
        gains.sort(key=lambda pair: -pair[0])
        if gains:
            # Changes that each helped may help more together.
            changes = {k: v for _, s in gains for k, v in s.items() if v != self.best[k]}
            self._queued.insert(0, self.best | changes)
            self.least, self.best = gains[-1]

    def _neighbour(self) -> Settings:
        settings, rng = dict(self.best), self._rng
        for name, knob in rng.choices([*self._knobs.items()], k=rng.choice((1, 2, 2, 3))):
            at = min(range(len(knob.values)), key=lambda n: abs(knob.values[n] - settings[name]))
            at += rng.choice((-1, 1)) * rng.choice((1, 1, 1, 2, 2, 4))
            settings[name] = knob.values[min(len(knob.values) - 1, max(0, at))]
        return settings


def tune(
    runner: Runner, place: Place, stored: Stored, case: str, router: str, rounds: int
) -> Iterator[None]:
    """Improve `stored` in place, starting from what it holds. Yields after each round."""

    def miss(settings: Settings) -> float:
        trial = Trial(place, CASES[case], router, TUNING_SEED, stored.capacity, settings=settings)
        return runner.run(trial).miss

    is_new = router not in stored.settings.get(case, {})
    rng = Random(f"{case} {stored.settings_for(case, router)}")
    start = {name: knob.start for name, knob in TUNABLE[router].knobs.items()}
    start |= stored.settings_for(case, router)
    others = [found[router] for name, found in [*stored.settings.items()] if router in found]
    borrowed = [stored.settings_for(USUAL_CASE, router), *rng.sample(others, min(3, len(others)))]
    leaps = [*borrowed, *TUNABLE[router].openings] if is_new else borrowed
    search = Search(
        _knobs_that_matter(place, CASES[case], router), [start | s for s in ({}, *leaps)], rng
    )
    for done in range(1, rounds + 1):
        tries = search.propose(_TRIES_PER_ROUND)
        search.learn(tries, runner.map(miss, tries))
        stored.settings.setdefault(case, {})[router] = search.best
        stored.misses.setdefault(case, {})[router] = {TUNING_SEED: search.least}
        yield
        if router not in (BOUND, *leaders(stored, case, _CONTENDING + _LEEWAY / done**2)):
            return


def leaders(stored: Stored, case: str, within: float = _CONTENDING) -> list[str]:
    """The rivals that missed least while the case was tuned, or all if it never was."""
    kept = stored.misses.get(case if case in stored.settings else USUAL_CASE, {})
    misses = {n: kept[n][TUNING_SEED] for n in RIVALS if TUNING_SEED in kept.get(n, ())}
    return [n for n in misses if misses[n] <= min(misses.values()) + within] or [*RIVALS]


def _has_caches(place: Place) -> bool:
    return any(model.cache_tokens for model in ground_of(place).world.models)


def _knobs_that_matter(place: Place, case: Case, router: str) -> dict[str, Knob]:
    world, idle = ground_of(place).world, set[str]()
    if len(world.models) < 3:
        idle |= {"fill_middle", "to_strongest"}
    if not _has_caches(place):
        idle |= {"cache_weight", "stay_above_s"}
    if (world.score_separation if case.score_auc == "own" else case.score_auc) is None:
        idle |= {"escalated", "to_strongest", "keep_last", "mending", "retry_zeal"}
    return {name: knob for name, knob in TUNABLE[router].knobs.items() if name not in idle}
