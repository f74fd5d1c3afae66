"""How long a request may be silent before another is wanted, and before it is closed.

A sound server is silent while it reads a long prompt or while its model thinks unseen. So these
times allow for the prompts that the server has been sent, and for its keep-alives.
"""

import math

from keelhaul.jobs.request import DEFAULT_TIMEOUT_S
from keelhaul.routing.pool.speed import Speed
from keelhaul.routing.pool.work import SILENCE_S, Run
from keelhaul.routing.state import RouterState

# A request is overdue once it has been silent for this many times what was predicted.
MARGIN = 4
# The length of unseen reasoning is much harder to predict.
THINKING_MARGIN = 8
UNMEASURED_PREFILL_S = 12.0
UNMEASURED_CHAR_S = 5e-5
# Short prompts can suggest that a long one takes hours to read, so patience has this bound.
MOST_READING_S = 120.0
# Prompts that are read sooner excuse no other request. A stuck server would never run out of them.
NOTABLE_READING_S = 0.25
# A silent request's server has its gauges read this often.
GAUGES_S = 2.0
# A request is closed for silence only after this many times its patience. A live server gets
# longer, because it may be thinking unseen or held up by a neighbour's prefill.
ABANDON_FACTOR = 10
ABANDON_LIVE_S = 120.0
ABANDON_THINKING_S = 300.0
# A live stream cannot be made again, so it gets this long even on a server that is gone.
STREAM_GONE_S = 8.0


def patience_s(run: Run) -> float:
    """The silence after which the request is overdue, if nothing else holds its server up."""
    speed, chars = run.choice.model.speed, run.step.prompt_chars
    if run.last_heard_at is not None:
        usual_s = speed.pause_s if speed.samples else max(speed.pause_s, speed.prefill_s)
        # A copy would have to read the whole prompt first.
        return max(MARGIN * usual_s, min(_reading_s(speed, chars), MOST_READING_S), SILENCE_S)
    most_s = max(MOST_READING_S, MARGIN * speed.prefill_s)
    if speed.samples:
        usual_s = MARGIN * speed.seconds(chars)
    else:
        usual_s = max(MARGIN * max(speed.prefill_s, _reading_s(speed, chars)), UNMEASURED_PREFILL_S)
    thinking_s = (
        THINKING_MARGIN * speed.unseen_s(run.choice.tokens) + 1.5 * run.step.job.extra_prefill_s
    )
    return max(min(usual_s, most_s) + thinking_s, SILENCE_S)


def is_excused(now: float, run: Run, patience_s: float) -> bool:
    """Whether the other prompts that its server has to read explain its silence."""
    silent_since = run.silent_since
    read_by, speed = silent_since, run.choice.model.speed
    for other in run.host.runs:
        if other is run and run.last_heard_at is None:
            # Servers read prompts in order, so later ones delay only a stream that has begun.
            break
        reading_s = _reading_s(speed, other.step.prompt_chars)
        if other is run or reading_s < NOTABLE_READING_S or other.is_overdue:
            continue
        if other.first_heard_at is None:
            read_by += MARGIN * reading_s
        elif other.started_at < read_by < other.first_heard_at:
            read_by = other.first_heard_at
    # It is kept, since the request that was the cause may end before this one is heard again.
    run.excused_until = max(run.excused_until, min(read_by, silent_since + MOST_READING_S))
    return now < run.excused_until + patience_s


def consult_gauges(state: RouterState, now: float, run: Run) -> None:
    """A server that works, and counts all of our requests as its own, has not lost this one."""
    server = run.host
    state.read_gauges(now, server, GAUGES_S)
    readings, gauges = server.gauges, server.gauges.latest
    # Counters that rose at the first reading may have done so before the silence began.
    has_worked = readings.progressed_at == readings.read_at and readings.since > run.silent_since
    if has_worked and run.counted_at < readings.read_at:
        held = (gauges.running or 0) + (gauges.waiting or 0)
        if held >= sum([other.started_at < readings.since for other in server.runs]):
            run.counted_at = readings.read_at


def is_lost(now: float, run: Run, silent_s: float) -> bool:
    """Whether to close an overdue request, which frees its slot for another attempt."""
    step, least_s = run.step, 0.0
    if not run.is_on_lost_server:
        is_oldest = run is step.runs[0]
        if is_oldest and (len(step.runs) > 1 or step.awaits_verdicts(now)):
            # The oldest request stays open, because it is the nearest to an answer, and later
            # attempts cover the case that it is lost.
            return False
        silent_s = min(silent_s, now - run.alive_at)
        if run.choice.model.is_paid:
            # Its successor would be paid for as well.
            least_s = DEFAULT_TIMEOUT_S if run.last_heard_at is None else ABANDON_THINKING_S
        elif run.last_heard_at is None:
            least_s = ABANDON_THINKING_S if is_oldest else ABANDON_LIVE_S
        elif is_oldest and run.host.model.config.slots > 1:
            least_s = ABANDON_LIVE_S
    most_s = max(ABANDON_FACTOR * patience_s(run), least_s)
    return silent_s > most_s * math.pow(2, min(step.history.silences, 10))


def breaks_stream(now: float, run: Run, silent_s: float) -> bool:
    """Whether to give up on a request whose text a client has been sent."""
    if run.is_on_lost_server:
        return silent_s > max(patience_s(run), STREAM_GONE_S)
    most_s = max(ABANDON_FACTOR * patience_s(run), ABANDON_LIVE_S)
    return min(silent_s, now - run.alive_at) > most_s or silent_s > DEFAULT_TIMEOUT_S


def _reading_s(speed: Speed, chars: int) -> float:
    """With nothing cached, since a prompt that is still unread may well have missed the cache."""
    return speed.seconds(chars) - speed.seconds(0) if speed.samples else chars * UNMEASURED_CHAR_S
