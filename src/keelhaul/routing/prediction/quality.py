"""Predicts whether a model will get a step right.

An attempt is right if its margin outweighs its noise. The margin is the model's place in the
configured order, plus what is learned of the model, of the step's labels and of the job. Noise
has a variance of 1, split between the job, the step and the attempt, and between the models.
"""

import math
from collections.abc import Iterable
from math import sqrt
from operator import mul
from typing import NamedTuple

import msgspec

from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.statistics.effects import Effect, Lesson, Slope, SlopeLimits
from keelhaul.routing.statistics.features import FeatureReader, Features
from keelhaul.routing.statistics.forecast import Forecast
from keelhaul.routing.statistics.probability import Prospect, chance
from keelhaul.routing.statistics.regression import Regression
from keelhaul.routing.statistics.weight_table import MARGIN_PRIOR, Table

# Before anything is learned: the weakest model's margin, and how much higher the strongest's is.
WEAKEST_MARGIN = 0.5
MARGIN_RANGE = 1.3
MOST_MARGIN = 3.2
# With no scores, little can show that a pool errs more than was thought, and hoping for too much
# costs more than fearing it. So its margins are this much lower.
BLIND_DOUBT = 0.4
# The part of a step's noise that all models share. Scores cannot tell it from a model's skill.
SHARED_NOISE = 0.4
# Until scores say otherwise, long jobs and the longer steps of a job are taken to be harder.
SIZE_SLOPE = -0.15
BULK_SLOPE = -0.18
# Steps whose log lengths vary less than this within a job are taken to be one task, repeated.
REPEATED_VARIANCE = 0.05
# The corrections that multiply `Prospect.features`.
GAINS = "learned model", "learned job", "this job", "size"


class Bounds(NamedTuple):
    lasting_noise: SlopeLimits
    job_spread: SlopeLimits
    random_effect_spread: SlopeLimits


def _bounds(lasting_noise: float, job_spread: float, random_effect_spread: float) -> Bounds:
    return Bounds(
        SlopeLimits(0.1, lasting_noise, 1000.0),
        SlopeLimits(math.log(0.3), math.log(job_spread), 300.0),
        SlopeLimits(math.log(0.02), math.log(random_effect_spread), 300.0),
    )


# A job's scores are correlated through their noise too, so they overstate how alike its attempts
# are. These bounds limit what is learned from them.
USUAL_BOUNDS = _bounds(0.9, 0.6, 0.3)
REPEATED_BOUNDS = _bounds(0.95, 9.0, 9.0)


def _slope(value: float, precision: float) -> Slope:
    return msgspec.field(default_factory=lambda: Slope(value, precision))


class Traits(msgspec.Struct):
    """The learned coefficients that hold across all jobs."""

    # An output tends to be wrong if it is longer than predicted (`overrun`), or longer than another
    # output of the same step (`excess`).
    overrun: Slope = _slope(-0.15, 30.0)
    excess: Slope = _slope(-1.0, 0.3)
    # The share of a step's noise that a second attempt on the same model repeats.
    lasting_noise: Slope = _slope(0.7, 30.0)
    # The log variances of a job's effect, and of one model's effect on a job, relative to the
    # variance between a job's steps.
    job_spread: Slope = _slope(math.log(0.4), 3.0)
    random_effect_spread: Slope = _slope(math.log(0.1), 1.0)


def ordered_margin(rank: int, models: int) -> float:
    return WEAKEST_MARGIN + MARGIN_RANGE * (rank / (models - 1) if models > 1 else 0.5)


class Quality:
    def __init__(self, table: Table, reader: FeatureReader) -> None:
        self.regression = Regression(MARGIN_PRIOR, table, is_anchored=True)
        self._pairs, self._misfits = reader.pairs, reader.misfits
        self.traits = Traits()
        self.bounds = USUAL_BOUNDS

    def follow_lengths(self, step_variance: float) -> None:
        self.bounds = REPEATED_BOUNDS if step_variance < REPEATED_VARIANCE else USUAL_BOUNDS

    def ease(self, features: Features) -> Effect:
        job, random_effect = (
            math.exp(s.value) for s in (self.traits.job_spread, self.traits.random_effect_spread)
        )
        total = 1 + job + random_effect
        return Effect(self.regression.job_mean(features.words), job / total, random_effect / total)

    def noise(self, forecast: Forecast) -> Effect:
        """Of a new step, as far as another attempt would share it."""
        return Effect(0.0, *forecast.step_noise[:2])

    def split_noise(self, ease: Effect, correction: float = 0.0) -> tuple[float, float, float]:
        """A step's variance: what all models share, what one repeats, and what is new each time."""
        variance = 1 - ease.prior_variance - ease.own_variance
        lasting = min(max(self.traits.lasting_noise.value + correction, 0.1), 0.98)
        shared = min(SHARED_NOISE, lasting)
        return variance * shared, variance * (lasting - shared), variance * (1 - lasting)

    def prospects(
        self, forecast: Forecast, index: int, models: Iterable[ModelState]
    ) -> dict[ModelState, Prospect]:
        weights, workflow = self.regression.weights, forecast.features.workflow
        overall, kind, detail = forecast.features.steps[index]
        ease, noise, topics, prospects = forecast.ease, forecast.noise, forecast.topics, {}
        base = weights[overall] + weights[kind] + weights[detail] + ease.prior_mean
        by_length = SIZE_SLOPE * forecast.size.mean + BULK_SLOPE * forecast.bulks[index]
        step_mean = offset = by_length - ease.prior_mean
        step_shared, step_own, fresh = forecast.step_noise
        features: tuple[float, ...] = ()
        for model in models:
            position = model.position
            by_kind, by_workflow = self._pairs(kind, workflow, position)
            learned = base + weights[position] + weights[by_kind] + weights[by_workflow]
            learned += topics.get(position, 0.0) + model.scale.shift
            job_mean, job_shared, job_own = ease.on(position)
            if noise is not None:
                step_mean, step_shared, step_own = noise.on(position)
                step_mean += offset
            shared = job_shared + step_shared
            total = shared + job_own + step_own + fresh
            deviation = sqrt(total)
            margin = (model.margin + learned + job_mean + step_mean) / deviation
            if (own := forecast.own) is not None:
                added = own.by_model.get(position, 0.0) + own.by_kind[kind]
                of_job = base - weights[overall]
                features = learned - of_job, of_job, job_mean - ease.prior_mean, forecast.size.mean
                margin += (added + sum(map(mul, own.gains, features))) / deviation
            if forecast.is_blind:
                margin -= BLIND_DOUBT / deviation
            if abs(margin) > MOST_MARGIN:
                margin = math.copysign(MOST_MARGIN, margin)
            prospects[model] = Prospect(
                margin,
                chance(margin),
                learned / deviation,
                deviation,
                sqrt(shared / total),
                1 - fresh / total,
                features,
            )
        return prospects

    def learn(self, forecast: Forecast, index: int, model: ModelState, lesson: Lesson) -> None:
        """Teach the model's weights and the step's what an output showed of its margin."""
        labels = forecast.features.steps[index]
        pairs = self._pairs(labels[1], forecast.features.workflow, model.position)
        self.regression.learn((*labels, model.position, *pairs), 1.0, lesson)

    def learn_from_rank(
        self, forecast: Forecast, index: int, model: ModelState, lesson: Lesson
    ) -> None:
        """Ranks show which steps are harder for a model, but not how good the model is.

        What they seem to say of that is only the misfit of our assumptions, which flatters models
        that get the hard steps. So it goes to weights that steer nothing.
        """
        _, kind, detail = forecast.features.steps[index]
        pairs = self._pairs(kind, forecast.features.workflow, model.position)
        weights, (common, own) = self.regression.weights, self._misfits(model.position)
        lesson = lesson[0] - lesson[1] * (weights[common] + weights[own]), lesson[1]
        self.regression.learn((kind, detail, *pairs, common, own), 1.0, lesson)

    def learn_spreads(self, ease: Effect, model: ModelState, lesson: Lesson) -> None:
        """Learns how much jobs differ, from how well their earlier steps predict later ones."""
        self.traits.job_spread.learn(ease.mean - ease.prior_mean, lesson, self.bounds.job_spread)
        self.traits.random_effect_spread.learn(
            ease.on(model.position)[0] - ease.mean, lesson, self.bounds.random_effect_spread
        )
