"""Learns from a label on a whole job.

The job is judged again from its record, by what is known now, which gives its chance of being
right. The label's error is passed back to each step in proportion to its effect on that chance. So
a label that comes late, or many that come at once, cannot correct the same error twice.

A tenant may say anything, so its labels teach weights that only its own jobs use.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

from keelhaul.jobs.result import StepResult
from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.pool.work import Signals
from keelhaul.routing.prediction.lengths import Lengths
from keelhaul.routing.prediction.quality import Quality
from keelhaul.routing.prediction.stakes import Stakes
from keelhaul.routing.quality_signals import judging
from keelhaul.routing.quality_signals.calibration import Calibration
from keelhaul.routing.quality_signals.judging import Judge
from keelhaul.routing.quality_signals.voting import Voting
from keelhaul.routing.statistics import probability
from keelhaul.routing.statistics.effects import Lesson
from keelhaul.routing.statistics.forecast import Forecast
from keelhaul.routing.statistics.probability import Prospect

# Labels are wrong at times too.
LABEL_NOISE = 0.005
# The most equal labels in a row that are believed. No label of failure is believed until its tenant
# has labelled a success.
LONGEST_STREAK = {False: 15, True: 200}
MAX_TENANTS = 10_000


class _Judged(NamedTuple):
    step: int
    model: ModelState
    prospect: Prospect
    signals: Signals
    confidence: float
    # The job's chance of being sound before the step.
    sound: float


class Labels:
    def __init__(
        self,
        lengths: Lengths,
        quality: Quality,
        judge: Judge,
        voting: Voting,
        calibration: Calibration,
        stakes: Stakes,
    ) -> None:
        self._lengths = lengths
        self._quality = quality
        self._judge = judge
        self._voting = voting
        self._calibration = calibration
        self._stakes = stakes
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

    def learn(
        self,
        forecast: Forecast,
        results: Sequence[StepResult],
        models: Mapping[str, ModelState],
        correct: bool,
    ) -> None:
        steps = self.recall(forecast, results, models)
        chance = LABEL_NOISE + (1 - 2 * LABEL_NOISE) * forecast.sound
        error, variance = correct - chance, chance * (1 - chance)

        def lesson(slope: float) -> Lesson:
            """The lesson for a quantity that raises the job's chance by `slope` a unit."""
            return error * slope / variance, slope * slope / variance

        # How much of a change in the job's soundness after a step lasts to its end.
        lasting = 1.0
        for index, model, prospect, signals, confidence, sound in reversed(steps):
            harm, repair = chances = forecast.consequences[index]
            self._stakes.learn(
                forecast.features.owner,
                forecast.features.steps[index][1],
                index == len(forecast.consequences) - 1,
                chances,
                (
                    lesson(-lasting * sound * (1 - confidence)),
                    lesson(lasting * (1 - sound) * confidence),
                ),
            )
            stake = lasting * forecast.stakes(index, sound)[1]
            in_log_odds = lesson(stake * confidence * (1 - confidence))
            self._calibration.learn(forecast, model, signals, in_log_odds, of_output=False)
            in_margin = judging.in_margin(in_log_odds, prospect.chance, prospect)
            self._quality.learn_apart(forecast, index, model, in_margin)
            forecast.ease.learn(model.position, in_margin)
            lasting *= 1 - harm * (1 - confidence) - repair * confidence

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
        if not is_polled:
            for other, decision in drafts:
                if decision.outcome == "outscored":
                    self._judge.recall_loser(forecast, index, other, decision.quality_score)
        prospect = self._quality.prospects(forecast, index, [model])[model]
        overrun = self._lengths.recall(forecast, index, model, result.output_tokens)
        signals, evidence = self._judge.recall(
            forecast, model, prospect, result.quality_score, overrun
        )
        confidence = probability.judged(prospect.chance, evidence)
        if is_polled:
            confidence = self._voting.recall(forecast, index, drafts, evidence) or confidence
        judging.absorb(model, prospect, evidence, forecast.ease)
        forecast.advance(index, confidence)
        return _Judged(index, model, prospect, signals, confidence, sound)
