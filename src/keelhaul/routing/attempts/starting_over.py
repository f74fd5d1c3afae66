"""When a step had better start again at another router, because this one can send no request.

A job that moves takes only its committed steps along, so its requests and drafts are lost.
"""

from keelhaul.jobs.request import JobRequest
from keelhaul.routing.interface import LOST_PAUSED_S, LOST_THINKING_S
from keelhaul.routing.pool.work import Draft, Run
from keelhaul.routing.server_choice import fitting
from keelhaul.routing.state import RouterState

# A move is begun this long before it is too late, since requests are inspected only now and then.
MOVING_S = 2.0
# For a deadline's sake a request is ended only if the next may be silent this many times as long.
LONGER_SILENCE = 3.0
# A draft that scores lower is not committed even to save its chat, since a caller can ask again.
# The router's own confidence is no guide: without labels it doubts half of the sound drafts.
POOR_SCORE = 0.5


def has_time(state: RouterState, now: float, run: Run) -> bool:
    """Whether its job would be well within its time-out, were the request made again."""
    return now + _rest_s(state, run) < run.step.job.last_chance_at


def may_be_chat(request: JobRequest) -> bool:
    return request.messages is not None or request.session is not None


def is_needed_by_chat(draft: Draft) -> bool:
    """For a router that stops. The caller's node may leave before a better draft could be made."""
    score = draft.completion.quality_score
    return may_be_chat(draft.run.task.request) and (score is None or score >= POOR_SCORE)


def beats_waiting(state: RouterState, now: float, run: Run, silent_s: float) -> bool:
    """Whether to end a stalled request for the second attempt that cannot be made beside it."""
    job, rest_s = run.step.job, _rest_s(state, run)
    left_s = job.times_out_at - now
    if left_s < rest_s or not _has_another_slot(state, run):
        return False
    if run.host.down_at is not None and not run.is_kept_alive and silent_s > LOST_PAUSED_S:
        return True
    # The wait is for as long as the work at stake, so neither mistake costs more than double.
    if run.last_heard_at is not None and silent_s > max(
        LOST_PAUSED_S, run.last_heard_at - run.started_at
    ):
        return True
    # It may be thinking, and the next would then think as long. So it has until the last moment.
    if silent_s < min(LOST_THINKING_S, rest_s):
        return False
    needed_s = 2 * rest_s + MOVING_S
    if job.has_deadline and rest_s < job.due_at - now < needed_s:
        return left_s > LONGER_SILENCE * silent_s or now + needed_s > job.last_chance_at
    return now + needed_s > job.last_chance_at


def _rest_s(state: RouterState, run: Run) -> float:
    """The predicted time of the request and of its job's later steps."""
    step = run.step
    return run.choice.seconds + (step.job.path_tokens - step.tokens) * state.backlog.token_s


def _has_another_slot(state: RouterState, run: Run) -> bool:
    """Whether any router has one for the step."""
    slots = 0
    for model in fitting.allowed_models(run.step, state.models):
        for url in set(model.config.servers) - set(model.config.draining):
            if url != run.server:
                return True
            slots += model.config.slots * (run.host.down_at is None)
    return slots > 1
