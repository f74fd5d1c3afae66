"""Promises about acknowledgements, refusals and idempotency keys."""

import math
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator

from keelhaul_chaos.checks.history import CLOCK_SKEW_S, History, Job, Violation, describe, refused
from keelhaul_chaos.record import Attempt

_RUNNING_S = 5.0
_CLOSE_S = 5.0
# A refusal may rest on what was so this long before.
_BUSY_MEMORY_S = 10.0
# Well after the last fault, no step needs more requests than this in that time.
_LIVELOCK_REQUESTS, _LIVELOCK_S = 8, 45.0


def never_lost(history: History) -> Iterator[Violation]:
    """An acknowledged job reaches completed, or failed with a reason, and stays readable."""
    for job in history.jobs:
        if not job.acknowledgement:
            continue
        at = job.acknowledgement.answered
        audits = job.made("audit")
        if not job.ending:
            if not _erased_unseen(job, history.run.retention_s):
                yield job.violation(at, f"never seen to end; last: {describe(job.calls[-1])}")
        elif job.ending[1].status == "failed" and not job.ending[1].has_reason:
            yield job.violation(at, "failed without a code and a message")
        elif job.ending[1].error_code == "internal_error":
            yield job.violation(at, "failed on an error in the scheduler")
        elif job.abandoned and not _was_running(job, job.ending[0].sent):
            yield job.violation(at, f"was stuck at step {len(job.ending[1].outputs)} for good")
        elif not audits:
            yield job.violation(at, "was not read again after the last fault")
        elif not any(call.view and call.view.ended for call in audits) and not (
            job.may_be_erased(audits[-1].answered, history.run.retention_s)
        ):
            yield job.violation(at, f"gone after the last fault: {describe(audits[-1])}")


def _was_running(job: Job, at: float) -> bool:
    """A run cannot wait out the longest jobs, so those must show that they were advancing."""
    lately = Counter(a.step for a in job.attempts if a.start > at - _LIVELOCK_S)
    is_repeating = max(lately.values(), default=0) > _LIVELOCK_REQUESTS
    return not is_repeating and any(attempt.end > at - _RUNNING_S for attempt in job.attempts)


def _erased_unseen(job: Job, retention_s: float) -> bool:
    """Whether the job ran to its last output, and may have been erased before a client looked."""
    last = job.offer.steps - 1 - job.offer.skippable
    ran = any(attempt.output and attempt.step >= last for attempt in job.attempts)
    unknown = (call.answered for call in job.calls if call.status == 404)
    return ran and any(job.may_be_erased(at, retention_s) for at in unknown)


def needs_majority(history: History) -> Iterator[Violation]:
    """No new job is acknowledged by a node that cannot get it onto a majority's disks."""
    for job in history.jobs:
        if call := job.acknowledgement:
            first_sent = min(submit.sent for submit in job.submits)
            for fault in history.timeline.throughout(first_sent, call.answered):
                if call.node in fault.isolated or fault.no_durable_majority:
                    yield job.violation(call.sent, f"{describe(call)} during {fault.kind}")


def refusal_creates_nothing(history: History) -> Iterator[Violation]:
    """A busy or unavailable reply created nothing and never will."""
    for job in history.jobs:
        earliest = min((call.sent for call in job.possible_creators), default=float("inf"))
        if job.attempts and job.attempts[0].start < earliest - CLOCK_SKEW_S:
            replies = ", ".join(describe(c) for c in job.submits if c.sent < earliest)
            yield job.violation(job.attempts[0].start, f"ran on a server after only: {replies}")
        # 200 says that the job was there already, so some other submit must have created it.
        elif (first := job.acknowledgement) and all(
            call.status == 200 for call in job.possible_creators if call.sent <= first.answered
        ):
            replies = ", ".join(map(describe, job.submits))
            yield job.violation(first.sent, f"existed after only: {replies}")


def one_job_a_key(history: History) -> Iterator[Violation]:
    """A repeat returns the same job, also under overload. Another body gets key_reused."""
    owners: dict[str, str] = {}
    for job in history.jobs:
        first = job.acknowledgement
        for call in job.submits + job.made("submit_again"):
            if call.code == "key_reused":
                yield job.violation(call.sent, f"{describe(call)} for the same body")
        if not first or not first.view:
            continue
        if (owner := owners.setdefault(first.view.id, job.offer.marker)) != job.offer.marker:
            yield job.violation(first.sent, f"has the id {first.view.id} of job {owner}")
        for call in job.calls:
            if call.view and call.view.id != first.view.id:
                wrong = f"gave {call.view.id} after {first.view.id}"
            elif call.operation == "submit_other_body" and call.view:
                wrong = "accepted another body"
            elif call.code == "busy" and call.sent > first.answered and call.operation != "append":
                wrong = "said that no job had this key"
            else:
                continue
            if not job.may_be_erased(call.answered, history.run.retention_s):
                yield job.violation(call.sent, f"{describe(call)} {wrong}")


def tags_cover_their_jobs(history: History) -> Iterator[Violation]:
    """Once the cancelling of a tag is done, no job that had it before is unfinished."""
    for job in history.jobs:
        done = min((c.answered for c in job.made("cancel") if c.code == "done"), default=math.inf)
        for call, view in job.sightings:
            if call.sent > done and not view.ended:
                yield job.violation(call.sent, f"{describe(call)} was {view.status} after its tag")


def cancelling_ends(history: History) -> Iterator[Violation]:
    """Cancel returns an ended job and closes its request. Nothing else cancels a job."""
    for job in history.jobs:
        cancels = [call for call in job.made("cancel") + job.made("give_up") if not refused(call)]
        for call in cancels:
            if not call.view:
                continue
            if not call.view.ended:
                yield job.violation(call.sent, f"{describe(call)} left it {call.view.status}")
            for attempt in job.attempts:
                late_s = attempt.end - _closable_at(attempt, call.answered, history)
                if late_s > _CLOSE_S:
                    yield job.violation(call.sent, f"its request ran {late_s:.1f} s past cancel")
        if job.ending and job.ending[1].error_code == "cancelled":
            seen = job.ending[0].answered
            if not any(call.sent <= seen for call in cancels):
                yield job.violation(seen, "was cancelled, but no cancel can have taken effect")


def _closable_at(attempt: Attempt, cancelled: float, history: History) -> float:
    """A paused or cut-off executor learns of a cancel only as it returns, as a frozen server does.

    A node that was killed holds no request, and so excuses nothing.
    """
    # Nobody can close a request while a cut holds it, so that one counts from its arrival.
    was_held = (attempt.held_since or math.inf) <= cancelled + _CLOSE_S
    at = max(cancelled, attempt.start) if was_held else cancelled
    for fault in history.timeline.faults:
        hides_it = fault.kind.startswith("pause") or (fault.nodes and not fault.stopped)
        is_in_the_way = hides_it or attempt.server in fault.silent_servers + fault.faulty_servers
        if is_in_the_way and fault.start - fault.slack_s <= at + _CLOSE_S:
            at = max(at, fault.end + fault.slack_s)
    return at


def busy_has_cause(history: History) -> Iterator[Violation]:
    """On a sound cluster, no job is refused while every model has half of its slots free."""
    timeline, slots = history.timeline, Counter[str]()
    for server in history.servers.values():
        slots[server.model] += server.slots
    starts, ends = defaultdict(list), defaultdict(list)
    for attempt in history.attempts:
        if known := history.servers.get(attempt.server):
            starts[known.model].append(attempt.start)
            ends[known.model].append(attempt.end)
    for times in ends.values():
        times.sort()

    def was_busy(model: str, at: float) -> bool:
        running = bisect_right(starts[model], at) - bisect_right(ends[model], at)
        return 2 * running >= slots[model]

    for job in history.jobs:
        for call in job.submits:
            # The record does not show a lack of CPU, which is a documented cause.
            if call.code != "busy" or call.detail.startswith("The scheduler has"):
                continue
            span = call.sent - _BUSY_MEMORY_S, call.answered
            moments = [call.sent - ago_s / 2 for ago_s in range(2 * int(_BUSY_MEMORY_S))]
            is_calm = not timeline.touching(*span) and not timeline.changed(*span)
            if is_calm and not any(was_busy(model, at) for model in slots for at in moments):
                yield job.violation(call.sent, f"{describe(call)}: {call.detail}")
