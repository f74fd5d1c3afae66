"""What reads, waits and lists may show."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from keelhaul_chaos.stories.checks.history import RANK, History, Job
from keelhaul_chaos.stories.checks.registry import covers
from keelhaul_chaos.stories.checks.timeline import SPREAD_S
from keelhaul_chaos.stories.record import NEVER, Call, Json, has_ended, parts_of

FIXED_FIELDS = ("id", "tenant", "workflow", "metadata", "tags", "priority", "trial", "created_at")
WAKE_S = 10


def committed(view: Json) -> list[Json]:
    return [step for step in view["steps"] if step["status"] in ("completed", "skipped")]


def committed_parts(view: Json) -> dict[tuple[int, int], Json]:
    """By the step's place, and the item's or round's."""
    return {
        (index, place): part
        for index, step in enumerate(view["steps"])
        for place, part in enumerate(parts_of(step))
        if part["status"] != "pending"
    }


def state(view: Json) -> Json:
    """Leaves out the verdict, and a server's own words, of which tenants see less."""
    error = view["error"] and (view["error"]["code"], view["error"]["message"].split(" said:")[0])
    return {**view, "correct": None, "error": error}


@covers("P14 P20")
def reads_never_go_back(h: History) -> Iterator[str]:
    for job in h.by_id.values():
        finished = sorted(job.sightings, key=lambda s: s.arrived, reverse=True)
        version, rank = 0, 0
        for later in sorted(job.sightings, key=lambda s: s.call.start):
            while finished and finished[-1].arrived < later.call.start:
                earlier = finished.pop().view
                version = max(version, earlier.get("version", 0))
                rank = max(rank, RANK[earlier["status"]])
            if later.view.get("version", version) < version or RANK[later.view["status"]] < rank:
                shown = f"{later.view['status']}, version {later.view.get('version')}"
                yield f"{later.call} showed {job} as {shown}, after version {version}, rank {rank}"


@covers("P3 P15 P75")
def one_history(h: History) -> Iterator[str]:
    for job in h.jobs:
        for old, new in pairwise(job.views):
            versions = f"versions {old['version']} and {new['version']} of {job}"
            if old["version"] == new["version"] or has_ended(old):
                if changed := [k for k, value in state(old).items() if value != state(new).get(k)]:
                    yield f"{versions} differ in {changed}"
            elif not committed_parts(old).items() <= committed_parts(new).items():
                yield f"a committed step changed between {versions}"
            elif any(old[name] != new[name] for name in FIXED_FIELDS):
                yield f"what was submitted changed between {versions}"
        if len({s.view["status"] for s in job.sightings if has_ended(s.view)}) > 1:
            yield f"{job} was shown both as completed and as failed"


@covers("P15 P38 P76")
def job_shape(h: History) -> Iterator[str]:
    for job in h.jobs:
        for view in job.views:
            done, status = committed(view), view["status"]
            all_done = len(done) == len(view["steps"])
            rules = {
                "steps commit in order": job.is_graph or done == view["steps"][: len(done)],
                "accepted means no step": has_ended(view) or (status == "accepted") != bool(done),
                "completed means every step": status != "completed" or all_done,
                "the output is the last step's": view["output"]
                == (
                    view["steps"][3 if job.is_graph else -1].get("output")
                    if status == "completed"
                    else None
                ),
                "failed has an error": (status == "failed") == bool(view["error"]),
                "waiting means idle": view["waiting"] == (all_done and not has_ended(view)),
                "only open jobs wait": job.body.get("open") or not view["waiting"],
                "it has the steps sent": len(job.body["steps"]) <= len(view["steps"])
                and len(view["steps"]) <= len(job.steps),
                "it has the tenant sent": view["tenant"] == job.submission.tenant,
                "it has the session sent": view["session"] == job.submission.session,
                "it has the tags sent": view["tags"] == job.body.get("tags", []),
                "it has the priority sent": view["priority"] == job.body.get("priority", "normal"),
            }
            for rule in (rule for rule, kept in rules.items() if not kept):
                yield f"version {view['version']} of {job} breaks the rule that {rule}"


def outlasted_its_job(h: History, job: Job, call: Call) -> bool:
    """Whether a call stayed open for over 10 s after it could have been answered."""
    due = max(call.start, job.ended_by)
    late_s = call.end - due - h.timeline.recorder_stall_s(due, call.end)
    return late_s > WAKE_S and not h.timeline.frozen(call.at, due, call.end)


@covers("P17")
def waits(h: History) -> Iterator[str]:
    for job in h.jobs:
        for call in (call for call in job.own("read") if "wait" in call.sent):
            if outlasted_its_job(h, job, call) and h.timeline.sound(call.at, call.start, call.end):
                yield f"{call} slept on, though {job} had ended by {job.ended_by:.2f}"
            if not call.views:
                continue
            view = h.record.views[call.views[0][1]]
            early = call.end - call.start < call.sent["wait"] - 0.05
            life = h.timeline.life(call.at, call.end)
            stopping = life.signal in ("term", "removed") and life.signalled < call.end
            if early and not (has_ended(view) or view["waiting"] or stopping):
                yield f"{call} did not wait its {call.sent['wait']} s for {job}"


@covers("P20 P76")
def lists(h: History) -> Iterator[str]:
    walks = defaultdict(list)
    for call in h.calls["list"]:
        if call.ok:
            walks[call.sent["walk"]].append(call)
    created = {job.id: job.sightings[0].view["created_at"] for job in h.jobs if job.sightings}
    for pages in walks.values():
        first, last = pages[0], pages[-1]
        entries = [entry for page in pages for entry in page.reply["jobs"]]
        shown = {entry["id"] for entry in entries}
        if len(shown) < len(entries):
            yield f"the pages from {first} repeat a job"
        if any(a["created_at"] < b["created_at"] for a, b in pairwise(entries)):
            yield f"the pages from {first} are not newest first"
        for entry in entries:
            job, status = h.job(entry["id"]), first.sent.get("status", entry["status"])
            if entry["status"] != status or (job.mark and not passes_filters(job, first)):
                yield f"{first} with {first.sent} listed {job}"
        oldest = entries[-1]["created_at"] if entries else float("inf")
        for job in h.jobs:
            reached = not last.reply["next_cursor"] or created.get(job.id, 0) > oldest
            there = job.known_at < first.start and last.end < job.kept_until
            if reached and there and job.id not in shown and belongs(job, first, last):
                yield f"the pages from {first} with {first.sent} left out {job}"


def passes_filters(job: Job, call: Call) -> bool:
    tenant = call.tenant or call.sent.get("tenant")
    created = job.sightings[0].view["created_at"] if job.sightings else -1
    return (
        tenant in (None, job.submission.tenant)
        and call.sent.get("created_since", -1) <= created < call.sent.get("created_before", NEVER)
        and call.sent.get("tag") in (None, *job.body.get("tags", []))
        and call.sent.get("session") in (None, job.submission.session)
        and call.sent.get("workflow") in (None, job.body.get("workflow"))
    )


def belongs(job: Job, first: Call, last: Call) -> bool:
    """Whether it matched a list's filters all the time that its pages were read."""
    if not passes_filters(job, first):
        return False
    if "status" not in first.sent:
        return True
    alike = [s for s in job.sightings if s.view["status"] == first.sent["status"]]
    return any(s.arrived < first.start for s in alike) and any(
        s.call.start > last.end or has_ended(s.view) for s in alike
    )


@covers("P32")
def tenants_are_apart(h: History) -> Iterator[str]:
    for job in h.jobs:
        allowed = (None, job.submission.tenant)
        for call in job.calls:
            told = call.ok or (400 <= call.status < 500 and call.status != 404)
            if call.tenant not in allowed and told:
                yield f"{call} by {call.tenant} reached {job} of {job.submission.tenant}"
        for call in (sighting.call for sighting in job.sightings):
            if call.tenant not in allowed or call.sent.get("tenant") not in allowed:
                yield f"{call} showed {job} of {job.submission.tenant}"


@covers("P91")
def unchanged(h: History) -> Iterator[str]:
    for job in h.jobs:
        calls = job.own("fresh")
        views = {c.headers["etag"]: h.record.views[c.views[0][1]] for c in calls if c.ok}
        labelled = min((c.end for c in job.own("feedback") if c.ok), default=NEVER)
        for call in (c for c in calls if c.status == 304 and c.sent["etag"] in views):
            held = views[call.sent["etag"]]
            seen = [s.view.get("version", 0) for s in job.sightings if s.arrived < call.start]
            unlabelled = held["correct"] is None and call.start > labelled + SPREAD_S
            if max(seen) > held["version"] or unlabelled or call.start > job.erased_by + SPREAD_S:
                yield f"{call} said that {job} was still as in version {held['version']}"


@covers("P104")
def library(h: History) -> Iterator[str]:
    for call in (call for call in h.calls["library"] if "output" in call.reply):
        if (job := h.job(call.job or "")).final and job.final["output"] != call.reply["output"]:
            yield f"the Python client gave another output than {job} has"
