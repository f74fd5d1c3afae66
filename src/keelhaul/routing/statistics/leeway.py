"""What a deadline says of a job's length. Many callers allow their longer jobs more time."""

import math

from keelhaul.jobs.request import JobRequest
from keelhaul.routing.statistics.probability import bounded

MOST_LEEWAY = 3.0
# A tenant's usual deadline is a mean over about this many of its jobs.
MEMORY = 2000
MOST_TENANTS = 10_000


class Leeways:
    def __init__(self) -> None:
        # By tenant, the least recent first: the mean log deadline for a step, and its jobs.
        self._usual: dict[str | None, tuple[float, int]] = {}

    def read(self, request: JobRequest) -> float | None:
        """The logarithm of the time that the job allows each step, over its tenant's usual."""
        if request.deadline_s is None:
            return None
        allowed = math.log(request.deadline_s) - math.log(len(request.steps))
        usual, jobs = self._usual.pop(request.tenant, (allowed, 0))
        if len(self._usual) >= MOST_TENANTS:
            del self._usual[next(iter(self._usual))]
        leeway, jobs = bounded(allowed - usual, MOST_LEEWAY), min(jobs + 1, MEMORY)
        self._usual[request.tenant] = usual + leeway / jobs, jobs
        return leeway
