"""Lets a live step go on from its stem on another server, when its own dies or falls silent.

Until then the step is pinned to the attempt whose text its client gets (`Task.streaming`). Once it
is unpinned, every new attempt is given the stem, and the first to pass on more text is pinned. That
may be the silent one, which stays open, so a server that has only paused loses nothing.

If none of the servers that are held here can continue it, the step moves to each other executor in
turn (`Search`). A move closes its request, and no server may prove able to continue. So a silent
request is left for a move only once it has been given up.
"""

import math

from msgspec.structs import replace

from keelhaul.routing.attempts import requests
from keelhaul.routing.interface import Failure, Fault, Search, Stem
from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.pool.server import Server
from keelhaul.routing.pool.step_history import Continuation
from keelhaul.routing.pool.work import Run, Step
from keelhaul.routing.server_choice import fitting
from keelhaul.routing.state import RouterState

# These say that the server gave way, and nothing against the text so far.
_INTERRUPTIONS = (Fault.DISCONNECTED, Fault.BROKEN, Fault.OVERLOADED)
# If only other executors hold servers for it, a step waits this long to get one or to move.
SLOTS_WITHIN_S = 10.0
# It is moved no further after this long, so that a large pool of such servers keeps nobody waiting.
SEARCH_S = 30.0
_WORTH_KEEPING_CHARS = 2000


def after_failure(state: RouterState, now: float, run: Run, failure: Failure, code: str) -> None:
    """Unpins the step if it can go on. If no server then takes it, its job fails with `code`."""
    if failure.fault not in (*_INTERRUPTIONS, Fault.UNREACHABLE):
        drop_unless_live(run.step)
    elif run is run.task.streaming:
        _unpin(state, now, run, (code, run.task.obstacle))


def after_silence(state: RouterState, now: float, run: Run) -> None:
    """Unpins the step if it can go on. Its attempt is then like any other silent one."""
    _unpin(state, now, run, ("attempts_exhausted", "Its server fell silent."))


def after_hang(state: RouterState, now: float, run: Run, cause: str) -> None:
    """Closes a request that has been silent for too long, and unpins its step if it can go on."""
    requests.close(state, now, run)
    run.step.history.avoided[run.host] = math.inf
    _unpin(state, now, run, ("attempts_exhausted", cause))


def _unpin(state: RouterState, now: float, run: Run, problem: tuple[str, str]) -> None:
    step, earlier = run.step, run.step.history.continuation
    if run.next_stem is None:
        return
    since, unable = now, set[Server]()
    if earlier is not None and earlier.stem is run.next_stem:
        # The time of a search counts from the request's end, however long it was silent.
        since, unable = earlier.since if run.live else now, earlier.unable
    continuation = Continuation(run.next_stem, run.choice.model, since, unable, run.host, problem)
    if _has_hope(now, step, continuation) or (not run.live and _may_move(now, step, continuation)):
        # Their text would not begin with this stem.
        _close_others(state, now, step, run)
        step.history.continuation, run.task.streaming = continuation, None


def inherit(state: RouterState, step: Step, stem: Stem) -> None:
    """The text is from the step's last executor, or from a watcher if that was lost."""
    if stem.ending is None and (model := writer_of(state, step, stem)):
        search = stem.search or Search()
        unable = {server for server in model.servers if server.url in search.ruled_out}
        step.history.avoided.update(dict.fromkeys(unable, math.inf))
        step.history.continuation = Continuation(
            stem, model, step.ready_at, unable, problem=search.problem
        )


def writer_of(state: RouterState, step: Step, stem: Stem) -> ModelState | None:
    """The model that wrote the stem, or whose adapter did, if the step may still use that."""
    for model in fitting.permitted_models(step.job, step.index, state.models):
        if stem.model in (each.name for each in fitting.variants(step, model)):
            return model
    return None


def after_giving_way(now: float, step: Step) -> None:
    """A background step goes on from its text, if that is worth the checks of a continuation."""
    run, step.history.gave_way = step.history.gave_way, None
    if run is not None and run.next_stem and len(run.next_stem.text) >= _WORTH_KEEPING_CHARS:
        drop_unless_live(step)
        step.history.continuation = Continuation(run.next_stem, run.choice.model, now, set())


def drop_unless_live(step: Step) -> None:
    """For an output or a fault that may be due to the stem. Nobody has seen it, so it can go."""
    if (continuation := step.history.continuation) is not None and not step.job.task.is_live:
        for server in continuation.unable:
            step.history.avoided.pop(server, None)
        step.history.continuation = None


def note_unable(run: Run) -> bool:
    """The server would not continue the stem. False if that was known."""
    history = run.step.history
    if history.continuation is None or run.host in history.continuation.unable:
        return False
    history.continuation.unable.add(run.host)
    history.avoided[run.host] = math.inf
    return True


def stem_to_move_with(now: float, step: Step) -> Stem | None:
    """The step's stem, if only servers that other executors hold are left to take it."""
    continuation = step.history.continuation
    if continuation is None or not _may_move(now, step, continuation):
        return None
    # The request that wrote the stem may yet wake. Any other that is open is on a lost server.
    if any(run.stem is not continuation.stem for run in step.runs):
        return None
    search = continuation.stem.search or Search()
    search = replace(
        search,
        ruled_out=search.ruled_out | {server.url for server in _ruled_out(continuation)},
        problem=continuation.problem,
        spent_s=search.spent_s + now - continuation.since,
    )
    return replace(continuation.stem, search=search)


def is_hopeless(now: float, step: Step) -> bool:
    """Whether the step has a stem that no server is left to take. Its client must not wait."""
    continuation = step.history.continuation
    return continuation is not None and not _has_hope(now, step, continuation)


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


def _has_hope(now: float, step: Step, continuation: Continuation) -> bool:
    model = continuation.model
    if not fitting.allowed_models(step, [model]):
        return False
    if _has_server_left(continuation):
        return True
    # A step that is moved gets its stem again from its watchers. One that has just come here may
    # be ahead of its slots.
    may_get_one = not (continuation.unable or any(r.host is continuation.left for r in step.runs))
    is_expected = model.is_elsewhere or (model.servers_elsewhere > 0 and may_get_one)
    return is_expected and now - continuation.since < SLOTS_WITHIN_S


def _may_move(now: float, step: Step, continuation: Continuation) -> bool:
    model, search = continuation.model, continuation.stem.search or Search()
    if not step.job.task.is_live or model.is_elsewhere or _has_server_left(continuation):
        return False
    if search.is_over or search.spent_s + now - continuation.since >= SEARCH_S:
        return False
    known = {server.url for server in model.servers if server.slots}
    known.update([server.url for server in _ruled_out(continuation)], search.ruled_out)
    untried = set(model.config.servers).difference(model.config.draining, known)
    return bool(untried and fitting.allowed_models(step, [model]))


def _has_server_left(continuation: Continuation) -> bool:
    working = [each for each in continuation.model.servers if each.slots and each.down_at is None]
    return not _ruled_out(continuation).issuperset(working)


def _ruled_out(continuation: Continuation) -> set[Server]:
    return continuation.unable | ({continuation.left} if continuation.left else set())


def _close_others(state: RouterState, now: float, step: Step, kept: Run | None) -> None:
    for run in step.runs[:]:
        if run is not kept:
            requests.close(state, now, run)
