"""What each model server is sent, and what the pool shows of it."""

import json
from collections import defaultdict
from collections.abc import Iterator
from urllib.parse import urlsplit

from keelhaul_chaos.stories.checks.answers import PATIENCE_S
from keelhaul_chaos.stories.checks.contents import allowed_models
from keelhaul_chaos.stories.checks.history import History
from keelhaul_chaos.stories.checks.registry import covers
from keelhaul_chaos.stories.checks.timeline import SPREAD_S
from keelhaul_chaos.stories.plans import PAID

IDLE_S = 10  # The longest pause before a retry is 6 s.
KEPT_CHARS = 2000  # A background step that gives way keeps this much text or more.


@covers("P99")
def dead_servers_show(h: History) -> Iterator[str]:
    for fault in (f for f in h.timeline.server_faults if f.kind != "servers_swap"):
        for call in (call for call in h.calls["pool"] if call.ok):
            if fault.start + SPREAD_S < call.start and call.end < fault.eased:
                for server in call.reply["servers"]:
                    # A server is `unknown` while no machine that watches it answers.
                    fine = ["down"] + ["unknown"] * (not h.timeline.calm(call.start, call.end))
                    is_dead = urlsplit(server["url"]).hostname in fault.targets
                    if is_dead and server["state"] not in fine:
                        age_s = call.start - fault.start
                        yield f"{call} shows {server}, {age_s:.1f} s after {fault.kind}"


@covers("P27")
def running_requests(h: History) -> Iterator[str]:
    """The pool counts no request that a server has not had open in the last 5 s."""
    spans = defaultdict(list)
    for request in h.record.requests + h.record.gradings + h.record.controls:
        spans[request.server].append((request.start, request.end))
    for call in (c for c in h.calls["pool"] if c.ok and h.timeline.servers_well(c.start, c.end)):
        for server in (each for each in call.reply["servers"] if each["running"]):
            own = spans[urlsplit(server["url"]).hostname]
            count = sum(a < call.end + 1 and call.start - SPREAD_S < b for a, b in own)
            awaits_money = h.plan.paid and server["model"] == PAID
            if server["running"] > count and not awaits_money:
                yield f"{call} shows {server}, which has had {count} requests"


@covers("P101")
def keys_go_to_their_servers(h: History) -> Iterator[str]:
    for request in h.record.requests + h.record.gradings + h.record.controls:
        if request.key_of != request.model:
            yield f"request {request.n} to {request.model} had the key of {request.key_of}"


def _full_seconds_of_kept_text(h: History, mark: str, at: float) -> set[int]:
    """A step that kept its text waits for the model that wrote it, even if it then starts again."""
    last = max((r for r in h.requests[mark] if r.end <= at), key=lambda r: r.end, default=None)
    if last is None or last.outcome != "closed" or len(last.text) < KEPT_CHARS:
        return set()
    # These are the only steps of a story that cannot be continued.
    if (h.plan.paid and last.model == PAID) or "response_format" in json.loads(last.options):
        return set()
    return h.full_seconds[last.model]


@covers("P103")
def jobs_advance(h: History) -> Iterator[str]:
    """Beside idle servers, no job stands still for 10 s in a settled cluster."""
    patient = {j.mark for j in h.jobs if j.body.get("priority") == "background"}
    # Background jobs may have to take turns at one slot, so any one's request will do.
    in_turn = [r for r in h.record.requests if r.mark in patient]
    for job in (job for job in h.jobs if not (h.plan.overload or h.plan.background_flood)):
        needs_money = h.plan.paid and [PAID] in map(allowed_models, job.steps)
        if job.body.get("open") or needs_money or len(h.jobs_of[job.mark]) > 1:
            continue
        since, requests = job.known_at, in_turn if job.mark in patient else h.requests[job.mark]
        waits = [(r.start, r.end, h.full_seconds[r.model]) for r in requests]
        for start, end, full in [*waits, (job.ended_after, job.ended_after, set())]:
            kept = _full_seconds_of_kept_text(h, job.mark, since) if job.mark in patient else set()
            for at in range(int(since) + 1, int(min(start, job.ended_after)) - IDLE_S):
                span = at, at + IDLE_S
                # A step may queue for the model that it then gets, while that is mostly full.
                full_s = max(len(each.intersection(range(*span))) for each in (full, kept))
                if start - since < PATIENCE_S and full_s > IDLE_S / 2:
                    continue
                settled = any(h.timeline.settled(n, *span) for n in h.timeline.memberships(at)[-1])
                settled = settled and not any(at - IDLE_S < t < span[1] for t in h.timeline.turns)
                if settled and h.timeline.servers_well(*span) and h.plan.name != "stale-models":
                    yield f"{job} had no request from {since:.2f} to {start:.2f}"
                    break
            since = max(since, end)
