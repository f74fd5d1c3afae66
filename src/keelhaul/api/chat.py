"""Configured workflows behind OpenAI's chat completions API: one call runs one durable job."""

import contextlib
import secrets
from dataclasses import dataclass
from typing import Any

import msgspec
from aiohttp import web

from keelhaul.api import chat_reply, replies
from keelhaul.api.access import acting_for
from keelhaul.api.call import Call
from keelhaul.api.chat_reply import ChatCompletion, ModelCard, ModelList
from keelhaul.api.chat_request import decode_chat, to_job
from keelhaul.api.events import HEARTBEAT, next_change
from keelhaul.api.jobs import check_steps
from keelhaul.api.workflows import find_workflow, known_workflows
from keelhaul.config.schema import Config, Workflow
from keelhaul.jobs.problem import Problem
from keelhaul.jobs.request import DEFAULT_TENANT, JobRequest
from keelhaul.jobs.view import Job, Rendered

_SUBMIT_TRIES = 3
# Sending the same request again cannot help with these, which a 400 tells OpenAI's clients.
_CALLERS_FAULTS = ("context_exceeded", "rejected")


@dataclass(slots=True)
class _Chat:
    """All that is kept while the job runs. The messages, which may be megabytes, are not."""

    job_id: str
    prompt_chars: list[int]
    # None unless the reply is a stream.
    opening_chunk: dict[str, Any] | None
    with_usage: bool


async def models(call: Call) -> web.Response:
    return replies.json(ModelList([ModelCard(w.name) for w in call.service.config.workflows]))


async def model(call: Call) -> web.Response:
    return replies.json(ModelCard(_workflow(call.service.config, call.id).name))


async def complete(call: Call) -> web.StreamResponse:
    key, chat = call.idempotency_key(), None
    try:
        chat = await _start(call, key or f"chat-{secrets.token_hex(16)}")
        if chat.opening_chunk is not None:
            return await _stream(call, chat)
        return replies.json(await _outcome(call, chat))
    except ConnectionError:
        # Without a key, a caller's retry starts a new job, so this one would run for nobody.
        if key is None and chat is not None:
            with contextlib.suppress(Problem):
                await call.service.cancel(chat.job_id, call.tenant)
        raise
    except Problem as problem:
        if chat is None and problem.code != "outcome_unknown":
            raise
        # OpenAI's clients repeat every 5xx unless told otherwise, and send no key of their own.
        response = replies.refusal(problem)
        repeatable = key is not None and problem.code == "outcome_unknown"
        response.headers["X-Should-Retry"] = "true" if repeatable else "false"
        return response


async def _start(call: Call, key: str) -> _Chat:
    config = call.service.config
    chat, sampling = decode_chat(await call.body(), config.models)
    tenant = acting_for(call.tenant, chat.tenant) or DEFAULT_TENANT
    request = to_job(chat, sampling, _workflow(config, chat.model), tenant)
    request = msgspec.structs.replace(request, traceparent=call.traceparent())
    check_steps(request, config)
    call.need_room_to_wait()
    job = await _submit(call, request, key)
    return _Chat(
        job.id,
        [request.prompt_chars(index) for index in range(len(request.steps))],
        chat_reply.opening_chunk(msgspec.json.decode(job.json, type=Job)) if chat.stream else None,
        bool(chat.stream_options and chat.stream_options.include_usage),
    )


def _workflow(config: Config, name: str) -> Workflow:
    workflow = find_workflow(config, name)
    if workflow is None:
        raise Problem(
            404, "model_not_found", f"`model` must name a workflow. {known_workflows(config)}"
        )
    return workflow


async def _submit(call: Call, request: JobRequest, key: str) -> Rendered:
    """Settle an unknown outcome here, where the key is known."""
    doubt = None
    for _ in range(_SUBMIT_TRIES):
        try:
            return (await call.service.submit(request, key))[0]
        except Problem as problem:
            if problem.code != "outcome_unknown":
                raise doubt or problem from None
            doubt = problem
    assert doubt is not None
    raise doubt


async def _outcome(
    call: Call, chat: _Chat, stream: web.StreamResponse | None = None
) -> ChatCompletion:
    try:
        with call.waiting():
            while (ended := await next_change(call, chat.job_id, None)) is None:
                if stream is not None:
                    await stream.write(HEARTBEAT)
    except Problem as problem:
        if problem.status < 500:
            detail = f"{problem.detail} The chat's job is {chat.job_id}."
            raise Problem(problem.status, problem.code, detail) from None
        detail = f"This node lost sight of the job, which goes on. Read /v1/jobs/{chat.job_id}."
        raise Problem(504, "outcome_unknown", detail) from None
    job = msgspec.json.decode(ended.json, type=Job)
    if (error := job.error) is not None:
        status = 400 if error.code in _CALLERS_FAULTS else 502
        raise Problem(status, error.code, f"Job {job.id} failed. {error.message}")
    return chat_reply.completion(job, chat.prompt_chars)


async def _stream(call: Call, chat: _Chat) -> web.StreamResponse:
    """Text is sent only once it is committed: an attempt under way may yet be discarded."""
    response = replies.event_stream()
    await response.prepare(call.http)
    await response.write(_event(chat.opening_chunk))
    try:
        whole = await _outcome(call, chat, response)
    except Problem as problem:
        await response.write(_event({"error": {"message": problem.detail, "code": problem.code}}))
        return response
    events = b"".join(map(_event, chat_reply.closing_chunks(whole, with_usage=chat.with_usage)))
    call.reserve_reply(len(events), urgent=True)
    await call.send(response, events, b"data: [DONE]\n\n")
    return response


def _event(value: Any) -> bytes:
    return b"data: %b\n\n" % msgspec.json.encode(value)
