"""Judges outputs by their scores and lengths, keeps a step's best, and learns from each."""

import math

from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.pool.work import Draft, Signals, Step
from keelhaul.routing.prediction.quality import Quality
from keelhaul.routing.quality_signals import server_decline
from keelhaul.routing.quality_signals.calibration import Calibration
from keelhaul.routing.quality_signals.favour import Favour
from keelhaul.routing.quality_signals.score_groups import ScoreGroups
from keelhaul.routing.statistics import probability
from keelhaul.routing.statistics.effects import Effect, Lesson, SlopeLimits
from keelhaul.routing.statistics.forecast import Forecast
from keelhaul.routing.statistics.probability import Prospect
from keelhaul.routing.statistics.score_scale import TRUSTED_SCORES, Reading

OVERRUN = SlopeLimits(-0.6, 0.6, 3000.0)
EXCESS = SlopeLimits(-5.0, 5.0, 10.0)
MOST_OVERRUN = 8.0
MOST_EXCESS = 1.0
# A score is a surprise if it moves an output's chance of being right by this much.
SURPRISE = 0.35


class Judge:
    def __init__(self, quality: Quality, groups: ScoreGroups, calibration: Calibration) -> None:
        self._calibration = calibration
        self._groups = groups
        self._quality = quality
        self._favour = Favour()

    def weigh(self, draft: Draft, overrun: float, weight: int) -> None:
        """Set the draft's evidence, and learn from it as from `weight` outputs.

        `overrun` is what `Lengths` made of the output.
        """
        step, model = draft.run.step, draft.run.choice.model
        forecast = step.job.forecast
        if (unlabelled := forecast.unlabelled) is None:
            self._weigh(draft, forecast, overrun, weight)
            return
        self._weigh(draft, forecast, overrun, None)
        # Whether there is a later output depends on how the tenant's labels read the first.
        if step.best is None:
            draft.evidence *= own_evidence(forecast, overrun)
            prospect = self._quality.prospects(unlabelled, step.index, [model])[model]
            plain = Draft(draft.run, draft.completion, draft.ended_at, prospect)
            self._weigh(plain, unlabelled, overrun, weight)
            absorb(model, prospect, plain.evidence, unlabelled.ease)

    def weigh_only(self, draft: Draft, overrun: float) -> None:
        """Set the draft's evidence, and learn nothing."""
        self._weigh(draft, draft.run.step.job.forecast, overrun, None)

    def _weigh(self, draft: Draft, forecast: Forecast, overrun: float, weight: int | None) -> None:
        """With a `weight` of None, nothing at all is learned."""
        step, model, score = draft.run.step, draft.run.choice.model, draft.completion.quality_score
        best, prior, traits = step.best, draft.prospect.chance, self._quality.traits
        if best is not None:
            same_model = best.run.choice.model is model
            draft.beside_best = probability.second_chances(
                best.prospect, draft.prospect, same_model
            )
        if score is not None and weight is not None:
            expected = prior if best is None else _chance_beside(best, draft)
            # A model that is given the hard steps will score low, and its scale allows for that.
            level = (model.scale.shift - model.degradation.markdown) / draft.prospect.deviation
            expected = probability.chance(probability.probit(expected) - level)
            self._groups.note(forecast.tenant, model, score, expected)
            scale = model.scale_of(forecast.tenant)
            if weight or scale.total < TRUSTED_SCORES:
                scale.add(score, expected)
        # A later attempt is made only on doubtful steps, so it is no fair sample of its signals.
        rank = model.scale_of(forecast.tenant).rank(score) if best is None else None
        reading = model.reading(forecast)
        if rank is not None and weight is not None:
            self._favour.note(forecast.tenant, model, rank)
        if score is None or not reading.separation:
            length = probability.bounded(overrun, MOST_OVERRUN) if best is None else 0.0
            draft.signals = Signals(rank, length)
            draft.evidence = math.exp(reading.length_slope * length)
            return
        slope, most, limits = traits.overrun, MOST_OVERRUN, OVERRUN
        if best is not None:
            slope, most, limits = traits.excess, MOST_EXCESS, EXCESS
        length = probability.bounded(overrun, most)
        draft.signals, by_length = Signals(rank), math.exp(slope.value * length)
        if best is None and not reading.is_telling:
            draft.signals, by_length = (
                Signals(rank, length),
                math.exp(reading.length_slope * length),
            )
        if best is not None:
            best.evidence /= by_length
            prior = _chance_beside(best, draft)
        unscored = probability.judged(prior, by_length)
        by_score = self._odds(forecast, model, score, reading)
        draft.evidence = by_length * by_score
        if weight is None:
            if best is not None and forecast.own is not None and reading.is_telling:
                # Which of two outputs is longer owes nothing to labels, which do not record it.
                slope.learn(
                    length, probability.lesson(unscored, by_score, reading.separation), limits
                )
            return
        if model.judge is not None and model.judge.reputation.is_in_doubt(forecast.tenant):
            # If the judge is then dropped, no later grades would undo what these had taught.
            forecast.has_doubtful_grades = True
            return
        scored = probability.judged(unscored, by_score)
        if best is None or model is not best.run.choice.model:
            server_decline.note_score(draft.run.host, unscored, scored)
        # Surprises are few and say the most, so none is passed over and each stands for itself.
        if abs(scored - unscored) > SURPRISE:
            weight = 1
        if weight:
            gradient, curvature = probability.lesson(unscored, by_score, reading.separation)
            lesson = weight * gradient, weight * curvature
            if reading.is_telling:
                slope.learn(length, lesson, limits)
            self._learn(step, forecast, model, in_margin(lesson, prior, draft.prospect))

    def keep(self, step: Step, draft: Draft) -> None:
        """Add an output to the step's. Of two, the loser lives on only as news of the step."""
        step.drafts.append(draft)
        best, forecast = step.best, step.job.forecast
        if draft.vote is not None:
            step.voters.append(draft)
        if best is None:
            step.best = draft
            return
        if step.is_polled:
            return
        if_wrong, if_right = draft.beside_best
        gain = (1 - best.prospect.chance) * if_wrong * draft.evidence
        if gain > best.prospect.chance * (1 - if_right) * best.evidence:
            best, draft = draft, best
        self._lose(forecast, draft.run.choice.model, draft.prospect, draft.evidence)
        model = best.run.choice.model
        step.prospects = self._quality.prospects(forecast, step.index, [model])
        step.best, best.prospect = best, step.prospects[model]

    def commit(self, step: Step, draft: Draft) -> None:
        forecast = step.job.forecast
        if not step.is_polled:
            absorb(draft.run.choice.model, draft.prospect, draft.evidence, forecast.ease)
        forecast.advance(step.index, draft.confidence, draft.prospect.chance)
        if (unlabelled := forecast.unlabelled) is not None:
            model, score = draft.run.choice.model, draft.completion.quality_score
            prior = self._quality.prospects(unlabelled, step.index, [model])[model].chance
            odds = 1.0 if score is None else model.reading(unlabelled).odds(score)
            unlabelled.advance(step.index, probability.judged(prior, odds), prior)

    def recall(
        self, forecast: Forecast, model: ModelState, score: float | None, overrun: float
    ) -> tuple[Signals, float]:
        """The signals and the evidence of a recorded output, which teaches nothing this time."""
        rank = model.scale_of(forecast.tenant).rank(score)
        length = probability.bounded(overrun, MOST_OVERRUN)
        reading = model.reading(forecast)
        if score is None or not reading.separation:
            return Signals(rank, length), math.exp(reading.length_slope * length)
        signals, slope = Signals(rank), self._quality.traits.overrun.value
        if not reading.is_telling:
            signals, slope = Signals(rank, length), reading.length_slope
        return signals, math.exp(slope * length) * self._odds(forecast, model, score, reading)

    def _odds(self, forecast: Forecast, model: ModelState, score: float, reading: Reading) -> float:
        bias = self._favour.bias(forecast, model)
        return reading.odds(score) * math.exp(-reading.separation * bias)

    def recall_loser(
        self, forecast: Forecast, index: int, model: ModelState, score: float | None
    ) -> tuple[Prospect, float]:
        """Its prospect and its evidence."""
        prospect = self._quality.prospects(forecast, index, [model])[model]
        evidence = self.recall(forecast, model, score, 0.0)[1]
        self._lose(forecast, model, prospect, evidence)
        return prospect, evidence

    def _lose(
        self, forecast: Forecast, model: ModelState, prospect: Prospect, evidence: float
    ) -> None:
        forecast.noise = forecast.noise or self._quality.noise(forecast)
        absorb(model, prospect, evidence, forecast.ease, forecast.noise)

    def _learn(self, step: Step, forecast: Forecast, model: ModelState, lesson: Lesson) -> None:
        best = step.best
        if best is None or model is not best.run.choice.model:
            self._quality.learn_from_rank(forecast, step.index, model, lesson)
        elif len(step.drafts) == 1:
            noise = probability.surprise(best.prospect, best.evidence) / best.prospect.deviation
            lasting_noise = self._quality.traits.lasting_noise
            lasting_noise.learn(
                noise * sum(forecast.step_noise), lesson, self._quality.bounds.lasting_noise
            )
        if best is None:
            self._quality.learn_spreads(forecast.ease, model, lesson)


def _chance_beside(best: Draft, other: Draft) -> float:
    """The other's chance of being right, from what the best has shown."""
    if_wrong, if_right = other.beside_best
    return min(max(if_wrong + best.confidence * (if_right - if_wrong), 0.001), 0.999)


def own_evidence(forecast: Forecast, overrun: float) -> float:
    """What its tenant's labels make of a first output's length."""
    slope = 0.0 if forecast.own is None else forecast.own.by_overrun
    return math.exp(slope * probability.bounded(overrun, MOST_OVERRUN))


def in_margin(lesson: Lesson, prior: float, prospect: Prospect) -> Lesson:
    """Turn a lesson for the log-odds into one for the margin."""
    steepness = probability.density(probability.probit(prior)) / (
        prior * (1 - prior) * prospect.deviation
    )
    return lesson[0] * steepness, lesson[1] * steepness * steepness


def absorb(model: ModelState, prospect: Prospect, evidence: float, *effects: Effect) -> None:
    if evidence != 1:
        gradient = probability.surprise(prospect, evidence)
        curvature = max(gradient * (gradient + prospect.margin), 0.0) / prospect.deviation**2
        for effect in effects:
            effect.observe(model.position, gradient / prospect.deviation, curvature)
