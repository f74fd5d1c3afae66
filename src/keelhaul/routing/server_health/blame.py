"""What failures show about servers: does this server fail everyone, or this job everywhere?"""

from keelhaul.routing.interface import Failure, Fault, Probe
from keelhaul.routing.pool.breaker import WITNESSES
from keelhaul.routing.pool.crashes import (
    CRASH_WINDOW_S,
    ISOLATING_CRASHES,
    Loss,
    is_past,
    suspected_s,
)
from keelhaul.routing.pool.server import Refused, Server
from keelhaul.routing.pool.work import SILENCE_S, Run, Step
from keelhaul.routing.state import RouterState

LOST_PROBE_S = 6.0
LONGEST_RETRY_AFTER_S = 300.0
# After these faults the server may be crashing, perhaps because of this very request.
_LOSSES = (Fault.BROKEN, Fault.DISCONNECTED)


def probe(state: RouterState, now: float, server: Server) -> None:
    server.probed_at, server.probe_at = now, now + LOST_PROBE_S
    state.actions.append(Probe(server.model.name, server.url))


def note_failure(state: RouterState, now: float, run: Run, failure: Failure) -> None:
    """Weigh a failure against its server."""
    if failure.is_blameless:
        return
    step, server, fault = run.step, run.host, failure.fault
    if fault in _LOSSES and server.down_at is None:
        _note_loss(state, now, run)
    elif fault is Fault.UNREACHABLE and server.probed_at is None:
        server.probe_at = now
    if fault is Fault.OVERLOADED and failure.retry_after_s:
        until = now + min(failure.retry_after_s, LONGEST_RETRY_AFTER_S)
        server.waits = [*[each for each in server.waits if each > now][1 - WITNESSES :], until]
        # A step that is told this again may itself be the cause, so it waits alone unless others
        # are waiting too.
        if not step.history.refused_until or len(server.waits) >= WITNESSES:
            server.throttle(now, until, failure, Refused((step.job.tenant,), step.billed_tokens))
        step.history.refused_until[server] = until
    has_served_since = server.breaker.worked_at > step.history.first_setback_at
    if fault is Fault.OVERLOADED and has_served_since:
        # A hosted model always says this to a request that is larger than its limit for a minute.
        return
    if fault in (Fault.OVERLOADED, Fault.UNREACHABLE, Fault.WRONG_MODEL):
        # These faults are seldom the request's doing, so each one counts, even from the same job.
        server.strike(now, run, failure, state.rng, witness=object())
    elif has_served_since and not run.has_crashed:
        # The server has served another request since this step began to fail.
        step.history.fails_everywhere = True
        for other in step.history.avoided:
            other.forgive(step.job)
    elif fault is Fault.REJECTED or failure.misses_demand:
        step.history.rejections[server] = (now, failure)
    elif not step.history.fails_everywhere:
        is_serving = fault in _LOSSES and now - server.heard_at < SILENCE_S
        if not (step.history.setbacks and is_serving):
            server.strike(now, run, failure, state.rng)


def note_answer(state: RouterState, now: float, run: Run) -> None:
    """The step got an answer, so servers that rejected it or fell silent were at fault."""
    step = run.step
    run.host.succeed(run.answered_at(now), run)
    for server, (rejected_at, failure) in step.history.rejections.items():
        # Another model's answer shows only that this one is too weak for the demand.
        is_comparable = server.model is run.host.model or not failure.misses_demand
        if server.breaker.worked_at < rejected_at and is_comparable:
            server.strike(now, run, failure, state.rng)
    step.history.rejections.clear()
    for other in step.runs:
        if other.stalled and other.host.down_at is None and now - other.host.heard_at > SILENCE_S:
            other.host.strike(now, other, silence(now, other), state.rng)


def note_crash(now: float, server: Server, probed_at: float) -> list[Step]:
    """The server has gone down. Returns the steps that are suspected of causing that."""
    losses = {s: loss for s, loss in server.lost.items() if probed_at - loss.at < CRASH_WINDOW_S}
    server.lost.clear()
    for run in server.runs:
        if not run.has_crashed:
            run.has_crashed = True
            losses[run.step.original or run.step] = _loss(run, run.last_heard_at or run.started_at)
    suspects = [step for step in losses if step.job.step is step]
    cleared = {
        s for s in suspects if is_past(s.history.crashes, losses[s].age_s, losses[s].streamed_chars)
    }
    repeaters = {step for step in suspects if step.history.crashes} - cleared
    for step in suspects:
        # Where only this step had met a crash before, it may just have got further this time.
        losses[step].alone = repeaters <= {step}
        suspect(now, step, losses[step])
        step.history.avoided.setdefault(server, now)
    return suspects


def suspect(now: float, step: Step, crash: Loss) -> None:
    step.history.crashes.append(crash)
    step.history.suspected_until = now + suspected_s(step.history.crashes)
    if len(step.history.crashes) >= ISOLATING_CRASHES:
        step.history.needs_life_after = max(step.history.needs_life_after, crash.at)


def silence(now: float, run: Run) -> Failure:
    return Failure(Fault.BROKEN, f"nothing, for {run.silent_s(now):.0f} s")


def _note_loss(state: RouterState, now: float, run: Run) -> None:
    # A side request carries its step's prompt, and can crash a server just as well.
    step, server = run.step.original or run.step, run.host
    if run.has_crashed or server.url not in state.servers:
        return
    if not server.lost and server.probed_at is None:
        probe(state, now, server)
    server.lost[step] = _loss(run, now)
    step.history.avoided.setdefault(server, now)
    step.history.suspected_until = max(step.history.suspected_until, now + CRASH_WINDOW_S)


def _loss(run: Run, at: float) -> Loss:
    return Loss(at, at - run.started_at, run.streamed_chars)
