"""A chat that brings the results for which an earlier chat's job waits goes on with that job."""

from collections.abc import Sequence
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from keelhaul.api.access import acting_for
from keelhaul.api.call import Call
from keelhaul.api.call_ids import job_named_by
from keelhaul.api.chat_request import ChatRequest, decode_chat
from keelhaul.api.chat_turns import Asked, asked_in
from keelhaul.api.parsing import check_message_images
from keelhaul.api.protocols import Fields
from keelhaul.api.session_headers import SessionHeaders
from keelhaul.api.submitting import all_rounds, claim_key, has_claimed
from keelhaul.backends import arguments
from keelhaul.config.permitted import may_see_images
from keelhaul.jobs.images import no_model_for_images
from keelhaul.jobs.messages import Message, ToolCall
from keelhaul.jobs.open_calls import ToolResult
from keelhaul.jobs.problem import Problem, in_doubt
from keelhaul.jobs.progress import JobProgress
from keelhaul.jobs.repeated_requests import digest_body
from keelhaul.jobs.request import DEFAULT_TENANT, JobRequest
from keelhaul.jobs.sessions import SessionCall
from keelhaul.jobs.view import CompletedStep, Job, Rendered, parts_of

# These say that the job cannot take the results, though a new job may.
_NOT_THIS_JOB = 404, 409, 413, 422
# A caller may count its time limits down from one request to the next.
_FREE_TO_CHANGE = "messages", "include_reasoning", "deadline_s", "timeout_s"


class Continued(NamedTuple):
    chat: ChatRequest
    # As the job has it, which may no longer be what its workflow would make.
    request: JobRequest
    job: Rendered
    turn: int


def digest_options(call: Call, fields: Fields, inherited_tags: Sequence[str] = ()) -> bytes:
    """Of all that a later request must have in common with this chat, but for the history."""
    headers = SessionHeaders.of(call.http)
    options = {name: value for name, value in fields.items() if name not in _FREE_TO_CHANGE}
    # Erasing a tag must find a tool's result too.
    tags = {*inherited_tags, *(headers.tags if headers else ())}
    options["headers"] = [headers and headers.session, sorted(tags)]
    return digest_body("options", options)


def named_job(fields: Fields) -> str | None:
    """The job that the chat's last message has a result for, by the call's id."""
    match fields.get("messages"):
        case [*_, {"tool_call_id": str(call_id)}]:
            return job_named_by(call_id)
    return None


async def continued(
    call: Call,
    fields: Fields,
    job_id: str,
    key: str | None,
    body_digest: bytes | None,
    inherited_tags: Sequence[str],
) -> Continued | None:
    """Posts the chat's results to the job that they name. None if a new job must start."""
    chat, _ = decode_chat(fields, extra_sampling=fields)
    tenant, has_claim = acting_for(call.tenant, chat.tenant) or DEFAULT_TENANT, False
    try:
        async with all_rounds(call.taken_s):
            found = await call.service.read(job_id, tenant, with_request=True)
            job = msgspec.json.decode(found.json, type=Job)
            # With a key, a repeat gets the same failure. Without, it is a new try.
            is_alike = found.options_digest == digest_options(call, fields, inherited_tags)
            if key is None and (job.error or not is_alike):
                return None
            request = msgspec.convert(job.request, JobRequest)
            asked = replace(request, messages=chat.messages, body_digest=body_digest)
            if job.session is not None:
                asked = replace(asked, session=SessionCall(job.session))
            if key is not None and not is_alike:
                # A repeat may bring other tags than its first try, and must still get its job.
                headers = SessionHeaders.of(call.http)
                is_of_session = (headers and headers.session) == job.session
                if not (is_of_session and await has_claimed(call, asked, key, job_id)):
                    return None
            if not (turns := _turns(job, request.messages or (), chat.messages)):
                return None
            check_message_images(chat.messages)
            if (refusal := _refusal_of_images(call, job, request, turns[-1])) is None:
                if key is not None:
                    # This comes first, so that of two bodies under one key only one is posted.
                    if not (has_claim := await claim_key(call, asked, key, job_id)):
                        return None
                    # The job must outlast a hang-up, even if the chat that started it had no key.
                    await call.service.let_go(job_id, tenant)
                posted = await call.service.post_results(job_id, tenant, turns[-1])
    except Problem as problem:
        if problem.status in _NOT_THIS_JOB:
            return None
        # The key now belongs to this body, which any other refusal would deny.
        raise in_doubt(problem) if has_claim else problem from None
    if refusal is not None:
        raise refusal
    is_live = bool(chat.stream) and chat.live is not False
    return Continued(chat, replace(request, live=is_live), posted, len(turns))


def _turns(
    job: Job, history: Sequence[Message], messages: Sequence[Message]
) -> list[list[ToolResult]]:
    """The results of each turn. Empty unless the messages add only those to the job's own."""
    if list(map(_meaning, history)) != list(map(_meaning, messages[: len(history)])):
        return []
    known = {each.tool_call_id: each for each in job.tool_results or ()}
    turns, rest = list[list[ToolResult]](), messages[len(history) :]
    while rest:
        if (asked := asked_in(job, len(turns))) is None or not (given := _results(asked, rest)):
            return []
        if not all(each.is_like(known.get(each.tool_call_id, each)) for each in given):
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
    given = {each.tool_call_id: each for each in answers if each.role == "tool"}
    if given.keys() != {call.id for call in asked.calls.values()}:
        return []
    return [
        ToolResult(stored_id, given[call.id].text, given[call.id].images)
        for stored_id, call in asked.calls.items()
    ]


def _refusal_of_images(
    call: Call, job: Job, request: JobRequest, results: Sequence[ToolResult]
) -> Problem | None:
    """Says so if a step would be shown a new image, and may use no model that can see it."""
    pictured = {each.tool_call_id for each in results if each.images}
    if not (pictured := pictured - {each.tool_call_id for each in job.tool_results or ()}):
        return None
    callers = {
        index
        for index, step in enumerate(job.steps)
        for part in parts_of(step)
        if isinstance(part, CompletedStep) and any(c.id in pictured for c in part.tool_calls or ())
    }
    config = call.service.config
    for index in JobProgress(request).shown_results_of(callers):
        if not may_see_images(request.steps[index], config.models, config.models_of(job.tenant)):
            return no_model_for_images(index)
    return None


def _meaning(message: Message) -> object:
    """Clients move a text between a string and a part, and drop the reasoning of earlier turns."""
    calls = _calls(message.tool_calls or ())
    return message.role, message.name, message.identity, message.tool_call_id, calls


def _calls(calls: Sequence[ToolCall]) -> dict[str, object]:
    """Clients parse a call's arguments, and write them out in their own way."""
    return {call.id: (call.function.name, _parsed(call.function.arguments)) for call in calls}


def _parsed(text: str) -> object:
    return text if (parsed := arguments.parse(text)) is None else parsed
