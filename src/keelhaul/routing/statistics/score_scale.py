"""Reads each model's scores on that model's own scale, without any labels.

Behind a score there is taken to be evidence: standard normal noise, plus a separation if the output
is right. The scale only has to keep its order, so a score's rank among the model's scores gives its
evidence once the error rate and the separation are known. Those two are inferred from the shape of
the scores' histogram, as far as it tells, and otherwise from the configured order of the models.
"""

import math
from bisect import bisect
from collections.abc import Sequence
from typing import Annotated, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from keelhaul.routing.statistics.probability import bounded, chance, probit

Floats = NDArray[np.float64]

BINS = 256
LEAST_SCORES = 20
# After this many scores the scale hardly changes, so that a model which gets worse is noticed and
# not absorbed into it.
SETTLED_SCORES = 3000
SETTLED_WEIGHT = 0.05
# No real scale is exactly of the assumed shapes, so a histogram counts for this many at most.
TRUSTED_SCORES = 1000
# It counts for less the further it is from every candidate, beyond what chance would explain.
MISFIT = 8.0
CHANCE_MISFIT = 0.65
# A skewed scale looks just like a high error rate, or a low one. So histograms move the models only
# as every model's separation rises from the first of these to the second, where modes are plain.
UNCLEAR_SEPARATION, CLEAR_SEPARATION = 1.8, 2.8
# That leaves out a model with less than this part of another's scores, whose modes cannot show yet.
LEAST_SHARE = 0.1
# Scores that tell less than this are no reason for a second attempt.
TELLING_SEPARATION = 0.45
# A scale is read anew when its margin and separation have moved by this much.
READING_STEP = 0.04
# Tenants' own readings are rounded to this, so that many can share one table.
OTHER_READING_STEP = 0.12
# Scores miss some mistakes however high they are.
MOST_ODDS = 40.0
LEAST_ODDS = 0.004
# No score is read as more than this many deviations below those of wrong outputs.
LOWEST_NOISE = 2.8
MAX_SHARED_SCORES = 64
USUAL_SEPARATION = 2.0
SEPARATION_SPREAD = 0.5
OWN_SEPARATION_SPREAD = 0.2
LEVEL_SPREAD = 0.35
OWN_MARGIN_SPREAD = 0.3
# The credit for any error rate at all, since a model may be far from its place in the order.
MISPLACED = 0.002
# Scales differ, but a mean score this far below a weaker model's means worse work.
SCALE_TOLERANCE = 0.45
# This share of a model's scores stands for its good ones.
TOP_SHARE = 0.1

# Bins are finest near 0 and 1, where squashed scores crowd.
_EDGES = np.sin(np.linspace(0, math.pi / 2, BINS + 1)) ** 2
_CENTRES = (_EDGES[1:] + _EDGES[:-1]) / 2
_INNER_EDGES: list[float] = _EDGES[1:-1].tolist()
_CUTS = np.array([0.01, 0.03, 0.06, 0.1, 0.15, 0.22, 0.3, 0.4, 0.5, 0.62, 0.74, 0.85, 0.93, 0.98])
_X = np.linspace(-9, 9, 721)
_NORMAL_CDF = np.array([chance(x) for x in _X])
_NORMAL_RISES = np.diff(_NORMAL_CDF, append=1.0)
# The candidates: a margin is the probit of the share of outputs that are right.
_MARGINS = np.linspace(-1.4, 2.4, 39)
_SEPARATIONS = np.geomspace(0.8, 6.0, 16)
# Wrong outputs may vary more than right ones, by the square of this. That is given less credit.
_WIDTHS, _CREDITS = np.array([1.0, 1.3]), np.array([1.0, 0.1])
_LEVELS = np.linspace(-1.2, 1.2, 13)
_RANKS = np.linspace(-3.2, 3.2, 65)


def bin_of(score: float) -> int:
    return bisect(_INNER_EDGES, score)


def _cdf(x: Floats) -> Floats:
    """As `np.interp`, which would search the even grid for each value."""
    place = ((x - _X[0]) / (_X[1] - _X[0])).clip(0, len(_X) - 1)
    low = place.astype(np.intp)
    return np.asarray(_NORMAL_CDF.take(low) + (place - low) * _NORMAL_RISES.take(low))


def _bell(x: Floats, spread: float) -> Floats:
    """A bell curve with heavy tails, so that clear evidence can overrule it as a prior."""
    return np.asarray((1 + (x / spread) ** 2 / 8) ** -4.5)


def _mixture(
    x: Floats, right: Floats | float, separation: Floats | float, width: Floats | float = 1.0
) -> Floats:
    """The share of outputs whose evidence is below `x`, where wrong ones vary by `width`."""
    if_right, if_wrong = _cdf((x - separation / 2) * width), _cdf((x + separation / 2) / width)
    return np.asarray(right * if_right + (1 - right) * if_wrong)


_WIDE, _RIGHT, _APART = (
    grid.reshape(-1, 1)
    for grid in np.meshgrid(_WIDTHS, _cdf(_MARGINS), _SEPARATIONS, indexing="ij")
)
_QUANTILES = np.array(
    [np.interp(_cdf(_RANKS), row, _X) for row in _mixture(_X, _RIGHT, _APART, _WIDE)]
)


class News(msgspec.Struct, array_like=True):
    bins: bytes
    expected_chance: float


class ScoreHistogram(msgspec.Struct, array_like=True):
    counts: Annotated[list[float], msgspec.Meta(min_length=BINS, max_length=BINS)]
    expected_right: float


class Estimate(NamedTuple):
    """What a histogram suggests."""

    margin: float
    separation: float


class Reading:
    """What one model's scores and lengths are taken to say of its outputs."""

    def __init__(self, separation: float, odds: list[float], length_slope: float = 0.0) -> None:
        # It is 0 while the scores are few, or all alike.
        self.separation = separation
        self.is_telling = separation >= TELLING_SEPARATION
        self._odds = odds
        # The log-odds of being right that an unscored output loses for each unit by which its log
        # length exceeds the prediction.
        self.length_slope = length_slope

    def odds(self, score: float) -> float:
        """How many times likelier this score is for a right output than for a wrong one."""
        return self._odds[bisect(_INNER_EDGES, score)]


class Scale(Reading):
    """One model's scores, and their reading for tenants that give no labels."""

    def __init__(self) -> None:
        super().__init__(0.0, [1.0] * BINS)
        self.counts = np.zeros(BINS)
        self.total = 0.0
        # Summed over those scores: the chances that the model's place in the order suggested.
        self.expected_right = 0.0
        # The same as a margin, as of the last estimate.
        self.expected_margin = 0.0
        self.estimate: Estimate | None = None
        # How much better the histogram shows the model to be than was expected, as a margin.
        self.shift = 0.0
        # As it is now read.
        self.margin = 0.0
        # The separation before it is kept in its range.
        self.free_separation: float | None = None
        self._reading = math.inf, math.inf
        self._ranks = [0.0] * BINS
        self._unshared: list[tuple[int, float]] = []
        self._fitted_total = 0.0
        # The odds of other readings, by their margin and separation in steps.
        self._other_odds: dict[tuple[int, int], list[float]] = {}
        self._fit = np.ones((2 * len(_WIDTHS), len(_MARGINS), len(_SEPARATIONS)))

    def add(self, score: float, expected_chance: float) -> None:
        score_bin, is_settled = bin_of(score), self.total >= SETTLED_SCORES
        self._count(score_bin, expected_chance, SETTLED_WEIGHT if is_settled else 1.0)
        if not is_settled and len(self._unshared) < MAX_SHARED_SCORES:
            self._unshared.append((score_bin, expected_chance))

    def rank(self, score: float | None) -> float | None:
        """Its place among the model's scores, as a standard normal. None if that is unknown."""
        if score is None or self.estimate is None:
            return None
        return self._ranks[bisect(_INNER_EDGES, score)]

    def is_far_down(self, score: float) -> bool:
        """Whether the model's good scores are higher by more than scales differ."""
        higher = self.counts[bin_of(score + SCALE_TOLERANCE) + 1 :]
        return bool(higher.sum() >= TOP_SHARE * self.total)

    def share(self) -> News | None:
        if not self._unshared:
            return None
        bins, margins = zip(*self._unshared, strict=True)
        self._unshared = []
        return News(bytes(bins), sum(margins) / len(margins))

    def absorb(self, news: News) -> None:
        if self.total < SETTLED_SCORES:
            for score_bin in news.bins:
                self._count(score_bin, news.expected_chance, 1.0)

    def save(self) -> ScoreHistogram:
        return ScoreHistogram(self.counts.tolist(), self.expected_right)

    def restore(self, saved: ScoreHistogram) -> None:
        self.counts[:] = saved.counts
        self.total, self.expected_right = sum(saved.counts), saved.expected_right
        self._fitted_total = 0.0

    def _count(self, score_bin: int, expected_chance: float, weight: float) -> None:
        self.counts[score_bin] += weight
        self.total += weight
        self.expected_right += weight * expected_chance

    @property
    def _is_stale(self) -> bool:
        return self.total >= max(
            LEAST_SCORES, self._fitted_total + min(self._fitted_total / 6, 300)
        )

    def _weigh_candidates(self) -> None:
        """How well each fits, if scores are evidence clipped to 0..1, and if they are squashed."""
        if self.total > 2 * SETTLED_SCORES:
            self.counts /= 2
            self.total /= 2
            self.expected_right /= 2
        self._fitted_total, self._reading = self.total, (math.inf, math.inf)
        self._other_odds = {}
        used = np.flatnonzero(self.counts)
        shares = np.cumsum(self.counts[used]) / self.total
        # `np.unique` would import `numpy.ma` here, and hold the loop for that long.
        cuts = np.array(sorted(set(np.searchsorted(shares, _CUTS).tolist())))
        cuts = cuts[cuts < len(used) - 1]
        # Scores that were clipped to 0 or 1 would pass for a far mode of squashed ones.
        cuts = cuts[(used[cuts] > 0) & (used[cuts + 1] < BINS - 1)]
        if len(cuts) < 3:
            return
        below = shares[cuts]
        scores = (_CENTRES[used[cuts]] + _CENTRES[used[cuts + 1]]) / 2
        place = np.interp(np.interp(below, _NORMAL_CDF, _X), _RANKS, np.arange(len(_RANKS)))
        low = np.minimum(place.astype(int), len(_RANKS) - 2)
        evidence = _QUANTILES[:, low] + (place - low) * (
            _QUANTILES[:, low + 1] - _QUANTILES[:, low]
        )
        weights = below * (1 - below) / (below * (1 - below)).sum()
        mean_evidence = (evidence @ weights)[:, None]
        seen = np.diff(below, prepend=0, append=1)
        fits = []
        for unsquashed in (scores, np.log(scores / (1 - scores))):
            centred = unsquashed - unsquashed @ weights
            slope = (evidence @ (weights * centred))[:, None] / (weights @ centred**2)
            fitted = _mixture(mean_evidence + slope * centred, _RIGHT, _APART, _WIDE)
            fits.append(np.log(np.diff(fitted, prepend=0, append=1).clip(1e-9) / seen) @ seen)
        fit = np.array(fits)
        misfit = max(-fit.max() - CHANCE_MISFIT * len(cuts) / self.total, 0.0)
        fit /= 1 / self.total + 1 / TRUSTED_SCORES + MISFIT * misfit
        self._fit = np.exp(fit - fit.max()).reshape(self._fit.shape) + 1e-30

    def read_as(self, margin: float, separation: float) -> None:
        if math.dist((margin, separation), self._reading) < READING_STEP:
            return
        self._reading = margin, separation
        self.margin = margin = bounded(margin, _MARGINS[-1])
        self.separation = separation if self.counts.max() <= 0.995 * self.total else 0.0
        self.is_telling = self.separation >= TELLING_SEPARATION
        self._odds = self._odds_for(margin, separation)
        middles = self._shares() - (self.counts + 0.5 / BINS) / (2 * self.total + 1)
        self._ranks = np.interp(middles, _NORMAL_CDF, _X).tolist()

    def other_reading(self, margin: float, separation: float, length_slope: float) -> Reading:
        if not self.separation:
            return Reading(0.0, self._odds, length_slope)
        margin = bounded(margin, _MARGINS[-1])
        key = round(margin / OTHER_READING_STEP), round(separation / OTHER_READING_STEP)
        margin, separation = (steps * OTHER_READING_STEP for steps in key)
        if key not in self._other_odds:
            self._other_odds[key] = self._odds_for(margin, separation)
        return Reading(separation, self._other_odds[key], length_slope)

    def _shares(self) -> Floats:
        """A score that has never been seen is read like its neighbours."""
        return np.asarray(np.cumsum(self.counts + 0.5 / BINS) / (self.total + 0.5))

    def _odds_for(self, margin: float, separation: float) -> list[float]:
        mixture = _mixture(_X, chance(margin), separation)
        edges = np.interp(np.concatenate(([0.0], self._shares())), mixture, _X)
        if_right = np.diff(_cdf(edges - separation / 2)) + 1e-12
        if_wrong = np.diff(_cdf(edges + separation / 2)) + 1e-12
        least = max(math.exp(-separation * (LOWEST_NOISE + separation / 2)), LEAST_ODDS)
        odds: list[float] = (if_right / if_wrong).clip(least, MOST_ODDS).tolist()
        return odds


def calibrate(scales: Sequence[Scale]) -> None:
    """Fit the scales, weakest first, together: they share a shape and a level of difficulty.

    Weighing a scale's histogram takes over a millisecond, so a call does it for one that is due.
    """
    stale = next((scale for scale in scales if scale._is_stale), None)
    if stale is None:
        return
    stale._weigh_candidates()
    scales = [scale for scale in scales if scale._fitted_total]
    log_separations = np.log(_SEPARATIONS)
    near_separation = _bell(log_separations[:, None] - log_separations, OWN_SEPARATION_SPREAD)
    near_separation /= near_separation.sum(axis=0)
    common = _bell(_LEVELS, LEVEL_SPREAD)[:, None]
    common = common * _bell(log_separations - math.log(USUAL_SEPARATION), SEPARATION_SPREAD)
    common = common * np.tile(_CREDITS, 2)[:, None, None]
    best_mean, parts, priors = 0.0, [], []
    for scale in scales:
        mean = float(scale.counts @ _CENTRES) / scale.total
        best_mean = max(best_mean, mean)
        scale.expected_margin = probit(scale.expected_right / scale.total)
        expected = scale.expected_margin - 10 * max(best_mean - mean - SCALE_TOLERANCE, 0.0)
        priors.append(expected := max(expected, -1.4))
        near_margin = _bell(_LEVELS[:, None] + expected - _MARGINS, OWN_MARGIN_SPREAD)
        near_margin += MISPLACED
        near_margin /= near_margin.sum(axis=1, keepdims=True)
        support = near_margin @ scale._fit @ near_separation
        common = common * support
        common /= common.max()
        parts.append((near_margin, support))
    margins, separations = [], []
    for scale, (near_margin, support) in zip(scales, parts, strict=True):
        belief = (scale._fit * (near_margin.T @ (common / support) @ near_separation.T)).sum(axis=0)
        belief /= belief.sum()
        margins.append(belief.sum(axis=1) @ _MARGINS)
        separations.append(math.exp(belief.sum(axis=0) @ log_separations))
    enough = LEAST_SHARE * max([scale.total for scale in scales])
    least = min([d for d, scale in zip(separations, scales, strict=True) if scale.total >= enough])
    clarity = np.interp(least, (UNCLEAR_SEPARATION, CLEAR_SEPARATION), (0.0, 1.0))
    for scale, prior, margin, separation in zip(scales, priors, margins, separations, strict=True):
        scale.estimate = Estimate(float(prior + clarity * (margin - prior)), separation)
