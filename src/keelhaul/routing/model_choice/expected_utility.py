"""What a job is worth from its current step on: its chance of ending right and on time.

The later steps are taken to be as hard as this one, and to run on the model that the job last used.
"""

import math
from collections.abc import Sequence

from keelhaul.routing.pool.work import Choice, Plan, Step
from keelhaul.routing.prediction.lengths import Lengths
from keelhaul.routing.queueing import preferences

# The least that a further request must gain, to pay for the work that it causes in the scheduler.
LEAST_GAIN = 0.002
# Later steps can still switch to the fastest model, so only this part of their extra time counts.
COMMITMENT = 0.7
# Mistakes cluster in hard jobs, and most of the rest are mended or avoided when they come. So only
# this share of the later steps' risk counts, and the earlier steps' only to this power.
LATER_RISK = 0.7
EARLIER_RISK = 0.65
# With no scores, no mistake is noticed and made good.
BLIND_EARLIER_RISK = 1.0
# For the same reason, the risk of each later step falls with their number, by this power.
CLUSTERING = 0.25
# Added to the variance of the logarithm of a job's length, for all else that changes its time.
TIME_VARIANCE = 0.05
# The variance of the logarithm of the time that a job with no deadline really has.
AIM_VARIANCE = 0.15
# With no scores there are few second attempts to save time for, so a far deadline is feared less.
BLIND_STEEPNESS = 1.6
NO_TIME_S = 1e-6


class ExpectedUtility:
    def __init__(
        self, now: float, step: Step, choices: Sequence[Choice], lengths: Lengths, time_cost: float
    ) -> None:
        job = step.job
        later = len(job.step_tokens) - 1
        unseen = lengths.variances.step * (0.3 if step.drafts else 1.0)
        variance = job.forecast.size.variance + unseen / (1 + 0.7 * later)
        self.time_cost = time_cost
        # The variance of this step's log length.
        self.length_variance = job.forecast.size.variance + unseen
        self._variances = lengths.variances
        self._if_late = preferences.late_worth(job) * job.weight
        self._for_punctuality = job.weight - self._if_late
        # The job is late once `_spent_s` and the time still to come pass `_allowed_s`.
        self._spent_s, self._allowed_s = 0.0, max(job.due_at - now, NO_TIME_S)
        if not (job.has_deadline or job.task.is_background):
            self._allowed_s = max(job.must_end_by - now, NO_TIME_S)
            aim_s = preferences.undated_s(job, choices)
            if job.routed_at + aim_s < job.must_end_by:
                # The aim grows with the job, so its unknown length does not matter.
                self._spent_s, self._allowed_s = now - job.routed_at, aim_s
                variance = 0.0
        self.slack_s = self._allowed_s - self._spent_s
        # A log-logistic curve stands in for the log-normal.
        self._steepness = 1.7 / math.sqrt(variance + (TIME_VARIANCE if variance else AIM_VARIANCE))
        is_tried_once = job.forecast.is_blind or job.keeps_first_output
        if is_tried_once and variance:
            self._steepness *= BLIND_STEEPNESS
        if is_tried_once or job.task.request.prefer == "quality":
            # The median time lies below the mean. Other jobs keep that gap for second attempts.
            self._allowed_s *= math.exp(variance / 2)
        # The job's chance of ending right if this step is wrong, and how much higher if it is not.
        power = BLIND_EARLIER_RISK if job.forecast.is_blind else EARLIER_RISK
        self.if_wrong, self.stake = job.forecast.stakes(step.index, job.forecast.sound**power)
        self.later_s = 0.0
        if later:
            plan = step.plan = step.plan or _plan(step, later, choices)
            self.later_s = plan.fixed_s + max(job.path_tokens - step.tokens, 0) * plan.token_s
            self.if_wrong = plan.mended + plan.kept * self.if_wrong
            self.stake *= plan.kept
        self.if_wrong *= job.forecast.worth
        self.stake *= job.forecast.worth

    def if_right(self, seconds: float) -> float:
        """The worth of a right answer, if this step is predicted to take this many seconds."""
        seconds += self._spent_s + self.later_s
        odds_of_late: float = (seconds / self._allowed_s) ** self._steepness
        return self._if_late + self._for_punctuality / (1 + odds_of_late)

    def shared_length(self) -> float:
        """The part of `length_variance` that all models' outputs are known to share."""
        variance = min(self.length_variance, 2 * self._variances.seen)
        return 1 - self._variances.unshared / variance if variance else 0.0

    def right(self, confidence: float) -> float:
        return self.if_wrong + self.stake * confidence

    def haste(self, confidence: float, seconds: float) -> float:
        """What a second's delay would cost the job."""
        seconds += self._spent_s + self.later_s + NO_TIME_S
        on_time: float = 1 / (1 + (seconds / self._allowed_s) ** self._steepness)
        lost = self._for_punctuality * on_time * (1 - on_time) * self._steepness / seconds
        return self.right(confidence) * lost + self.time_cost


def _plan(step: Step, later: int, choices: Sequence[Choice]) -> Plan:
    last = step.job.last_server and step.job.last_server.model
    usual, fastest, least_s = choices[len(choices) // 2], choices[0], math.inf
    for choice in choices:
        if choice.fee:
            continue
        if choice.model is last:
            usual = choice
        if (seconds := choice.seconds + choice.wait_s) < least_s:
            fastest, least_s = choice, seconds
    wrong = LATER_RISK * (1 - usual.prospect.chance) * later**-CLUSTERING
    mended, kept, right = 0.0, 1.0, 1 - wrong
    for harm, repair in step.job.forecast.consequences[step.index + 1 :]:
        mended += repair * right * (1 - mended) - harm * wrong * mended
        kept *= 1 - harm * wrong - repair * right
    fixed_s = per_token_s = 0.0
    for choice, share in (usual, COMMITMENT), (fastest, 1 - COMMITMENT):
        token_s, wait_s = choice.model.speed.token_s, choice.wait_s and choice.model.wait_s()
        fixed_s += share * (choice.seconds - choice.tokens * token_s + wait_s)
        per_token_s += share * choice.stretch * token_s
    return Plan(mended, kept, later * fixed_s, per_token_s)
