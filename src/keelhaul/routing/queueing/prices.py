"""What a second of each model's time is worth, as a share of one job that is right and on time.

Each price is set by a feedback controller that keeps the model just full. Its integral part rises
while steps wait for the model and falls while slots are empty. Its proportional part follows the
predicted tokens that are running and waiting. The delay that one more request causes to the others
on a server is added to it.
"""

import math
from collections import defaultdict
from dataclasses import dataclass

from keelhaul.routing.pool.model import ModelState

# These are prices of one typical step.
LEAST_PRICE = 0.001
FIRST_PRICE = 0.005
MOST_PRICE = 0.5
# A width is the backlog that multiplies a price by e. It is this share of the slots, plus a
# multiple of their square root.
WIDTH = 0.12
ROOT_WIDTH = 1.0
# The backlog to settle at, in widths.
TARGET = 0.3
# Under a backlog of one width, a price grows by a factor of e in this many steps' time.
SETTLING_STEPS = 2.0
# The share of a full server's time for a token that is due to the other requests on it.
CROWDING = 0.4
HASTE_RATE = 0.02


@dataclass(slots=True)
class _Market:
    level: float = FIRST_PRICE
    step_s: float = 1.0
    # What a second's delay costs the steps that run there.
    haste: float = 0.0


class Prices:
    def __init__(self) -> None:
        self._markets = defaultdict[str, _Market](_Market)
        self._floor = 0.0

    def quote(self, model: ModelState) -> float:
        """The price of a model that has slots."""
        market, pressure = self._markets[model.name], _pressure(model, model.load)
        price = self._floor + market.level * math.exp(pressure if pressure < 8 else 8.0)
        crowding = CROWDING * model.taken / model.slots
        price = price if price < MOST_PRICE else MOST_PRICE
        return price / market.step_s + market.haste * crowding / (1 - crowding)

    def note_haste(self, model: ModelState, haste: float, seconds: float) -> None:
        """A step that loses `haste` for each second's delay will run there for `seconds`."""
        market = self._markets[model.name]
        market.haste += min(HASTE_RATE * seconds / market.step_s, 0.2) * (haste - market.haste)

    def update(self, elapsed_s: float, step_s: dict[ModelState, float], floor: float) -> None:
        """`step_s` is a typical step's time on each model that has slots.

        `floor` is what a step costs on any model, for the waiting jobs that it holds back.
        """
        self._floor = floor
        for model, seconds in step_s.items():
            market = self._markets[model.name]
            market.step_s = max(seconds, 0.001)
            rate = min(elapsed_s / (SETTLING_STEPS * market.step_s), 0.2)
            # Slots that are really taken correct any bias in the predicted tokens.
            pressure = _pressure(model, model.taken + len(model.waiting))
            market.level *= math.exp(rate * min(max(pressure, -1.5), 1.5))
            market.level = min(max(market.level, LEAST_PRICE), MOST_PRICE)


def _pressure(model: ModelState, steps: float) -> float:
    """The model's backlog beyond its target, in widths."""
    width = WIDTH * model.slots + ROOT_WIDTH * math.sqrt(model.slots)
    return (steps + 0.25 - model.slots) / width - TARGET
