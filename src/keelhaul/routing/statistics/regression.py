"""An online Bayesian regression: a step's value is its labels' weights plus its job's own effect.

Each weight is an independent Gaussian. A job's effect starts from its text, tenant and workflow,
follows what its steps show, and teaches those weights when the job ends.
"""

from collections import defaultdict
from collections.abc import Sequence

import msgspec
import numpy as np

from keelhaul.routing.statistics.effects import Effect, Lesson, fading_rate
from keelhaul.routing.statistics.weight_table import (
    CEILING,
    TABLE_SIZE,
    TOPICS,
    Positions,
    Table,
)

# By model: what a job's words predicted for that model alone.
Topics = dict[int, float]
# For a set of weights: whose they are, their prediction, and a mean and two variances.
_Row = tuple[int, float, float, float, float]

MAX_SHARED_WEIGHTS = 512
# A weight is worth sharing once its unshared evidence is this part of all that is known of it.
SHARED_EVIDENCE = 0.05
# A spike-and-slab prior: one word or label in this many is taken to matter, with this many times
# the usual variance.
SPARSITY = 10.0
LEVEL_RATE = 0.02
# A job takes at most this many usual parts of the mean error.
MOST_PARTS = 4.0
# An anchored word's evidence fades over this many of its jobs, and a job's words are taught nothing
# that takes their sum further past this size. Neither is enough alone (journal/drifting-words.md).
REMEMBERED_JOBS = 2000
MOST_TAUGHT = 1.0
# Routers that each had room for a lesson pass that together. Past this, the words are scaled back.
MOST_HELD = 1.4

_EVIDENCE = np.dtype([("key", "<u8"), ("precision", "<f4"), ("pull", "<f4")])


class SavedRegression(msgspec.Struct):
    evidence: bytes


class Regression:
    def __init__(self, prior: np.ndarray, table: Table, *, is_anchored: bool = False) -> None:
        """Anchor the words if their lessons can confirm their own errors, as those of scores do."""
        self._prior = prior
        self._is_anchored = is_anchored
        self._table = table
        table.weights.append(self)
        self.means = np.zeros(TABLE_SIZE)
        self.precisions = self._prior.copy()
        self._sparse_means = np.zeros(TABLE_SIZE)
        self._sparse_variances = 1 / self._prior
        self._unshared_precisions = np.zeros(TABLE_SIZE)
        self._unshared_pulls = np.zeros(TABLE_SIZE)
        self._jobs = 0
        self._has_news = self._knows_topics = False
        # For each set of weights: the mean error and the mean curvature of recent jobs.
        self._levels = defaultdict[int, Lesson](lambda: (0.0, 0.0))
        # Views give plain floats, which are several times faster than numpy's one at a time.
        self.weights, *self._views = [
            array.data.cast("B").cast("d")
            for array in (
                self.means,
                self.precisions,
                CEILING,
                self._unshared_precisions,
                self._unshared_pulls,
            )
        ]

    def job_mean(self, positions: Positions) -> float:
        return float(self._sparse_means.take(positions).sum())

    def topics(self, positions: Positions, models: Sequence[int]) -> Topics:
        if not (models and self._knows_topics):
            return dict.fromkeys(models, 0.0)
        sums = self._sparse_means.take(self._table.topics(positions, models)).sum(axis=1)
        return dict(zip(models, sums.tolist(), strict=True))

    def observe(self, positions: Sequence[int], residual: float, noise: float) -> float:
        """Move the weights toward one step's value. Returns the residual's expected variance."""
        weights = self.weights
        precisions, ceilings, unshared_precisions, unshared_pulls = self._views
        spread = noise
        for at in positions:
            spread += 1 / precisions[at]
        for at in positions:
            precision, weight = precisions[at], weights[at]
            gained = 1 / (spread - 1 / precision)
            unshared_precisions[at] += gained
            unshared_pulls[at] += gained * (weight + residual)
            weights[at] = weight + residual / (precision * spread)
            if precision < ceilings[at]:
                precisions[at] = precision + gained
        self._has_news = True
        return spread

    def note_evidence(self, at: int, gained: float, gradient: float) -> None:
        """Counts an observation by which the caller moves this weight, so that it is shared."""
        precisions, ceilings, unshared_precisions, unshared_pulls = self._views
        unshared_precisions[at] += gained
        unshared_pulls[at] += gained * self.weights[at] + gradient
        if precisions[at] < ceilings[at]:
            precisions[at] += gained
        self._has_news = True

    def learn(self, positions: Sequence[int], slope: float, lesson: Lesson) -> None:
        """`lesson` is for a quantity that rises by `slope` for each unit of these weights."""
        gradient, curvature = lesson[0] * slope, lesson[1] * slope * slope
        if curvature > 1e-9:
            self.observe(positions, gradient / curvature, 1 / curvature)

    def reopen(self, position: int, precision: float) -> None:
        """What the weight stands for has changed, so let it move quickly again."""
        self.precisions[position] = min(self.precisions[position], precision)

    def conclude(
        self,
        positions: Positions,
        effect: Effect,
        topics: Topics | None = None,
        explained: float = 0.0,
    ) -> None:
        """Credit what a job's steps showed, if anything, to its words and labels.

        With `topics`, what each model showed of its own goes to the words' weights for that model.
        Other weights have `explained` this much of the effect.
        """
        if not effect.own:
            return
        change = effect.mean - effect.prior_mean
        rows = [(-1, effect.prior_mean - explained, change, effect.variance, effect.prior_variance)]
        for model, (mean, variance) in zip(effect.own, effect.own_parts(), strict=True):
            if topics and model in topics:
                rows.append((model, topics[model], mean, variance, effect.own_variance))
        if models := [row[0] for row in rows[1:]]:
            positions = np.concatenate((positions[None], self._table.topics(positions, models)))
        else:
            positions = positions[None]
        self._credit(positions, rows)

    def _credit(self, positions: Positions, rows: list[_Row]) -> None:
        means, variances = self._sparse_means[positions], self._sparse_variances[positions]
        self._jobs += 1
        # The first errors are large and all of one sign, and common words would keep them.
        rate = LEVEL_RATE if self._is_anchored else max(LEVEL_RATE, fading_rate(self._jobs))
        lessons = []
        for (level, predicted, change, variance, prior), sum_ in zip(
            rows, means.sum(axis=1).tolist(), strict=True
        ):
            curvature = max(1 - variance / prior, 0.0) / prior
            # The mean error over all jobs is removed, since the steps' weights learn that. If both
            # sets of weights tried to, they would drift apart. A job that showed nothing has no
            # part in that error, and taking one from it would move its words without end.
            error, usual = self._levels[level]
            usual = usual or curvature
            part = min(curvature / (usual + 1e-9), MOST_PARTS)
            gradient = change / prior + curvature * (predicted - sum_) - part * error
            usual += rate * (curvature - usual)
            self._levels[level] = error + rate * gradient, usual
            if self._is_anchored and abs(sum_) > MOST_TAUGHT and gradient * sum_ > 0:
                gradient = 0.0
            lessons.append((gradient, curvature))
        gradients, curvatures = np.array(lessons).T[:, :, None]
        share = 1 / (1 + curvatures * (variances.sum(axis=1, keepdims=True) - variances))
        gained, pulls = curvatures * share, (gradients + curvatures * means) * share
        self._unshared_precisions[positions] += gained
        self._unshared_pulls[positions] += pulls
        if self._is_anchored:
            # Each router fades its own copy, so this is not shared.
            known = self.precisions[positions]
            pulls -= self.means[positions] * known / REMEMBERED_JOBS
            gained -= (known - self._prior[positions]) / REMEMBERED_JOBS
            sizes = np.abs(means.sum(axis=1, keepdims=True))
            excess = (sizes > MOST_HELD) * (1 - MOST_TAUGHT / np.maximum(sizes, MOST_TAUGHT))
            pulls -= self.means[positions] * known * excess
        self._add(positions, gained, pulls)

    def share(self) -> bytes:
        if not self._has_news:
            return b""
        news = self._unshared_precisions / self.precisions
        positions = np.flatnonzero(news > SHARED_EVIDENCE)
        self._has_news = len(positions) > MAX_SHARED_WEIGHTS
        if self._has_news:
            largest = np.argpartition(news[positions], -MAX_SHARED_WEIGHTS)
            positions = positions[largest[-MAX_SHARED_WEIGHTS:]]
        packed = self._pack(positions, self._unshared_precisions, self._unshared_pulls)
        self._unshared_precisions[positions] = self._unshared_pulls[positions] = 0
        return packed

    def absorb(self, shared: bytes) -> None:
        """Adds other routers' evidence, but only until a weight's precision reaches its ceiling.

        Past that, evidence would move the weight without making it more certain. Every router
        corrects the same error in the same second, on every word at once, so together they would
        overshoot ever further.
        """
        if shared:
            positions, gained, pulls = self._unpack(shared)
            room = np.maximum(CEILING[positions] - self.precisions[positions], 0)
            part = np.minimum(room / (gained + 1e-9), 1)
            self._add(positions, part * gained, part * pulls)

    def save(self) -> SavedRegression:
        gained = self.precisions - self._prior
        packed = self._pack(np.flatnonzero(gained), gained, self.means * self.precisions)
        return SavedRegression(packed)

    def restore(self, saved: SavedRegression) -> None:
        self._add(*self._unpack(saved.evidence))

    def forget(self, positions: Positions) -> None:
        self.precisions[positions] = self._prior[positions]
        self._sparse_variances[positions] = 1 / self._prior[positions]
        self.means[positions] = self._sparse_means[positions] = 0
        self._unshared_precisions[positions] = self._unshared_pulls[positions] = 0

    def _add(self, positions: Positions, gained: np.ndarray, pulls: np.ndarray) -> None:
        self._knows_topics = self._knows_topics or bool((positions >= TOPICS.start).any())
        before, prior = self.precisions[positions], self._prior[positions]
        after = before + gained
        self.means[positions] = means = (self.means[positions] * before + pulls) / after
        self.precisions[positions] = after = np.minimum(after, CEILING[positions])
        # Most words mean nothing and a few mean much, so each weight's posterior is a mixture of
        # the two cases.
        pulls, evidence = means * after, after - prior
        idle, telling = 1 / (evidence + prior * SPARSITY), 1 / (evidence + prior / SPARSITY)
        gap = telling - idle
        doubt = (SPARSITY - 1) * SPARSITY * np.sqrt(idle / telling) * np.exp(-(pulls**2) * gap / 2)
        belief = 1 / (1 + doubt)
        variances = idle + belief * gap
        self._sparse_means[positions] = pulls * variances
        self._sparse_variances[positions] = variances + doubt * (belief * pulls * gap) ** 2

    def _pack(self, positions: Positions, precisions: np.ndarray, pulls: np.ndarray) -> bytes:
        packed = np.empty(len(positions), _EVIDENCE)
        packed["key"] = self._table.keys[positions]
        packed["precision"] = precisions[positions]
        packed["pull"] = pulls[positions]
        return packed.tobytes()

    def _unpack(self, packed: bytes) -> tuple[Positions, np.ndarray, np.ndarray]:
        evidence = np.frombuffer(packed, _EVIDENCE)
        gained, pulls = evidence["precision"], evidence["pull"]
        if not ((gained >= 0) & np.isfinite(gained + pulls)).all():
            raise ValueError("The learned weights are damaged.")
        return self._table.locate(evidence["key"]), gained, pulls
