"""Calls that a proxy repeats, or that their caller has given up."""

from collections.abc import Iterator

from keelhaul_chaos.stories.checks.history import History
from keelhaul_chaos.stories.checks.registry import covers
from keelhaul_chaos.stories.record import BUSY, Call

REPEAT_S = 2


@covers("P93")
def proxies(h: History) -> Iterator[str]:
    for mark, calls in h.sends.items():
        if h.record.submissions[mark].request_id and len(h.jobs_of[mark]) > 1:
            yield f"one request id made {len(h.jobs_of[mark])} jobs: {', '.join(map(str, calls))}"
        for call in (call for call in calls if call.sent.get("in_doubt")):
            if call.code in (*BUSY, "unavailable"):
                yield f"{call} was in doubt, and was told that nothing had happened"


@covers("P93")
def repeated_chats_go_on(h: History) -> Iterator[str]:
    """While a proxy's prompt repeat waits at a sound machine, and for no longer."""
    for job in (job for job in h.jobs if job.submission.request_id and job.submission.chat):
        calls = [call for call in h.sends[job.mark] if not call.did_nothing]
        first, last = calls[0], calls[-1]
        span = first.start, min(last.end, job.ended_by)
        is_well = not (h.timeline.struck(last.at, *span) or h.timeline.outage_s(*span))
        is_prompt = last.start < first.end + REPEAT_S / 2
        is_cancelled = (job.final.get("error") or {}).get("code") == "cancelled"
        told = "cancelled" in (last.code, last.reply.get("error", {}).get("code"))
        if is_cancelled and told and is_well and is_prompt:
            yield f"{job} was cancelled while {last} waited, after {first}"


def never_seen_open(h: History, call: Call) -> bool:
    """Whether it was both sent and given up while all of its machine was paused."""
    return call.fate in ("hung_up", "timeout") and any(
        f.kind == "pause" and call.at in f.targets
        and f.start + 0.1 < call.start and call.end + 0.2 < f.eased
        for f in h.timeline.faults
    )  # fmt: skip


@covers("P94")
def given_up(h: History) -> Iterator[str]:
    for job in h.jobs:
        if all(c.did_nothing or never_seen_open(h, c) for c in h.sends[job.mark]):
            yield f"{job} was made by {h.sends[job.mark][0]}, whose caller had left"
        by_tag = job.tag_calls("tag_cancel", "tag_erase") or job.submission.chat
        done = {
            "cancel": not by_tag and (job.final.get("error") or {}).get("code") == "cancelled",
            "feedback": any(view["correct"] is not None for view in job.views),
            "delete": not by_tag and any(
                c.status == 404 and c.end < job.ended_after + h.plan.retention_s
                for c in job.own("read")
            ),
        }  # fmt: skip
        for op in (op for op in done if done[op]):
            calls = [call for call in job.own(op) if not call.did_nothing]
            if calls and all(never_seen_open(h, call) for call in calls):
                yield f"{calls[0]} acted on {job}, though its caller had left"
