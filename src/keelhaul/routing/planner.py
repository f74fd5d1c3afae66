"""The policy: do what most raises the job's chance of ending right and on time, less its price."""

import math
from collections.abc import Sequence

from keelhaul.routing import odds
from keelhaul.routing.cell import Cell
from keelhaul.routing.outlook import Outlook, Plan
from keelhaul.routing.pacing import Pacing
from keelhaul.routing.work import Choice, Step

MAX_DRAFTS = 4
LEAST_DOUBT = 0.02
# What any further request must gain, for the work that it causes outside the model server.
LEAST_GAIN = 0.002
# A second output also tells more about the first, which the arithmetic leaves out.
SECOND_OPINION = 1.2
# Each further draft is this much less likely to succeed where the earlier ones failed.
FATIGUE = 0.6
EXPLORATION = 0.003
EARLY_EXPLORATION = 0.1
EARLY_SAMPLES = 25
TELLING_SCORES = 200
USUAL_DOUBT = 0.15
# The part of a job's spare time that one step may lose on a slow server.
SLOW_SERVER_SHARE = 0.3


class Planner(Pacing):
    def __init__(self, cell: Cell) -> None:
        super().__init__(cell)
        # The running mean of the likeliest model's chance of being wrong.
        self._best_doubt = 0.0

    def choose(self, now: float, step: Step, choices: Sequence[Choice]) -> Choice:
        self.note_step(step)
        self._best_doubt += 0.02 * (1 - max([c.confidence for c in choices]) - self._best_doubt)
        outlook = self._look(now, step, choices)
        if explored := self._explore(choices):
            step.reason = "explore" if step.reason == "first" else step.reason
            return explored
        forecast = step.job.forecast
        best, best_plan, most = choices[0], Plan(), -math.inf
        for choice in choices:
            sound = forecast.sound_after(choice.confidence)
            plan = outlook.plan(sound, choice.seconds + choice.wait_s)
            worth = plan.worth - choice.price * choice.seconds
            stake, harmless_doubt = plan.sway * forecast.stake, 0.0
            if choice.tier.scale.separation and worth + stake * (1 - choice.confidence) > most:
                gain, harmless_doubt = self._second_chance(choice, choices, outlook, plan, stake)
                worth += gain
            if worth > most:
                best, best_plan, most = choice, plan, worth
                step.harmless_doubt = harmless_doubt
        step.spare_s = SLOW_SERVER_SHARE * (step.job.due_at - now - best_plan.seconds)
        if not step.options:
            self.prices.note_haste(best.tier, outlook.haste(best_plan), best.seconds)
        return best

    def is_content(self, step: Step) -> bool:
        draft = self.best_draft(step)
        # An output that came out shorter than predicted is also cheaper to try again.
        shortness = min(draft.completion.output_tokens / draft.run.choice.tokens, 1.0)
        return (
            1 - draft.confidence < max(step.harmless_doubt * shortness, LEAST_DOUBT)
            or len(step.drafts) >= MAX_DRAFTS
            or draft.completion.quality_score is None
            or not draft.run.choice.tier.scale.separation
        )

    def try_again(self, now: float, step: Step, choices: Sequence[Choice]) -> Choice | None:
        draft, forecast = self.best_draft(step), step.job.forecast
        outlook = self._look(now, step, choices)
        confidence, tried = draft.confidence, [d.run.choice.tier for d in step.drafts]
        best, most = None, outlook.plan(forecast.sound_after(confidence), 0.0).worth + LEAST_GAIN
        for choice in choices:
            seconds = choice.seconds + choice.wait_s
            if choice.price * choice.seconds > 1 - confidence:
                continue
            kinship = self.cell.predictor.quality.kinship(choice.tier in tried)
            if_wrong, if_right = odds.second_chances(draft.margin, choice.margin, kinship)
            gain = SECOND_OPINION * odds.worth_of_looking(
                (1 - confidence) * if_wrong * FATIGUE ** (len(tried) - 1),
                confidence * (1 - if_right),
                choice.tier.scale.separation,
            )
            worth = outlook.plan(forecast.sound_after(confidence + gain), seconds).worth
            worth -= choice.price * choice.seconds
            if worth > most:
                best, most = choice, worth
        return best

    def _explore(self, choices: Sequence[Choice]) -> Choice | None:
        draw = self.cell.rng.random() * len(choices)
        choice = choices[int(draw)]
        tier, rate = choice.tier, EXPLORATION
        if tier.speed.samples < EARLY_SAMPLES:
            rate = EARLY_EXPLORATION
        elif tier.scored and (tier.scale.total < TELLING_SCORES or not tier.running):
            # If even the favourite does badly, that may be the model's fault and not the jobs'.
            rate += 3 * max(self._best_doubt - USUAL_DOUBT, 0.0)
        return choice if draw % 1 < rate and choice.tier.open else None

    def _look(self, now: float, step: Step, choices: Sequence[Choice]) -> Outlook:
        """Fill in each choice's price and wait, and plan the rest of the job on those terms."""
        prices = self.prices.quote([choice.tier for choice in choices])
        for choice, price in zip(choices, prices, strict=True):
            choice.price = price
            if choice.tier.waiting and step.priority is None:
                step.priority = self.priority(now, step)
            choice.wait_s = choice.tier.wait_s(step.priority or 0.0)
        return Outlook(now, step, choices, self.cell.predictor, step.job.weight)

    def _second_chance(
        self, first: Choice, choices: Sequence[Choice], outlook: Outlook, plan: Plan, stake: float
    ) -> tuple[float, float]:
        """The worth of being able to see this attempt's score and then make another.

        Also gives the doubt in its output below which no other attempt could pay.
        """
        separation, quality = first.tier.scale.separation, self.cell.predictor.quality
        # A better output counts only if its score shows it.
        stake *= odds.chance(separation / math.sqrt(2))
        luck, doubt = odds.bad_luck(first.margin), 1 - first.confidence
        most, harmless_doubt = 0.0, 1.0
        for second in reversed(choices):
            seconds = second.seconds + second.wait_s
            cost = second.price * second.seconds + outlook.time_cost * seconds
            if cost >= stake:
                continue
            gain = stake * odds.rescue(luck, second.margin, quality.kinship(second is first))
            if cost + LEAST_GAIN < harmless_doubt * gain:
                harmless_doubt = (cost + LEAST_GAIN) / gain
            if (gain - cost) * doubt > most:
                cost += plan.right * (plan.if_right - outlook.if_right(plan.seconds + seconds))
                looking = odds.worth_of_looking(
                    (gain - cost) * doubt, cost * (1 - doubt), separation
                )
                most = max(most, looking)
        return most, harmless_doubt / SECOND_OPINION
