"""A chat that brings the results for which an earlier chat's job waits goes on with that job."""

from collections.abc import Sequence
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from keelhaul.api.call import Call
from keelhaul.api.call_ids import job_named_by
from keelhaul.api.chat_turns import Asked, asked_in
from keelhaul.api.submitting import all_rounds
from keelhaul.backends import arguments
from keelhaul.jobs.messages import Message, ToolCall
from keelhaul.jobs.open_calls import ToolResult
from keelhaul.jobs.problem import Problem
from keelhaul.jobs.request import JobFields, JobRequest
from keelhaul.jobs.steps import early_callers
from keelhaul.jobs.view import Job, Rendered

# These say that the job cannot take the results, though a new job may.
_NOT_THIS_JOB = 404, 409, 413, 422


class Continued(NamedTuple):
    job: Rendered
    turn: int


async def continued(call: Call, request: JobRequest, *, is_keyed: bool) -> Continued | None:
    """Posts the request's results to the job that they name. None if a new job must start."""
    last = request.messages[-1] if request.messages else None
    job_id = job_named_by(last.tool_call_id or "") if last else None
    if job_id is None or not early_callers(request.steps):
        return None
    try:
        async with all_rounds(call.taken_s):
            found = await call.service.read(job_id, request.tenant, with_request=True)
            job = msgspec.json.decode(found.json, type=Job)
            # With a key, a repeat gets the same failure. Without, it is a new try.
            if (job.error and not is_keyed) or not (turns := _turns(job, request)):
                return None
            if is_keyed:
                # The job must outlast a hang-up, even if the chat that started it had no key.
                await call.service.let_go(job_id, request.tenant)
            posted = await call.service.post_results(job_id, request.tenant, turns[-1])
    except Problem as problem:
        if problem.status in _NOT_THIS_JOB:
            return None
        raise
    return Continued(posted, len(turns))


def _turns(job: Job, request: JobRequest) -> list[list[ToolResult]]:
    """The results of each turn. Empty unless the request adds only those to the job's own."""
    stored, messages = msgspec.convert(job.request, JobFields), request.messages or ()
    history, session = stored.messages or (), request.session and request.session.id
    if not history or job.session != session or _options(stored) != _options(request):
        return []
    if list(map(_meaning, history)) != list(map(_meaning, messages[: len(history)])):
        return []
    known = {each.tool_call_id: each.output for each in job.tool_results or ()}
    turns, rest = list[list[ToolResult]](), messages[len(history) :]
    while rest:
        if (asked := asked_in(job, len(turns))) is None or not (given := _results(asked, rest)):
            return []
        if any(known.get(each.tool_call_id, each.output) != each.output for each in given):
            return []
        turns.append(given)
        rest = rest[1 + len(given) :]
    return turns


def _results(asked: Asked, messages: Sequence[Message]) -> list[ToolResult]:
    """Empty unless the messages begin with what was asked, and then a result for each call."""
    echo, answers = messages[0], messages[1 : 1 + len(asked.calls)]
    # Some clients send back only the calls.
    if (
        asked.is_cut
        or echo.role != "assistant"
        or echo.text.strip() not in ("", asked.text.strip())
    ):
        return []
    if _calls(echo.tool_calls or ()) != _calls(list(asked.calls.values())):
        return []
    outputs = {each.tool_call_id: each.text for each in answers if each.role == "tool"}
    if outputs.keys() != {call.id for call in asked.calls.values()}:
        return []
    return [ToolResult(stored_id, outputs[call.id]) for stored_id, call in asked.calls.items()]


def _options(job: JobFields) -> JobFields:
    """All but the messages and the time limits, which a caller may count down."""
    own = job.without_headers() if isinstance(job, JobRequest) else job
    bare = msgspec.to_builtins(replace(own, messages=None, deadline_s=None, timeout_s=None))
    return msgspec.convert(bare, JobFields)


def _meaning(message: Message) -> object:
    """Clients move a text between a string and a part, and drop the reasoning of earlier turns."""
    calls = _calls(message.tool_calls or ())
    return message.role, message.name, message.identity, message.tool_call_id, calls


def _calls(calls: Sequence[ToolCall]) -> dict[str, object]:
    """Clients parse a call's arguments, and write them out in their own way."""
    return {call.id: (call.function.name, _parsed(call.function.arguments)) for call in calls}


def _parsed(text: str) -> object:
    return text if (parsed := arguments.parse(text)) is None else parsed
