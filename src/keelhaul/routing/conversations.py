"""Routes the chats that their messages show to be steps of a longer piece of work.

With no headers, nothing says when the whole is due. But each of its calls has far less than the
minute of a job with no deadline, so one aims at a few run times of its tenant's usual call.
The replies among its messages show how long its steps are.
"""

from msgspec.structs import replace

from keelhaul.jobs.prompt_size import estimate_tokens
from keelhaul.jobs.request import JobRequest
from keelhaul.routing.interface import Task
from keelhaul.routing.pool.claims import Source, source_of
from keelhaul.routing.pool.work import RoutedJob
from keelhaul.routing.prediction.calls_left import HALF_LIFE_S, MOST_PLACES
from keelhaul.routing.sessions import RECALLED_STEPS, step_at
from keelhaul.routing.state import RouterState
from keelhaul.routing.statistics.forecast import Forecast

# A call aims at this many run times, of which its own counts by this power and the usual call's by
# the rest. journal/misses-near-the-ceiling.md has the misses at other values.
RUN_TIMES, OWN_POWER, LEAST_S = 8.0, 0.25, 3.0
# Each earlier reply moves a call forward in the queues by this part of its time. Otherwise all
# conversations would take turns, and end late together.
TURN_LEAD = 0.1
# Calls with a turn more or a turn less must be this common. A prompt with fixed examples has
# earlier turns too, but is no conversation.
LEAST_CALLS, LEAST_PART = 5.0, 0.3
MOST_TURNS = 64

# With the number of replies among a call's messages.
_Key = tuple[Source, int]


class Conversations:
    def __init__(self, state: RouterState) -> None:
        self._state = state
        # The recent calls of each sort, their mean predicted tokens, and when those were counted.
        self._calls: dict[_Key, tuple[float, float, float]] = {}

    def observe(self, now: float, job: RoutedJob) -> None:
        if (key := _key(job.task.request)) is not None:
            calls, tokens = self._recent(now, key)
            # It goes to the back, so that the sort that was seen longest ago is the one forgotten.
            self._calls.pop(key, None)
            self._calls[key] = calls + 1, tokens + (job.path_tokens - tokens) / (calls + 1), now
            if len(self._calls) > MOST_PLACES:
                del self._calls[next(iter(self._calls))]

    def usual_tokens(self, now: float, request: JobRequest) -> float | None:
        """Those of the calls around this one, or None if it is no step of a conversation."""
        if (key := _key(request)) is None:
            return None
        source, turns = key
        around = [self._recent(now, (source, turns + more)) for more in (-1, 0, 1)]
        fewer, alike, more = (calls for calls, _ in around)
        nearby = alike if turns == MOST_TURNS else max(fewer, more)
        if nearby < max(LEAST_CALLS, LEAST_PART * alike):
            return None
        return sum([calls * tokens for calls, tokens in around]) / (fewer + alike + more)

    def forecast(self, task: Task) -> Forecast:
        request, predictor, models = task.request, self._state.predictor, self._state.models
        replies = [message for message in request.messages or () if message.role == "assistant"]
        if len(request.steps) > 1 or not models:
            return predictor.forecast(task)
        first = max(len(replies) - RECALLED_STEPS, 0)
        kind = request.steps[0].kind
        steps = [step_at(request, kind, depth) for depth in range(first, len(replies) + 1)]
        whole = replace(request, steps=tuple(steps), output_from=None)
        forecast = predictor.forecast(Task(task.id, whole, task.accepted_at))
        for index, reply in enumerate(replies[first:]):
            # Nothing says which model wrote it, so they take turns.
            model = models[index % len(models)]
            predictor.lengths.recall(forecast, index, model, round(estimate_tokens(reply.chars)))
        forecast.leave_out(len(steps) - 1)
        return forecast

    def pace(self, job: RoutedJob, usual_tokens: float) -> None:
        tokens = usual_tokens * (job.path_tokens / usual_tokens) ** OWN_POWER
        allowed_s = self._state.backlog.token_s * max(RUN_TIMES * tokens, job.path_tokens)
        job.deadline_s = min(job.deadline_s, max(allowed_s, LEAST_S))
        job.due_at = job.began_at + job.deadline_s
        if (key := _key(job.task.request)) is not None:
            job.began_at -= TURN_LEAD * min(key[1], RECALLED_STEPS) * job.deadline_s

    def _recent(self, now: float, key: _Key) -> tuple[float, float]:
        calls, tokens, at = self._calls.get(key, (0.0, 0.0, now))
        return calls * 0.5 ** (max(now - at, 0.0) / HALF_LIFE_S), tokens


def _key(request: JobRequest) -> _Key | None:
    """None unless it is a chat that says nothing of its time."""
    if request.messages is None or request.deadline_s is not None or request.session is not None:
        return None
    if request.open or request.is_background or request.prefer == "quality":
        return None
    turns = sum([message.role == "assistant" for message in request.messages])
    return source_of(request), min(turns, MOST_TURNS)
