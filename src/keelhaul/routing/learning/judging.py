"""Judges outputs by their scores and lengths, keeps a step's best, and learns from each."""

import math

from keelhaul.routing.estimates import odds
from keelhaul.routing.estimates.effects import Effect, Lesson, Limits, Slope
from keelhaul.routing.estimates.forecast import HARM, Forecast
from keelhaul.routing.estimates.odds import Prospect
from keelhaul.routing.interface import Completion
from keelhaul.routing.learning.quality import Quality
from keelhaul.routing.pool.tier import Tier
from keelhaul.routing.pool.work import Draft, Run, Step

OVERRUN = Limits(-0.6, 0.6, 3000.0)
EXCESS = Limits(-5.0, 5.0, 10.0)
LASTING_LUCK = Limits(0.1, 0.95, 1000.0)
MOST_OVERRUN = 8.0
MOST_EXCESS = 1.0
# Below this a label hardly moves a margin, so it could never climb back.
HOPELESS_MARGIN = -1.0


class Judge:
    def __init__(self, quality: Quality) -> None:
        self._quality = quality

    def weigh(self, now: float, run: Run, completion: Completion, overrun: float) -> Draft:
        """`overrun` is what `Lengths` made of the output."""
        step, tier, score = run.step, run.choice.tier, completion.quality_score
        prospect = run.choice.prospect
        draft = Draft(run, completion, now, prospect)
        if score is None:
            return draft
        prior = prospect.chance if step.best is None else _chance_beside(step.best, draft)
        # A model that is given the hard steps will score low, and its scale must allow for that.
        tier.scale.add(score, odds.chance(odds.probit(prior) - prospect.learned))
        if not tier.scale.separation:
            return draft
        if step.best is None:
            overrun = min(max(overrun, -MOST_OVERRUN), MOST_OVERRUN)
            lesson = _read(draft, score, prior, self._quality.traits.overrun, overrun, OVERRUN)
            self._quality.learn(step.job.forecast, step.index, tier, lesson)
            self._quality.learn_spreads(step.job.forecast.ease, tier, lesson)
        else:
            self._weigh_again(draft, score, min(max(overrun, -MOST_EXCESS), MOST_EXCESS), step.best)
        return draft

    def keep(self, step: Step, draft: Draft) -> None:
        """Add an output to the step's. Of two, the loser lives on only as news of the step."""
        step.drafts.append(draft)
        best, forecast = step.best, step.job.forecast
        if best is None:
            step.best = draft
            return
        if_wrong, if_right = _second_chances(best, draft)
        gain = (1 - best.prospect.chance) * if_wrong * draft.evidence
        if gain > best.prospect.chance * (1 - if_right) * best.evidence:
            best, draft = draft, best
        forecast.luck = forecast.luck or self._quality.luck(forecast)
        _absorb(draft.run.choice.tier, draft.prospect, draft.evidence, forecast.ease, forecast.luck)
        (best.prospect,) = self._quality.prospects(forecast, step.index, [best.run.choice.tier])
        step.best = best

    def commit(self, step: Step, draft: Draft) -> None:
        forecast = step.job.forecast
        _absorb(draft.run.choice.tier, draft.prospect, draft.evidence, forecast.ease)
        if_wrong, stake = forecast.stakes(step.index)
        forecast.sound, forecast.luck = if_wrong + stake * draft.confidence, None

    def learn_label(self, forecast: Forecast, steps: list[tuple[int, Tier]], correct: bool) -> None:
        """A label speaks of each step in so far as the others leave the job's fate open."""
        prospects = [self._quality.prospects(forecast, index, [tier])[0] for index, tier in steps]
        survivals = [1 - HARM * (1 - prospect.chance) for prospect in prospects]
        for (index, tier), prospect, survival in zip(steps, prospects, survivals, strict=True):
            others = math.prod(survivals) / survival
            evidence = 1 / (1 - HARM) if correct else (1 - others) / (1 - others * (1 - HARM))
            if prospect.margin < HOPELESS_MARGIN:
                if not correct:
                    continue
                prospect.margin, prospect.chance = HOPELESS_MARGIN, odds.chance(HOPELESS_MARGIN)
            lesson = odds.lesson(prospect.chance, evidence, 0.5 + 2 * others)
            lesson = _in_margin(lesson, prospect.chance, prospect)
            self._quality.learn(forecast, index, tier, lesson)
            _absorb(tier, prospect, evidence, forecast.ease)

    def _weigh_again(self, draft: Draft, score: float, excess: float, best: Draft) -> None:
        step, tier, traits = draft.run.step, draft.run.choice.tier, self._quality.traits
        best.evidence *= math.exp(-traits.excess.value * excess)
        lesson = _read(draft, score, _chance_beside(best, draft), traits.excess, excess, EXCESS)
        if tier is not best.run.choice.tier:
            self._quality.learn(step.job.forecast, step.index, tier, lesson)
        elif len(step.drafts) == 1:
            luck = odds.surprise(best.prospect, best.evidence) / best.prospect.deviation
            traits.lasting_luck.learn(luck * step.job.forecast.step_variance, lesson, LASTING_LUCK)


def _second_chances(best: Draft, other: Draft) -> tuple[float, float]:
    same_model = best.run.choice.tier is other.run.choice.tier
    return odds.second_chances(best.prospect, other.prospect, same_model)


def _chance_beside(best: Draft, other: Draft) -> float:
    """The other's chance of being right, from what the best has shown."""
    if_wrong, if_right = _second_chances(best, other)
    return min(max(if_wrong + best.confidence * (if_right - if_wrong), 0.001), 0.999)


def _read(
    draft: Draft, score: float, prior: float, slope: Slope, length: float, limits: Limits
) -> Lesson:
    """Set the draft's evidence from its length and score. Returns the lesson for its margin."""
    scale, forecast = draft.run.choice.tier.scale, draft.run.step.job.forecast
    by_length = math.exp(slope.value * length)
    by_score = scale.odds(score) * math.exp(-scale.separation * forecast.favour)
    draft.evidence = by_length * by_score
    expected = odds.judged(prior, by_length)
    lesson = odds.lesson(expected, by_score, scale.separation)
    slope.learn(length, lesson, limits)
    noise = math.log(by_score) / scale.separation - scale.separation * (expected + lesson[0] - 0.5)
    forecast.favour += noise * forecast.favour_variance / (1 + forecast.favour_variance)
    forecast.favour_variance /= 1 + 0.8 * forecast.favour_variance
    return _in_margin(lesson, prior, draft.prospect)


def _in_margin(lesson: Lesson, prior: float, prospect: Prospect) -> Lesson:
    """Turn a lesson for the log-odds into one for the margin."""
    steepness = odds.density(odds.probit(prior)) / (prior * (1 - prior) * prospect.deviation)
    return lesson[0] * steepness, lesson[1] * steepness * steepness


def _absorb(tier: Tier, prospect: Prospect, evidence: float, *effects: Effect) -> None:
    if evidence != 1:
        gradient = odds.surprise(prospect, evidence)
        curvature = max(gradient * (gradient + prospect.margin), 0.0) / prospect.deviation**2
        for effect in effects:
            effect.observe(tier.position, gradient / prospect.deviation, curvature)
