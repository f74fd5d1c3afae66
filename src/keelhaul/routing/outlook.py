"""What a job is worth from its current step on: its chance of ending right and on time, less cost.

The later steps are planned as if they all ran on one model, whichever serves the job best.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass

from keelhaul.routing.forecast import HARM, REPAIR
from keelhaul.routing.predictor import Predictor
from keelhaul.routing.work import Choice, Step

# What a right answer is worth when it is late, and what using up a whole deadline costs anyway.
LATE_WORTH = 0.05
TIME_COST = 0.02
# Later steps can still switch to a faster model, so only this part of the extra time is at risk.
COMMITMENT = 0.6
# The share of later mistakes that second attempts will leave.
UNMENDED = 0.85
# Added to the variance of the logarithm of a job's length, for all else that changes its time.
TIME_VARIANCE = 0.08


@dataclass(slots=True)
class Plan:
    worth: float = 0.0
    # The chance of a right answer, what one would be worth, and what the job's being sound is.
    right: float = 0.0
    if_right: float = 0.0
    sway: float = 0.0
    # To the job's end.
    seconds: float = 0.0


class Outlook:
    __slots__ = ("_plans", "_slack_s", "_steepness", "_weight", "time_cost")

    def __init__(
        self,
        now: float,
        step: Step,
        choices: Sequence[Choice],
        predictor: Predictor,
        weight: float,
    ) -> None:
        job, lengths = step.job, predictor.lengths
        later = len(job.task.request.steps) - step.index - 1
        variance = job.forecast.size.variance + lengths.step_variance / (1 + 0.7 * later)
        self.time_cost = TIME_COST / max(job.deadline_s, choices[0].seconds)
        self._weight = weight
        # A log-logistic curve stands in for the log-normal, whose median lies below its mean.
        self._steepness = 1.7 / math.sqrt(variance + TIME_VARIANCE)
        self._slack_s = (job.due_at - now) * math.exp(variance / 2)
        # Each is the chance of being mended, the part of soundness kept, seconds and cost.
        self._plans = [(0.0, 1.0, 0.0, 0.0)]
        if not later:
            return
        tiers = [choice.tier for choice in choices]
        chances = predictor.quality.usual_chances(job.forecast, tiers)
        tokens, plans, fastest_s = max(job.remaining_tokens - step.tokens, 0.0), [], math.inf
        for choice, chance in zip(choices, chances, strict=True):
            tier = choice.tier
            wrong = (1 - chance) * (UNMENDED if tier.scale.separation else 1.0)
            mending = REPAIR * (1 - wrong)
            keeping = 1 - HARM * wrong - mending
            kept = keeping**later
            seconds = later * tier.speed.seconds(
                step.prompt_chars, tokens * lengths.verbosity(tier) / later
            )
            seconds += later * job.extra_s
            cost = seconds * (choice.price + self.time_cost)
            seconds += later * tier.wait_s()
            fastest_s = min(fastest_s, seconds)
            plans.append((mending * (1 - kept) / (1 - keeping), kept, seconds, cost))
        self._plans = [
            (mended, kept, fastest_s + COMMITMENT * (seconds - fastest_s), cost)
            for mended, kept, seconds, cost in reversed(plans)
        ]

    def if_right(self, seconds: float) -> float:
        """The worth of a right answer that is predicted to come in this many seconds."""
        if seconds >= 100 * self._slack_s:
            return LATE_WORTH * self._weight
        on_time = 1 / (1 + math.pow(seconds / self._slack_s, self._steepness))
        return self._weight * (LATE_WORTH + (1 - LATE_WORTH) * on_time)

    def plan(self, sound: float, seconds: float) -> Plan:
        """The best plan if this step takes `seconds` and leaves the job this likely to be sound."""
        best = (-math.inf, 0.0, 0.0, 0.0, 0.0)
        for mended, kept, later_s, cost in self._plans:
            right = mended + kept * sound
            # Only a plan that would win if it were sure to be on time needs its risk worked out.
            if right * self._weight - cost > best[0]:
                if_right = self.if_right(seconds + later_s)
                if right * if_right - cost > best[0]:
                    best = (right * if_right - cost, right, if_right, kept, seconds + later_s)
        worth, right, if_right, kept, total_s = best
        return Plan(worth - seconds * self.time_cost, right, if_right, kept * if_right, total_s)

    def haste(self, plan: Plan) -> float:
        """What a second's delay would cost the job."""
        delay_s = 0.1 * plan.seconds + 1e-6
        lost = plan.right * (plan.if_right - self.if_right(plan.seconds + delay_s))
        return lost / delay_s + self.time_cost
