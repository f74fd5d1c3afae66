"""What time is worth to a job, as a share of one job that is right and on time."""

from collections.abc import Sequence

from keelhaul.jobs.request import DEFAULT_DEADLINE_S
from keelhaul.routing.pool.work import Choice, RoutedJob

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
# A job with no deadline aims at this many times its run time on an idle server, and these seconds
# more. Somebody is watching a live one. journal/near-the-bound.md has what else was tried.
RUN_TIMES, QUALITY_RUN_TIMES = 3.5, 14.0
GRACE_S, LIVE_GRACE_S = 10.0, 2.0
# A conversation's waits add up, so it gets that allowance only once, and this for its other turns.
# See journal/late-sessions.md.
TURN_RUN_TIMES = 2.8


def time_cost(job: RoutedJob, token_s: float, mean_tokens: float) -> float:
    """The cost of a second, where a predicted token takes `token_s` and jobs have `mean_tokens`."""
    prefer = job.task.request.prefer
    if prefer == "speed":
        return SPEED_COST / (token_s * min(mean_tokens, OWN_RUNS * job.most_remaining_tokens))
    cost = QUALITY_COST if prefer == "quality" else BALANCED_COST
    # A job that cannot be on time, or has no deadline, must not give up more than this for time.
    return cost / max(job.deadline_s, token_s * job.most_remaining_tokens)


def undated_s(job: RoutedJob, choices: Sequence[Choice]) -> float:
    """The time that a job with no deadline aims at, counted from `routed_at`.

    No fixed time suits both a short chat and minutes of reasoning. But whoever waits for either
    notices if it takes several times as long as it must, on the slowest model that may run it.
    """
    tokens, idle_s = job.done_tokens + job.path_tokens, 0.0
    readings_s = [each.seconds - each.tokens * each.model.speed.token_s for each in choices]
    if job.prefix is not None and job.prefix.conversation.turns:
        # Nobody allows for the time that another model would need to read the earlier turns.
        readings_s = [min(readings_s)] * len(choices)
    for choice, reading_s in zip(choices, readings_s, strict=True):
        idle_s = max(idle_s, reading_s + tokens * choice.stretch * choice.model.speed.least_token_s)
    if job.task.request.prefer == "quality":
        return DEFAULT_DEADLINE_S + QUALITY_RUN_TIMES * idle_s
    lone_s = (LIVE_GRACE_S if job.task.is_live else GRACE_S) + RUN_TIMES * idle_s
    return lone_s + (1 - 1 / job.turns) * (TURN_RUN_TIMES * idle_s - lone_s)


def late_worth(job: RoutedJob) -> float:
    return QUALITY_LATE_WORTH if job.task.request.prefer == "quality" else LATE_WORTH
