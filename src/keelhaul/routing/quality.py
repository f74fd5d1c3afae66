"""Predicts whether a model will get a step right, and judges an output from its score.

A step's margin on a model is that model's place in the configured order, plus what has been learned
of the model, of the step's labels and of the job.
"""

import math
from collections.abc import Sequence

import msgspec

from keelhaul.routing import odds
from keelhaul.routing.features import OVERALL, pair_positions
from keelhaul.routing.forecast import HARM, Forecast
from keelhaul.routing.interface import Completion
from keelhaul.routing.pool import Tier
from keelhaul.routing.regression import JobEffect, Regression
from keelhaul.routing.work import Draft, Run

# Before anything is learned: the weakest model's margin, and how much higher the strongest's is.
WEAKEST_MARGIN = 0.85
MARGIN_RANGE = 1.4
JOB_VARIANCE = 0.4
MOST_JOB_VARIANCE = 1.0
# Scores of one job share noise too, which makes its attempts look more alike than they are.
MOST_KINSHIP = (0.75, 0.95)
# Until scores say otherwise, the longer steps of a job are taken to be the harder ones.
BULK_SLOPE = -0.2
# Below this a label hardly moves a margin, so it could never climb back.
HOPELESS_MARGIN = -1.0
KNACK_VARIANCES = (0.01, 0.8)
KNACK_RATE = 0.01


class Slope(msgspec.Struct, array_like=True):
    """One learned coefficient."""

    value: float
    precision: float = 30.0

    def learn(self, x: float, gradient: float, information: float) -> None:
        self.precision = min(self.precision + information * x * x, 1000.0)
        self.value += gradient * x / self.precision


class Traits(msgspec.Struct):
    """What holds across all jobs."""

    # Long jobs tend to be hard, and an output that runs long tends to be wrong.
    size: Slope = msgspec.field(default_factory=lambda: Slope(-0.2))
    overrun: Slope = msgspec.field(default_factory=lambda: Slope(-0.2))
    # The luck that two attempts at a step share, on different models and on the same one.
    kinship: tuple[Slope, Slope] = msgspec.field(default_factory=lambda: (Slope(0.5), Slope(0.75)))
    # The running mean, over all steps, of their labels' weights.
    usual_labels: float = 0.0
    # How much a model's margin varies from job to job, apart from the other models'.
    knack_variance: float = 0.03


def ordered_margin(rank: int, models: int) -> float:
    return WEAKEST_MARGIN + MARGIN_RANGE * (rank / (models - 1) if models > 1 else 0.5)


class Quality:
    def __init__(self) -> None:
        self.regression = Regression(JOB_VARIANCE, MOST_JOB_VARIANCE)
        self.traits = Traits()

    def margins(self, forecast: Forecast, index: int, tiers: Sequence[Tier]) -> list[float]:
        weights, workflow = self.regression.weights, forecast.features.workflow
        overall, kind, detail = forecast.features.steps[index]
        base = weights[overall] + weights[kind] + weights[detail] + self._ease(forecast)
        base += BULK_SLOPE * forecast.bulks[index]
        shrink = 1 / math.sqrt(1 + forecast.ease.variance)
        margins = []
        for tier in tiers:
            by_kind, by_workflow = pair_positions(kind, workflow, tier.position)
            own = self._skill(forecast, tier) + weights[by_kind] + weights[by_workflow]
            margins.append(odds.bounded((base + own) * shrink))
        return margins

    def usual_chances(self, forecast: Forecast, tiers: Sequence[Tier]) -> list[float]:
        """Each model's chance at a typical step of this job."""
        weights = self.regression.weights
        base = weights[OVERALL.start] + self.traits.usual_labels + self._ease(forecast)
        shrink = 1 / math.sqrt(1 + forecast.ease.variance)
        return [odds.chance((base + self._skill(forecast, tier)) * shrink) for tier in tiers]

    def conclude(self, forecast: Forecast) -> None:
        """The job has ended. If it met several models, it shows how much knacks vary."""
        self.regression.conclude(forecast.features.job, forecast.ease)
        knacks, variance = forecast.knacks.values(), self.traits.knack_variance
        if len(knacks) < 2:
            return
        mean = sum([knack.mean for knack in knacks]) / len(knacks)
        for knack in knacks:
            seen = (knack.mean - mean) ** 2 * len(knacks) / (len(knacks) - 1) + knack.variance
            slope = (seen - knack.prior_variance) / knack.prior_variance**2
            variance *= math.exp(KNACK_RATE * min(max(slope, -6.0), 6.0))
        self.traits.knack_variance = min(max(variance, KNACK_VARIANCES[0]), KNACK_VARIANCES[1])

    def kinship(self, same_model: bool) -> float:
        return min(max(self.traits.kinship[same_model].value, 0.0), MOST_KINSHIP[same_model])

    def judge_first(self, now: float, run: Run, completion: Completion, overrun: float) -> Draft:
        """Judge a step's first output and learn from it. `overrun` is its length's log-error."""
        tier, forecast, traits = run.choice.tier, run.step.job.forecast, self.traits
        (margin,) = self.margins(forecast, run.step.index, [tier])
        overrun = min(max(overrun, -2.0), 2.0)
        margin = odds.bounded(margin + traits.overrun.value * overrun)
        score, evidence = completion.quality_score, 1.0
        if score is not None:
            evidence = tier.scale.odds(score)
            # The order's margin is for a middling job. Over all jobs, a model is right less often.
            tier.scale.add(score, tier.margin / math.sqrt(1 + 1.5 * forecast.ease.variance))
            labels = self.regression.total(forecast.features.steps[run.step.index][1:])
            traits.usual_labels += 0.005 * (labels - traits.usual_labels)
            if tier.scale.separation:
                gradient, information = odds.surprise(margin, evidence, tier.scale.separation)
                traits.size.learn(forecast.size.mean, gradient, information)
                traits.overrun.learn(overrun, gradient, information)
                self._learn(forecast, run.step.index, tier, margin, gradient, information)
        confidence = odds.judged(odds.chance(margin), evidence)
        return Draft(run, completion, now, confidence, margin, evidence)

    def judge_again(self, now: float, run: Run, completion: Completion) -> Draft:
        """Judge a further output together with the best so far, whose confidence it also moves."""
        drafts, tier, margin = run.step.drafts, run.choice.tier, run.choice.margin
        best = max(drafts, key=lambda draft: draft.confidence)
        same_model = any(draft.run.choice.tier is tier for draft in drafts)
        kinship, score = self.kinship(same_model), completion.quality_score
        evidence = 1.0 if score is None else tier.scale.odds(score)
        if_wrong, if_right = odds.second_chances(best.margin, margin, kinship)
        prior = if_wrong + best.confidence * (if_right - if_wrong)
        best.confidence *= (1 + (evidence - 1) * if_right) / (1 + (evidence - 1) * prior)
        if not same_model and score is not None:
            gradient, _ = odds.surprise(margin, evidence, 1.0)
            self._learn_knack(run.step.job.forecast, tier, margin, gradient)
        if len(drafts) == 1 and tier.scale.separation and score is not None:
            luck, _ = odds.surprise(best.margin, best.evidence, 1.0)
            shifted = odds.bounded(margin + kinship * luck)
            slope = self.traits.kinship[same_model]
            slope.value = kinship
            slope.learn(luck, *odds.surprise(shifted, evidence, tier.scale.separation))
        return Draft(run, completion, now, odds.judged(prior, evidence), margin, evidence)

    def learn_label(self, forecast: Forecast, steps: list[tuple[int, Tier]], correct: bool) -> None:
        """A label speaks of each step in so far as the others leave the job's fate open."""
        margins = [self.margins(forecast, index, [tier])[0] for index, tier in steps]
        survivals = [1 - HARM * odds.chance(-margin) for margin in margins]
        for (index, tier), margin, survival in zip(steps, margins, survivals, strict=True):
            others = math.prod(survivals) / survival
            evidence = 1 / (1 - HARM) if correct else (1 - others) / (1 - others * (1 - HARM))
            if margin < HOPELESS_MARGIN and not correct:
                continue
            margin = max(margin, HOPELESS_MARGIN)
            lesson = odds.surprise(margin, evidence, 0.5 + 2 * others)
            self._learn(forecast, index, tier, margin, *lesson)

    def _skill(self, forecast: Forecast, tier: Tier) -> float:
        knack = forecast.knacks.get(tier.position)
        return tier.margin + self.regression.weights[tier.position] + (knack.mean if knack else 0.0)

    def _ease(self, forecast: Forecast) -> float:
        return forecast.ease.mean + self.traits.size.value * forecast.size.mean

    def _learn(
        self,
        forecast: Forecast,
        index: int,
        tier: Tier,
        margin: float,
        gradient: float,
        information: float,
    ) -> None:
        ease, labels = forecast.ease, forecast.features.steps[index]
        pairs = pair_positions(labels[1], forecast.features.workflow, tier.position)
        self._learn_knack(forecast, tier, margin, gradient)
        stretch = 1 + ease.variance
        residual = gradient * math.sqrt(stretch) / information
        self.regression.observe((*labels, tier.position, *pairs), residual, stretch / information)
        _update(ease, stretch, margin, gradient)
        ease.evidence += information

    def _learn_knack(self, forecast: Forecast, tier: Tier, margin: float, gradient: float) -> None:
        variance = self.traits.knack_variance
        knack = forecast.knacks.setdefault(tier.position, JobEffect(0.0, variance, 0.0, variance))
        _update(knack, 1 + forecast.ease.variance + knack.variance, margin, gradient)


def _update(effect: JobEffect, spread: float, margin: float, gradient: float) -> None:
    """Match the mean and variance of an effect that is one part of a margin's `spread`."""
    narrowing = effect.variance * gradient * (gradient + margin) / spread
    effect.mean += effect.variance * gradient / math.sqrt(spread)
    effect.variance *= min(max(1 - narrowing, 0.3), 1.5)
