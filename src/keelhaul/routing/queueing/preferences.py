"""What time is worth to a job, as a share of one job that is right and on time."""

import math

from keelhaul.routing.pool.work import RoutedJob

# What it costs a job to take as long again as the pool's mean job does.
BALANCED_COST = 0.025
SPEED_COST = 0.68
QUALITY_COST = 0.003
# Where few jobs end wrong, one more is a larger share of them. So the first and the last of those
# costs hold at this risk, and are in proportion to the pool's.
USUAL_RISK = 0.16
# Where jobs are quicker than this, the time that a weaker model saves is too little to notice.
NOTICED_S = 20.0
# Nor does a job notice less than this part of its deadline.
NOTICED_SHARE = 0.1
# A job that prefers speed is held against at most this many times its own run time.
OWN_RUNS = 3.0
# A second counts for more in a long job, by this power of its length, since those make the tail.
LENGTH_POWER = 0.5
# What a right answer is worth when it is late.
LATE_WORTH = 0.05
QUALITY_LATE_WORTH = 0.3


def time_cost(job: RoutedJob, token_s: float, mean_tokens: float) -> float:
    """The cost of a second, where a predicted token takes `token_s` and jobs have `mean_tokens`."""
    prefer = job.task.request.prefer
    if prefer == "speed":
        return SPEED_COST / (token_s * min(mean_tokens, OWN_RUNS * job.most_remaining_tokens))
    cost = QUALITY_COST if prefer == "quality" else BALANCED_COST
    cost *= job.forecast.usual_risk / USUAL_RISK
    cost *= math.pow(job.most_remaining_tokens / mean_tokens, LENGTH_POWER)
    return cost / max(token_s * mean_tokens, NOTICED_S, NOTICED_SHARE * job.deadline_s)


def late_worth(job: RoutedJob) -> float:
    return QUALITY_LATE_WORTH if job.task.request.prefer == "quality" else LATE_WORTH
