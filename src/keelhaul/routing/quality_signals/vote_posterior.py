"""What several attempts' final answers say about which of them is right.

A step has a hidden difficulty, given which attempts are independent. Right answers are all alike.
Wrong ones coincide as in a Chinese restaurant process, in which two do so with a set chance.
A model that is asked twice may also simply repeat itself.
"""

import math
from collections.abc import Sequence
from functools import lru_cache
from operator import mul

from keelhaul.routing.statistics.probability import chance

# The correlation of two models' noise on one step.
CORRELATION = 0.6
# The five-point Gauss-Hermite rule, over the step's difficulty.
_DIFFICULTIES = (-2.85697, -1.35563, 0.0, 1.35563, 2.85697)
_WEIGHTS = (0.011257, 0.222076, 0.533333, 0.222076, 0.011257)
_SHARED, _OWN = math.sqrt(CORRELATION), math.sqrt(1 - CORRELATION)
# Plans are cached for margins that are rounded to this many parts of 1.
_MARGIN_PARTS = 7

# An earlier answer's group, and the chance that a model gives it again without thinking anew.
Habit = tuple[int, float]


class VotePosterior:
    """Attempts with equal answers form a group. Groups are numbered in the order of arrival."""

    __slots__ = ("_collision", "sizes", "weights")

    def __init__(
        self,
        collision: float,
        sizes: Sequence[int] = (),
        weights: Sequence[Sequence[float]] = (_WEIGHTS,),
    ) -> None:
        """`collision` is the chance that two wrong answers are the same."""
        self._collision = collision
        self.sizes = sizes
        # For each group being the right one, and last for none: its joint probability with all
        # that was seen, at each difficulty.
        self.weights = weights

    def after(
        self, margin: float, group: int, habit: Habit | None = None, evidence: float = 1.0
    ) -> "VotePosterior":
        """With one more answer, whose other signals are `evidence` times likelier if right."""
        repeated, repeat = habit or (0, 0.0)
        copied, concentration = repeat * (group == repeated), 1 / self._collision - 1
        chances, sizes, total = _chances(margin), list(self.sizes), sum(self.sizes)
        if_right = [(copied + (1 - repeat) * p) * evidence for p in chances]
        pull, weights = sizes[group] if group < len(sizes) else concentration, []
        for right, (size, row) in enumerate(zip((*sizes, 0), self.weights, strict=True)):
            if right == group:
                weights.append(list(map(mul, row, if_right)))
                if size:
                    continue
            joins = (1 - repeat) * pull / (total - size + concentration)
            weights.append([w * (copied + joins * (1 - p)) for w, p in zip(row, chances)])  # noqa: B905
        if group == len(sizes):
            sizes.append(0)
        sizes[group] += 1
        return VotePosterior(self._collision, sizes, weights)

    @property
    def likelihood(self) -> float:
        return sum(map(sum, self.weights))

    def chances(self) -> list[float]:
        """Each group's chance of being right."""
        likelihood = self.likelihood
        return [sum(row) / likelihood for row in self.weights[:-1]]

    def worth_of_asking(self, margin: float, habit: Habit | None = None) -> float:
        """How much one more attempt raises the chance that the likeliest answer is right."""
        outcomes = [self.after(margin, group, habit) for group in range(len(self.sizes) + 1)]
        return (sum([posterior._best() for posterior in outcomes]) - self._best()) / self.likelihood

    def _best(self) -> float:
        return max(map(sum, self.weights[:-1]))


def _chances(margin: float) -> list[float]:
    return [1e-6 + (1 - 2e-6) * chance((margin - _SHARED * d) / _OWN) for d in _DIFFICULTIES]


def rounded(margin: float) -> int:
    return round(margin * _MARGIN_PARTS)


@lru_cache(maxsize=16_384)
def tie_break(
    margins: tuple[int, int, int], collision: float, repeats: tuple[float, float, float]
) -> tuple[float, float]:
    """The chance that two attempts disagree, and what a third then adds to the chance of the step.

    The margins are `rounded`. `repeats` holds the chances that the second repeats the first, that
    the third repeats the first, and that it repeats the second.
    """
    first, second, third = (margin / _MARGIN_PARTS for margin in margins)
    split = VotePosterior(collision).after(first, 0).after(second, 1, (0, repeats[0]))
    habit = (0, repeats[1]) if repeats[1] else (1, repeats[2])
    return split.likelihood, split.likelihood * split.worth_of_asking(third, habit)
