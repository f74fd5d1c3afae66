"""Holds measures against their past, and says how well each of several causes explains their falls.

A measure is compared only within strata of like observations, and the strata are then pooled, as in
the test of Cochran, Mantel and Haenszel. Falls are in standard deviations of one observation.
"""

from typing import NamedTuple

import numpy as np

from keelhaul.routing.statistics.history import Sums

# A measure wanders by about this much for other reasons, however many observations there are.
WANDER = 0.1
# Shrinking the falls of small samples keeps their tails as light as a normal's.
PRIOR_COUNT = 2.0


class Fit(NamedTuple):
    """For each stretch and cause: its size, that size's standard error, and the chi-squared."""

    fall: Sums
    error: Sums
    explained: Sums


def fit(recent: Sums, before: Sums, measures: list[int], loadings: Sums) -> Fit:
    """Weighted least squares, for one cause at a time.

    The sums are of 1, the value and its square, by stretch and by row. A row is one stratum of the
    measure that `measures` gives for it. `loadings` says how much each measure falls with a cause.
    """
    order = np.argsort(measures, kind="stable")
    firsts = np.searchsorted(np.array(measures)[order], np.arange(loadings.shape[1]))
    counts = recent[..., :1] + 1e-9, before[..., :1] + 1e-9
    weights = 1 / (1 / counts[0] + 1 / counts[1])
    parts = weights, weights * recent[..., 1:] / counts[0], weights * before[..., 1:] / counts[1]
    pooled = np.add.reduceat(np.concatenate(parts, axis=2)[:, order], firsts, axis=1)
    count = pooled[..., 0]
    new, new_squares, old, old_squares = np.moveaxis(pooled[..., 1:], 2, 0) / count
    variance = (new_squares + old_squares) / 2 - ((new + old) / 2) ** 2
    falls = (old - new) / np.sqrt(np.maximum(variance, 1e-4)) * count / (count + PRIOR_COUNT)
    precisions = 1 / (1 / count + WANDER**2)
    information = precisions @ (loadings**2).T + 1e-12
    fall = (precisions * falls) @ loadings.T / information
    error = np.sqrt((precisions**2 / count) @ (loadings**2).T + 1e-12) / information
    return Fit(fall, error, np.maximum(fall, 0) ** 2 * information)
