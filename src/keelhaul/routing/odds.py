"""The arithmetic of chances. A margin is the probit of the chance that an attempt is right."""

from math import erfc, exp, log, pi, sqrt

MOST_MARGIN = 3.2
_HALF_ROOT = sqrt(0.5)
_PEAK = 1 / sqrt(2 * pi)


def chance(margin: float) -> float:
    return 0.5 * erfc(-margin * _HALF_ROOT)


def bounded(margin: float) -> float:
    return MOST_MARGIN if margin > MOST_MARGIN else max(margin, -MOST_MARGIN)


def _density(margin: float) -> float:
    return _PEAK * exp(-0.5 * margin * margin)


def judged(prior: float, odds: float) -> float:
    """The chance of being right, after evidence that is `odds` times likelier if so."""
    return prior * odds / (1 + prior * (odds - 1))


def surprise(margin: float, odds: float, separation: float) -> tuple[float, float]:
    """The slope of the evidence's log-likelihood in the margin, and its expected information."""
    right, density = chance(margin), _density(margin)
    variance = right * (1 - right)
    # A close fit to the share of the outcome's variance that such evidence reveals.
    revealed = separation**2 * (variance + 0.01 * separation**2 * sqrt(variance))
    gradient = (odds - 1) * density / (1 + (odds - 1) * right)
    return gradient, revealed / (1 + revealed) * density * density / variance


def bad_luck(margin: float) -> tuple[float, float]:
    """The mean of an attempt's luck given that it was wrong, and the variance that this removes."""
    mean = _density(margin) / chance(-margin)
    return mean, mean * (mean - margin)


def rescue(luck: tuple[float, float], margin: float, kinship: float) -> float:
    """The chance that an attempt is right after one had `bad_luck`, which the two partly share."""
    return chance((margin - kinship * luck[0]) / sqrt(1 - kinship * kinship * luck[1]))


def second_chances(first: float, second: float, kinship: float) -> tuple[float, float]:
    """The chances that a second attempt is right if the first is wrong, and if it is right."""
    if_wrong, right = rescue(bad_luck(first), second, kinship), chance(first)
    return if_wrong, min(max((chance(second) - (1 - right) * if_wrong) / right, 0.0), 1.0)


def worth_of_looking(gain: float, loss: float, separation: float) -> float:
    """The mean result of acting only when a score says so.

    Acting blindly would win `gain` in the cases where it helps and lose `loss` in the others. The
    score tells the two apart by `separation`.
    """
    if gain <= 0:
        return 0.0
    if loss <= 0 or separation <= 0:
        return max(gain - loss, 0.0)
    shift = log(gain / loss) / separation
    return gain * chance(shift + separation / 2) - loss * chance(shift - separation / 2)
