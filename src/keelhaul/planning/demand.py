"""How many servers the traffic wants, for an autoscaler.

Busy slots cannot say, since the router fills the strong models at any load, and spends what is left
on second attempts. So demand is what one attempt at each step would take, on each model that the
step may use. That does not grow with the pool.
"""

import math
from collections import defaultdict, deque
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from keelhaul.config.schema import Model
from keelhaul.jobs.result import Option
from keelhaul.routing.interface import ModelLoad

# First attempts should fill this share of the slots. See journal/planning.md for the misses there.
TARGET = 0.55
# The present number is kept while the one that is needed is within these multiples of it.
_LOW, _HIGH = 0.75, 1.2
# No model is shrunk by more than the pool's idle slots, beyond this share, would allow. That holds
# it steady while long steps run, or after the process that counted the demand has died.
_FULL = 0.9
_LONG_S, _SNAPSHOT_S = 300.0, 5.0
# Offered steps count up to this multiple of those that end. A batch may have hours to run.
_MOST_GROWTH = 2.0
_BALANCING_ROUNDS = 60
# Clients choose the sets of models, so their number needs a bound.
_MOST_KEYS = 1000
_BETWEEN = "\0"


class _Snapshot(NamedTuple):
    at: float
    seconds: dict[str, float]
    steps_ended: int
    steps_left: int


class Demand:
    """What one process has counted."""

    def __init__(self) -> None:
        # Each key is the models that a step may use, and then the one whose seconds it sums.
        self._seconds: dict[str, float] = {}
        self._steps_ended = self._steps_left = 0
        self._snapshots = deque[_Snapshot]()

    def count(self, options: Sequence[Option]) -> None:
        """Call for each step of a normal job, as its output is chosen."""
        self._steps_ended += 1
        allowed, seconds = _BETWEEN.join([option.model for option in options]), self._seconds
        for option in options:
            key = f"{allowed}{_BETWEEN}{option.model}"
            if key not in seconds and option is options[0] and len(seconds) >= _MOST_KEYS:
                return
            seconds[key] = seconds.get(key, 0.0) + option.predicted_s

    def tick(self, now: float, steps_left: int) -> None:
        snapshots, self._steps_left = self._snapshots, steps_left
        if not snapshots or now - snapshots[-1].at >= _SNAPSHOT_S:
            snapshots.append(_Snapshot(now, self._seconds.copy(), self._steps_ended, steps_left))
        while len(snapshots) > 1 and now - snapshots[1].at >= _LONG_S:
            snapshots.popleft()

    def slots(self, now: float) -> list[dict[str, float]]:
        """Those seconds a second: over the last minute, the last two, and so on up to its age.

        They are scaled from the steps that ended to those that came. Otherwise a backlog would
        count only as it drains, when the servers that it needed have already started.
        """
        means: list[dict[str, float]] = []
        for then, before, ended, left in reversed(self._snapshots):
            if (age_s := now - then) >= 60 * (len(means) + 1):
                growth = 1 + (self._steps_left - left) / max(self._steps_ended - ended, 1)
                scale = min(max(growth, 0.0), _MOST_GROWTH) / age_s
                means.append({k: scale * (s - before.get(k, 0)) for k, s in self._seconds.items()})
        return means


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
    by_minutes = defaultdict[str, dict[int, float]](lambda: defaultdict(float))
    for demand in demands:
        for minutes, means in enumerate(demand):
            for key, slots in means.items():
                by_minutes[key][minutes] += slots
    # The highest follows a rise within a minute, and a fall over five. It is taken after the sum,
    # or work that has moved to another process would count twice.
    slots_demanded = {key: max(means.values()) for key, means in by_minutes.items()}
    # A paid model keeps its number. So does one with no working server, which no step can ask for.
    free = {model.name for model in models if model.cost is None}
    working = {load.name: load for load in loads if load.slots and load.name in free}
    models = [model for model in models if (model.base or model.name) in working]
    running = sum(load.running for load in working.values())
    busy_share = running / max(sum(load.slots for load in working.values()), 1)
    weights = {m.name: m.scale_weight for m in models if m.scale_weight and m.base is None}
    unit = sum(wanted[name] for name in weights) / (sum(weights.values()) or 1)
    mix = {name: unit * weights[name] if name in weights else wanted[name] for name in working}
    for name, share in _shares_filled(models, mix, slots_demanded).items():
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
