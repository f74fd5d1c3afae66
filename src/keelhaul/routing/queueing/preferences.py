"""What time is worth to a job, as a share of one job that is right and on time."""

from keelhaul.routing.pool.work import RoutedJob

# What it costs a job to use its whole deadline, even if it is on time.
BALANCED_COST = 0.02
QUALITY_COST = 0.0025
# What it costs a job that prefers speed to take as long again as the pool's mean job does, or as
# this many times its own run time.
SPEED_COST = 0.68
OWN_RUNS = 3.0
# What a right answer is worth when it is late.
LATE_WORTH = 0.05
QUALITY_LATE_WORTH = 0.3


def time_cost(job: RoutedJob, token_s: float, mean_tokens: float) -> float:
    """The cost of a second, where a predicted token takes `token_s` and jobs have `mean_tokens`."""
    prefer = job.task.request.prefer
    if prefer == "speed":
        return SPEED_COST / (token_s * min(mean_tokens, OWN_RUNS * job.most_remaining_tokens))
    cost = QUALITY_COST if prefer == "quality" else BALANCED_COST
    # A job that cannot be on time, or has no deadline, must not give up more than this for time.
    return cost / max(job.deadline_s, token_s * job.most_remaining_tokens)


def late_worth(job: RoutedJob) -> float:
    return QUALITY_LATE_WORTH if job.task.request.prefer == "quality" else LATE_WORTH
