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
from keelhaul.routing.statistics.probability import bounded

# These are prices of one typical step.
LEAST_PRICE = 0.003
FIRST_PRICE = 0.005
MOST_PRICE = 0.5
# A width is the backlog that multiplies a price by e. It is this share of the slots, plus a
# multiple of their square root.
WIDTH = 0.1
ROOT_WIDTH = 1.0
# A model's load swings by about this many times the root of its slots, and the load to settle at is
# at most this many swings from full. Nor does it leave more than this share of the slots idle.
SWING = 0.6
MOST_SWINGS = 1.0
MOST_IDLE = 0.05
# A step that waits also holds up others, so its delay counts this many times.
WAITING_COST = 2.0
# As the whole pool fills past this share, the load to settle at rises to this backlog a slot.
# With no room elsewhere, higher prices would only give up quality that a short queue can save.
NEARLY_FULL = 0.9
FULL_BACKLOG = 0.2
# Under a backlog of one width, a price grows by a factor of e in this many steps' time.
SETTLING_STEPS = 1.7
# The share of a full server's time for a token that is due to the other requests on it.
CROWDING = 0.4
HASTE_RATE = 0.02
# A queue carries a strong model's work from a burst into the lull after it. So a width also holds
# the steps that would take this part of their slack, and the load settles at this many such queues.
SLACK_QUEUED = 0.24
STANDING_QUEUE = 1.5
# Such a queue is slow to follow the price, which then takes this many of its waits to settle.
SETTLING_WAITS = 15.0
# The mean slack is harmonic, so that a few loose deadlines cannot hide tight ones. Each counts as
# this many steps' time longer, or one with no slack would hide all others.
SLACK_OFFSET = 8.0
# Waiting jobs take memory, so slack counts only up to this many steps' time.
MOST_SLACK = 24.0

# By model: the level, step time and haste of its market.
Levels = dict[str, tuple[float, float, float]]


@dataclass(slots=True)
class _Market:
    level: float = FIRST_PRICE
    floor: float = 0.0
    step_s: float = 1.0
    # What a second's delay costs the steps that run there.
    haste: float = 0.0
    # The load to settle at.
    target: float = 0.0
    width: float = 1.0
    slots: int = 0
    # The mean of 1 / (`SLACK_OFFSET` + slack), over the steps that might run there.
    urgency: float = 1 / SLACK_OFFSET
    # The wait that their slack adds to a width, in steps' time.
    patience: float = 0.0

    def aim(self, slots: int, fullness: float) -> None:
        """The dearer an idle slot is beside a waiting step, the fuller the model is kept.

        This is the newsvendor's rule, with a logistic curve for the swings of the load.
        """
        odds = self.level / (WAITING_COST * self.haste * self.step_s + 1e-9)
        swings, root = bounded(math.log(odds) / 1.7, MOST_SWINGS), math.sqrt(slots)
        self.slots, self.width = slots, WIDTH * slots + ROOT_WIDTH * root
        backlog = max(SWING * root * swings, -MOST_IDLE * slots)
        self.target = slots + backlog + fullness * max(FULL_BACKLOG * slots - backlog, 0.0)

    def pressure(self, load: float, room: float) -> float:
        """How many widths the load is over its target."""
        excess, queue = load - self.target, room * self.patience * self.slots
        width = self.width + queue
        return excess / (width if excess > 0 else self.width) - STANDING_QUEUE * queue / width


class Prices:
    def __init__(self) -> None:
        self._markets = defaultdict[str, _Market](_Market)
        self._fullness = 0.0
        # The part of the queues for stronger models that the pool can afford.
        self.room = 0.0

    def quote(self, model: ModelState) -> float:
        """The price of a model that has slots."""
        market = self._markets[model.name]
        if market.slots != model.slots:
            market.aim(model.slots, self._fullness)
        pressure = market.pressure(model.load, self.room)
        price = market.level * math.exp(pressure if pressure < 8 else 8.0)
        # The floor is outside the limit, or in an overload a long queue could not deter anyone.
        price = market.floor + (price if price < MOST_PRICE else MOST_PRICE)
        crowding = model.taken / (market.slots / CROWDING - model.taken)
        return price / market.step_s + market.haste * crowding

    def levels(self) -> Levels:
        return {name: (m.level, m.step_s, m.haste) for name, m in self._markets.items()}

    def adopt(self, levels: Levels) -> None:
        """Start from another router's prices, which took it many steps' time to find."""
        for name, found in levels.items():
            market = self._markets[name]
            market.level, market.step_s, market.haste = found

    def note_haste(self, model: ModelState, haste: float, seconds: float) -> None:
        """A step that loses `haste` for each second's delay will run there for `seconds`."""
        market = self._markets[model.name]
        market.haste += min(HASTE_RATE * seconds / market.step_s, 0.2) * (haste - market.haste)

    def note_slack(self, model: ModelState, slack_s: float) -> None:
        market = self._markets[model.name]
        urgency = 1 / (SLACK_OFFSET + min(max(slack_s / market.step_s, 0.0), MOST_SLACK))
        market.urgency += HASTE_RATE * (urgency - market.urgency)
        market.patience = SLACK_QUEUED * (1 / market.urgency - SLACK_OFFSET)

    def update(self, elapsed_s: float, step_s: dict[ModelState, float], floor: float) -> None:
        """`step_s` is a typical step's time on each model that has slots.

        `floor` is what a step costs on any free model, for the waiting jobs that it holds back.
        """
        own = [model for model in step_s if not model.is_paid]
        taken = sum([model.taken for model in own]) / max(sum([model.slots for model in own]), 1)
        self._fullness = max(taken - NEARLY_FULL, 0.0) / (1 - NEARLY_FULL)
        for model, seconds in step_s.items():
            market = self._markets[model.name]
            market.step_s = max(seconds, 0.001)
            market.floor = 0.0 if model.is_paid else floor
            market.aim(model.slots, self._fullness)
            waits = SETTLING_WAITS * self.room * market.patience if model.waiting else 0.0
            rate = min(elapsed_s / ((SETTLING_STEPS + waits) * market.step_s), 0.2)
            # Slots that are really taken correct any bias in the predicted tokens.
            pressure = market.pressure(model.taken + len(model.waiting), self.room)
            market.level *= math.exp(rate * bounded(pressure, 1.5))
            market.level = min(max(market.level, LEAST_PRICE), MOST_PRICE)
