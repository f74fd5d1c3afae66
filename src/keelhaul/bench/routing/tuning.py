"""Finds a world's capacity and each rival's best settings, on a seed that no report uses."""

from collections.abc import Callable, Mapping, Sequence

from keelhaul.bench.routing.cases import CASES, Case
from keelhaul.bench.routing.rivals.base import Knob, Settings
from keelhaul.bench.routing.runner import Runner
from keelhaul.bench.routing.stored import Stored
from keelhaul.bench.routing.trial import BOUND, TUNABLE, Place, Trial, ground_of, throughputs

TUNING_SEED = 0
ON_TIME_AT_CAPACITY = 0.95
# A smaller pool makes each try cheaper. A shorter run would reward settings that build a backlog.
_TUNING_SCALE = 1 / 20
_WORTH_A_MOVE = 0.001
# One step that is no worse than this does not end a walk.
_NOISE = 0.004
# Outside these cases, each rival is tried as tuned for the case before, and the best tuned on.
_ALWAYS_TUNED = ("steady-70", "overload")
_CONTENDERS = 2
_HOPELESS = 0.04
# The case whose settings each case starts from.
PARENTS = {
    "steady-70": "steady-70",
    "overload": "steady-70",
    "steady-85": "steady-70",
    "steady-50": "steady-70",
    "steady-95": "steady-85",
    "steady-30": "steady-50",
    "burst": "overload",
    "worse": "steady-70",
    "slow": "steady-70",
    "drift": "steady-85",
    "lost": "steady-95",
    "cold": "steady-70",
    "labelled": "steady-70",
    "drift-known": "steady-85",
}
UNTUNED = ("cold", "labelled", "drift-known")


def settings_for(stored: Stored, case: str, router: str) -> Settings:
    """The case's own, or else those of the nearest case that was tuned."""
    while router not in stored.settings.get(case, {}):
        if PARENTS[case] == case:
            return {}
        case = PARENTS[case]
    return stored.settings[case][router]


def calibrate(runner: Runner, place: Place) -> float:
    """The highest rate, to about 2%, at which some fixed split finishes 95% of jobs on time."""
    rates = throughputs(place)
    case = Case("calibration", "", load=1.0, cold=True, lead_in_s=90)

    def holds(share: float, middle: float, top: float) -> bool:
        rate = share * sum(rates)
        if rate - share * (middle * sum(rates[1:-1]) + top * rates[-1]) > rates[0]:
            return False
        settings = {"fill_middle": share * middle, "fill_top": share * top, "patience": 1e6}
        trial = Trial(place, case, "fixed-split", TUNING_SEED, rate, settings=settings)
        summary = runner.run(trial)
        return 1 - summary.late - summary.refused - summary.failed >= ON_TIME_AT_CAPACITY

    splits = ((1, 1), (1, 0.6), (0.9, 0.9), (0.75, 0.4), (0.4, 0))
    low, high = 0.4, 1.0
    for _ in range(5):
        share = (low + high) / 2
        if any(holds(share, *split) for split in splits):
            low = share
        else:
            high = share
    return round(low * sum(rates), -2)


def descend(
    knobs: Mapping[str, Knob], start: Settings, miss: Callable[[Settings], float], least: float
) -> tuple[Settings, float]:
    """Walk each knob along its values while misses fall. `least` is the miss at `start`."""
    best = start
    for name, knob in knobs.items():
        origin = min(range(len(knob.values)), key=lambda n: abs(knob.values[n] - best[name]))
        for direction in (knob.values[origin + 1 :], knob.values[:origin][::-1]):
            moved = excused = False
            for value in direction:
                found = miss(best | {name: value})
                if found < least - _WORTH_A_MOVE:
                    best, least, moved = best | {name: value}, found, True
                elif found > least + _NOISE or found == least or excused:
                    break
                else:
                    excused = True
            if moved:
                break
    return best, least


def tune(runner: Runner, place: Place, stored: Stored, case: str, routers: Sequence[str]) -> None:
    """Improve `stored` in place, starting from what it holds."""

    def miss(router: str, settings: Settings) -> float:
        trial = Trial(
            place, CASES[case], router, TUNING_SEED, stored.capacity, 1, _TUNING_SCALE, settings
        )
        return runner.run(trial).miss

    def begin(router: str) -> tuple[Settings, float]:
        start = {name: knob.start for name, knob in TUNABLE[router].knobs.items()}
        start |= settings_for(stored, case, router)
        openings = TUNABLE[router].openings if case == "steady-70" else ()
        tries = [start, *(start | opening for opening in openings)]
        misses = runner.map(lambda settings: miss(router, settings), tries)
        return tries[misses.index(min(misses))], min(misses)

    starts = dict(zip(routers, runner.map(begin, routers), strict=True))
    ranked = sorted(found for _, found in starts.values())[:_CONTENDERS]
    cutoff = min(ranked[-1], ranked[0] + _HOPELESS)

    def improve(router: str) -> tuple[Settings, float]:
        start, least = starts[router]
        if least > cutoff and case not in _ALWAYS_TUNED and router != BOUND:
            return start, least
        knobs = _knobs_that_matter(place, router, case)
        return descend(knobs, start, lambda settings: miss(router, settings), least)

    for router, (settings, least) in zip(routers, runner.map(improve, routers), strict=True):
        stored.settings.setdefault(case, {})[router] = settings
        stored.misses.setdefault(case, {})[router] = {TUNING_SEED: least}


def _knobs_that_matter(place: Place, router: str, case: str) -> dict[str, Knob]:
    knobs = dict(TUNABLE[router].knobs)
    if len(throughputs(place)) < 3:
        knobs.pop("fill_middle", None)
        knobs.pop("to_strongest", None)
    if ground_of(place).world.score_separation is None:
        for name in ("escalated", "to_strongest", "keep_last"):
            knobs.pop(name, None)
    if router == BOUND:
        return knobs
    patience = knobs.pop("patience")
    if case != "steady-70":
        # A rival's form is settled once; its amounts are tuned for each case.
        knobs = {name: knob for name, knob in knobs.items() if len(knob.values) > 4}
    calm = CASES[case].load <= 0.7 and case.startswith("steady")
    return knobs if calm else {"patience": patience, **knobs}
