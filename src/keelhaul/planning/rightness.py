"""How likely each model is to get each step right, and how well a score tells.

It starts from what the router believed at the time. Labels then correct a few coefficients, by
maximum likelihood. That is fair although hard steps went to strong models, because all that the
router chose by is in the trace. Margins and separations are as in `routing`.
"""

import math
from collections.abc import Sequence
from statistics import NormalDist, fmean
from typing import NamedTuple, TypeVar

import numpy as np

from keelhaul.planning.traces import JobTrace, PartTrace

# An attempt is right if its margin outweighs its noise. These are the variances of what it shares
# with the job, with the step, and with the same model's other attempts, and of the rest.
JOB_NOISE, STEP_NOISE, MODEL_NOISE, FRESH_NOISE = 0.2, 0.3, 0.25, 0.25
# The chances that a wrong step spoils a sound job, and that a right one mends a spoiled job.
_HARM, _REPAIR = 0.78, 0.1
_SEPARATION = 1.4
# The standard deviations of the beliefs that labels correct. The first are for the logarithm of the
# separation and the probits of those two chances. The others are for the terms of `_terms`.
_SPREADS, _MODEL_SPREAD = (0.5, 0.6, 0.6, 1.0, 0.25, 0.4, 0.15), 0.1
_NODES, _NODE_WEIGHTS = np.polynomial.hermite_e.hermegauss(5)
_probit = NormalDist().inv_cdf
_T = TypeVar("_T", float, np.ndarray)


class Stakes(NamedTuple):
    harm: float
    repair: float

    def after_step(self, sound: _T, right: _T) -> _T:
        """A job's chance of being sound, after a step with this chance of being right."""
        after: _T = sound * (1 - self.harm * (1 - right)) + (1 - sound) * self.repair * right
        return after


class Rightness:
    def __init__(self, jobs: Sequence[JobTrace], models: Sequence[str]) -> None:
        self._models = models
        parts = [part for job in jobs for part in parts_of(job)]
        self._usual_size = fmean(map(size_of, jobs))
        self._usual = {
            model: fmean([_believed(p, model) for p in parts if model in p.options] or [0.0])
            for model in models
        }
        self._middle = fmean(self._usual.values())
        self._spreads = np.array([*_SPREADS, *[_MODEL_SPREAD] * len(models)])
        self._weights = np.zeros(len(self._spreads))
        labelled = [
            j for j in jobs if j.correct is not None and all(p.outputs for p in parts_of(j))
        ]
        if labelled:
            self._fit(labelled)
        self.stakes = _stakes(self._weights)

    @property
    def separation(self) -> float:
        return _SEPARATION * math.exp(self._weights[0])

    def margins(self, part: PartTrace, size: float) -> dict[str, float]:
        weights, ease = self._weights[3:].tolist(), self.ease(part)
        return {
            model: _believed(part, model)
            + sum(map(float.__mul__, weights, self._terms(model, ease, size)))
            for model in part.options
        }

    def ease(self, part: PartTrace) -> float:
        """How much easier than usual the router took it to be."""
        return fmean([_believed(part, model) - self._usual[model] for model in part.options])

    def _terms(self, model: str, ease: float, size: float) -> list[float]:
        strength = self._usual[model] - self._middle
        return [1.0, strength, ease, size - self._usual_size, *[m == model for m in self._models]]

    def _fit(self, jobs: Sequence[JobTrace]) -> None:
        """Fisher scoring, with slopes from differences."""
        terms, believed = [], []
        for job in jobs:
            size = size_of(job)
            for part in parts_of(job):
                ease = self.ease(part)
                terms += [self._terms(output.model, ease, size) for output in part.outputs]
                believed += [_believed(part, output.model) for output in part.outputs]
        labels, records = np.array([job.correct for job in jobs], float), _Records(jobs)
        matrix, margins, weights = np.array(terms), np.array(believed), self._weights

        def chances(weights: np.ndarray) -> np.ndarray:
            separation = _SEPARATION * math.exp(weights[0])
            return records.chances(margins + matrix @ weights[3:], separation, _stakes(weights))

        for _ in range(5):
            chance = chances(weights)
            slopes = np.array([chances(weights + 0.01 * e) - chance for e in np.eye(len(weights))])
            weighed = 100 * slopes / (chance * (1 - chance))
            information = 100 * weighed @ slopes.T + np.diag(self._spreads**-2)
            score = weighed @ (labels - chance) - weights / self._spreads**2
            step = np.linalg.solve(information, score)
            weights += step / max(1.0, abs(step).max() / 0.6)


class _Records:
    """The outputs of labelled jobs, as arrays."""

    def __init__(self, jobs: Sequence[JobTrace]) -> None:
        parts = [part for job in jobs for part in parts_of(job)]
        outputs = [output for part in parts for output in part.outputs]
        self._first_outputs = np.cumsum([0, *[len(part.outputs) for part in parts[:-1]]])
        self._committed = self._first_outputs + [part.committed for part in parts]
        self._lengths = np.array([len(parts_of(job)) for job in jobs])
        self._first_parts = np.cumsum(self._lengths) - self._lengths
        # For each model: which outputs it scored, and each score's rank among those.
        self._ranks = []
        for model in sorted({output.model for output in outputs if output.score is not None}):
            places = [n for n, o in enumerate(outputs) if o.model == model and o.score is not None]
            ordered = np.sort(scores := np.array([outputs[n].score for n in places]))
            ranks = np.searchsorted(ordered, scores) + np.searchsorted(ordered, scores, "right")
            self._ranks.append((np.array(places), ranks / (2 * len(places))))

    def chances(self, margins: np.ndarray, separation: float, stakes: Stakes) -> np.ndarray:
        """Each job's chance of being right, given its scores."""
        evidence = np.ones(len(margins))
        for places, ranks in self._ranks:
            grid, share = np.linspace(-7, 7, 141), _cdf(margins[places]).mean()
            below = share * _cdf(grid - separation / 2) + (1 - share) * _cdf(grid + separation / 2)
            evidence[places] = np.exp(separation * np.interp(ranks, below, grid))
        # The further axes are for the job's noise and for the step's.
        noise = math.sqrt(JOB_NOISE) * _NODES[:, None] + math.sqrt(STEP_NOISE) * _NODES
        prior = _cdf((margins[:, None, None] - noise) / math.sqrt(MODEL_NOISE + FRESH_NOISE))
        if_right = prior * evidence[:, None, None]
        likelihood = if_right + 1 - prior
        joint = np.multiply.reduceat(likelihood, self._first_outputs) * _NODE_WEIGHTS
        of_part = joint.sum(2)
        right = (joint * (if_right / likelihood)[self._committed]).sum(2) / of_part
        of_job = np.add.reduceat(np.log(of_part), self._first_parts)
        of_job = np.exp(of_job - of_job.max(1, keepdims=True)) * _NODE_WEIGHTS
        sound = np.ones_like(of_job)
        for place in range(self._lengths.max()):
            goes_on = self._lengths > place
            own = right[self._first_parts[goes_on] + place]
            sound[goes_on] = stakes.after_step(sound[goes_on], own)
        return np.asarray((sound * of_job).sum(1) / of_job.sum(1)).clip(0.005, 0.995)


def _stakes(weights: np.ndarray) -> Stakes:
    return Stakes(*_cdf(np.array([_probit(_HARM), _probit(_REPAIR)]) + weights[1:3]).tolist())


def parts_of(job: JobTrace) -> list[PartTrace]:
    return [part for step in job.steps for part in step.parts]


def size_of(job: JobTrace) -> float:
    return fmean([math.log(part.output_tokens + 1) for part in parts_of(job)])


def _believed(part: PartTrace, model: str) -> float:
    return _probit(min(max(part.options[model].confidence, 0.001), 0.999))


def _cdf(x: np.ndarray) -> np.ndarray:
    """The normal distribution's, which numpy lacks, to within 0.0002."""
    return np.asarray(0.5 + 0.5 * np.tanh(x * (0.79788 + 0.035677 * x * x)))
