"""What servers are asked, what is committed, and what is appended."""

import json
import re
import zlib
from collections import defaultdict
from collections.abc import Iterator
from itertools import takewhile

from keelhaul_chaos.stories.checks.history import History, Job
from keelhaul_chaos.stories.checks.reads import committed, committed_parts
from keelhaul_chaos.stories.checks.registry import covers
from keelhaul_chaos.stories.plans import MODELS
from keelhaul_chaos.stories.record import BUSY, Call, Json, Request

TELLTALE = re.compile(r"<[RT]\d+>|\[\[.*?\]\]|racer\d|Result \d|A note on")
SAME_IN_A_JOIN = ("mark", "step", "model", "messages")
KEPT_CHARS = 2000  # The least text that a background step keeps when it gives way.
TYPES = {"boolean": bool, "string": str, "number": float}
PLACEHOLDER = re.compile(r"\{\{\{\{|\{\{(\w+)\}\}")


def allowed_models(step: Json) -> list[str]:
    names = list(MODELS)
    low, high = step.get("min_model", names[0]), step.get("max_model", names[-1])
    within = names[names.index(low) : names.index(high) + 1]
    return [name for name in within if name in step.get("models", names)]


def outputs_by_name(job: Job) -> dict[str, str]:
    pairs = zip(job.steps, committed(job.latest), strict=False)
    return {sent["name"]: step["output"] for sent, step in pairs if "name" in sent}


def should_skip(test: Json | None, outputs: dict[str, str]) -> bool:
    if not test:
        return False
    text = outputs[test["step"]]
    if "field" in test:
        return bool(json.loads(text)[test["field"]] == test["equals"])
    return test["contains"] in text if "contains" in test else (
        text.lstrip().startswith(test["starts_with"])
    )  # fmt: skip


@covers("P4 P6 P7 P13 P37")
def outputs_are_replies(h: History) -> Iterator[str]:
    users: dict[int, str] = {}
    for job in (job for job in h.jobs if job.latest and not job.is_graph):
        outputs, done = outputs_by_name(job), committed(job.latest)
        for index, (sent, step) in enumerate(zip(job.steps, done, strict=False)):
            where = f"step {index} of {job}"
            skip = should_skip(sent.get("skip_if"), outputs)
            if skip != (step["status"] == "skipped"):
                yield f"{where} is {step['status']}, against its skip_if"
            elif skip or "output" in sent:
                if step["output"] != (outputs[sent["skip_if"]["use"]] if skip else sent["output"]):
                    yield f"{where} does not hold the text that it was given"
            elif not (reply := h.reply_in(step)) or (reply.mark, reply.step) != (job.mark, index):
                yield f"{where} holds no reply to its own prompt"
            elif any(
                users.setdefault(r.n, job.id) != job.id for r in writers_of(h, step["output"])
            ):
                yield f"{where} holds a reply that another job holds too"
            elif flaw := flaw_in(sent, step, reply):
                yield f"{where}, from request {reply.n}: {flaw}"
        cut = any(step.get("finish_reason") == "length" for step in done)
        if cut != job.latest["truncated"]:
            yield f"{job} says truncated: {job.latest['truncated']}, against its steps"


@covers("P4")
def stems(h: History) -> Iterator[str]:
    """A request's text includes its stem, so this accounts for the rest of a joined output."""
    for request in (request for request in h.record.requests if request.stem):
        source = h.reply_in({"output": request.stem})
        where = f"request {request.n}, for step {request.step} of {request.mark},"
        if not source or source.n >= request.n or not source.text.startswith(request.stem):
            yield f"{where} has a stem that no earlier request wrote: {request.stem!r}"
        elif any(getattr(source, name) != getattr(request, name) for name in SAME_IN_A_JOIN):
            yield f"{where} continues request {source.n}, of another step, prompt or model"
        elif not source.text[len(request.stem) :].startswith(" ") and source.text != request.stem:
            yield f"{where} has a stem that ends inside a token: {request.stem!r}"
        elif was_seen_to_be_spoiled(h, source, request):
            yield f"{where} continues request {source.n}, whose text is unusable ({source.outcome})"
        elif not may_keep_text(h, source, request):
            yield f"{where} has a stem, though it is not live, was not stopped and did not give way"


def may_keep_text(h: History, source: Request, request: Request) -> bool:
    """The causes of a stem in docs/live-streams.md."""
    sent, life = (
        h.record.submissions[request.mark].job,
        h.timeline.life(source.sender, source.start),
    )
    if sent.get("live"):
        return True
    # A server may have written its last words while the request was being closed.
    was_closed = source.outcome == "closed" or (
        source.outcome == "whole" and source.text != request.stem
    )
    gave_way = sent.get("priority") == "background" and len(request.stem) >= KEPT_CHARS
    if life.signal != "kill" and life.signalled < request.start:
        return was_closed and (gave_way or life.signalled < source.end)
    return was_closed and gave_way and request.sender == source.sender


def was_seen_to_be_spoiled(h: History, source: Request, request: Request) -> bool:
    """A fault may leave a stem behind before its sender has seen what is wrong with the text."""
    return (
        source.outcome in ("filtered", "loop")
        and source.sender == request.sender
        and source.end < request.start
        and not h.timeline.during(source.start, request.start)
    )


def flaw_in(sent: Json, step: Json, reply: Request) -> str | None:
    if reply.outcome not in ("whole", "wrong_model"):  # `other_models` judges the second.
        return f"the reply was not whole ({reply.outcome})"
    if (step["output"], step.get("tool_calls") or []) != (reply.text, reply.tool_calls):
        return "the text or tool calls were changed"
    if step["finish_reason"] != reply.finish:
        return f"it says {step['finish_reason']} for {reply.finish}"
    if reply.finish == "length" and reply.tokens != sent.get("max_tokens"):
        return "it was cut, and not by the step's own max_tokens"
    if step["model"] != reply.model or reply.model not in allowed_models(sent):
        return f"it came from {reply.model} and says {step['model']}"
    return None


def writers_of(h: History, text: str) -> Iterator[Request]:
    """The request that ended the text, and then those that wrote its stem."""
    while (reply := h.reply_in({"output": text})) is not None:
        yield reply
        text = reply.stem if len(reply.stem) < len(text) else ""


@covers("P7")
def other_models(h: History) -> Iterator[str]:
    """A server's first reply since the last reload gives its name for its model."""
    reloads = [f.end for f in h.record.faults if f.kind == "reload"]
    for job in (job for job in h.jobs if job.latest):
        outputs = [part.get("output") or "" for part in committed_parts(job.latest).values()]
        for reply in (reply for output in outputs for reply in writers_of(h, output)):
            if reply.outcome != "wrong_model":
                continue
            since = max((time for time in reloads if time < reply.end + 2), default=0)
            if any(
                r.server == reply.server and r.outcome == "whole" and since < r.start
                for r in h.record.requests[: reply.n]
            ):
                which = f"the {job.latest['priority']} {job} holds request {reply.n}"
                yield f"{which}, in which {reply.server} was another model"


@covers("P7")
def formats(h: History) -> Iterator[str]:
    for job in (job for job in h.jobs if job.latest):
        for index, (sent, step) in enumerate(zip(job.steps, committed(job.latest), strict=False)):
            # A client that writes a skip_if itself chooses what the step then holds.
            chosen = step["status"] == "skipped" and not job.submission.chat
            asked = "response_format" in sent and not chosen
            if asked and not is_valid(step["output"], sent["response_format"]):
                yield f"step {index} of {job} is invalid for its format: {step['output'][:60]!r}"


def is_valid(text: str, response_format: Json) -> bool:
    members = response_format["json_schema"]["schema"]["properties"]
    try:
        value = json.loads(text)
        return all(
            type(value[name]) is TYPES[rule["type"]]
            and re.search(rule.get("pattern", ""), str(value[name]))
            for name, rule in members.items()
        )
    except (ValueError, KeyError, TypeError):
        return False


@covers("P5 P7")
def options_arrive(h: History) -> Iterator[str]:
    """A format's members keep their order, since a model writes them in that order."""
    for job in (job for job in h.jobs if job.latest and len(h.jobs_of[job.mark]) == 1):
        for index, (sent, step) in enumerate(zip(job.steps, committed(job.latest), strict=False)):
            for reply in writers_of(h, step["output"]) if step["status"] == "completed" else ():
                wanted = {"response_format": sent.get("response_format")} | sent.get("sampling", {})
                got = json.loads(reply.options)
                if wrong := [k for k in wanted if json.dumps(wanted[k]) != json.dumps(got.get(k))]:
                    yield f"request {reply.n}, for step {index} of {job}, was changed in {wrong}"


@covers("P5 P13 P36 P37")
def prompts(h: History) -> Iterator[str]:
    for mark, requests in h.requests.items():
        jobs = [job for job in h.jobs_of[mark] if job.latest and not job.is_graph]
        if requests and mark not in h.sends:
            yield f"request {requests[0].n} belongs to no submission"
        # A body that was sent again after its job's deletion may have had a job that nobody saw.
        repeated = any(job.erasable_from < h.sends[mark][-1].end for job in jobs)
        for request in requests if jobs and not repeated else []:
            flaws = [flaw_in_prompt(job, request) for job in jobs]
            if all(flaws) and not h.rewound(request.start - 1, request.start):
                yield f"request {request.n}, for step {request.step} of {jobs[0]}: {flaws[0]}"


def flaw_in_prompt(job: Job, request: Request) -> str | None:
    earlier = committed(job.latest)[: request.step]
    if len(earlier) < request.step or request.step >= len(job.steps):
        return "an earlier step was never committed" if job.final else None
    sent, outputs = job.steps[request.step], outputs_by_name(job)
    if "output" in sent or should_skip(sent.get("skip_if"), outputs):
        return "the step needs no server"
    if request.model not in allowed_models(sent):
        return f"the step may not be shown to {request.model}"
    *before, last = job.body.get("messages") or [{"role": "user", "content": job.body["input"]}]
    if "prompt" in sent:
        values = {**outputs, "input": last["content"]}
        text = PLACEHOLDER.sub(lambda m: values[m[1]] if m[1] else "{{", sent["prompt"])
        exact = request.messages == [*before, {"role": "user", "content": text}]
        return None if exact else "the template was not filled in as written"
    if not sent.get("instruction"):
        return None if request.messages == [*before, last] else "the messages were changed"
    rest = request.messages[len(before) :]
    if request.messages[: len(before)] != before or not rest or rest[0]["role"] != "user":
        return "the messages were changed"
    texts = [step["output"] for step in earlier if step["status"] != "skipped"]
    pieces = [last["content"], *texts, sent["instruction"]]
    text = "\n".join(message.get("content") or "" for message in rest)
    if not holds_in_order(text, pieces):
        return "the input, an earlier output or the instruction is missing or out of order"
    if TELLTALE.findall(text) != TELLTALE.findall("\n".join(pieces)):
        return "it holds an output or instruction that it should not"
    results = [
        (s["tool_call_id"], s["output"]) for s in job.steps[: request.step] if "tool_call_id" in s
    ]
    asked = [call["id"] for message in rest for call in message.get("tool_calls") or []]
    answered = [(m["tool_call_id"], m["content"]) for m in rest if m["role"] == "tool"]
    if answered != results or asked != [call_id for call_id, _ in results]:
        return "a tool's call or result is not a message of its own"
    return None


def holds_in_order(text: str, pieces: list[str]) -> bool:
    for piece in pieces:
        _, found, text = text.partition(piece)
        if not found:
            return False
    return True


@covers("P38 P39")
def appends(h: History) -> Iterator[str]:
    for job in (job for job in h.jobs if job.body.get("open") and job.latest):
        rounds: dict[int, dict[str, list[Call]]] = defaultdict(lambda: defaultdict(list))
        for call in job.own("append"):
            rounds[call.sent["after"]][json.dumps(call.sent)].append(call)
        for after, racers in rounds.items():
            winners = [calls for calls in racers.values() if was_taken(job, calls[0].sent)]
            for calls in racers.values():
                yield from judge_racer(h, job, calls, calls in winners, bool(winners))
            if len(winners) > 1:
                yield f"{job} took {len(winners)} appends after step {after}"
        closed = any(c.sent["close"] and was_taken(job, c.sent) for c in job.own("append"))
        if job.latest["status"] == "completed" and not closed:
            yield f"{job} completed without being closed"
        for call in job.own("read"):
            if request := call.reply.get("request"):
                count = len(h.record.views[call.views[0][1]]["steps"])
                expected = {**job.body, "steps": job.steps[:count]}
                if wrong := [name for name in expected if request.get(name) != expected[name]]:
                    yield f"{call} gave another request than {job} was sent, in {wrong}"


def was_taken(job: Job, sent: Json) -> bool:
    if sent["steps"]:
        return bool(job.steps[sent["after"] :][: len(sent["steps"])] == sent["steps"])
    confirmed = any(call.ok and call.sent == sent for call in job.own("append"))
    return len(job.steps) == sent["after"] and (confirmed or job.latest["status"] == "completed")


def judge_racer(
    h: History, job: Job, calls: list[Call], won: bool, anyone_won: bool
) -> Iterator[str]:
    sent = calls[0].sent
    if won and all(call.did_nothing for call in calls):
        yield f"{job} took an append that was refused: {calls[0]}"
    for call in calls:
        shown = len(h.record.views[call.views[0][1]]["steps"]) if call.ok else 0
        if call.ok and not (won and shown >= sent["after"] + len(sent["steps"])):
            yield f"{call} was confirmed, but {job} lacks its steps"
        repeat = any(other.ok and other.end < call.start for other in calls)
        if call.code in BUSY and (repeat or not sent["steps"]):
            yield f"{call} on {job} was a repeat or a bare close"
        fits = sent["after"] == len(job.steps) and not anyone_won and job.ended_after > call.end
        if call.status == 409 and (won or fits):
            yield f"{call} on {job} had no conflict: {call.reply}"


@covers("P77")
def later_steps(h: History) -> Iterator[str]:
    for job in (job for job in h.jobs if job.latest):
        for call in (call for call in job.own("tail") if call.ok):
            reply, left_out = call.reply, call.reply.get("from_step", 0)
            seen = [s.view.get("version", 0) for s in job.sightings if s.arrived < call.start]
            if reply["version"] < max(seen, default=0):
                yield f"{call} gave an old version of {job}"
            if reply["version"] > job.latest["version"]:
                continue
            whole = job.latest["steps"]
            finished = left_out + len(list(takewhile(is_finished, reply["steps"])))
            if left_out != min(call.sent["from_step"], finished):
                yield f"{call} left out {left_out} steps of {job}, of which {finished} had finished"
            crc = zlib.crc32("".join(map(text_of, whole[:left_out])).encode())
            pairs = zip(reply["steps"], whole[left_out:], strict=False)
            if crc != reply.get("earlier_crc", 0) or any(
                is_finished(step) and text_of(step) != text_of(known) for step, known in pairs
            ):
                yield f"{call} does not fit the steps of {job}"


def is_finished(step: Json) -> bool:
    return step["status"] in ("completed", "skipped")


def text_of(step: Json) -> str:
    calls = [call["id"] + call["function"]["arguments"] for call in step.get("tool_calls") or []]
    return "".join([step.get("output") or "", *calls])


@covers("P81")
def judges(h: History) -> Iterator[str]:
    for request in h.record.gradings:
        for job in (job for job in h.jobs_of[request.mark] if request.step < len(job.steps)):
            streams = job.body.get("live") and request.step == len(job.steps) - 1
            exempt = streams or job.body.get("priority") == "background"
            if exempt or request.model not in allowed_models(job.steps[request.step]):
                yield f"{request.model} was asked to grade step {request.step} of {job}"
    if h.plan.judged != bool(h.record.gradings):
        yield f"{len(h.record.gradings)} outputs were graded, against the settings"
