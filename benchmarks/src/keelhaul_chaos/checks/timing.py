"""Promises about when things happen."""

from collections.abc import Iterator
from itertools import chain, repeat

from keelhaul_chaos.checks.history import History, Violation, describe
from keelhaul_chaos.record import Call, Listing, PoolSample

ANSWER_S = 10.0
TIME_OUT_LATE_S = 10.0
# Allowed for a majority to serve again after a node fails or returns.
SETTLE_S = 10.0
EXIT_S = 30.0

_REFUSALS = {
    (429, "busy"),
    (503, "busy"),
    (503, "unavailable"),
    (504, "outcome_unknown"),
    (422, "key_reused"),
    (409, "not_ended"),
}


def always_answered(history: History) -> Iterator[Violation]:
    """A running node answers within 10 s plus the request's wait, even when it is cut off."""
    timeline = history.timeline
    for job in history.jobs:
        for call in job.calls:
            took_s = call.answered - call.sent
            streamed = call.operation in ("event", "stream_end") and call.status == 200
            if call.status <= 0 or (took_s > ANSWER_S + call.wait_s and not streamed):
                wrong = f"after {took_s:.1f} s"
            elif (
                took_s < call.wait_s - 0.05
                and call.view
                and not (call.view.ended or call.view.waiting)
            ):
                wrong = f"gave up its wait of {call.wait_s} s after {took_s:.1f} s"
            else:
                continue
            if not timeline.stopped(call.node, call.sent, call.answered):
                yield job.violation(call.sent, f"{describe(call)} {wrong}")
    others: list[PoolSample | Listing] = [*history.samples, *history.listings]
    for sample in others:
        took_s = sample.answered - sample.sent
        late = sample.status <= 0 or took_s > ANSWER_S
        if late and not timeline.stopped(sample.node, sample.sent, sample.answered):
            yield Violation(sample.sent, sample.node, f"no pool or list after {took_s:.1f} s")


def documented_replies(history: History) -> Iterator[Violation]:
    """Every refusal is a documented problem, and a busy reply says when to retry."""
    for job in history.jobs:
        for call in job.calls:
            known = call.status in (200, 202, 204, 404) or (call.status, call.code) in _REFUSALS
            if (call.status, call.code) == (412, "key_ended"):
                known = job.may_be_erased(call.answered, history.run.retention_s)
            if call.flaw or (call.status > 0 and not known):
                yield job.violation(call.sent, f"{describe(call)} {call.flaw}")


def time_outs_on_time(history: History) -> Iterator[Violation]:
    """A time-out never acts early, and at most 10 s late while a majority is up."""
    for job in history.jobs:
        if not job.acknowledgement:
            continue
        earliest = min(call.sent for call in job.possible_creators) + job.offer.timeout_s
        if job.ending and job.ending[1].error_code == "timed_out":
            seen = job.ending[0].answered
            if seen < earliest:
                yield job.violation(seen, f"timed out {earliest - seen:.2f} s early")
        accepted = job.acknowledgement.answered
        unfinished = max((c.sent for c, view in job.sightings if not view.ended), default=accepted)
        late_s = unfinished - accepted - job.offer.timeout_s
        if late_s > TIME_OUT_LATE_S:
            late_s -= history.timeline.outage_s(accepted + job.offer.timeout_s, unfinished)
            if late_s > TIME_OUT_LATE_S:
                yield job.violation(unfinished, f"still unfinished {late_s:.1f} s past time-out")


def majority_serves(history: History) -> Iterator[Violation]:
    """While a majority is sound, its nodes serve every request, 10 s after a change at latest."""
    timeline = history.timeline

    def is_excused(call: Call | Listing) -> bool:
        span = call.sent - SETTLE_S, call.answered
        unsettled = timeline.changed(*span) or timeline.outage_s(*span) > 0
        return unsettled or timeline.hindered(call.node, *span)

    for job in history.jobs:
        for call in job.calls:
            if call.code in ("unavailable", "outcome_unknown") and not is_excused(call):
                yield job.violation(call.sent, describe(call))
    for page in history.listings:
        if page.status > 200 and not is_excused(page):
            yield Violation(page.sent, page.node, f"a list got {page.status}")


def recovers_unaided(history: History) -> Iterator[Violation]:
    """A node is ready within 30 s of the end of the faults, and not ready while cut off."""
    timeline = history.timeline
    for fault in timeline.faults:
        for node in fault.nodes:
            ready = timeline.ready_again(node, fault)
            if ready > timeline.ready_due(node, fault):
                what = f"ready {ready - fault.end:.1f} s after {fault.kind}"
                yield Violation(fault.end, node, what)
    for probe in history.probes:
        if probe.status == 200:
            for fault in timeline.throughout(probe.sent - 5, probe.answered):
                if probe.node in fault.isolated:
                    yield Violation(probe.sent, probe.node, f"ready during {fault.kind}")


def exits_cleanly(history: History) -> Iterator[Violation]:
    """With a `drain_s` of 26, SIGTERM ends a node or a runner with code 0, within 30 s."""
    for fault in history.timeline.faults:
        for node, code in zip(
            chain(fault.stopped, repeat("a runner")), fault.exit_codes, strict=False
        ):
            if code != 0:
                yield Violation(fault.start, node, f"ended with code {code}")
