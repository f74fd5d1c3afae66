"""Promises about lists of jobs."""

import math
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterator

from keelhaul_chaos.checks.history import History, Job, Violation
from keelhaul_chaos.checks.reads import DELETION_S, RANK
from keelhaul_chaos.record import Listed, Listing


def lists_are_whole(history: History) -> Iterator[Violation]:
    """A page is newest first, and leaves out no job that was acknowledged before it was asked."""
    by_tenant: dict[str, list[tuple[float, str, float, Job]]] = defaultdict(list)
    for job in history.jobs:
        if (first := job.acknowledgement) and first.view:
            known = first.view.created_at, first.view.id, first.answered, job
            by_tenant[job.offer.tenant].append(known)
    for jobs in by_tenant.values():
        jobs.sort(key=lambda known: known[0])
    for page in sorted(history.listings, key=lambda page: page.answered):
        if not page.jobs and not page.is_last:
            continue
        top = math.inf if page.below is None else page.below
        times = [top, *(listed.created_at for listed in page.jobs)]
        shown = {listed.id for listed in page.jobs}
        if times != sorted(times, reverse=True) or len(shown) < len(page.jobs):
            yield Violation(page.sent, page.node, "a page is out of order or repeats a job")
        jobs = by_tenant[page.tenant]
        start = 0 if page.is_last else bisect_right(jobs, times[-1], key=lambda known: known[0])
        end = bisect_left(jobs, top, key=lambda known: known[0])
        kept = []
        for known in jobs[start:end]:
            _, job_id, acknowledged, job = known
            if job_id not in shown and acknowledged < page.sent:
                if job.may_be_erased(page.answered, history.run.retention_s):
                    # It is excused from every later page too, and need not be looked at again.
                    continue
                yield job.violation(page.sent, f"the list at {page.node} left it out")
            kept.append(known)
        jobs[start:end] = kept


def lists_are_current(history: History) -> Iterator[Violation]:
    """A list has no other tenant's job, no deleted one, and no status older than a read's."""
    by_id = {job.sightings[0][1].id: job for job in history.jobs if job.sightings}
    for page in history.listings:
        for listed in page.jobs:
            if (job := by_id.get(listed.id)) and (flaw := _flaw(listed, page, job)):
                yield job.violation(page.sent, f"the list at {page.node} {flaw}")


def feed_is_exact(history: History) -> Iterator[Violation]:
    """The feed gives no job twice, and by its end every kept job that had been seen to end."""
    given: set[str] = set()
    tenants = {page.tenant for page in history.feed}
    endings = [(job.ending, job) for job in history.jobs if job.offer.tenant in tenants]
    awaited = [(ending[0].answered, ending[1].id, job) for ending, job in endings if ending]
    awaited.sort(key=lambda seen: -seen[0])
    for page in sorted(history.feed, key=lambda page: page.sent):
        for job_id in page.ids:
            if job_id in given:
                yield Violation(page.sent, job_id, f"the feed at {page.node} gave it again")
            given.add(job_id)
        while not page.more and awaited and awaited[-1][0] < page.sent:
            _, job_id, job = awaited.pop()
            if not (job_id in given or job.may_be_erased(page.answered, history.run.retention_s)):
                yield job.violation(page.sent, f"the feed at {page.node} ended without it")


def _flaw(listed: Listed, page: Listing, job: Job) -> str | None:
    if {listed.tenant, job.offer.tenant} != {page.tenant}:
        return f"showed it to {page.tenant}"
    if any(c.status == 204 and page.sent - c.answered > DELETION_S for c in job.made("delete")):
        return "showed it after its deletion"
    stage = RANK[listed.status]
    for call, view in job.sightings:
        if call.answered < page.sent and RANK[view.status] > stage:
            return f"showed {listed.status} after a read showed {view.status}"
        if call.sent > page.answered and RANK[view.status] < stage:
            return f"showed {listed.status} before a read showed {view.status}"
    return None
