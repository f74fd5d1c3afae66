"""What a second of each model's time is worth, as a share of one job that is right and on time.

A price settles where the model is just kept full: it creeps up while steps wait for the model and
down while slots stand empty, and it also leans at once against the present backlog.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass

from keelhaul.routing.pool import Tier

# Prices here are for one typical step.
LEAST_PRICE = 0.001
FIRST_PRICE = 0.005
MOST_PRICE = 0.5
# When every model is full, the cheapest costs this much and admission does the rest.
MOST_BASE_PRICE = 0.05
# The backlog that multiplies a price by e, in slots: a part of them, and a multiple of their root.
WIDTH = 0.12
ROOT_WIDTH = 1.0
TARGET = 0.0
# A price creeps by a factor of e in this many steps' time, under a backlog of one width.
SETTLING_STEPS = 2.0
# The share of a full server's time for a token that is due to the other requests on it.
CROWDING = 0.4


@dataclass(slots=True)
class _Market:
    level: float = FIRST_PRICE
    step_s: float = 1.0
    # What a second's delay costs the steps that run there.
    haste: float = 0.0


class Prices:
    def __init__(self, tiers: Sequence[Tier]) -> None:
        self._tiers = tiers
        self._markets: dict[str, _Market] = {}
        self._common_wait_s = 0.0

    def of(self, tier: Tier) -> float:
        market = self._markets.get(tier.name) or self._markets.setdefault(tier.name, _Market())
        if not tier.slots:
            return 0.0
        price = min(market.level * math.exp(self._pressure(tier, market)), MOST_PRICE)
        crowding = CROWDING * min(tier.running / tier.slots, 1.0)
        return price / market.step_s + market.haste * crowding / (1 - crowding)

    def note_haste(self, tier: Tier, haste: float) -> None:
        market = self._markets[tier.name]
        market.haste += 0.02 * (haste - market.haste)

    def update(self, elapsed_s: float, step_s: Sequence[float], least_weight: float) -> None:
        markets = [self._markets.setdefault(tier.name, _Market()) for tier in self._tiers]
        for market, seconds in zip(markets, step_s, strict=True):
            market.step_s = max(seconds, 0.001)
        working = [(t, m) for t, m in zip(self._tiers, markets, strict=True) if t.slots]
        if not working:
            return
        self._common_wait_s = min(
            max(self._backlog(t) - _width(t), 0) * m.step_s / t.slots for t, m in working
        )
        for tier, market in working:
            pressure = min(max(self._pressure(tier, market), -1.5), 1.5)
            market.level *= math.exp(
                pressure * min(elapsed_s / (SETTLING_STEPS * market.step_s), 0.2)
            )
        excess = max(
            min(market.level for _, market in working) - MOST_BASE_PRICE * least_weight, 0.0
        )
        for _, market in working:
            market.level = min(max(market.level - excess, LEAST_PRICE), MOST_PRICE)

    def _backlog(self, tier: Tier) -> float:
        return tier.running + len(tier.waiting) - tier.slots + 0.5

    def _pressure(self, tier: Tier, market: _Market) -> float:
        backlog = self._backlog(tier) - self._common_wait_s * tier.slots / market.step_s
        return min(backlog / _width(tier) - TARGET, 8.0)


def _width(tier: Tier) -> float:
    return WIDTH * tier.slots + ROOT_WIDTH * math.sqrt(tier.slots)
