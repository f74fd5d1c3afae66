"""What failures show about servers: does this server fail everyone, or this job everywhere?"""

from keelhaul.routing.interface import Failure, Fault, Probe
from keelhaul.routing.pool.breaker import WITNESSES
from keelhaul.routing.pool.crashes import (
    CRASH_WINDOW_S,
    ISOLATING_CRASHES,
    MAX_CRASHES,
    REFUSAL_WINDOW_S,
    REJECTION_WINDOW_S,
    SILENCE_WINDOW_S,
    Loss,
    is_past,
    suspected_s,
)
from keelhaul.routing.pool.server import SMALLER, Refused, Server
from keelhaul.routing.pool.work import SILENCE_S, Run, Step
from keelhaul.routing.state import RouterState

LOST_PROBE_S = 6.0
LONGEST_RETRY_AFTER_S = 300.0
# How long a slot is left empty after a full server has refused its request.
FULL_S = 1.0
# What a front end whose engine has died may do with the next request.
_BREAKDOWNS = (Fault.BROKEN, Fault.DISCONNECTED, Fault.OVERLOADED)
_LOSSES = (Fault.BROKEN, Fault.DISCONNECTED)


def probe(state: RouterState, now: float, server: Server) -> None:
    server.probed_at, server.probe_at = now, now + LOST_PROBE_S
    state.actions.append(Probe(server.model.name, server.url))


def note_failure(state: RouterState, now: float, run: Run, failure: Failure) -> None:
    """Weigh a failure against its server."""
    if failure.is_blameless:
        return
    step, server, fault = run.step, run.host, failure.fault
    if run.is_adapted and fault in (Fault.DENIED, Fault.REJECTED, Fault.WRONG_MODEL):
        # A server that lacks one adapter still serves its base and the others. vLLM then answers
        # 404, and SGLang 400.
        return
    if run.last_heard_at is None and fault in _BREAKDOWNS:
        for loser, loss in server.lost.items():
            is_anothers = loser.suspect is not step.suspect
            is_earlier = is_anothers and loss.at < run.started_at and loss.stands(now)
            loss.is_confirmed |= is_earlier and loss.window_s != REFUSAL_WINDOW_S
    watch_for_crash(state, now, run, failure)
    if fault is Fault.UNREACHABLE and server.probed_at is None:
        server.probe_at = now
    if fault is Fault.OVERLOADED and failure.retry_after_s:
        until = now + min(failure.retry_after_s, LONGEST_RETRY_AFTER_S)
        server.waits = [*[each for each in server.waits if each > now][1 - WITNESSES :], until]
        # A step that is told this again may itself be the cause, so it waits alone unless others
        # are waiting too.
        if not step.history.refused_until or len(server.waits) >= WITNESSES:
            server.throttle(now, until, failure, Refused((step.job.tenant,), step.billed_tokens))
        step.history.refused_until[server] = until
    if fault is Fault.OVERLOADED and not failure.retry_after_s and _is_full(run):
        # Other clients have some of its places, which is no fault.
        if is_crowded_out(run, failure):
            state.rest_slot(server, now + FULL_S)
        return
    has_served_since = server.breaker.worked_at > step.history.first_setback_at
    if fault is Fault.OVERLOADED and has_served_since:
        # A hosted model always says this to a request that is larger than its limit for a minute.
        return
    # The server has taken this key and model before, and takes nobody's now.
    has_withdrawn = fault is Fault.DENIED and bool(server.breaker.served) and not has_served_since
    if has_withdrawn or fault in (Fault.OVERLOADED, Fault.UNREACHABLE, Fault.WRONG_MODEL):
        # These faults are seldom the request's doing, so each one counts, even from the same job.
        server.strike(now, run, failure, state.rng, witness=object())
    elif has_served_since and not run.has_crashed:
        # The server has served another request since this step began to fail.
        step.history.fails_everywhere = True
        for other in step.history.avoided:
            other.forgive(step.job)
    elif fault is Fault.REJECTED or (failure.misses_demand and server.breaker.served):
        step.history.rejections[server] = (now, failure)
    elif not step.history.fails_everywhere:
        is_serving = fault in _LOSSES and now - server.heard_at < SILENCE_S
        if not (step.history.setbacks and is_serving):
            server.strike(now, run, failure, state.rng)


def watch_for_crash(state: RouterState, now: float, run: Run, failure: Failure) -> None:
    if (window_s := _window_s(failure)) is not None:
        _note_loss(state, now, run, _loss(run, now, window_s))


def note_control(now: float, server: Server, failure: Failure | None) -> None:
    # One token is seldom an answer, as when it begins a model's reasoning.
    if failure is None or failure.fault is Fault.UNUSABLE:
        server.controlled_at = now
        # An engine that was reported dead would not have answered.
        server.lost = {s: x for s, x in server.lost.items() if x.window_s != REJECTION_WINDOW_S}
    elif failure.fault in (*_LOSSES, Fault.DENIED):
        server.failed_control = now, failure


def note_answer(state: RouterState, now: float, run: Run) -> None:
    """The step got an answer, so servers that rejected it or fell silent were at fault."""
    step = run.step
    run.host.succeed(run.answered_at(now), run)
    if run.footprint is not None:
        run.footprint.note_answer(run.host)
    for server, (rejected_at, failure) in step.history.rejections.items():
        # Another model's answer shows only that this one is too weak for the demand.
        is_comparable = server.model is run.host.model or not failure.misses_demand
        if server.breaker.worked_at < rejected_at and is_comparable:
            server.strike(now, run, failure, state.rng)
    step.history.rejections.clear()
    for other in step.runs:
        if other.stalled and other.host.down_at is None and outruns(now, run, other):
            state.copy_budget.refund()
            other.host.outrun_at = now
            other.host.strike(now, other, silence(now, other), state.rng)


def outruns(now: float, copy: Run, silent: Run) -> bool:
    """Whether the copy shows that the other's silence is due to its server, and not its prompt."""
    is_prompt = copy.last_heard_at is not None and not copy.was_overdue
    is_mute = now - silent.host.heard_at > SILENCE_S and not is_at_work(silent)
    return is_prompt and is_mute and copy.choice.model is silent.choice.model


def is_at_work(silent: Run) -> bool:
    """Whether the request's server has shown, without any output, that it still works."""
    return silent.is_kept_alive or silent.host.controlled_at > silent.silent_since


def note_crash(now: float, server: Server, probed_at: float) -> list[Step]:
    """The server has gone down. Returns the steps that are suspected of causing that."""
    losses = {s: loss for s, loss in server.lost.items() if loss.explains(probed_at)}
    server.lost.clear()
    for run in server.runs:
        if not (run.has_crashed or run.is_control):
            run.has_crashed = True
            losses[run.step.original or run.step] = _loss(run, run.last_heard_at or run.started_at)
    suspects = [step for step in losses if step.job.step is step]
    cleared = {
        s for s in suspects if is_past(s.history.crashes, losses[s].age_s, losses[s].streamed_chars)
    }
    repeaters = {step.suspect for step in suspects if step.history.crashes and step not in cleared}
    for step in suspects:
        # Where only this step had met a crash before, it may just have got further this time.
        losses[step].alone = repeaters <= {step.suspect}
        suspect(now, step, losses[step])
        step.history.avoided.setdefault(server, now)
    # A job's oldest request stands for it, since the server bore the job's input for that long.
    newest_first = sorted(suspects, key=lambda step: losses[step].age_s - losses[step].at)
    for footprint, step in {step.job.footprint: step for step in newest_first}.items():
        if footprint is not None:
            footprint.note_crash(server, losses[step])
    return suspects


def suspect(now: float, step: Step, crash: Loss) -> None:
    step.history.crashes.append(crash)
    step.history.suspected_until = now + suspected_s(step.history.crashes)
    if len(step.history.crashes) >= ISOLATING_CRASHES:
        step.history.needs_life_after = max(step.history.needs_life_after, crash.at)


def silence(now: float, run: Run) -> Failure:
    return Failure(Fault.BROKEN, f"nothing, for {run.silent_s(now):.0f} s")


def note_silence(state: RouterState, now: float, run: Run) -> None:
    """The request has stalled, and so has all else on its server, which it may have hung."""
    heard_at = max(run.last_heard_at or run.started_at, run.host.heard_at)
    _note_loss(state, now, run, _loss(run, heard_at, SILENCE_WINDOW_S))
    if run.step.awaits_verdicts(now):
        run.task.obstacle = f"{MAX_CRASHES} servers hung or crashed under it, so no other gets it."


def _window_s(failure: Failure) -> float | None:
    """For a failure after which the server may be crashing, perhaps of this very request."""
    if failure.fault in _LOSSES:
        return CRASH_WINDOW_S
    if failure.is_in_stream and failure.status == 400:
        return REJECTION_WINDOW_S
    return REFUSAL_WINDOW_S if failure.status == 503 and not failure.retry_after_s else None


def _note_loss(state: RouterState, now: float, run: Run, loss: Loss) -> None:
    # A side request carries its step's prompt, and can crash a server just as well.
    step, server = run.step.original or run.step, run.host
    if run.has_crashed or server.down_at is not None or server.url not in state.servers:
        return
    if run.last_heard_at is None and any(
        earlier.is_confirmed or (other is not step and earlier.window_s == loss.window_s)
        for other, earlier in server.lost.items()
        if earlier.at < run.started_at
    ):
        return  # It came to a server that was in this state already.
    if not (loss.is_lasting or server.may_be_crashing) and server.probed_at is None:
        probe(state, now, server)
    server.lost[step] = step.history.lost_on[server] = loss
    if run.footprint is not None:
        run.footprint.note_loss(server, loss)
    step.history.avoided.setdefault(server, now)
    step.history.suspected_until = max(step.history.suspected_until, now + SILENCE_S)


def is_crowded_out(run: Run, failure: Failure) -> bool:
    """Whether it was refused while its like, by tenant and size, is being served there.

    Any other may be refused for its own sake, and must not leave the slots of all idle.
    """
    if failure.fault is not Fault.OVERLOADED or failure.retry_after_s:
        return False
    tenant, tokens = run.step.job.tenant, SMALLER * run.step.billed_tokens
    served = (other.step for other in run.host.runs if other.streamed_chars)
    return any(step.job.tenant == tenant and step.billed_tokens >= tokens for step in served)


def _is_full(run: Run) -> bool:
    """Whether the server that refused this request is working on ones that it took earlier."""
    return any(other.started_at <= run.started_at and not other.stalled for other in run.host.runs)


def _loss(run: Run, at: float, window_s: float = CRASH_WINDOW_S) -> Loss:
    was_working = window_s != REFUSAL_WINDOW_S and (
        run.last_heard_at is not None
        or run.host.last_output_at() > run.started_at
        or run.host.has_outlasted(run.started_at, run.step)
    )
    age_s = at - run.started_at
    return Loss(at, age_s, run.streamed_chars, window_s=window_s, was_working=was_working)
