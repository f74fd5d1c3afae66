"""Chooses whom to refuse once an overload has lasted.

A surge is best queued, because the calm after it works the backlog off. When no calm comes, a long
queue only delays every job, and each long job takes the place of several short ones. So the queue
is then drained and kept short, by a limit on a job's tokens that falls as the queue grows.
"""

import math

from keelhaul.routing.backlog import Backlog
from keelhaul.routing.pool.work import Job
from keelhaul.routing.statistics.probability import bounded

# An overload begins with a refusal, and goes on while refusals come to this share of what the pool
# can do, with no longer pause than this. So a queue that refuses nobody is never cut short.
LEAST_EXCESS = 0.15
LONGEST_PAUSE_S = 10.0
# It has lasted once it is this old. Jobs with no deadline are promised a minute.
LASTING_S = 35.0
PROMISED_S = 60.0
# A job whose deadline is this many times the overload's age is expected to outwait it.
OUTWAITING = 10.0
# Work counts as queued if it could have been shed from the start, or is due within the overload's
# age and this many mean run times.
DUE_RUNS = 4.0
# A short queue is this part of the mean job's run time, and at least these seconds.
QUEUE_RUNS = 0.22
LEAST_QUEUE_S = 2.0
# The share of the pool that drains the queue. Draining at once would refuse even the shortest jobs.
DRAIN = 0.25
# An admitted job takes its turn within this many times the queue.
TURN_QUEUES = 3.0
# Jobs over the limit get this much work, whatever their length, for each token of those under it.
LONG_SHARE = 0.05
# A step costs this much for each share of the limit that it takes: the chance of a job's success.
REFUSED_WORTH = 0.6
MOST_STEP_PRICE = 0.25


class Shedding:
    def __init__(self, backlog: Backlog) -> None:
        self._backlog = backlog
        self._started_at = self._ends_at = -math.inf
        # The queue at which the limit is the mean job's tokens.
        self._aim_s = math.inf
        self._most_tokens = math.inf
        # The tokens that jobs over the limit may still have.
        self._credit = 0.0
        self.turn_s = math.inf

    def note_refusal(self, now: float, job: Job) -> None:
        if now > self._ends_at:
            self._started_at = self._ends_at = now
        pool_s = self._backlog.run_s(job) / self._backlog.slots
        self._ends_at = min(self._ends_at + pool_s / LEAST_EXCESS, now + LONGEST_PAUSE_S)

    def update(self, now: float, elapsed_s: float, mean_tokens: float) -> None:
        lasted_s, run_s = self._lasted_s(now), mean_tokens * self._backlog.token_s
        due_at = now + max(OUTWAITING * LASTING_S, lasted_s + DUE_RUNS * run_s)
        queue_s = self._backlog.wait_s(due_at) if lasted_s else 0.0
        short_s = max(QUEUE_RUNS * run_s, LEAST_QUEUE_S)
        self.turn_s = TURN_QUEUES * max(queue_s, short_s)
        if not queue_s:
            self._aim_s = self._most_tokens = math.inf
            return
        if self._aim_s == math.inf:
            self._aim_s = queue_s + short_s
        self._aim_s = max(self._aim_s - DRAIN * elapsed_s, short_s)
        self._most_tokens = mean_tokens * math.exp(bounded((self._aim_s - queue_s) / short_s, 20))

    def applies_to(self, now: float, job: Job) -> bool:
        if self._most_tokens == math.inf:
            return False
        if job.task.request.deadline_s is None:
            return self._lasted_s(now) >= PROMISED_S
        return job.deadline_s < OUTWAITING * self._lasted_s(now)

    def lets_in(self, job: Job) -> bool:
        """Whether the job is short enough, or it is a long job's turn."""
        tokens = job.remaining_tokens
        if tokens <= self._most_tokens:
            self._credit = min(self._credit + LONG_SHARE * tokens, tokens)
            return True
        if self._credit <= 0:
            return False
        self._credit -= tokens
        return True

    def price(self, tokens: float) -> float:
        """What this much more work costs in jobs that are refused."""
        return min(REFUSED_WORTH * tokens / self._most_tokens, MOST_STEP_PRICE)

    def _lasted_s(self, now: float) -> float:
        """The overload's age, or 0 if there is none or it may yet be a surge."""
        age_s = now - self._started_at
        return age_s if age_s >= LASTING_S and now <= self._ends_at else 0.0
