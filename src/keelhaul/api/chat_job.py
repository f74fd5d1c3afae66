"""Starting a chat's job, finding it again for a repeat, and ending one that nobody waits for."""

import asyncio
import contextlib
import secrets
from collections.abc import Iterator
from typing import NamedTuple

from msgspec.structs import replace

from keelhaul.api.access import acting_for
from keelhaul.api.call import Call, is_proxy_in_doubt
from keelhaul.api.chat_request import ChatRequest, decode_chat, to_earlier_job, to_job
from keelhaul.api.continuing import continued
from keelhaul.api.jobs import check_image_models, check_models
from keelhaul.api.parsing import check_steps, check_tenant
from keelhaul.api.protocols import ClientProtocol, Fields
from keelhaul.api.service import DrawnKey
from keelhaul.api.session_headers import SessionHeaders, unnamed_in_workflow
from keelhaul.api.submitting import find, submit_job
from keelhaul.api.workflows import chat_workflow, no_such_model, placeholder
from keelhaul.jobs.problem import TURNED_AWAY, Problem
from keelhaul.jobs.repeated_requests import digest_body
from keelhaul.jobs.request import DEFAULT_TENANT, MAX_LABEL_CHARS, JobRequest
from keelhaul.jobs.view import Rendered

_AGAIN_S = 1.0
# How long a proxy has to repeat a request. It may first try a dead node for a second.
_REPEAT_S = 2.0
_OWN_CLAIM_S, _TRIES_PAST_OWN_CLAIM = 5.0, 6
# How many times a job must be found absent before its last try is taken to be lost.
_ABSENCES = 30


class Submitted(NamedTuple):
    chat: ChatRequest
    request: JobRequest
    job: Rendered
    # 0 unless it goes on with the job of an earlier chat. See `chat_turns`.
    turn: int = 0


async def submit_chat(
    call: Call, protocol: ClientProtocol, given: Fields, key: str | None, *, may_continue: bool
) -> Submitted:
    digest = digest_body(protocol.name, given) if key or call.proxy_key() else None
    fields = protocol.as_chat(given)
    try:
        chat, request = allowed_job(call, fields, digest)
        if uncheckable := await call.shared.schemas.refusal(request.steps, call.tenant):
            raise uncheckable
    except Problem as problem:
        if key is None:
            raise
        refusal = problem.with_traceback(None)
    else:
        call.need_room_to_wait()
        if may_continue and (earlier := await continued(call, request, is_keyed=key is not None)):
            return Submitted(chat, request, *earlier)
        if key is None:
            return Submitted(chat, request, await _submit_keyless(call, request))
        try:
            return Submitted(
                chat, request, (await submit_job(call, request, key, call.follows()))[0]
            )
        except Problem as problem:
            if problem.code != "key_reused":
                raise
            refusal = problem.with_traceback(None)
    call.need_room_to_wait()
    for chat, request in _earlier_jobs(call, [fields, *protocol.as_earlier_chats(given)]):
        try:
            if (job := await find(call, replace(request, body_digest=digest), key)) is None:
                break
            return Submitted(chat, request, job)
        except Problem as problem:
            if problem.code != "key_reused":
                raise
            refusal = problem.with_traceback(None)
    raise refusal


def taking_over(call: Call, job_id: str) -> contextlib.AbstractContextManager[object]:
    """While a proxy's repeat waits for a job, its earlier try does not cancel that."""
    if not _is_proxys_repeat(call):
        return contextlib.nullcontext()
    return contextlib.closing(call.service.watch(job_id, call.tenant, awaits=True))


def _is_proxys_repeat(call: Call) -> bool:
    return is_proxy_in_doubt(call.http) and not call.idempotency_key() and bool(call.proxy_key())


async def cancel_abandoned(call: Call, job_id: str) -> None:
    if call.proxy_key() is None:
        await _cancel(call, job_id, unless_awaited=False)
        return
    # A proxy's broken connection looks like a hang-up, but the proxy then repeats the request.
    with call.delaying_a_stop():
        # The others try only once, so they must wait until a repeat's own claim has lapsed.
        delay_s = _OWN_CLAIM_S if _is_proxys_repeat(call) else _REPEAT_S
        until = asyncio.get_running_loop().time() + _REPEAT_S
        with contextlib.suppress(Problem, TimeoutError):
            async with asyncio.timeout_at(until):
                await call.service.cancel_later(job_id, call.tenant, delay_s)
        await asyncio.sleep(until - asyncio.get_running_loop().time())
        await _cancel(call, job_id, unless_awaited=True)


async def _cancel(call: Call, job_id: str, *, unless_awaited: bool) -> None:
    """Nobody else knows of the job, so this keeps trying through a fail-over."""
    # A repeat may meet only its own claim to the job, which soon lapses.
    tries_left = _TRIES_PAST_OWN_CLAIM if _is_proxys_repeat(call) else 1
    while True:
        try:
            job = await call.service.cancel(job_id, call.tenant, unless_awaited=unless_awaited)
            if job.ended or not (tries_left := tries_left - 1):
                return
        except Problem as problem:
            if problem.code not in TURNED_AWAY or call.shared.stopping:
                return
        await asyncio.sleep(_AGAIN_S)


def allowed_job(call: Call, fields: Fields, digest: bytes | None) -> tuple[ChatRequest, JobRequest]:
    config = call.service.config
    extra_sampling = [name for model in config.models for name in model.extra_sampling]
    chat, sampling = decode_chat(fields, extra_sampling)
    check_tenant(chat.tenant)
    tenant = acting_for(call.tenant, chat.tenant) or DEFAULT_TENANT
    if (workflow := chat_workflow(config, chat.model)) is None:
        raise no_such_model(config)
    request = to_job(chat, sampling, workflow, tenant)
    request = replace(request, body_digest=digest, traceparent=call.traceparent())
    check_steps(request)
    check_models(request.steps, config, tenant)
    check_image_models(request, config, tenant)
    if (headers := SessionHeaders.of(call.http.headers)) is not None:
        request = headers.apply(
            request,
            has_deadline=chat.deadline_s is not None,
            has_workflow=workflow.name != "auto",
            unnamed=unnamed_in_workflow(request),
        )
    return chat, request


def _earlier_jobs(call: Call, forms: list[Fields]) -> Iterator[tuple[ChatRequest, JobRequest]]:
    """What releases up to 0.5.0, which kept no digest of a body, may have made of it."""
    seen = []
    for fields in forms:
        with contextlib.suppress(Problem):
            chat, sampling = decode_chat(fields, extra_sampling=fields)
            tenant = acting_for(call.tenant, chat.tenant) or DEFAULT_TENANT
            if len(chat.model) > MAX_LABEL_CHARS:
                return
            # 0.4.0 dropped this for a workflow's own tools.
            dropped = chat if chat.tools else replace(chat, parallel_tool_calls=None)
            # Without tools `tool_choice` is dropped, which must not make two bodies alike now.
            current = chat_workflow(call.service.config, chat.model)
            needs_tools = chat.demands_a_call or bool(current and current.output_step.tools)
            for asked, has_tools in (chat, True), (dropped, True), (chat, needs_tools):
                workflow = placeholder(chat.model, has_tools=has_tools)
                request = to_earlier_job(asked, sampling, workflow, tenant)
                if (likeness := (request.overrides_digest, request.messages)) not in seen:
                    seen.append(likeness)
                    yield chat, request


async def _submit_keyless(call: Call, request: JobRequest) -> Rendered:
    key = call.proxy_key() or DrawnKey(f"chat-{secrets.token_hex(16)}")
    try:
        return (await submit_job(call, request, key))[0]
    except Problem as problem:
        if problem.code != "outcome_unknown" or not call.connection.has_hung_up():
            raise
    absences = 0
    while absences < _ABSENCES and not call.shared.stopping:
        with contextlib.suppress(Problem):
            if (job := await find(call, request, str(key))) is not None:
                await cancel_abandoned(call, job.id)
                break
            absences += 1
        await asyncio.sleep(_AGAIN_S)
    call.connection.abort()
    raise ConnectionResetError
