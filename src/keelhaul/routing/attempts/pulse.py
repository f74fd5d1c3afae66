"""Tells a server whose model thinks unseen from one that has stopped working.

Both answer their probes and send no output. A copy on another server of the model settles that, but
there may be none. So the server is asked for one token, which no model thinks long about.
"""

from msgspec.structs import replace

from keelhaul.routing.attempts.side_requests import SideRequests
from keelhaul.routing.pool.breaker import WITNESSES
from keelhaul.routing.pool.work import Run
from keelhaul.routing.server_choice.fitting import allowed_models
from keelhaul.routing.server_health import blame
from keelhaul.routing.state import RouterState

# A server is asked once it has shown no work for this long, and has this long to answer.
MUTE_S = 5.0
ANSWER_S = 20.0
# One that has answered is believed for this long.
BELIEVED_S = 30.0


def take(state: RouterState, sides: SideRequests, now: float, run: Run) -> None:
    """`run` is overdue. Only a pool with other models has a use for the answer."""
    server = run.host
    if len(state.models) < 2 or server.model.is_paid or run.is_kept_alive or run.task.streaming:
        return
    is_mute = now - server.heard_at >= MUTE_S and now - server.controlled_at >= BELIEVED_S
    is_asked = now - server.pulse_taken_at < BELIEVED_S or any(r.is_control for r in server.runs)
    if not is_mute or is_asked or not (server.healthy and server.has_free_slot):
        return
    # The settings may have changed since the request was sent.
    if server.model is run.choice.model and server.model in allowed_models(run.step, state.models):
        server.pulse_taken_at = now
        choice = replace(run.choice, tokens=1.0, max_tokens=1, judge=None)
        sides.control(now, run.step, choice, server).is_pulse = True


def await_answer(
    state: RouterState, sides: SideRequests, now: float, pulse: Run, patience_s: float
) -> None:
    server = pulse.host
    if pulse.silent_s(now) < max(ANSWER_S, 2 * patience_s) and not pulse.is_on_lost_server:
        return
    sides.close(now, pulse)
    is_working = server.last_output_at() > pulse.started_at or pulse.is_kept_alive
    if not (is_working or pulse.is_on_lost_server):
        for _ in range(WITNESSES):
            server.strike(now, pulse, blame.silence(now, pulse), state.rng, witness=object())
