"""The numbers from 0 to 1 by which a model is watched, and how far each falls when one does."""

import math
from functools import lru_cache

from keelhaul.routing.prediction.quality import ordered_margin
from keelhaul.routing.quality_signals.agreement import COLLISION
from keelhaul.routing.quality_signals.vote_posterior import posterior, rounded
from keelhaul.routing.statistics.features import CACHED

# A model's score; whether two models agree; and after those two have disagreed, whether a third
# agrees with either, and if so whether with the weaker. Their models are named in that order.
SCORE, AGREES, BACKS, SIDES = range(4)
# The margin that a model loses for a fall of 1, which lowers a usual rate of agreement by about one
# standard deviation of one comparison.
MARGIN_A_FALL = 1.6
# Rates are not linear in margins, so their slopes are taken over a fall of the size that matters.
USUAL_FALL = 0.7


@lru_cache(CACHED)
def loadings(measure: int, ranks: tuple[int, ...], models: int) -> list[float]:
    """Its fall in standard deviations: for a fall of 1 in each model, a rise, and a fall in all.

    A rise is no mirror of a fall, since agreement can rise no higher than the other model allows.
    """
    causes = [({rank}, sign) for sign in (1, -1) for rank in range(models)] + [(set(ranks), 1)]
    if measure == SCORE:
        return [float(sign * (ranks[0] in changed)) for changed, sign in causes]

    def rate(changed: set[int], sign: int) -> float:
        loss = sign * MARGIN_A_FALL * USUAL_FALL
        margins = [rounded(ordered_margin(r, models) - loss * (r in changed)) for r in ranks]
        return _rate(measure, margins)

    usual, found = rate(set(), 0), []
    for cause in causes:
        lowered = rate(*cause)
        mean = (usual + lowered) / 2
        found.append((usual - lowered) / math.sqrt(mean * (1 - mean)) / USUAL_FALL)
    return found


def _rate(measure: int, margins: list[int]) -> float:
    def chance(*groups: int) -> float:
        voters = [(margin, 0, 0.0) for margin in margins]
        return posterior(COLLISION, tuple(zip(voters, groups, strict=False))).likelihood

    if measure == AGREES:
        return chance(0, 0)
    backed = chance(0, 1, 0) + chance(0, 1, 1)
    return backed / chance(0, 1) if measure == BACKS else chance(0, 1, 0) / backed
