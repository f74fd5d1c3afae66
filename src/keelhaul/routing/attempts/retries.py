"""What a failed attempt means for its step: another attempt, a wait, or the end of its job."""

import itertools
import math

from keelhaul.routing.attempts import continuing, memo, record, requests
from keelhaul.routing.attempts.controls import Controls
from keelhaul.routing.attempts.dispatch import TOO_LONG, Dispatcher
from keelhaul.routing.interface import Failure, Fault, SpendRetry
from keelhaul.routing.pool.crashes import (
    CRASH_WINDOW_S,
    ISOLATING_CRASHES,
    MAX_CRASHES,
    MOST_RECORDED_CRASHES,
    VERDICT_S,
    is_poison,
)
from keelhaul.routing.pool.server import Server
from keelhaul.routing.pool.step_history import MAX_FAILURES, SHUN_S
from keelhaul.routing.pool.work import OUTAGE_GRACE_S, TRIES_PER_MODEL, Run, Step
from keelhaul.routing.server_choice import eligible, fitting, small_servers
from keelhaul.routing.server_health import blame
from keelhaul.routing.state import RouterState

FIRST_BACKOFF_S = 0.1
LONGEST_BACKOFF_S = 4.0
# A step that all the servers held here have turned down waits this long to be dealt another.
TRADE_S = 1.0
# A suspect waits for a server that has just shown life, so this many of each model are probed.
PROBED_FOR_SUSPECT = 2
MESSAGE_CHARS = 300

# The faults that count toward MAX_FAILURES, with the code that the job then fails with.
_CODES = {
    Fault.BROKEN: "attempts_exhausted",
    Fault.DISCONNECTED: "attempts_exhausted",
    Fault.DENIED: "server_denied",
    Fault.REJECTED: "rejected",
    Fault.UNUSABLE: "unusable_output",
    Fault.LOOPING: "unusable_output",
    Fault.WRONG_MODEL: "unusable_output",
}
# After these faults the server has run or judged the request, so asking it again later would change
# little.
_CONSIDERED = (Fault.REJECTED, Fault.UNUSABLE, Fault.LOOPING, Fault.WRONG_MODEL)


class Retries:
    def __init__(self, state: RouterState, dispatcher: Dispatcher) -> None:
        self._state = state
        self._dispatcher = dispatcher
        self._controls = Controls(state, dispatcher.sides)

    def tick(self, now: float) -> None:
        for step in self._controls.concluded(now):
            self._dispatcher.withdraw(step)
            self._retry(now, step)

    def failed(self, now: float, run: Run, failure: Failure) -> None:
        """Decides what follows a failed request, which the caller has already released."""
        if fitting.is_momentary(now, run, failure):
            failure = Failure(Fault.OVERLOADED, failure.message, failure.status)
        step, fault = run.step, failure.fault
        said = _note(now, run, failure)
        step.history.fell_silent_on = None
        if failure.cannot_continue and continuing.note_unable(run):
            self._dispatcher.retry(now, step)
            return
        continuing.after_failure(self._state, now, run, failure, _code(failure))
        if run is run.task.streaming:
            if fault is not Fault.CONTEXT:
                blame.note_failure(self._state, now, run, failure)
            code = _code(failure)
            if fitting.was_cut_by_our_limit(run, failure):
                code = _CODES[Fault.UNUSABLE]
                said = f"The default limit of {run.max_tokens} tokens cut it. Set `max_tokens`."
            self._dispatcher.end_live_step(now, step, code, said)
            return
        if fault is Fault.CONTEXT:
            # If the guess proves right, the search for the limit needs all its attempts.
            is_free = fitting.was_cut_by_untested_guess(run, failure.cut_tokens)
            is_free |= small_servers.note_refusal(now, run, failure)
            fitting.note_overflow(now, run, failure, self._state.models)
            if is_free or self._spend(now, step, TOO_LONG[0], f"{TOO_LONG[1]} {said}"):
                self._dispatcher.retry(now, step)
            return
        gave_up = f"Gave up after {step.history.spent + 1} failed attempts. {said}"
        is_free = fault is Fault.REJECTED and fitting.defers_guess(run)
        if is_free or (fault is Fault.REJECTED and fitting.guess_at_limit(run)):
            # The few attempts that it has must also find any server that does take it.
            step.history.avoided[run.host] = math.inf
            blame.watch_for_crash(self._state, now, run, failure)
            problem = _code(failure), gave_up
            if step.history.problem is not None and step.history.problem[0] == TOO_LONG[0]:
                # An answer that was cut has shown that only its size is in the way.
                problem = step.history.problem
            if is_free or self._spend(now, step, *problem):
                self._retry_at(now, step, self._await_trade(now, step))
            return
        was_failing = run.host.breaker.tripped
        blame.note_failure(self._state, now, run, failure)
        if step.job.footprint is not None and run.host.bills_in_full(failure):
            step.job.footprint.note_billed_failure(now, run.host, step.job.step_id)
        is_considered = fault in _CONSIDERED and not self._may_get_other_servers(now, run, fault)
        _note_setback(now, run, is_considered=is_considered)
        if fault in _CODES and not is_considered:
            step.history.failed_at[run.host] = now
        if fault is Fault.LOOPING:
            step.history.stop_loops = False
        elif is_considered:
            _doubt_model(step, run)
        has_grace = not is_considered and now - step.history.first_setback_at < OUTAGE_GRACE_S
        is_excused = has_grace and was_failing
        if fault is Fault.DENIED:
            step.history.first_denied_at = min(step.history.first_denied_at, now)
            # Denied executors take turns, and each has to find out anew that its servers fail.
            has_moved = step.history.first_denied_at < step.ready_at
            is_excused |= has_moved and now - step.history.first_denied_at < OUTAGE_GRACE_S
        elif fault is Fault.WRONG_MODEL:
            is_excused = not is_considered or bool(eligible.untried_servers(step, run.choice.model))
        elif fault is Fault.BROKEN and (footprint := step.job.footprint) is not None:
            # One job cannot make a server `failing` for others, but it gets the same grace.
            footprint.note_error(run.host, step.job.step_id)
            is_excused |= has_grace and footprint.has_seen_break(run.host)
        if fault in _CODES and not is_excused:
            # At the start of an outage, failures are counted before their servers are known to be
            # failing. Those failures are taken back here.
            refunded = (
                sum(server.breaker.tripped for server in step.history.avoided) if has_grace else 0
            )
            if not self._spend(now, step, _code(failure), gave_up, refunded):
                return
        is_alone = step.ticket is None and not (step.runs or step.drafts)
        if is_alone and self._controls.begin(now, run):
            self._dispatcher.postpone(step, now + CRASH_WINDOW_S)
            return
        # Resting slots already space out the tries at a full server.
        longest_s = blame.FULL_S if blame.is_crowded_out(run, failure) else LONGEST_BACKOFF_S
        self._retry(now, step, longest_s)

    def _spend(self, now: float, step: Step, code: str, message: str, refunded: int = 0) -> bool:
        """Counts a failed attempt. False if that was the step's last."""
        step.history.spent += 1
        step.history.problem, step.job.task.memo = (code, message), memo.write(now, step)
        self._state.actions.append(SpendRetry(step.job.task))
        if is_last := step.history.spent - refunded >= MAX_FAILURES:
            self._dispatcher.give_up(now, step, code, message)
        return not is_last

    def may_have_hung(self, now: float, run: Run) -> None:
        """The step's next executor must know of this server too."""
        known = len(lost_on := run.step.history.lost_on)
        blame.note_silence(self._state, now, run)
        if known < len(lost_on) <= MOST_RECORDED_CRASHES:
            run.task.memo = memo.write(now, run.step)
            self._state.actions.append(SpendRetry(run.task, has_failed=False))

    def fell_silent(self, now: float, run: Run) -> None:
        """`run` was closed for silence. It may only have been slow, so this is not counted."""
        failure = blame.silence(now, run)
        _note(now, run, failure)
        if not run.step.runs:
            run.step.history.fell_silent_on = run.host
        if not blame.is_at_work(run):
            run.host.strike(now, run, failure, self._state.rng)
        _note_setback(now, run, is_considered=False)
        self._retry(now, run.step)

    def crashed(self, now: float, server: Server, probed_at: float) -> None:
        for step in blame.note_crash(now, server, probed_at):
            if (footprint := step.job.footprint) is not None and footprint.is_poison:
                self._stop(now, step, len(footprint.crashes))
            elif is_poison(step.history.crashes):
                self._stop(now, step, len(step.history.crashes))
            elif len(step.history.crashes) <= MOST_RECORDED_CRASHES:
                task = step.job.task
                task.crashes = tuple(
                    (c.age_s, c.streamed_chars, c.alone) for c in step.history.crashes
                )
                self._state.actions.append(SpendRetry(task, has_failed=False))

    def _may_get_other_servers(self, now: float, run: Run, fault: Fault) -> bool:
        """Servers that answer as another model soon count as failing, and others are dealt out."""
        if (
            fault is not Fault.WRONG_MODEL
            or now - run.step.history.first_setback_at >= OUTAGE_GRACE_S
        ):
            return False
        return run.choice.model.servers_elsewhere > 0

    def _stop(self, now: float, step: Step, crashes: int) -> None:
        for run in step.runs[:]:
            requests.close(self._state, now, run)
        message = f"{crashes} servers crashed while running it, so it is not sent again."
        self._dispatcher.give_up(now, step, _CODES[Fault.DISCONNECTED], message)

    def _retry(self, now: float, step: Step, longest_s: float = LONGEST_BACKOFF_S) -> None:
        if step.ticket is not None or any(not other.stalled for other in step.runs):
            return
        until = (
            now
            if step.history.setbacks == 1 or step.drafts
            else self._backoff_until(now, step, longest_s)
        )
        until = max(until, self._await_verdicts(now, step), self._await_trade(now, step))
        self._retry_at(now, step, until)

    def _retry_at(self, now: float, step: Step, until: float) -> None:
        if until > now:
            self._dispatcher.postpone(step, until)
        else:
            self._dispatcher.retry(now, step)

    def _await_trade(self, now: float, step: Step) -> float:
        """Each repeat on a server that is held here would use up the try of one that is not."""
        refusers = {server for server, until in step.history.avoided.items() if until == math.inf}
        if not refusers or step.drafts or step.runs:
            return now
        models = fitting.allowed_models(step, self._state.models)
        if not all(refusers.issuperset(eligible.untried_servers(step, model)) for model in models):
            return now
        return now + TRADE_S * any(model.servers_elsewhere for model in models)

    def _await_verdicts(self, now: float, step: Step) -> float:
        """When a step that may be crashing servers can be retried: once their fate is known."""
        losses = step.open_losses(now)
        if len(losses) == MAX_CRASHES - 1:
            self._prefer_working_servers(now, step)
        pending = [loss.at for loss in losses if not loss.is_lasting]
        if len(pending) + len(step.history.crashes) < ISOLATING_CRASHES:
            return now
        step.history.needs_life_after = max([step.history.needs_life_after, *pending])
        for model in fitting.allowed_models(step, self._state.models):
            others = (server for server in model.open if server not in step.history.avoided)
            # It prefers those of its own that are back, so it must know which are.
            own = [server for server in step.former_hosts if server.model is model]
            for server in *own, *itertools.islice(others, PROBED_FOR_SUSPECT):
                if server.probed_at is None and server.alive_at < step.history.needs_life_after:
                    blame.probe(self._state, now, server)
        return max(pending) + VERDICT_S if pending else now

    def _prefer_working_servers(self, now: float, step: Step) -> None:
        """Only one that is at work can tell a step that breaks servers from an outage."""
        if any(
            server.is_streaming(now - VERDICT_S) and server not in step.history.avoided
            for model in fitting.allowed_models(step, self._state.models)
            for server in model.servers
        ):
            step.history.needs_output_until = now + CRASH_WINDOW_S

    def _backoff_until(self, now: float, step: Step, longest_s: float) -> float:
        """Backs off exponentially from the first failure, so a slow attempt's time counts."""
        history = step.history
        due_at = history.first_setback_at + FIRST_BACKOFF_S * 2 ** min(history.setbacks - 1, 30)
        backoff_s = min(max(due_at - now, FIRST_BACKOFF_S), longest_s)
        return now + backoff_s * self._state.rng.uniform(0.5, 1.5)


def _code(failure: Failure) -> str:
    if failure.fault is Fault.CONTEXT:
        return TOO_LONG[0]
    # Text that was broken off is no answer, whatever broke it off.
    return _CODES.get(Fault.UNUSABLE if failure.cut_text else failure.fault, _CODES[Fault.BROKEN])


def _note(now: float, run: Run, failure: Failure) -> str:
    record.note_setback(now, run, "failed")
    run.step.reason, run.step.history.last_failure_at = "retry", now
    run.task.obstacle = f"Model {run.model} said: {failure.message[:MESSAGE_CHARS]}"
    return run.task.obstacle


def _note_setback(now: float, run: Run, *, is_considered: bool) -> None:
    history = run.step.history
    history.setbacks += 1
    history.needs_output_until = -math.inf
    history.first_setback_at = min(history.first_setback_at, now)
    if is_considered:
        history.judged_by.add(run.host)
    history.avoided[run.host] = math.inf if run.host in history.judged_by else now + SHUN_S
    history.awaits_recovery = not is_considered


def _doubt_model(step: Step, run: Run) -> None:
    """Give up on a model once all of its servers have failed the step, and a lone one twice.

    For each server that only other routers hold, it gets one more try on those that are held here.
    """
    model = run.choice.model
    if step.job.permits.has_adapters and len(fitting.variants(step, model)) > 1:
        # The same servers may yet run it as another of its models.
        return
    step.history.tries[model] = step.history.tries.get(model, 0) + 1
    judges = sum(bool(server.slots) for server in step.history.judged_by if server.model is model)
    due = max(judges + model.servers_elsewhere, TRIES_PER_MODEL)
    if step.history.tries[model] >= due and not eligible.untried_servers(step, model):
        step.history.barred.add(model)
