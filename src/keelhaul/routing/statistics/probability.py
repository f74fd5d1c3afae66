"""The arithmetic of chances. A margin is the probit of the chance that an attempt is right."""

from math import copysign, erfc, exp, log, pi, sqrt
from statistics import NormalDist

import msgspec

_NORMAL = NormalDist()
_HALF_ROOT = sqrt(0.5)
_PEAK = 1 / sqrt(2 * pi)


class Prospect(msgspec.Struct, gc=False):
    """What is believed of an attempt before its output is seen."""

    margin: float
    chance: float
    # The part of the margin that was learned from other jobs.
    learned: float
    # The standard deviation of all that is unknown about it, which is the margin's unit.
    deviation: float
    # Its loading on the noise that all models share at this step: two models' attempts correlate
    # by the product of theirs. And its correlation with another attempt on the same model.
    shared: float
    lasting: float
    # The parts of the margin that its tenant's labels may scale.
    features: tuple[float, ...] = ()


def chance(margin: float) -> float:
    return 0.5 * erfc(-margin * _HALF_ROOT)


def probit(chance: float) -> float:
    return _NORMAL.inv_cdf(1e-6 + chance * (1 - 2e-6))


def bounded(value: float, most: float) -> float:
    return value if -most < value < most else copysign(most, value)


def density(margin: float) -> float:
    return _PEAK * exp(-0.5 * margin * margin)


def information(margin: float) -> float:
    """The Fisher information about the margin in knowing whether an attempt was right."""
    return density(margin) ** 2 / (chance(margin) * chance(-margin))


def judged(prior: float, odds: float) -> float:
    """Bayes' rule: the chance of being right, after evidence with the likelihood ratio `odds`."""
    return prior * odds / (1 + prior * (odds - 1))


def evidence_for(prior: float, posterior: float) -> float:
    """The inverse of `judged`."""
    return posterior * (1 - prior) / (prior * max(1 - posterior, 1e-9))


def surprise(prospect: Prospect, odds: float) -> float:
    """The gradient of the evidence's log-likelihood in the margin."""
    return (odds - 1) * density(prospect.margin) / (1 + (odds - 1) * prospect.chance)


def lesson(prior: float, odds: float, separation: float) -> tuple[float, float]:
    """The gradient of the evidence's log-likelihood in the log-odds, and its usual curvature."""
    variance = prior * (1 - prior)
    # A close fit to the share of the outcome's variance that such evidence reveals.
    revealed = separation**2 * (variance + 0.01 * separation**2 * sqrt(variance))
    return judged(prior, odds) - prior, variance * revealed / (1 + revealed)


def adverse_noise(margin: float) -> tuple[float, float]:
    """The mean noise of an attempt that was wrong, and the variance that knowing so removes."""
    mean = 2 * _PEAK * exp(-0.5 * margin * margin) / erfc(margin * _HALF_ROOT)
    return mean, mean * (mean - margin)


def rescue(noise: tuple[float, float], margin: float, correlation: float) -> float:
    """The chance that an attempt is right, after a correlated one had `adverse_noise`."""
    mean, variance = noise
    return 0.5 * erfc((correlation * mean - margin) / sqrt(2 - 2 * correlation**2 * variance))


def second_chances(first: Prospect, second: Prospect, same_model: bool) -> tuple[float, float]:
    """The chances that a second attempt is right if the first is wrong, and if it is right."""
    correlation = first.lasting if same_model else first.shared * second.shared
    if_wrong = rescue(adverse_noise(first.margin), second.margin, correlation)
    if_right = (second.chance - (1 - first.chance) * if_wrong) / first.chance
    return if_wrong, 0.0 if if_right < 0 else 1.0 if if_right > 1 else if_right


def worth_of_looking(gain: float, loss: float, separation: float) -> float:
    """The expected gain from acting only when a score says so.

    Always acting would win `gain` in the cases where it helps and lose `loss` in the others. The
    score tells the two apart with the given `separation`.
    """
    if gain <= 0:
        return 0.0
    if loss <= 0 or separation <= 0:
        return max(gain - loss, 0.0)
    shift = log(gain / loss) / separation
    return gain * chance(shift + separation / 2) - loss * chance(shift - separation / 2)
