"""An online Bayesian regression: a step's value is its labels' weights plus its job's own effect.

Each weight is an independent Gaussian. A job's effect starts from its text, tenant and workflow,
follows what its steps show, and teaches those weights when the job ends.
"""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass

import msgspec
import numpy as np

from keelhaul.routing.features import REGIONS, TABLE_SIZE, Positions

MAX_SHARED_WEIGHTS = 512
# A weight is worth sharing once its unshared evidence is this part of all that is known of it.
SHARED_EVIDENCE = 0.05
JOB_RATE = 0.005
LEAST_JOB_VARIANCE = 0.02

_PRIOR = np.concatenate([np.full(r.size, 1 / r.prior_variance) for r in REGIONS])
_CEILING = np.concatenate([np.full(r.size, 1 / r.least_variance) for r in REGIONS])
_EVIDENCE = np.dtype([("position", "<u2"), ("precision", "<f4"), ("pull", "<f4")])


@dataclass(slots=True)
class JobEffect:
    mean: float
    variance: float
    prior_mean: float
    prior_variance: float
    # How much its steps have told, as a precision.
    evidence: float = 0.0


class SavedRegression(msgspec.Struct):
    evidence: bytes
    job_variance: float


class Regression:
    def __init__(self, job_variance: float, most_job_variance: float) -> None:
        # How much jobs differ beyond what their text and labels tell.
        self.job_variance = job_variance
        self._most_job_variance = most_job_variance
        self._means = np.zeros(TABLE_SIZE)
        self._precisions = _PRIOR.copy()
        self._unshared_precisions = np.zeros(TABLE_SIZE)
        self._unshared_pulls = np.zeros(TABLE_SIZE)
        self._has_news = False
        # Views give plain floats, which are several times faster than numpy's one at a time.
        self.weights = self._means.data.cast("B").cast("d")
        self._views = [
            array.data.cast("B").cast("d")
            for array in (
                self._precisions,
                _CEILING,
                self._unshared_precisions,
                self._unshared_pulls,
            )
        ]

    def job_effect(self, positions: Positions) -> JobEffect:
        mean = float(self._means[positions].sum())
        return JobEffect(mean, self.job_variance, mean, self.job_variance)

    def total(self, positions: Iterable[int]) -> float:
        return sum(map(self.weights.__getitem__, positions))

    def observe(self, positions: Sequence[int], residual: float, noise: float) -> float:
        """Move the weights toward one step's value. Returns the residual's expected variance."""
        weights = self.weights
        precisions, ceilings, unshared_precisions, unshared_pulls = self._views
        spread = noise + sum([1 / precisions[at] for at in positions])
        for at in positions:
            variance = 1 / precisions[at]
            gained = 1 / (spread - variance)
            unshared_precisions[at] += gained
            unshared_pulls[at] += gained * (weights[at] + residual)
            weights[at] += residual * variance / spread
            precisions[at] = min(precisions[at] + gained, ceilings[at])
        self._has_news = True
        return spread

    def conclude(self, positions: Positions, effect: JobEffect) -> None:
        """Credit what a job's steps showed to its words and labels."""
        if effect.evidence < 1e-3:
            return
        moved = effect.mean - effect.prior_mean
        unexplained = effect.prior_variance + 1 / effect.evidence
        means, precisions = self._means[positions], self._precisions[positions]
        variances = 1 / precisions
        residual = moved / effect.prior_variance * unexplained
        residual += effect.prior_mean - float(means.sum())
        spread = unexplained + float(variances.sum())
        gained = 1 / (spread - variances)
        self._unshared_precisions[positions] += gained
        self._unshared_pulls[positions] += gained * (means + residual)
        self._means[positions] = means + variances * (residual / spread)
        self._precisions[positions] = np.minimum(precisions + gained, _CEILING[positions])
        self.job_variance += JOB_RATE * (moved * moved + effect.variance - self.job_variance)
        self.job_variance = min(max(self.job_variance, LEAST_JOB_VARIANCE), self._most_job_variance)

    def share(self) -> bytes:
        if not self._has_news:
            return b""
        news = self._unshared_precisions / self._precisions
        positions = np.flatnonzero(news > SHARED_EVIDENCE)
        self._has_news = len(positions) > MAX_SHARED_WEIGHTS
        if self._has_news:
            largest = np.argpartition(news[positions], -MAX_SHARED_WEIGHTS)
            positions = positions[largest[-MAX_SHARED_WEIGHTS:]]
        packed = _pack(positions, self._unshared_precisions, self._unshared_pulls)
        self._unshared_precisions[positions] = self._unshared_pulls[positions] = 0
        return packed

    def absorb(self, shared: bytes) -> None:
        if not shared:
            return
        evidence = np.frombuffer(shared, _EVIDENCE)
        positions = evidence["position"].astype(np.intp)
        gained, pulls = evidence["precision"], evidence["pull"]
        if (
            positions.max() >= TABLE_SIZE
            or gained.min() < 0
            or not np.isfinite(gained + pulls).all()
        ):
            raise ValueError("The learned weights are damaged.")
        before = self._precisions[positions]
        after = before + gained
        self._means[positions] = (self._means[positions] * before + pulls) / after
        self._precisions[positions] = np.minimum(after, _CEILING[positions])

    def save(self) -> SavedRegression:
        gained = self._precisions - _PRIOR
        packed = _pack(np.flatnonzero(gained), gained, self._means * self._precisions)
        return SavedRegression(packed, self.job_variance)

    def restore(self, saved: SavedRegression) -> None:
        self.absorb(saved.evidence)
        self.job_variance = saved.job_variance


def _pack(positions: Positions, precisions: np.ndarray, pulls: np.ndarray) -> bytes:
    packed = np.empty(len(positions), _EVIDENCE)
    packed["position"] = positions
    packed["precision"] = precisions[positions]
    packed["pull"] = pulls[positions]
    return packed.tobytes()
