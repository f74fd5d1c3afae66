"""How many servers the traffic wants, for an autoscaler.

Busy slots cannot say, since the router fills the strong models at any load, and spends what is left
on second attempts. So demand is what one attempt at each step would take, on each model that the
step may use. That does not grow with the pool.
"""

import math
from collections.abc import Mapping, Sequence

from keelhaul.config.schema import Model
from keelhaul.jobs.result import Option

# First attempts should fill this share of the slots. See journal/planning.md for the misses there.
TARGET = 0.6
# The present number is kept while the one that is needed is within these multiples of it.
_LOW, _HIGH = 0.75, 1.2
# No model is shrunk by more than the pool's idle slots, beyond this share, would allow. That holds
# it steady while long steps run, or after the process that counted the demand has died.
_FULL = 0.9
_BALANCING_ROUNDS = 60
# Clients choose the sets of models, so their number needs a bound.
_MOST_KEYS = 1000
_BETWEEN = "\0"


def count_step(demand_s: dict[str, float], options: Sequence[Option]) -> None:
    """Each key is the models that a step may use, and then the one whose seconds it sums."""
    allowed = _BETWEEN.join([option.model for option in options])
    for option in options:
        key = f"{allowed}{_BETWEEN}{option.model}"
        if key not in demand_s and option is options[0] and len(demand_s) >= _MOST_KEYS:
            return
        demand_s[key] = demand_s.get(key, 0.0) + option.predicted_s


def servers_wanted(
    models: Sequence[Model], slots_demanded: Mapping[str, float] | None, busy_share: float
) -> dict[str, int]:
    """`slots_demanded` is what `count_step` adds in a second, or None if that is not yet known."""
    present = {m.name: len(set(m.servers) - set(m.draining)) for m in models if m.base is None}
    if slots_demanded is None:
        return {name: max(count, 1) for name, count in present.items()}
    mix = {name: max(count, 1.0) for name, count in present.items()}
    weights = {m.name: m.scale_weight for m in models if m.scale_weight and m.base is None}
    weighed = sum(mix[name] for name in weights) / sum(weights.values(), 1e-9)
    mix |= {name: weighed * weight for name, weight in weights.items()}
    wanted = {}
    for name, share in _shares_filled(models, mix, slots_demanded).items():
        count, needed = present[name], mix[name] * share / TARGET
        needed = max(needed, count * min(busy_share / _FULL, 1.0))
        # Both ends round up, or a model with few servers would swing between two numbers.
        is_kept = _LOW * count <= needed <= _HIGH * count
        wanted[name] = max(count if is_kept else math.ceil(needed), 1)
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
