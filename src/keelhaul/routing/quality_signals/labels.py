"""Learns from a label on a whole job.

The job is judged again from its record, by what is known now, which gives its chance of being
right. The label's error is passed back to each step in proportion to its effect on that chance. So
a label that comes late, or many that come at once, cannot correct the same error twice.

A tenant may say anything, so its labels teach only its own `corrections`.
"""

import itertools
import math
from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np

from keelhaul.jobs.result import StepResult
from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.pool.work import Signals
from keelhaul.routing.prediction import stakes
from keelhaul.routing.prediction.corrections import MAX_NAMES, Name, Observation, Weights
from keelhaul.routing.prediction.lengths import Lengths
from keelhaul.routing.prediction.quality import GAINS, Quality, ordered_margin
from keelhaul.routing.quality_signals import judging
from keelhaul.routing.quality_signals.calibration import LEAST_SEPARATION, MOST_SEPARATION
from keelhaul.routing.quality_signals.judging import Judge
from keelhaul.routing.quality_signals.voting import Voting
from keelhaul.routing.statistics import probability
from keelhaul.routing.statistics.features import Features
from keelhaul.routing.statistics.forecast import Forecast, OwnMargins
from keelhaul.routing.statistics.probability import Prospect
from keelhaul.routing.statistics.weight_table import Table

# Labels are wrong at times too.
LABEL_NOISE = 0.005
# The most equal labels in a row that are believed. No label of failure is believed until its tenant
# has labelled a success.
LONGEST_STREAK = {False: 15, True: 200}
MAX_TENANTS = 10_000
# A sharper score also clears the many outputs of middling rank.
RANK_SLOPE, RANK_LEVEL = 1.3, 0.9


class _Judged(NamedTuple):
    step: int
    model: ModelState
    prospect: Prospect
    signals: Signals
    confidence: float
    # The job's chance of being sound before the step.
    sound: float
    overrun: float
    # The step's other outputs, each with its evidence.
    losers: list[tuple[ModelState, Prospect, float]]


class Labels:
    def __init__(
        self, table: Table, lengths: Lengths, quality: Quality, judge: Judge, voting: Voting
    ) -> None:
        self._key = table.keys.item
        self._lengths = lengths
        self._quality = quality
        self._judge = judge
        self._voting = voting
        # By tenant: its latest label, and how many like it have come in a row.
        self._streaks: dict[str | None, tuple[bool, int]] = {}

    def is_telling(self, tenant: str | None, correct: bool) -> bool:
        """False for a tenant that reports only its failures, or only its successes."""
        latest, count = self._streaks.pop(tenant, (False, LONGEST_STREAK[False]))
        count = count + 1 if latest == correct else 1
        if len(self._streaks) >= MAX_TENANTS:
            del self._streaks[next(iter(self._streaks))]
        self._streaks[tenant] = correct, count
        return count <= LONGEST_STREAK[correct]

    def correct(self, forecast: Forecast, weights: Weights, models: Sequence[ModelState]) -> None:
        """Apply what its tenant's labels have taught to a new forecast."""
        get, features = weights.get, forecast.features
        keys = [self._key(model.position) for model in models]
        by_words, level, order = weights.by_words(features.text, keys), get("level"), get("order")
        forecast.own = OwnMargins(
            {
                model.position: level + order * _place(model) + get("model", key) + words
                for model, key, words in zip(models, keys, by_words, strict=True)
            },
            {kind: get("kind", self._key(kind)) for _, kind, _ in features.steps},
            tuple(map(get, GAINS)),
            math.exp(get("retried")),
            get("length"),
        )
        forecast.step_noise = self._quality.split_noise(forecast.ease, get("lasting noise"))

    def kinds(self, features: Features) -> list[int]:
        return [self._key(kind) for _, kind, _ in features.steps]

    def observe(
        self,
        forecast: Forecast,
        weights: Weights,
        results: Sequence[StepResult],
        models: Mapping[str, ModelState],
        correct: bool,
    ) -> Observation:
        steps, kinds = self.recall(forecast, results, models), self.kinds(forecast.features)
        sound = LABEL_NOISE + (1 - 2 * LABEL_NOISE) * forecast.sound
        chance = probability.judged(sound, math.exp(weights.get("outcome")))
        # Each slope is that of the job's log-odds.
        slopes = defaultdict[Name, float](float, {("outcome", 0): 1.0})
        word_slopes = defaultdict[int, float](float)
        # How much of a change in the job's soundness after a step lasts to its end.
        lasting = 1 / (sound * (1 - sound))
        for step in reversed(steps):
            index, model, right = step.step, self._key(step.model.position), step.confidence
            harm, repair = forecast.consequences[index]
            for key in stakes.keys(kinds, index):
                slopes["harm", key] -= lasting * step.sound * (1 - right) * harm * (1 - harm)
                slopes["repair", key] += lasting * (1 - step.sound) * right * repair * (1 - repair)
            by_log_odds = lasting * forecast.stakes(index, step.sound)[1] * right * (1 - right)
            if LEAST_SEPARATION < step.model.reading(forecast).separation < MOST_SEPARATION or (
                (correct - chance) * (step.signals.rank or 0.0) * weights.get("separation") < 0
            ):
                slopes["separation", 0] += by_log_odds * _by_separation(step)
            slopes["length", 0] += by_log_odds * step.overrun
            slopes["retried", 0] += by_log_odds * bool(step.losers)
            slope = judging.in_margin((by_log_odds, 0), step.prospect.chance, step.prospect)[0]
            word_slopes[model] += slope
            for name in ("level", 0), ("model", model), ("kind", kinds[index]):
                slopes[name] += slope
            slopes["order", 0] += slope * _place(step.model)
            for sort, feature in zip(GAINS, step.prospect.features, strict=True):
                slopes[sort, 0] += slope * feature
            for other, prospect, evidence in step.losers:
                if other is step.model:
                    noise = probability.surprise(prospect, evidence) / prospect.deviation
                    slopes["lasting noise", 0] += slope * noise * sum(forecast.step_noise)
            lasting *= 1 - harm * (1 - right) - repair * right
        outputs = [(s.model, s.prospect) for s in steps] + [o[:2] for s in steps for o in s.losers]
        noise = 1 / (chance * (1 - chance))
        seen = Observation(
            forecast.tenant,
            dict(itertools.islice(slopes.items(), MAX_NAMES)),
            forecast.features.text.astype(np.uint16).tobytes(),
            dict(word_slopes),
            (correct - chance) * noise,
            noise,
            [(self._key(model.position), prospect.chance) for model, prospect in outputs],
        )
        seen.value += weights.predict(seen)
        return seen

    def recall(
        self, forecast: Forecast, results: Sequence[StepResult], models: Mapping[str, ModelState]
    ) -> list[_Judged]:
        """Bring a new forecast past its first steps, from their records. This teaches nothing."""
        return [
            self._judge_again(forecast, index, result, models)
            for index, result in enumerate(results)
            if result.model in models
        ]

    def _judge_again(
        self, forecast: Forecast, index: int, result: StepResult, models: Mapping[str, ModelState]
    ) -> _Judged:
        model, sound = models[result.model], forecast.sound
        drafts = [
            (models[decision.model], decision)
            for decision in result.routing
            if decision.model in models and decision.outcome in ("committed", "outscored")
        ]
        is_polled = any(d.answer for _, d in drafts if d.outcome == "committed")
        losers = [
            (other, *self._judge.recall_loser(forecast, index, other, decision.quality_score))
            for other, decision in drafts
            if decision.outcome == "outscored" and not is_polled
        ]
        prospect = self._quality.prospects(forecast, index, [model])[model]
        overrun = self._lengths.recall(forecast, index, model, result.output_tokens)
        signals, evidence = self._judge.recall(forecast, model, result.quality_score, overrun)
        evidence *= judging.own_evidence(forecast, overrun)
        confidence = probability.judged(prospect.chance, evidence)
        if is_polled:
            confidence = self._voting.recall(forecast, index, drafts, evidence) or confidence
        if losers and forecast.own is not None:
            confidence = probability.judged(confidence, forecast.own.odds_if_retried)
        judging.absorb(model, prospect, evidence, forecast.ease)
        forecast.advance(index, confidence, prospect.chance)
        return _Judged(
            index,
            model,
            prospect,
            signals,
            confidence,
            sound,
            probability.bounded(overrun, judging.MOST_OVERRUN),
            losers,
        )


def _place(model: ModelState) -> float:
    return model.ordered_margin - ordered_margin(0, 1)


def _by_separation(step: _Judged) -> float:
    """About how much the output's log-odds rise with the separation that its score is read with."""
    return 0.0 if step.signals.rank is None else RANK_SLOPE * step.signals.rank + RANK_LEVEL
