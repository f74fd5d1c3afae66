"""Lets a live step go on from its stem on another server, when its own dies or falls silent.

Until then the step is pinned to the attempt whose text its client gets (`Task.streaming`). Once it
is unpinned, every new attempt is given the stem, and the first to pass on more text is pinned. That
may be the silent one, which stays open, so a server that has only paused loses nothing.
"""

import math

from keelhaul.routing.attempts import requests
from keelhaul.routing.interface import Failure, Fault, Stem
from keelhaul.routing.pool.step_history import Continuation
from keelhaul.routing.pool.work import Run, Step
from keelhaul.routing.server_choice import fitting
from keelhaul.routing.state import RouterState

# These say that the server gave way, and nothing against the text so far.
_INTERRUPTIONS = (Fault.DISCONNECTED, Fault.BROKEN, Fault.OVERLOADED)
# A step that has come from another executor waits this long for slots of its stem's model.
SLOTS_WITHIN_S = 5.0


def after_failure(state: RouterState, now: float, run: Run, failure: Failure, code: str) -> None:
    """Unpins the step if it can go on. If no server then takes it, its job fails with `code`."""
    if failure.fault in _INTERRUPTIONS:
        _unpin(state, now, run, (code, run.task.obstacle))


def after_silence(state: RouterState, now: float, run: Run) -> None:
    """Unpins the step if it can go on. Its attempt is then like any other silent one."""
    _unpin(state, now, run, ("attempts_exhausted", "Its server fell silent."))


def _unpin(state: RouterState, now: float, run: Run, problem: tuple[str, str]) -> None:
    step, earlier = run.step, run.step.history.continuation
    if run.next_stem is None:
        return
    unable = earlier.unable if earlier and earlier.stem is run.next_stem else set()
    continuation = Continuation(run.next_stem, run.choice.model, unable, run.host, problem)
    if _has_server(step, continuation):
        # Their text would not begin with this stem.
        _close_others(state, now, step, run)
        step.history.continuation, run.task.streaming = continuation, None


def inherit(state: RouterState, step: Step, stem: Stem) -> None:
    """The step's last executor was lost, and a watcher has told of the text that it had sent."""
    for model in fitting.permitted_models(step.job, step.index, state.models):
        if stem.model in (each.name for each in fitting.variants(step, model)):
            step.history.continuation = Continuation(stem, model, set())


def note_unable(run: Run) -> bool:
    """The server would not continue the stem. False if that was known."""
    history = run.step.history
    if history.continuation is None or run.host in history.continuation.unable:
        return False
    history.continuation.unable.add(run.host)
    history.avoided[run.host] = math.inf
    return True


def is_hopeless(now: float, step: Step) -> bool:
    """Whether the step has a stem that no server is left to take. Its client must not wait."""
    if (continuation := step.history.continuation) is None or _has_server(step, continuation):
        return False
    is_new_here = continuation.left is None and not continuation.unable
    return not (is_new_here and now - step.ready_at < SLOTS_WITHIN_S)


def call_off(state: RouterState, now: float, step: Step) -> tuple[str, str] | None:
    """Does what the step would have done with no stem. Returns why its job must fail, if so."""
    history, continuation = step.history, step.history.continuation
    assert continuation is not None
    silent = next((run for run in step.runs if run.stem is not continuation.stem), None)
    _close_others(state, now, step, silent)
    for server in continuation.unable:
        history.avoided.pop(server, None)
    if silent is not None:
        step.job.task.streaming = silent
        return None
    # With no problem, the step starts again. Its client's text stands if the new text begins so.
    history.continuation = None
    return continuation.problem


def _has_server(step: Step, continuation: Continuation) -> bool:
    model, ruled_out = continuation.model, {continuation.left, *continuation.unable}
    return bool(fitting.allowed_models(step, [model])) and any(
        server.slots and server.down_at is None and server not in ruled_out
        for server in model.servers
    )


def _close_others(state: RouterState, now: float, step: Step, kept: Run | None) -> None:
    for run in step.runs[:]:
        if run is not kept:
            requests.close(state, now, run)
