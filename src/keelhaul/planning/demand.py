"""How many servers the traffic wants, for an autoscaler.

Busy slots cannot say, since the router fills the strong models at any load, and spends what is left
on second attempts. So demand is what one attempt at each step would take, on each model that the
step may use. That does not grow with the pool.
"""

import heapq
import math
from collections import Counter, defaultdict, deque
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from keelhaul.config.schema import Model
from keelhaul.jobs.result import Option
from keelhaul.routing.interface import ModelLoad, StepsLeft

# First attempts should fill this share of the slots. See journal/planning.md for the misses there.
TARGET = 0.55
# The present number is kept while the one that is needed is within these multiples of it.
_LOW, _HIGH = 0.75, 1.2
# No model is shrunk by more than the pool's idle slots, beyond this share, would allow. That holds
# it steady while long steps run.
_FULL = 0.9
WINDOW_S, _SNAPSHOT_S = 300.0, 5.0
# Offered steps count up to this multiple of those that end. A batch may have hours to run.
_MOST_GROWTH = 2.0
_BALANCING_ROUNDS = 60
# Clients choose the sets of models, so their number needs a bound.
_MOST_KEYS, _MOST_BACKLOGS = 1000, 16
_BETWEEN = "\0"


class _Snapshot(NamedTuple):
    at: float
    seconds: dict[str, float]
    steps_ended: Counter[str]
    steps_left: StepsLeft


class Demand:
    """What one process has counted."""

    def __init__(self) -> None:
        # Each key is the models that a step may use, and then the one whose seconds it sums.
        self._seconds: dict[str, float] = {}
        # By the models that they may use.
        self._steps_ended = Counter[str]()
        self._steps_left: StepsLeft = {}
        self._snapshots = deque[_Snapshot]()

    def count(self, options: Sequence[Option], widths: Sequence[float] = ()) -> None:
        """Call for each step of a normal job, as its output is chosen. See `Commit.widths`."""
        allowed, seconds = _BETWEEN.join([option.model for option in options]), self._seconds
        for index, option in enumerate(options):
            key = f"{allowed}{_BETWEEN}{option.model}"
            if key not in seconds and option is options[0] and len(seconds) >= _MOST_KEYS:
                return
            seconds[key] = seconds.get(key, 0.0) + option.predicted_s * (
                widths[index] if widths else 1
            )
        self._steps_ended[allowed] += 1

    def tick(self, now: float, *steps_left: StepsLeft) -> None:
        """Takes each router's steps."""
        left = {named: sum(e.get(named, 0) for e in steps_left) for s in steps_left for named in s}
        snapshots, self._steps_left = self._snapshots, left
        if not snapshots or now - snapshots[-1].at >= _SNAPSHOT_S:
            snapshots.append(_Snapshot(now, self._seconds.copy(), self._steps_ended.copy(), left))
        while len(snapshots) > 1 and now - snapshots[1].at >= WINDOW_S:
            snapshots.popleft()

    def slots(self, now: float) -> list[dict[str, float]]:
        """Those seconds a second: over the last minute, the last two, and so on up to its age.

        They are scaled from the steps that ended to those that came. Otherwise a backlog would
        count only as it drains, when the servers that it needed have already started.
        """
        means: list[dict[str, float]] = []
        seconds = self._seconds
        for then, before, ended, left in reversed(self._snapshots):
            if (age_s := now - then) >= 60 * (len(means) + 1):
                growth = _growth(self._steps_ended - ended, left, self._steps_left)
                scales = {k: growth.get(k.rpartition(_BETWEEN)[0], 0) / age_s for k in seconds}
                means.append({k: scales[k] * (s - before.get(k, 0)) for k, s in seconds.items()})
        return means


def _growth(ended: Mapping[str, int], before: StepsLeft, after: StepsLeft) -> dict[str, float]:
    """For each set of models: the steps that came, over those that ended."""
    growth = dict.fromkeys(ended, 1.0)
    sets = {allowed: frozenset(allowed.split(_BETWEEN)) for allowed in ended}
    changes = {named: after.get(named, 0) - before.get(named, 0) for named in {**before, **after}}
    for named in heapq.nlargest(_MOST_BACKLOGS, changes, key=lambda named: abs(changes[named])):
        # A step may have had fewer models than it named, so the widest sets that fit stand for it.
        fitting = [key for key, models in sets.items() if named is None or models.issubset(named)]
        width = max((len(sets[key]) for key in fitting), default=0)
        alike = [key for key in fitting if len(sets[key]) == width]
        steps = sum(ended[key] for key in alike)
        for key in alike:
            growth[key] += changes[named] / steps
    return {key: min(max(each, 0.0), _MOST_GROWTH) for key, each in growth.items()}


def servers_of(models: Sequence[Model]) -> dict[str, int]:
    return {m.name: len(set(m.servers) - set(m.draining)) for m in models if m.base is None}


def servers_wanted(
    models: Sequence[Model],
    demands: Sequence[Sequence[Mapping[str, float]]],
    loads: Sequence[ModelLoad],
) -> dict[str, int]:
    """`demands` has each process's `Demand.slots`."""
    wanted = {name: max(count, 1) for name, count in servers_of(models).items()}
    if not any(demands):
        return wanted
    windows = [defaultdict[str, float](float) for _ in max(demands, key=len)]
    for demand in demands:
        for minutes, means in enumerate(demand):
            for key, slots in means.items():
                windows[minutes][key] += slots
    # A paid model keeps its number. So does one with no working server, which no step can ask for.
    free = {model.name for model in models if model.cost is None}
    working = {load.name: load for load in loads if load.slots and load.name in free}
    models = [model for model in models if (model.base or model.name) in working]
    running = sum(load.running for load in working.values())
    busy_share = running / max(sum(load.slots for load in working.values()), 1)
    weights = {m.name: m.scale_weight for m in models if m.scale_weight and m.base is None}
    unit = sum(wanted[name] for name in weights) / (sum(weights.values()) or 1)
    mix = {name: unit * weights[name] if name in weights else wanted[name] for name in working}
    shares = [_shares_filled(models, mix, window) for window in windows]
    for name in shares[0]:
        # The highest follows a rise within a minute, and a fall over five. It is taken last, or
        # work that has moved to another process or set of models would count twice.
        share = max(each[name] for each in shares)
        needed = max(mix[name] * share / TARGET, wanted[name] * min(busy_share / _FULL, 1.0))
        if not _LOW * wanted[name] <= needed <= _HIGH * wanted[name]:
            wanted[name] = max(math.ceil(needed), 1)
    return wanted


def _shares_filled(
    models: Sequence[Model], servers: Mapping[str, float], slots_demanded: Mapping[str, float]
) -> dict[str, float]:
    """Of each model's slots, with the steps spread as evenly as their lists of models allow."""
    bases = {model.name: model.base or model.name for model in models}
    slots = {model.name: model.slots * servers[model.name] for model in models if not model.base}
    # For each set of models: the share of each that its steps would fill, if they all went there.
    sets: dict[str, dict[str, float]] = {}
    for key, demanded in slots_demanded.items():
        allowed, _, name = key.rpartition(_BETWEEN)
        if demanded > 0 and name in bases:
            sets.setdefault(allowed, {})[bases[name]] = demanded / slots[bases[name]]
    appeal, filled = dict.fromkeys(slots, 1.0), dict.fromkeys(slots, 0.0)
    for _ in range(_BALANCING_ROUNDS if len(sets) > 1 else len(sets)):
        filled = dict.fromkeys(slots, 0.0)
        for alone in sets.values():
            capacity = sum([appeal[name] / share for name, share in alone.items()])
            for name in alone:
                filled[name] += appeal[name] / capacity
        fullest = max(filled.values())
        appeal = {name: appeal[name] / max(filled[name] / fullest, 0.1) for name in slots}
    return filled
