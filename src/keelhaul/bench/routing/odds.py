"""The bound's arithmetic: what a score says, and what a second attempt is worth."""

import math

_ROOT_2 = math.sqrt(2)
_ROOT_2_PI = math.sqrt(2 * math.pi)


def chance_of(margin: float) -> float:
    return 0.5 * math.erfc(-margin / _ROOT_2)


def chance_after_mistake(failed_margin: float, margin: float, correlation: float) -> float:
    """The chance of a second attempt whose luck is correlated with one that went wrong."""
    bad_luck = math.exp(-(failed_margin**2) / 2) / _ROOT_2_PI / chance_of(-failed_margin)
    variance = 1 - correlation**2 * bad_luck * (bad_luck - failed_margin)
    return chance_of((margin - correlation * bad_luck) / math.sqrt(variance))


def worth_of_looking(chance: float, gain: float, waste: float, separation: float) -> float:
    """The expected value of retrying on exactly those scores at which it pays.

    A retry nets `gain` if the output was wrong and loses `waste` if it was right.
    """
    if gain <= 0:
        return 0.0
    upside, downside = (1 - chance) * gain + 1e-12, chance * waste + 1e-12
    cut = math.log(upside / downside) / separation
    return upside * chance_of(cut + separation / 2) - downside * chance_of(cut - separation / 2)
