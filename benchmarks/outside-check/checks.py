"""Checks a record against the promises. Each check yields the breaches that it finds."""

import collections
import json
import math
import re

import toy
from cluster import PRICES, TOKENS_PER_MINUTE

UNSTORED_S = 900
# A text that follows less reasoning is not continued.
LEAST_THOUGHTS = 12
# The times that the manual gives deleted text to leave the log and the archive, and some slack.
ERASED_S, ERASED_FROM_ARCHIVE_S = 140, 10
CRASHES = "kill", "kill-worker", "kill-all", "wipe", "restore", "power-loss", "power-loss-all"
# A session's clock stops in these, and a session may be over after this long with no call.
OUTAGES, SESSION_IDLE_S = ("kill-all", "stop-all", "power-loss-all", "upgrade"), 300
# Each list's path, and which jobs it should hold.
LISTS = {
    "/v1/jobs?limit=500": lambda read: True,
    "/v1/ended?limit=500": lambda read: True,
    "/v1/jobs?limit=50&late=true": lambda read: read["is_late"],
    "/v1/jobs?limit=50&correct=false": lambda read: read["correct"] is False,
}
CHECKS = []


def check(function):
    CHECKS.append(function)
    return function


class Record:
    def __init__(self, events):
        self.of = collections.defaultdict(list)
        for event in sorted(events, key=lambda event: event["at"]):
            self.of[event["kind"]].append(event)
        self.options = self.of["options"][0]
        self.calls = {call["call"]: call for call in self.of["call"]}
        self.call_of = {t["job"]: self.calls[t["call"]] for t in self.of["try"][::-1] if t["job"]}
        # A job whose reply was lost is known by its input.
        named = {each["call"] for each in self.of["try"] if each["job"]}
        unnamed = {call["prompt"]: call for name, call in self.calls.items() if name not in named}
        for read in self.of["read"]:
            if read.get("input") in unnamed:
                self.call_of.setdefault(read["job"], unnamed[read["input"]])
        self.submitted = {job["ids"][0]: job for job in self.of["job"]}
        self.thoughts = {each["prompt"]: int(each["think"] or 0) for each in self.of["began"]}
        self.reads = collections.defaultdict(list)
        for read in self.of["read"]:
            if not read.get("foreign"):
                self.reads[read["job"]].append(read)
        found = sorted(
            (r for r in self.of["read"] if r["status"] == 200), key=lambda r: r["version"]
        )
        self.last = {read["job"]: read for read in found}
        self.deleting, self.deleted = (
            {job: event["at"] for event in reversed(self.of[kind]) for job in event["jobs"]}
            for kind in ("deleting", "deleted")
        )

    def kept_s(self, call):
        return min(
            self.options["retention"], UNSTORED_S if call.get("store") is False else math.inf
        )

    def may_be_gone(self, job, at):
        call = self.call_of.get(job, {"at": self.reads[job][0]["began"] if self.reads[job] else at})
        # A job that was submitted is first read within a minute, unless the cluster is down.
        began = call["at"] - 60 * (job not in self.call_of)
        return at >= min(self.deleting.get(job, math.inf), began + self.kept_s(call))

    def is_background(self, job):
        return "priority" in self.submitted.get(job, ())

    def can_be_continued(self, call):
        """Whether the manual promises it. A model's first two servers both can continue a text."""
        has_two_servers = self.options["servers"] >= 2 * self.options["models"]
        return has_two_servers and not 0 < self.thoughts.get(call.get("prompt"), 0) < LEAST_THOUGHTS

    def faults_near(self, began, ended, slack_s=10):
        return [f for f in self.of["fault"] if f["began"] <= ended and began <= f["at"] + slack_s]


def whole_text(part):
    return part["text"] + (json.loads(part["arguments"])["query"] if part["arguments"] else "")


@check
def outputs_follow_from_their_prompts(record):
    for job, read in record.last.items():
        call = record.call_of.get(job)
        prompts = [call["prompt"]] if call else record.submitted.get(job, {}).get("prompts", ())
        for prompt, step in zip(prompts, read["steps"], strict=False):
            if flaw := toy.flaw(prompt, whole_text(step), is_whole=True):
                yield f"{job}: {flaw}"


@check
def clients_get_the_committed_text(record):
    for each in record.of["try"]:
        text = whole_text(each) if each["is_whole"] else each["text"]
        if flaw := toy.flaw(record.calls[each["call"]]["prompt"], text, is_whole=each["is_whole"]):
            yield f"{each['job']} at {each['machine']}: {flaw}"
        if flaw := toy.flaw_in_reasoning(each["reasoning"], text):
            yield f"{each['job']} at {each['machine']}: {flaw}"
        if each["sequence"] != sorted(set(each["sequence"])):
            yield f"{each['job']} at {each['machine']}: its sequence numbers do not rise"
        read = record.last.get(each["job"])
        if each["is_whole"] and read and text not in list(map(whole_text, read["steps"])):
            yield f"{each['job']}: the client's answer is not the job's"


@check
def reasoning_goes_whole_to_servers_and_only_to_clients_that_ask(record):
    for began in record.of["began"]:
        # Shorter requests only try the server out.
        if began["stem"] and int(began["think"] or 0) and began["limit"] > 4:
            flaw = toy.flaw_in_reasoning(began["reasoning"], began["stem_start"])
            if flaw or not began["reasoning"]:
                yield f"{began['server']} continued {began['prompt']}: {flaw or 'no reasoning'}"
    for each in record.of["try"]:
        call = record.calls[each["call"]]
        if each["reasoning"] and not (call["asks_for_reasoning"] or each["call_id"]):
            yield f"{each['job']} at {each['machine']} sent reasoning unasked"


@check
def requests_are_kept_as_sent(record):
    for job, reads in record.reads.items():
        sent = record.call_of[job]["prompt"] if job in record.call_of else None
        sent = sent or record.submitted.get(job, {}).get("input")
        for read in reads:
            if sent and read.get("input", sent) != sent:
                yield f"{job} at {read['machine']} shows another request"


@check
def one_key_is_one_job(record):
    pairs = {(each["call"], each["job"]) for each in record.of["try"] if each["job"]}
    for call, count in collections.Counter(call for call, _ in pairs).items():
        if count > 1:
            yield f"call {call} made {count} jobs"
    yield from (f"{job['ids']}" for job in record.of["job"] if len(set(job["ids"])) > 1)
    yield from (f"{each}" for each in record.of["expected"] if each["got"] != each["wanted"])


@check
def no_job_is_lost(record):
    for job, reads in record.reads.items():
        for read in reads:
            if read["status"] == 404 and not record.may_be_gone(job, read["at"]):
                yield f"{job} is missing at {read['machine']}"
            elif "damaged" in (read["detail"] or "") or (
                read.get("audit") and read["status"] not in (200, 404)
            ):
                yield f"{job} cannot be read at {read['machine']}: {read['detail']}"


@check
def jobs_end_for_a_reason(record):
    for job, read in record.last.items():
        call, code = record.call_of.get(job, {}), (read["error"] or {}).get("code")
        if read.get("audit") and read["state"] not in ("completed", "failed"):
            yield f"{job} never ended"
        is_keyed = job in record.submitted or "Idempotency-Key" in call.get("headers", ())
        is_excused = (
            (code == "cancelled" and not is_keyed)
            or (code == "timed_out" and "budget" in read["error"]["message"])
            # A live step fails with its server if it cannot be continued.
            or (
                code == "unusable_output"
                and "had begun to stream" in read["error"]["message"]
                and not record.can_be_continued(call)
            )
        )
        if code and not is_excused:
            yield f"{job} failed: {read['error']}"


@check
def chats_are_not_cancelled_under_their_callers(record):
    for each in record.of["try"]:
        is_erased = record.deleting.get(each["job"], math.inf) < each["at"]
        if re.search("(?<!may be )cancelled", each["error"] or "") and not is_erased:
            yield f"{each['job']} at {each['machine']}: {each['error']}"


@check
def reads_never_go_back(record):
    for job, reads in record.reads.items():
        reads = [read for read in reads if read["status"] == 200]
        for later in reads:
            for earlier in (read for read in reads if read["at"] < later["began"]):
                is_undone = later["steps"][: len(earlier["steps"])] != earlier["steps"]
                has_changed = earlier["state"] in ("completed", "failed") and any(
                    earlier[name] != later[name] for name in ("state", "version")
                )
                if later["version"] < earlier["version"] or is_undone or has_changed:
                    yield f"{job} went back at {later['machine']}"


@check
def deleted_and_foreign_jobs_are_not_served(record):
    for read in record.of["read"]:
        is_deleted = read["began"] > record.deleted.get(read["job"], math.inf) + 5
        if read["status"] == 200 and (is_deleted or read.get("foreign")):
            yield f"{read['job']} was served to {read['tenant']} at {read['machine']}"


@check
def lists_and_feeds_hold_each_job_once(record):
    for listing in record.of["listing"]:
        counts = collections.Counter(listing["jobs"])
        for job in {*record.last, *counts}:
            belongs = job not in record.last or LISTS[listing["path"]](record.last[job])
            if "late" in listing["path"] and record.is_background(job):
                belongs = False  # Background jobs never count as late.
            least = belongs and not record.may_be_gone(job, listing["at"])
            most = belongs and listing["began"] < record.deleted.get(job, math.inf) + 5
            if not least <= counts[job] <= most:
                yield f"{listing['path']} at {listing['machine']} has {job} {counts[job]} times"


@check
def labels_are_kept(record):
    for label in record.of["label"]:
        for read in record.reads[label["job"]]:
            is_due = read["status"] == 200 and read["began"] > label["at"] + 5
            if is_due and read["correct"] != label["correct"]:
                yield f"{label['job']} at {read['machine']} shows {read['correct']}"


@check
def reports_count_each_job_once(record):
    calls = [*record.of["call"], *record.of["job"]]
    normal = [job for job in record.last if not record.is_background(job)]
    most = len(normal) + len(
        record.calls.keys()
        - {t["call"] for t in record.of["try"] if t["job"] or t["status"] in (422, 429, 503)}
    )
    for report in record.of["report"]:
        ended = {row["name"]: row["ended"] for row in report["rows"]}
        kept = sum(not record.may_be_gone(job, report["at"]) for job in normal)
        if (
            ended.keys() - {call["tenant"] for call in calls}
            or not kept <= sum(ended.values()) <= most
        ):
            yield f"{report['machine']} reports {ended}, of {len(normal)} jobs"


@check
def requests_are_answered(record):
    for each in record.of["request"] + record.of["try"]:
        faults = record.faults_near(each["began"], each["at"])
        is_frozen = any(f["name"].startswith("pause") for f in faults)
        said = f"{each.get('path', each.get('call'))} at {each['machine']}: {each['status']}"
        reason = each.get("detail") or each.get("error") or ""
        is_refusal = re.search("busy|key_reused", f"{each.get('code')} {reason}")
        if each["kind"] == "request" and each["at"] - each["began"] > 12 and not is_frozen:
            yield f"{said} after {each['at'] - each['began']:.1f} s"
        elif not is_refusal and each["status"] in (400, 422, 500, *(() if faults else (503, 504))):
            yield f"{said} {reason}"


@check
def streams_break_only_in_faults(record):
    for each in record.of["try"]:
        is_broken = each["status"] == 200 and not each["is_whole"]
        if is_broken and not record.options["breaks"]:
            faults = record.faults_near(each["began"], each["at"])
            if all(fault["name"] in ("stop", "repartition") for fault in faults):
                yield f"{each['job']} at {each['machine']}: {each['error']}"


@check
def servers_are_not_overfilled(record):
    ends = {each["request"]: each["at"] for each in record.of["served"]}
    running = collections.defaultdict(list)
    for began in record.of["began"]:
        # The server may see a request's end a moment after the next one's start.
        now, end = began["at"], ends.get(began["request"], 0) - 0.15
        others = running[began["server"]] = [at for at in running[began["server"]] if at > now]
        others += [end] * (end > now)
        # A process that is paused or cut off keeps its requests open.
        faults = record.faults_near(now, now, 8)
        is_excused = any(f["name"].startswith(("pause", "cut", "mute", "deafen")) for f in faults)
        if len(others) > record.options["slots"] and not is_excused:
            yield f"{began['server']} ran {len(others)} requests at {now:.2f}"


@check
def tenants_have_their_own_salts(record):
    pairs = {
        (each["who"], each["salt"]) for each in record.of["began"] if each["who"] and each["salt"]
    }
    if not len(pairs) == len(dict(pairs)) == len({salt for _, salt in pairs}):
        yield f"{sorted(pairs)}"
    # Earlier releases sent none, and a paid model gets none.
    upgraded = max((f["began"] for f in record.of["fault"] if f["name"] == "upgrade"), default=0)
    for each in record.of["began"]:
        is_due = each["server"] != "paid" and each["at"] > upgraded + 30 * bool(upgraded)
        if each["who"] and is_due and not each["salt"]:
            yield f"{each['server']} got a request of {each['who']} with no salt"


@check
def sessions_keep_one_deadline(record):
    sessions, reads = collections.defaultdict(list), collections.defaultdict(list)
    for call in record.of["call"]:
        sessions[call["tenant"], call["headers"].get("Keelhaul-Session")].append(call)
    for job, call in record.call_of.items():
        if read := record.last.get(job):
            session = call["headers"].get("Keelhaul-Session")
            reads[call["tenant"], session].append(read)
            if read["session"] != session:
                yield f"{job} shows the session {read['session']}"
    for name, found in reads.items():
        first, calls = sessions[name][0], len(sessions[name])
        if not (whole_s := float(first["headers"].get("Keelhaul-Deadline", 0))) or calls > 256:
            continue
        # It began between its first call and the first job that is known.
        began = min(read["created_at"] for read in found)
        for read in (each for each in found if each["created_at"] < first["at"] + SESSION_IDLE_S):
            now, left_s = read["created_at"], read["deadline_s"] or 0
            outages = [f for f in record.faults_near(began, now, 0) if f["name"] in OUTAGES]
            stopped_s = sum(f["at"] - f["began"] for f in outages)
            if not first["at"] - 1 <= now + left_s - whole_s <= began + stopped_s + 1:
                yield f"{read['job']} had {left_s:.1f} s left, {now - began:.1f} s into its session"


def tokens_of(served):
    return served["prompt_tokens"] + served["completion_tokens"]


@check
def the_quota_holds_and_counts_once(record):
    served = [each for each in record.of["served"] if each["who"] == "limited"]
    crashes = [fault for fault in record.of["fault"] if fault["name"] in CRASHES]
    for each in record.of["try"]:
        if record.calls[each["call"]]["tenant"] != "limited":
            continue
        began = each["began"]
        surely = sum(
            tokens_of(s)
            for s in served
            if s["whole"]
            and each["at"] - 55 < s["at"] < began - 6
            and not any(-1 < crash["began"] - s["at"] < 4 for crash in crashes)
        )
        if each["is_whole"] and surely > TOKENS_PER_MINUTE:
            yield f"{each['job']} was accepted after {surely} tokens"
        # Counts may age late by an outage, and a request with no usage is counted by an estimate.
        outage_s = sum(f["at"] - f["began"] for f in record.faults_near(began - 70, began))
        lately = [s for s in served if began - 70 - outage_s < s["at"] < each["at"] + 1]
        at_most = sum(tokens_of(s) if s["whole"] else 400 for s in lately)
        if "quota_exceeded" in (each["error"] or "") and at_most < TOKENS_PER_MINUTE * 0.9:
            yield f"a call was refused at {began:.1f} after {at_most} tokens"


def billed(record):
    return sum(
        (each["prompt_tokens"] * PRICES["input"] + each["completion_tokens"] * PRICES["output"])
        / 1e6
        for each in record.of["served"]
        if each["server"] == "paid"
    )


@check
def the_budget_holds(record):
    if billed(record) > record.options["budget"]:
        yield f"the provider billed {billed(record):.3f}"


@check
def usage_counts_nothing_twice(record):
    for usage in record.of["usage"]:
        counted = sum(row["answers"] for row in usage["rows"])
        known = sum(len(read["steps"]) for read in record.last.values())
        answered = {each["call"] for each in record.of["try"] if each["is_whole"]}
        in_doubt = {each["call"] for each in record.of["try"] if each["status"] in (None, 200, 504)}
        may_lose = any(f["name"] in (*CRASHES, "upgrade") for f in record.of["fault"])
        if counted > known + len(in_doubt - answered) or (counted < known and not may_lose):
            yield f"it has {counted} answers, and the clients saw {known}"
        for name, own in ("prompt_tokens",) * 2, ("output_tokens", "completion_tokens"):
            tokens = sum(row[name] for row in usage["rows"])
            # A continued answer also counts what a server wrote before it died, and never logged.
            served = sum(each[own] for each in record.of["served"] if each["limit"] != 1)
            if tokens > served + sum(each["stem"] for each in record.of["began"]) // 15:
                yield f"it has {tokens} {name}, and the servers counted {served}"
        cost = sum(row["cost"] + row["discarded_cost"] for row in usage["rows"])
        if cost > billed(record) + 1e-6:
            yield f"it has a cost of {cost:.3f}, and the provider billed {billed(record):.3f}"


@check
def nothing_stays_reserved(record):
    for pool in record.of["pool"]:
        yield from (
            f"{each}" for each in pool["servers"] if each["running"] or each["reserved_tokens"]
        )
    yield from (f"{each}" for each in record.of["silent"] if each["reserved_tokens"])


@check
def text_leaves_the_disks_with_its_last_job(record):
    """A text may stay while any call that holds it has a job that is kept, or may have one."""
    tries = collections.defaultdict(list)
    for each in record.of["try"]:
        tries[each["call"]].append(each)
    until = collections.defaultdict(float)
    for name, call in record.calls.items():
        job = next((each["job"] for each in tries[name] if each["job"]), None)
        ended = max(each["at"] for each in tries[name]) + 20 * (job not in record.last)
        # An expired job leaves with its segment, at most one more retention later.
        kept_s = record.kept_s(call)
        kept_s *= 2.15 if kept_s == record.options["retention"] else 1
        gone = min(record.deleted.get(job, math.inf), ended + kept_s)
        for mark in call["marks"] + toy.marks(*(t["text"] + t["arguments"] for t in tries[name])):
            until[mark] = max(until[mark], gone)
    for scan in record.of["disk"]:
        for file, marks in scan["files"].items():
            due = scan["began"] - (ERASED_S if "/log/" in file else ERASED_FROM_ARCHIVE_S)
            if left := [mark for mark in marks if until.get(mark, math.inf) < due]:
                yield f"{scan['node']}/{file} still has {len(left)} texts, such as {left[0]}"
    for scan in record.of["bucket"]:
        if scan["is_emptied"] and scan["row_bytes"] > 400 * len(record.last):
            yield f"the bucket still has {scan['row_bytes']} bytes of rows"


@check
def commands_work_and_nothing_is_logged_as_a_bug(record):
    yield from (
        f"{each['argv']}: {each['output']}" for each in record.of["command"] if each["code"]
    )
    failing = {fault["target"] for fault in record.of["fault"] if fault["name"] == "failing-disk"}
    for each in record.of["logged"]:
        is_of_its_disk = each["machine"] in failing and '"logger":"keelhaul.disk.' in each["line"]
        if each["leaks"] or not is_of_its_disk:
            yield f"{each['machine']}: {each['line']}"
    yield from (each["error"] for each in record.of["aborted"])


def breaches(events):
    record = Record(events)
    return {each.__name__: found for each in CHECKS if (found := list(dict.fromkeys(each(record))))}


def figures(events):
    record = Record(events)
    streams = [t for t in record.of["try"] if record.calls[t["call"]]["stream"] and t["text"]]
    broken = [each for each in streams if each["error"]]
    return {
        "jobs": len(record.last),
        "failed": collections.Counter(
            r["error"]["code"] for r in record.last.values() if r["error"]
        ),
        "deleted": len(record.deleted),
        "reads": len(record.of["read"]),
        "streams": len(streams),
        "resumed": sum(max(each.get("connections", 0) - 1, 0) for each in streams),
        "joined": sum(step["joined"] for read in record.last.values() for step in read["steps"]),
        "joins after reasoning": sum(
            bool(b["reasoning"]) and b["limit"] > 4 for b in record.of["began"]
        ),
        "ended in an error": len(broken),
        "faults": len(record.of["fault"]),
        "billed": round(billed(record), 2),
        "answers in usage": [sum(r["answers"] for r in u["rows"]) for u in record.of["usage"]],
        "answers seen": sum(len(read["steps"]) for read in record.last.values()),
        "texts on disks": [len(set().union(*scan["files"].values())) for scan in record.of["disk"]],
        "bucket's bytes": [scan["row_bytes"] for scan in record.of["bucket"]],
    }
