"""What a job is worth from its current step on: its chance of ending right and on time, less cost.

The later steps are planned as if they all ran on one model, whichever serves the job best.
"""

import math
from collections.abc import Sequence

from keelhaul.routing.forecast import HARM, REPAIR
from keelhaul.routing.predictor import Predictor
from keelhaul.routing.work import Choice, Step

# What a right answer is worth when it is late, and what using up a whole deadline costs anyway.
LATE_WORTH = 0.05
TIME_COST = 0.02
# Later steps can still switch to a faster model, so only this part of the extra time is at risk.
COMMITMENT = 0.6
# The share of later mistakes that second attempts will leave, and of a queue that steps will meet.
UNMENDED = 0.85
QUEUE_MET = 0.5
# Added to the variance of the logarithm of a job's length, for all else that changes its time.
TIME_VARIANCE = 0.04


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
        self.time_cost = TIME_COST / job.deadline_s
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
            cost = seconds * (choice.price + self.time_cost)
            seconds += later * QUEUE_MET * tier.wait_s()
            fastest_s = min(fastest_s, seconds)
            plans.append((mending * (1 - kept) / (1 - keeping), kept, seconds, cost))
        self._plans = [
            (mended, kept, fastest_s + COMMITMENT * (seconds - fastest_s), cost)
            for mended, kept, seconds, cost in plans
        ]

    def if_right(self, seconds: float) -> float:
        """The worth of a right answer that is predicted to come in this many seconds."""
        if seconds >= 100 * self._slack_s:
            return LATE_WORTH * self._weight
        on_time = 1 / (1 + math.pow(seconds / self._slack_s, self._steepness))
        return self._weight * (LATE_WORTH + (1 - LATE_WORTH) * on_time)

    def plan(self, sound: float, seconds: float) -> tuple[float, float, float, float]:
        """The best plan if this step takes `seconds` and leaves the job this likely to be sound.

        Gives its worth, its chance of a right answer, the worth of soundness, and its seconds.
        """
        best = (-math.inf, 0.0, 0.0, 0.0)
        for mended, kept, later_s, cost in self._plans:
            if_right, right = self.if_right(seconds + later_s), mended + kept * sound
            worth = right * if_right - cost - seconds * self.time_cost
            if worth > best[0]:
                best = (worth, right, kept * if_right, seconds + later_s)
        return best
