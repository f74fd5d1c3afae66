"""A chained job's time, split into phases by what its client and the model servers saw."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field

from keelhaul.sim.servers.record import Exchange

# These follow one another, and add up to the job's time.
PHASES = "to first request", "first attempts", "second attempts", "between steps", "notice"
WHOLE_ANSWERS = "stop", "length"


@dataclass
class Timeline:
    seconds: dict[str, float] = field(default_factory=lambda: dict.fromkeys(PHASES, 0.0))
    # The part of the second attempts' time in which no server had a request of the step.
    unserved_s: float = 0.0
    # What the job would take if each step took its quickest whole answer, and nothing else did.
    least_s: float = 0.0
    # Each step's requests, earliest first.
    steps: list[list[Exchange]] = field(default_factory=list)
    # Each step's time before its first request.
    gaps_s: list[float] = field(default_factory=list)

    @property
    def whole_s(self) -> float:
        return sum(self.seconds.values())

    @property
    def requests(self) -> list[Exchange]:
        return [request for step in self.steps for request in step]


def split(requests: Iterable[Exchange], due_at: float, told_at: float) -> Timeline:
    """Times are Unix seconds. "Second attempts" run from a first attempt's end to its step's."""
    by_step = defaultdict(list)
    for request in sorted(requests, key=lambda each: each.started):
        by_step[request.step].append(request)
    job = Timeline(steps=[step for _, step in sorted(by_step.items())])
    at = due_at
    for step, following in itertools.zip_longest(job.steps, job.steps[1:]):
        first, moved_on_at = step[0], following[0].started if following else told_at
        job.gaps_s.append(first.started - at)
        answers = [each for each in step if each.outcome in WHOLE_ANSWERS]
        at = _end_of(step, moved_on_at)
        first_ended_at = min(first.ended, at)
        job.seconds["first attempts"] += first_ended_at - first.started
        job.seconds["second attempts"] += at - first_ended_at
        job.unserved_s += _unserved_s(step, at)
        quickest_s = min((each.ended - each.started for each in answers), default=math.inf)
        job.least_s += min(quickest_s, at - first.started)
    job.seconds["to first request"] = job.gaps_s[0]
    job.seconds["between steps"] = sum(job.gaps_s[1:])
    job.seconds["notice"] = told_at - at
    return job


def _end_of(step: list[Exchange], moved_on_at: float) -> float:
    """A step also waits for an attempt that it gives up, as it does when the deadline nears."""
    ends = [
        min(each.ended, moved_on_at)
        for each in step
        # An answer that came after the job had moved on was not the one waited for.
        if each.ended <= moved_on_at or each.outcome not in WHOLE_ANSWERS
    ]
    return max(ends, default=moved_on_at)


def _unserved_s(step: list[Exchange], ended_at: float) -> float:
    total, served_until = 0.0, step[0].ended
    for request in step[1:]:
        total += max(0.0, min(request.started, ended_at) - served_until)
        served_until = max(served_until, request.ended)
    return total
