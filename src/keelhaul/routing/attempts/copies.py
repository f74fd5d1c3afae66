"""Whether a step whose requests are all silent gets another beside them, and on which models.

Silence alone does not show a fault. So a copy goes to no weaker model while the job can wait, and
never to a paid one. Copies add load, which causes more silence, so they share one budget. None of
this applies once there is other evidence against the silent server.
"""

from keelhaul.routing.attempts import starting_over
from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.pool.work import KEEP_ALIVE_GAP_S, SILENCE_S, Run, Step
from keelhaul.routing.server_choice import eligible
from keelhaul.routing.server_choice.fitting import MaxTokens
from keelhaul.routing.state import RouterState

MAX_LIVE_ATTEMPTS = 3
# A proxy refuses probes for a dead server, just as one that is stopping gracefully does.
STOPPING_S = 30.0
# A proxy may send keep-alives for a server that has hung, so they put one copy off only this long.
KEPT_ALIVE_S = 60.0
# Gauges are believed for this long.
COUNTED_S = 10.0
# A weaker model gets the step when its job has only this many times that model's time left.
RESCUE_MARGIN = 1.5


def grant(state: RouterState, now: float, step: Step) -> bool:
    """Whether to make a copy now. If so, it has been charged to the budget."""
    models = narrow(now, step, eligible.wanted(now, step, state.models))
    are_lost = all(_is_discredited(now, run) for run in step.runs)
    if len(step.runs) >= MAX_LIVE_ATTEMPTS:
        # One more is kept for a model that the step could not go to before.
        untried = models.keys() - {run.choice.model for run in step.runs}
        may_leave = any(are_lost or _is_last_chance(now, step, model) for model in untried)
        if len(step.runs) > MAX_LIVE_ATTEMPTS or not may_leave:
            return False
    if are_lost:
        return True
    is_free = all(run.host.is_outrun or not run.host.healthy for run in step.runs)
    return bool(models) and (is_free or state.copy_budget.spend(now))


def narrow(now: float, step: Step, allowed: MaxTokens) -> MaxTokens:
    """Those of the models that may have the step beside its silent requests, or after them."""
    silent = [run.choice.model for run in step.runs if not _is_discredited(now, run)]
    if silent:
        allowed = {model: limit for model, limit in allowed.items() if not model.is_paid}
        if any(_is_in_hand(now, run) for run in step.runs):
            # Only a quicker model could still help, and only to save the deadline.
            return {
                model: limit
                for model, limit in allowed.items()
                if model not in silent and _is_last_chance(now, step, model)
            }
    elif (server := step.history.fell_silent_on) and server.healthy and server.model in allowed:
        silent = [server.model]
    else:
        return allowed
    return {
        model: limit
        for model, limit in allowed.items()
        if _is_no_weaker(model, silent[0]) or _is_last_chance(now, step, model)
    }


def _is_in_hand(now: float, run: Run) -> bool:
    """Whether its server has shown that it is working on it, so that a copy would gain nothing."""
    if not run.is_kept_alive:
        return False
    if len(run.step.runs) > 1:
        return True
    # Counters that other streams raise say nothing of this one, unless it may be queued.
    is_telling = run.host.gauges.latest.waiting or not run.host.is_streaming(now - SILENCE_S)
    if is_telling and now - run.counted_at < COUNTED_S:
        return True
    is_sent = (run.kept_alive_at or 0.0) > run.silent_since + KEEP_ALIVE_GAP_S
    return is_sent and run.silent_s(now) < KEPT_ALIVE_S


def _is_discredited(now: float, run: Run) -> bool:
    if run.is_on_lost_server:
        return True
    if run.choice.model.is_paid or run.is_kept_alive:
        # Other requests' errors say little of one that the provider has taken, or still tends.
        return False
    is_stopping_for_long = run.host.down_at is not None and run.silent_s(now) > STOPPING_S
    return is_stopping_for_long or run.host.breaker.tripped


def _is_no_weaker(model: ModelState, other: ModelState) -> bool:
    are_ordered = model.config.is_ordered and other.config.is_ordered
    return model is other or (are_ordered and model.rank > other.rank)


def _is_last_chance(now: float, step: Step, model: ModelState) -> bool:
    job = step.job
    needed_s = model.speed.seconds(step.prompt_chars, job.path_tokens)
    limit = min(job.due_at, job.last_chance_at) if job.has_deadline else job.last_chance_at
    return now + RESCUE_MARGIN * needed_s + starting_over.MOVING_S >= limit
