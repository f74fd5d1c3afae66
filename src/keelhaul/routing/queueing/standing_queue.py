"""A price for a queue that second attempts have built, and that so buys nothing.

Where deadlines are loose, second attempts fill every slot of a pool that could keep up. Its queue
then grows until deadlines bite, and jobs take several times as long for the same answers. The queue
of a surge is different, since it saves work for the calm. So this price waits until a queue has
stood through a calm. journal/standing-queue.md has the measurements.
"""

import math

from keelhaul.routing.statistics.probability import bounded

# A queue stands if it holds this many steps for each slot, while first attempts would fill less
# than this part of the pool. It must have done so for this part of the usual deadline.
DEPTH, MOST_DEMAND, LASTING = 0.5, 1.1, 0.5
# One that has fallen to this part of its depth meanwhile is going by itself.
DRAINED = 0.9
# The price then rises by a factor of e in this many steps' time, for each `DEPTH` of excess.
SETTLING_STEPS, MOST_EXCESS, DAMPING = 25.0, 2.0, 0.5
# These are prices of one typical step.
LEAST_PRICE, MOST_PRICE = 0.001, 0.3


class StandingQueue:
    def __init__(self) -> None:
        self.price = 0.0
        self._level = LEAST_PRICE
        # How long the queue has stood, and its depth when that began.
        self._stood_s = self._first_depth = 0.0

    def update(
        self, elapsed_s: float, depth: float, demand: float, step_s: float, deadline_s: float
    ) -> None:
        """`depth` is the steps that wait for any slot, over the slots."""
        excess = min(depth / DEPTH - 1, MOST_EXCESS)
        is_draining = excess <= 0 or depth < DRAINED * self._first_depth
        if demand > MOST_DEMAND or (is_draining and not self.price):
            self._stood_s, self._first_depth, excess = 0.0, depth, -1.0
        else:
            self._stood_s += elapsed_s
        if excess < 0 or self._stood_s > LASTING * deadline_s:
            rate = bounded(elapsed_s / (SETTLING_STEPS * step_s), 0.2)
            level = self._level * math.exp(rate * excess)
            self._level = min(max(level, LEAST_PRICE), MOST_PRICE)
        # The queue sums up the price's errors. Without this damping, the two would swing together.
        self.price = min((self._level - LEAST_PRICE) * math.exp(DAMPING * excess), MOST_PRICE)
