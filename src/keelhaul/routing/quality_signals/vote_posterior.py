"""What several attempts' final answers say about which of them is right.

A step has a hidden difficulty, given which attempts are independent. Right answers are all alike.
Wrong ones coincide as in a Chinese restaurant process, in which two do so with a set chance.
A model that is asked twice may also simply repeat itself.

Margins are rounded, so that a busy router meets the same few questions and finds them in a cache.
"""

import math
from functools import lru_cache
from operator import mul
from typing import NamedTuple

from keelhaul.routing.statistics.probability import chance

# The correlation of two models' noise on one step.
CORRELATION = 0.6
# A rounded margin counts this many parts for 1.
PARTS = 5
# The five-point Gauss-Hermite rule, over the step's difficulty.
_DIFFICULTIES = (-2.85697, -1.35563, 0.0, 1.35563, 2.85697)
_WEIGHTS = [0.011257, 0.222076, 0.533333, 0.222076, 0.011257]
_SHARED, _OWN = math.sqrt(CORRELATION), math.sqrt(1 - CORRELATION)
_CACHED = 4096

# An attempt before its answer is known: its rounded margin, the group of its model's last answer
# to this step, and the chance that it gives that again without thinking anew (0 if there is none).
Voter = tuple[int, int, float]
# Each attempt and its group. Equal answers form a group, and groups are numbered as they arrive.
Pattern = tuple[tuple[Voter, int], ...]


class Posterior(NamedTuple):
    # Of each group: its number of answers, and its chance of being right.
    sizes: list[int]
    chances: list[float]
    likelihood: float
    # For each group being the right one, and last for none: its joint probability with the
    # pattern, at each difficulty.
    weights: list[list[float]]


class Pairing(NamedTuple):
    """A second draft beside a first, and a third only if those two disagree."""

    second: int
    disagreement: float
    # For each model as the third: what the three add to the first draft's chance.
    gains: list[float]


def rounded(margin: float) -> int:
    return round(margin * PARTS)


@lru_cache(_CACHED)
def posterior(collision: float, pattern: Pattern) -> Posterior:
    """`collision` is the chance that two wrong answers are the same."""
    if not pattern:
        return Posterior([], [], 1.0, [_WEIGHTS])
    before, ((margin, earlier, repeat), group) = posterior(collision, pattern[:-1]), pattern[-1]
    copied, concentration = repeat * (group == earlier), 1 / collision - 1
    chances, sizes, weights = _chances(margin), before.sizes[:], []
    if_right = [copied + (1 - repeat) * p for p in chances]
    pull = sizes[group] if group < len(sizes) else concentration
    for right, (size, row) in enumerate(zip((*sizes, 0), before.weights, strict=True)):
        if right == group:
            weights.append(list(map(mul, row, if_right)))
            if size:
                continue
        joins = (1 - repeat) * pull / (len(pattern) - 1 - size + concentration)
        weights.append(list(map(mul, row, [copied + joins * (1 - p) for p in chances])))
    if group == len(sizes):
        sizes.append(0)
    sizes[group] += 1
    totals = list(map(sum, weights))
    likelihood = sum(totals)
    return Posterior(sizes, [total / likelihood for total in totals[:-1]], likelihood, weights)


@lru_cache(_CACHED)
def worth_of_asking(collision: float, pattern: Pattern, voter: Voter) -> float:
    """How much one more attempt raises the chance that the likeliest answer is right."""
    now = posterior(collision, pattern)
    outcomes = [posterior(collision, (*pattern, (voter, g))) for g in range(len(now.sizes) + 1)]
    best = sum([outcome.likelihood * max(outcome.chances) for outcome in outcomes])
    return best / now.likelihood - max(now.chances)


@lru_cache(_CACHED)
def log_ratio(collision: float, pattern: Pattern, index: int, shift: int) -> float:
    """How much likelier the pattern would be if one attempt's rounded margin were shifted."""
    (margin, earlier, repeat), group = pattern[index]
    shifted = (*pattern[:index], ((margin + shift, earlier, repeat), group), *pattern[index + 1 :])
    likelihood = posterior(collision, pattern).likelihood
    return math.log(posterior(collision, shifted).likelihood / likelihood)


@lru_cache(_CACHED)
def pairings(
    collision: float, margins: tuple[int, ...], repeats: tuple[float, ...], first: int
) -> list[Pairing]:
    """With each model that is no better than `first`. Models are indexes into the two tuples."""
    found = []
    for second, margin in enumerate(margins):
        if margin <= margins[first]:
            repeat = repeats[first] * (second == first)
            split = ((margins[first], 0, 0.0), 0), ((margin, 0, repeat), 1)
            disagreement, gains = posterior(collision, split).likelihood, []
            for third, own in enumerate(margins):
                voter = own, int(third == second), repeats[third] * (third in (first, second))
                gains.append(disagreement * worth_of_asking(collision, split, voter))
            found.append(Pairing(second, disagreement, gains))
    return found


@lru_cache(_CACHED)
def _chances(margin: int) -> list[float]:
    exact = margin / PARTS
    return [1e-6 + (1 - 2e-6) * chance((exact - _SHARED * d) / _OWN) for d in _DIFFICULTIES]
