"""Promises about what reads and event streams show."""

import math
from bisect import bisect_left
from collections.abc import Iterator
from itertools import accumulate

from keelhaul_chaos.checks.history import CLOCK_SKEW_S, History, Job, Violation, describe, refused
from keelhaul_chaos.checks.timing import ANSWER_S, SETTLE_S
from keelhaul_chaos.record import Offer, View

RANK = {"accepted": 0, "in_progress": 1, "completed": 2, "failed": 2}
DELETION_S = FEEDBACK_S = 5.0
_EXPIRY_SLACK_S = 5.0


def never_backward(history: History) -> Iterator[Violation]:
    """A read shows no less than any read, at any node, that finished before it began."""
    for job in history.jobs:
        answered = [call.answered for call, _ in job.sightings]
        progress = [
            [v.version, len(v.outputs) + v.skipped, RANK.get(v.status, 0)] for _, v in job.sightings
        ]
        furthest = list(accumulate(progress, lambda a, b: list(map(max, a, b))))
        for (call, _), shown in zip(job.sightings, progress, strict=True):
            before = bisect_left(answered, call.sent)
            if before and any(a < b for a, b in zip(shown, furthest[before - 1], strict=True)):
                yield job.violation(
                    call.sent,
                    f"{describe(call)} showed [version, steps, stage] {shown} "
                    f"after {furthest[before - 1]}",
                )


def coherent(history: History) -> Iterator[Violation]:
    """Status and output fit the steps. One version is one state, and an ended job stays as is."""
    for job in history.jobs:
        by_version: dict[int, int] = {}
        last = job.ending[1].version if job.ending else float("inf")
        for call, view in job.sightings:
            if not _fits(view, job):
                yield job.violation(call.sent, f"{describe(call)} showed {view}")
            elif by_version.setdefault(view.version, view.checksum) != view.checksum:
                yield job.violation(call.sent, f"{describe(call)} changed version {view.version}")
            elif view.version > last or (view.ended and view.version < last):
                yield job.violation(call.sent, f"{describe(call)} changed an ended job")


def _fits(view: View, job: Job) -> bool:
    done = len(view.outputs) + view.skipped
    if not view.in_order or view.skipped > job.offer.skippable or view.tenant != job.offer.tenant:
        return False
    if view.status == "completed":
        return done == job.offer.steps and view.output == view.outputs[-1] and not view.error_code
    if view.output is not None or done >= job.offer.steps:
        return False
    if view.status == "failed":
        return True
    return not view.error_code and view.status == ("in_progress" if done else "accepted")


def no_false_404(history: History) -> Iterator[Violation]:
    """An acknowledged job is unknown only once it is deleted or its retention is up."""
    for job in history.jobs:
        for call in job.calls:
            if call.status != 404 or call.operation.startswith("foreign"):
                continue
            if not job.may_be_erased(call.answered, history.run.retention_s):
                yield job.violation(call.sent, describe(call))
            elif call.answered < _held_open_until(job, history) + history.run.retention_s:
                yield job.violation(call.sent, f"{describe(call)}, too soon after an outage")


def _held_open_until(job: Job, history: History) -> float:
    """A job whose last output came while there was no majority ended after that outage."""
    ends = [a.end for a in job.attempts if a.output and a.step == job.offer.steps - 1]
    if not ends or job.made("delete") or job.offer.role in ("cancel", "time_out", "tag"):
        return -math.inf
    faults = history.timeline.throughout(min(ends) - CLOCK_SKEW_S, min(ends))
    outages = (f for f in faults if len(f.isolated) == len(history.run.nodes))
    return max((fault.end - fault.slack_s for fault in outages), default=-math.inf)


def retention_ends(history: History) -> Iterator[Violation]:
    """A job goes at most 15% and 2 s, or 92 s, after its retention, which waits out an outage."""
    retention_s, timeline = history.run.retention_s, history.timeline
    longest_s = retention_s + min(0.15 * retention_s + 2, 92) + _EXPIRY_SLACK_S
    for job in history.jobs:
        if job.ending:
            ended, last = job.ending[0].answered, max(call.sent for call, _ in job.sightings)
            if last - ended > longest_s:
                # Nothing expires during an outage, nor for as long again after it.
                excused_s = 2 * timeline.outage_s(ended - retention_s, last)
                excused_s += SETTLE_S * timeline.changed(ended, last)
                if last - ended > longest_s + excused_s:
                    yield job.violation(
                        last, f"was still served {last - ended:.1f} s after its end"
                    )


def deletion_holds(history: History) -> Iterator[Violation]:
    """Only an ended job can be deleted, and 5 s later no node serves it."""
    for job in history.jobs:
        for delete in job.made("delete"):
            if delete.status == 409 and job.ending and job.ending[0].answered < delete.sent:
                yield job.violation(delete.sent, f"{describe(delete)} after it had ended")
            if delete.status != 204:
                continue
            for call, view in job.sightings:
                after_s = call.sent - delete.answered
                if after_s > (DELETION_S if view.ended else 0):
                    yield job.violation(
                        call.sent, f"{describe(call)}: {view.status} {after_s:.1f} s after deletion"
                    )


def feedback_is_kept(history: History) -> Iterator[Violation]:
    """A job shows its first feedback within 5 s, through any fault, and never another."""
    for job in history.jobs:
        sent = [call for call in job.made("feedback") if not refused(call)]
        first_sent = min((call.sent for call in sent), default=math.inf)
        saved = min((call.answered for call in sent if call.status == 204), default=math.inf)
        for call, view in job.sightings:
            if view.correct is None:
                is_wrong = call.sent > saved + FEEDBACK_S and view.ended
            else:
                is_wrong = call.answered < first_sent or view.correct != verdict_on(job.offer)
            if is_wrong:
                yield job.violation(call.sent, f"{describe(call)} showed correct: {view.correct}")


def verdict_on(offer: Offer) -> bool:
    """What a client's first feedback says."""
    return int(offer.marker, 36) % 2 == 0


def tenants_apart(history: History) -> Iterator[Violation]:
    """Another tenant can neither read nor cancel a job, nor tell that it exists."""
    for job in history.jobs:
        for call in job.calls:
            is_unsure = call.status <= 0 or call.code in ("unavailable", "outcome_unknown")
            if call.operation.startswith("foreign") and call.status != 404 and not is_unsure:
                yield job.violation(call.sent, describe(call))


def events_rise(history: History) -> Iterator[Violation]:
    """Event ids rise, also across a resumption at another node, and the last event arrives."""
    for job in history.jobs:
        events = [(call, view) for call, view in job.sightings if call.operation == "event"]
        for call, view in events:
            if call.last_event_id is not None and view.version <= call.last_event_id:
                yield job.violation(
                    call.answered, f"{describe(call)}: {view.version} after {call.last_event_id}"
                )
        ends = job.made("stream_end")
        for call in ends:
            if call.status != 200 or call.code == "last_event":
                continue
            # The client hangs up on a long stream, which is no fault unless the end was overdue.
            overdue = job.ending and job.ending[0].answered < call.answered - ANSWER_S
            span, timeline = (call.sent, call.answered), history.timeline
            calm = not timeline.hindered(call.node, *span) and not timeline.outage_s(*span)
            if calm and (overdue or call.code != "TimeoutError"):
                yield job.violation(call.answered, f"{describe(call)} before the last event")
        if ends and job.ending and not job.abandoned and not any(view.ended for _, view in events):
            yield job.violation(ends[-1].answered, "the last event never arrived")
