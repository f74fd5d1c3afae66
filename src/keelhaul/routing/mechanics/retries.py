"""What a failed attempt means for its server and for its step."""

from keelhaul.routing.cell import Cell
from keelhaul.routing.interface import Failure, Fault, SpendRetry
from keelhaul.routing.mechanics import fitting, record
from keelhaul.routing.mechanics.dispatch import TOO_LONG, Dispatcher
from keelhaul.routing.pool.work import SILENCE_S, Run

MAX_FAILURES = 8
FIRST_BACKOFF_S = 0.1
LONGEST_BACKOFF_S = 4.0
# For this long, failures on servers that fail every job are not held against a step.
OUTAGE_GRACE_S = 30.0
REJECTIONS_PER_MODEL = 2
SHUN_S = 5.0
MESSAGE_CHARS = 300

_CODES = {
    Fault.BROKEN: "attempts_exhausted",
    Fault.DISCONNECTED: "attempts_exhausted",
    Fault.DENIED: "server_denied",
    Fault.REJECTED: "rejected",
    Fault.UNUSABLE: "unusable_output",
    Fault.LOOPING: "unusable_output",
    Fault.WRONG_MODEL: "unusable_output",
}


class Retries:
    def __init__(self, cell: Cell, dispatcher: Dispatcher) -> None:
        self._cell = cell
        self._dispatcher = dispatcher

    def failed(self, now: float, run: Run, failure: Failure) -> None:
        """`run` has been released already."""
        step, fault = run.step, failure.fault
        record.note_setback(now, run, "failed")
        step.reason = "retry"
        said = f"Model {run.model} said: {failure.message[:MESSAGE_CHARS]}"
        if fault is Fault.CONTEXT:
            fitting.note_overflow(run, self._cell.tiers)
            step.problem = (TOO_LONG[0], f"{TOO_LONG[1]} {said}")
            self._dispatcher.route(now, step)
            return
        step.setbacks += 1
        step.avoided[run.host] = now + SHUN_S
        step.first_setback_at = min(step.first_setback_at, now)
        excused = run.host.failing and now - step.first_setback_at < OUTAGE_GRACE_S
        if fault in (Fault.REJECTED, Fault.UNUSABLE):
            self._doubt_model(now, run)
            excused = False
        else:
            self._doubt_server(now, run, fault)
        if fault in _CODES and not excused:
            step.spent += 1
            step.problem = (_CODES[fault], f"Gave up after {step.spent} failed attempts. {said}")
            self._cell.actions.append(SpendRetry(run.task))
            if step.spent >= MAX_FAILURES:
                self._dispatcher.give_up(now, step, *step.problem)
                return
        if step.ticket is not None or any(not other.stalled for other in step.runs):
            return
        if step.setbacks == 1 or step.drafts:
            self._dispatcher.route(now, step)
        else:
            backoff_s = min(FIRST_BACKOFF_S * 2 ** min(step.setbacks - 2, 10), LONGEST_BACKOFF_S)
            self._dispatcher.postpone(step, now + backoff_s * self._cell.rng.uniform(0.5, 1.5))

    def _doubt_model(self, now: float, run: Run) -> None:
        step, tier = run.step, run.choice.tier
        tried = sum(server.tier is tier for server in step.avoided)
        if tried >= REJECTIONS_PER_MODEL or not tier.has_server_for(now, step):
            step.barred.add(tier)

    def _doubt_server(self, now: float, run: Run, fault: Fault) -> None:
        server, witness = run.host, object()
        if fault in (Fault.BROKEN, Fault.DISCONNECTED, Fault.UNREACHABLE):
            server.probe_soon(now)
        if fault in (Fault.BROKEN, Fault.DISCONNECTED, Fault.DENIED):
            # This can be the job's own doing, and probably is if it has failed before.
            witness = run.task.id
            if run.step.setbacks > 1 and now - server.heard_at < SILENCE_S:
                return
        server.strike(now, witness, self._cell.rng, in_stream=run.last_heard_at is not None)
