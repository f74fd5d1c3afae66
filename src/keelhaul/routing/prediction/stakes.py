"""Which steps matter. A wrong step may spoil a sound job, and a right one mend a spoiled job."""

import math
from collections.abc import Iterable, Sequence

from keelhaul.routing.prediction.corrections import Weights
from keelhaul.routing.statistics.probability import Prospect, judged

# Until labels say otherwise: the chances of harm and of repair.
HARM = 0.78
REPAIR = 0.1
# A job's longer steps are taken to carry more of its answer.
BULK_HARM = 0.3
# Labels move the odds, which a certainty would not allow.
SUREST_HARM = 0.92
# The key of the weights for a job's last step. None is for all steps, since labels cannot tell
# many harmless mistakes from a few fatal ones.
LAST = 1


def predict(bulks: Sequence[float]) -> list[tuple[float, float]]:
    """Each step's chances of harm and of repair."""
    return [(min(max(HARM + BULK_HARM * bulk, 0.3), 1.0), REPAIR) for bulk in bulks]


def corrected(
    chances: Sequence[tuple[float, float]], kinds: Sequence[int], weights: Weights
) -> list[tuple[float, float]]:
    """For routing a job. This leaves out what labels say of repairs and of the last step.

    A late step's score may also show an earlier mistake. To labels that looks just like a step
    which mends mistakes, and the earlier steps would be neglected for it.
    """
    return [
        (judged(min(harm, SUREST_HARM), math.exp(weights.get("harm", kind))), repair)
        for (harm, repair), kind in zip(chances, kinds, strict=True)
    ]


def fitted(
    chances: Sequence[tuple[float, float]], kinds: Sequence[int], weights: Weights
) -> list[tuple[float, float]]:
    """For explaining a label."""

    def moved(chance: float, sort: str, index: int) -> float:
        log_odds = sum([weights.get(sort, key) for key in keys(kinds, index)])
        return judged(chance, math.exp(log_odds))

    return [
        (moved(min(harm, SUREST_HARM), "harm", index), moved(repair, "repair", index))
        for index, (harm, repair) in enumerate(chances)
    ]


def claims(
    chances: Sequence[tuple[float, float]], index: int, prospects: Iterable[Prospect]
) -> tuple[float, float]:
    """What the step could gain, over a middling model: by the best one, and by further attempts."""
    harm = chances[index][0] * math.prod([1 - repair for _, repair in chances[index + 1 :]])
    risks = [1 - prospect.chance for prospect in prospects]
    risk = sum(risks) / len(risks)
    return harm * (risk - min(risks)), harm * risk


def keys(kinds: Sequence[int], index: int) -> tuple[int, ...]:
    return (kinds[index], LAST) if index == len(kinds) - 1 else (kinds[index],)
