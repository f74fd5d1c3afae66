"""Hurries the chats that their messages show to be steps of a longer piece of work.

With no headers, nothing says when the whole is due. But each of its calls has far less than the
minute of a job with no deadline, so one aims at a few times its own run time.
"""

from keelhaul.jobs.request import JobRequest
from keelhaul.routing.pool.work import RoutedJob
from keelhaul.routing.prediction.calls_left import HALF_LIFE_S, MOST_PLACES

# journal/sessions.md has the misses at other values.
RUN_TIMES, LEAST_S = 4.0, 3.0
# Calls with a turn more or a turn less must be this common. A prompt with fixed examples has
# earlier turns too, but is no conversation.
LEAST_CALLS, LEAST_PART = 5.0, 0.3
MOST_TURNS = 64

# A tenant, its workflow, and the number of replies among a call's messages.
_Key = tuple[str | None, str | None, int]


class Conversations:
    def __init__(self) -> None:
        # The recent calls of each sort, and when that was counted.
        self._calls: dict[_Key, tuple[float, float]] = {}

    def observe(self, now: float, request: JobRequest) -> None:
        if (key := _key(request)) is not None:
            calls = self._count(now, key) + 1
            # It goes to the back, so that the sort that was seen longest ago is the one forgotten.
            self._calls.pop(key, None)
            self._calls[key] = calls, now
            if len(self._calls) > MOST_PLACES:
                del self._calls[next(iter(self._calls))]

    def pace(self, now: float, job: RoutedJob, run_s: float) -> None:
        if (key := _key(job.task.request)) is None:
            return
        tenant, workflow, turns = key
        nearby = max([self._count(now, (tenant, workflow, turns + more)) for more in (-1, 1)])
        if turns == MOST_TURNS or nearby >= max(LEAST_CALLS, LEAST_PART * self._count(now, key)):
            job.deadline_s = min(job.deadline_s, max(RUN_TIMES * run_s, LEAST_S))
            job.due_at = job.began_at + job.deadline_s

    def _count(self, now: float, key: _Key) -> float:
        calls, at = self._calls.get(key, (0.0, now))
        return float(calls * 0.5 ** (max(now - at, 0.0) / HALF_LIFE_S))


def _key(request: JobRequest) -> _Key | None:
    """None unless it is a chat that says nothing of its time."""
    if request.messages is None or request.deadline_s is not None or request.session is not None:
        return None
    if request.open or request.is_background or request.prefer == "quality":
        return None
    turns = sum([message.role == "assistant" for message in request.messages])
    return request.tenant, request.workflow, min(turns, MOST_TURNS)
