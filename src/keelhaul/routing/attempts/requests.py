"""Opens and closes requests. Only this module takes and frees slots."""

import math

from keelhaul.routing import kv_memory
from keelhaul.routing.attempts import record
from keelhaul.routing.interface import Close, FreeSlot, Send
from keelhaul.routing.pool.server import Server
from keelhaul.routing.pool.work import JUDGE, REVISION_CHARS, SILENCE_S, Choice, Run, Step
from keelhaul.routing.server_choice import fitting, memory_fit
from keelhaul.routing.state import RouterState

# The time that a server is given to notice a closed connection, before its slot is used again.
CLOSING_S = 0.05
# The reasons for a request that passes the queue, beside its step's first or after its output.
_OUT_OF_TURN = ("stalled", "low_score", "disagreement", JUDGE)


def send(state: RouterState, now: float, step: Step, choice: Choice, server: Server) -> Run:
    model, job = choice.model, step.job
    config = fitting.asked_of(step, model)
    run = Run(
        job.task,
        config.name,
        server.url,
        fitting.max_tokens_on(server, step, choice),
        # Stopping a loop early only asks for another attempt, which a live step cannot have.
        prompt_chars=step.prompt_chars,
        stop_loops=step.history.stop_loops and not job.task.is_live,
        is_side=step.original is not None,
        config=config,
        step=step,
        choice=choice,
        host=server,
        footprint=job.footprint,
        reason=step.reason,
        started_at=now,
        job_remaining_tokens=int(job.remaining_tokens),
        spread=state.predictor.lengths.spread(job.forecast),
        predicted_rest=choice.tokens,
        revise_at_chars=REVISION_CHARS * choice.tokens,
    )
    if step.history.continuation is not None:
        run.stem = step.history.continuation.stem
    kv_memory.note_start(state, now, run)
    step.attempts, step.awaited = step.attempts + 1, None
    step.runs.append(run)
    run.request_s_before = server.request_s(now)
    server.runs[run] = None
    server.ends_less_starts -= now
    server.background += job.task.is_background
    if now < server.awaited_at:
        server.awaited_at = now
    server.reserved_tokens += choice.tokens
    if job.footprint is not None:
        job.footprint.note_start(run)
    model.note_start(run)
    model.recount(server)
    state.actions.append(Send(run))
    return run


def release(state: RouterState, now: float, run: Run) -> None:
    """Frees the request's slot and reservation, however it ended."""
    run.live = False
    run.step.runs.remove(run)
    if run.is_slow_to_check:
        state.slow_checks.end(run.step)
    else:
        _free_slot(state, now, run)


def await_check(state: RouterState, now: float, run: Run) -> None:
    """The server is done with the request, and must not stand idle for one tenant's schema."""
    run.is_slow_to_check = True
    state.slow_checks.begin(run.step)
    _free_slot(state, now, run)
    state.actions.append(FreeSlot(run))


def _free_slot(state: RouterState, now: float, run: Run) -> None:
    server, model, rest = run.host, run.choice.model, run.reserved_tokens
    if not run.is_side or run.reason == JUDGE:
        seconds, had_turn = now - run.started_at, run.reason not in _OUT_OF_TURN
        if model.has_known_memory:
            seconds *= memory_fit.slots_worth(run.step, model, seconds)
        tenants = state.backlog_of(run.task).tenants
        tenants.note_request(run.step.job.tenant, seconds, had_turn=had_turn)
    del server.runs[run]
    kv_memory.note_end(now, run)
    server.ends_less_starts += now
    if now > run.started_at:
        run.batch_size = (server.request_s(now) - run.request_s_before) / (now - run.started_at)
    server.background -= run.task.is_background
    server.reserved_tokens = server.reserved_tokens - rest if server.runs else 0.0
    if not server.runs and now - server.awaited_at < SILENCE_S:
        server.awaited_at = math.inf
    if run.footprint is not None:
        run.footprint.note_end(run)
    model.note_end(run)
    server.model.recount(server)


def abandon(state: RouterState, now: float, run: Run) -> None:
    state.rest_slot(run.host, now + CLOSING_S)
    release(state, now, run)
    state.actions.append(Close(run))


def free_closed_slots(state: RouterState, now: float) -> None:
    while state.closing and state.closing[0][0] <= now:
        server = state.closing.popleft()[1]
        server.closing -= 1
        server.model.recount(server)


def close(state: RouterState, now: float, run: Run) -> None:
    """End a request that is no longer needed."""
    abandon(state, now, run)
    record.note_setback(now, run, "closed")
