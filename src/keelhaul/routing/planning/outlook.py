"""What a job is worth from its current step on: its chance of ending right and on time.

The later steps are taken to be as hard as this one, and to run on whichever one model serves best.
"""

import math
from collections.abc import Sequence

from keelhaul.routing.estimates.forecast import HARM, REPAIR
from keelhaul.routing.learning.predictor import Predictor
from keelhaul.routing.pool.work import Choice, Step

# What a right answer is worth when it is late, and what using up a whole deadline costs anyway.
LATE_WORTH = 0.05
TIME_COST = 0.02
# Later steps can still switch to another model, so only this part of a plan's cost and of its
# extra time is at stake.
COMMITMENT = 0.6
# The share of later mistakes that second attempts will leave.
UNMENDED = 0.85
# Added to the variance of the logarithm of a job's length, for all else that changes its time.
TIME_VARIANCE = 0.05


class Outlook:
    __slots__ = ("_slack_s", "_steepness", "_weight", "if_wrong", "later_s", "stake", "time_cost")

    def __init__(
        self,
        now: float,
        step: Step,
        choices: Sequence[Choice],
        predictor: Predictor,
        weight: float,
    ) -> None:
        job = step.job
        later = len(job.task.request.steps) - step.index - 1
        unseen = predictor.lengths.variances.step * (0.3 if step.drafts else 1.0)
        variance = job.forecast.size.variance + unseen / (1 + 0.7 * later)
        self.time_cost = TIME_COST / max(job.deadline_s, choices[0].seconds)
        self._weight = weight
        # A log-logistic curve stands in for the log-normal, whose median lies below its mean.
        self._steepness = 1.7 / math.sqrt(variance + TIME_VARIANCE)
        self._slack_s = (job.due_at - now) * math.exp(variance / 2)
        # The job's chance of ending right if this step is wrong, and how much higher if it is not.
        self.if_wrong, self.stake = job.forecast.stakes(step.index)
        self.later_s = 0.0
        if later:
            self._plan(step, later, choices)

    def if_right(self, seconds: float) -> float:
        """The worth of a right answer, if this step is predicted to take this many seconds."""
        seconds += self.later_s
        if seconds >= 100 * self._slack_s:
            return LATE_WORTH * self._weight
        on_time = 1 / (1 + math.pow(seconds / self._slack_s, self._steepness))
        return self._weight * (LATE_WORTH + (1 - LATE_WORTH) * on_time)

    def right(self, confidence: float) -> float:
        return self.if_wrong + self.stake * confidence

    def haste(self, confidence: float, seconds: float) -> float:
        """What a second's delay would cost the job."""
        delay_s = 0.1 * (seconds + self.later_s) + 1e-6
        lost = self.if_right(seconds) - self.if_right(seconds + delay_s)
        return self.right(confidence) * lost / delay_s + self.time_cost

    def _plan(self, step: Step, later: int, choices: Sequence[Choice]) -> None:
        job = step.job
        tokens = max(job.remaining_tokens - step.tokens, 0.0) / later
        plans, fastest_s = [], math.inf
        for choice in choices:
            tier = choice.tier
            seconds = tier.speed.seconds(step.prompt_chars, tokens * choice.stretch) + job.extra_s
            cost = later * seconds * (choice.price + self.time_cost)
            seconds = later * (seconds + tier.wait_s())
            if seconds < fastest_s:
                fastest_s = seconds
            plans.append((choice, seconds, cost))
        best, most = (0.0, 1.0, 0.0), -math.inf
        for choice, seconds, cost in plans:
            # Mistakes cluster in the hard jobs, so several steps are less than that many risks.
            wrong = (1 - choice.prospect.chance) * math.pow(later, -choice.prospect.persistent)
            wrong *= UNMENDED if choice.tier.scale.separation else 1.0
            mending = REPAIR * (1 - wrong)
            keeping = 1 - HARM * wrong - mending
            kept = keeping**later
            mended = mending * (1 - kept) / (1 - keeping)
            seconds = fastest_s + COMMITMENT * (seconds - fastest_s)
            if_right = self.if_right(seconds + COMMITMENT * choice.seconds)
            worth = (mended + kept * job.forecast.sound) * if_right - COMMITMENT * cost
            if worth > most:
                best, most = (mended, kept, seconds), worth
        mended, kept, self.later_s = best
        self.if_wrong, self.stake = mended + kept * self.if_wrong, kept * self.stake
