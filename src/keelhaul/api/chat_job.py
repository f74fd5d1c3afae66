"""Starting a chat's job, finding it again for a repeat, and ending one that nobody waits for."""

import asyncio
import contextlib
import secrets
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import replace

from keelhaul.api.access import acting_for
from keelhaul.api.call import Call, is_proxy_in_doubt
from keelhaul.api.chat_request import ChatRequest, decode_chat, to_earlier_job, to_job
from keelhaul.api.continuing import continued, digest_options, named_job
from keelhaul.api.forwarded import usable_models
from keelhaul.api.jobs import check_image_models, check_models
from keelhaul.api.parsing import check_steps, check_tenant, decode_body
from keelhaul.api.protocols import ClientProtocol, Fields, Responses
from keelhaul.api.service import DrawnKey, Service
from keelhaul.api.session_headers import SessionHeaders, unnamed_in_workflow
from keelhaul.api.stored_responses import Restated, restate, without_references
from keelhaul.api.submitting import find, job_body, submit_job
from keelhaul.api.workflows import chat_workflow, no_such_model, placeholder
from keelhaul.config.catalogue import catalogue_of
from keelhaul.jobs.problem import Problem, key_ended
from keelhaul.jobs.repeated_requests import digest_body, digest_bytes
from keelhaul.jobs.request import DEFAULT_TENANT, MAX_LABEL_CHARS, JobRequest
from keelhaul.jobs.steps import early_callers
from keelhaul.jobs.view import Job, Rendered
from keelhaul.leader.attendance import FIRST_ATTENDANT

# How long a proxy has to repeat a request. It may first try a dead node for a second.
_REPEAT_S = 2.0
_LAPSE_NOTICED_S = 1.0
# Long enough for an election.
_LET_GO_S = 3.0
# The event loop holds a task only weakly.
_letting_go = set[asyncio.Task[bool]]()


class Submitted(NamedTuple):
    chat: ChatRequest
    request: JobRequest
    job: Rendered
    # 0 unless it goes on with the job of an earlier chat. See `chat_turns`.
    turn: int = 0


async def read_chat(call: Call, protocol: str, key: str | None) -> tuple[Fields, bytes | None]:
    """The body's members, and the digest by which a repeat is known if there can be one."""
    body = await job_body(call)
    members = decode_body(body, dict[str, Any], call.body_marks)
    # Clients write null for what they leave out.
    given = {name: value for name, value in members.items() if value is not None}
    if key is not None:
        return given, digest_body(protocol, given)
    return given, digest_bytes(protocol, body) if call.proxy_key() else None


async def submit_chat(
    call: Call,
    protocol: ClientProtocol,
    given: Fields,
    key: str | None,
    digest: bytes | None,
    *,
    may_continue: bool,
) -> Submitted:
    if not isinstance(protocol, Responses):
        restated = Restated(protocol.as_chat(given))
    else:
        try:
            restated = await restate(call, given)
        except Problem as problem:
            # An earlier try may have copied a response that has since been deleted.
            if key is None or problem.code != "not_found":
                raise
            if (repeated := await _repeat_of_response(call, given, key, digest)) is None:
                raise
            return repeated
    fields = restated.fields
    if (earlier := named_job(fields) if may_continue else None) is not None:
        call.need_room_to_wait()
        going_on = await continued(call, fields, earlier, key, digest, restated.tags)
        if going_on is not None:
            if restated.response is not None and restated.response.is_background:
                await let_go(call, going_on.job.id)
            return Submitted(*going_on)
    try:
        chat, request = allowed_job(call, fields, digest, restated.tags)
        request = restated.onto(request)
        if uncheckable := await call.shared.schemas.refusal(request.steps, call.tenant):
            raise uncheckable
    except Problem as problem:
        if key is None:
            raise
        refusal = problem.with_traceback(None)
    else:
        call.need_room_to_wait()
        if key is None:
            return Submitted(chat, request, await _submit_keyless(call, request))
        try:
            return Submitted(chat, request, await _submit_keyed(call, request, key, earlier))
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


async def _repeat_of_response(
    call: Call, given: Fields, key: str, digest: bytes | None
) -> Submitted | None:
    chat, stand_in = allowed_job(call, without_references(given), digest)
    call.need_room_to_wait()
    if (job := await find(call, stand_in, key)) is None:
        return None
    # Where a server counted no tokens, the reply's usage goes by the size of the real prompt.
    job = await call.service.read(job.id, stand_in.tenant, with_request=True)
    request = msgspec.convert(msgspec.json.decode(job.json, type=Job).request, JobRequest)
    return Submitted(chat, replace(request, live=stand_in.live), job)


def attendant_of(call: Call, turn: int) -> int | None:
    """The number under which a chat holds the lease on its job, if it needs one."""
    if call.idempotency_key() is not None:
        return None
    may_share = turn or (is_proxy_in_doubt(call.http) and call.proxy_key())
    return secrets.randbits(62) + 1 if may_share else FIRST_ATTENDANT


async def cancel_abandoned(call: Call, job_id: str, attendant: int) -> None:
    """This only saves time. If it fails, the job is cancelled when its lease lapses."""
    with contextlib.suppress(Problem):
        if call.proxy_key() is None and attendant == FIRST_ATTENDANT:
            await call.service.cancel(job_id, call.tenant)
            return
        # A proxy's broken connection looks like a hang-up, but the proxy then repeats the request.
        # And any repeat of a chat that brought results finds the job that it went on with.
        call.service.leave(job_id, attendant, _REPEAT_S)
        with call.delaying_a_stop():
            await call.service.read(job_id, call.tenant, _REPEAT_S + _LAPSE_NOTICED_S)


async def let_go(call: Call, job_id: str, *, waits: bool = True) -> bool:
    """Call before telling a caller to read the job later. True if the job is sure to go on."""
    if call.idempotency_key() is not None:
        return True

    async def ask() -> bool:
        with contextlib.suppress(Problem):
            return await call.service.let_go(job_id, call.tenant)
        return False

    _letting_go.add(asking := asyncio.create_task(ask()))
    asking.add_done_callback(_letting_go.remove)
    if waits:
        with call.delaying_a_stop():
            await asyncio.wait([asking], timeout=_LET_GO_S)
    return asking.done() and asking.result()


def job_of_chat(
    service: Service, own: str | None, fields: Fields
) -> tuple[ChatRequest, JobRequest]:
    """What the body alone asks for, if the settings allow it. `own` is the key's tenant."""
    config = service.config
    extra_sampling = catalogue_of(config.models).extra_sampling
    chat, sampling = decode_chat(fields, extra_sampling)
    check_tenant(chat.tenant)
    tenant = acting_for(own, chat.tenant) or DEFAULT_TENANT
    if (workflow := chat_workflow(config, chat.model)) is None:
        for model in usable_models(service, tenant):
            if model.name == chat.model:
                detail = f"`model` names a model that serves only /v1/{model.serves}."
                raise Problem(404, "model_not_found", detail)
        raise no_such_model(config)
    request = to_job(chat, sampling, workflow, tenant)
    check_steps(request)
    check_models(request.steps, config, tenant)
    check_image_models(request, config, tenant)
    return chat, request


def allowed_job(
    call: Call, fields: Fields, digest: bytes | None, inherited_tags: Sequence[str] = ()
) -> tuple[ChatRequest, JobRequest]:
    chat, request = job_of_chat(call.service, call.tenant, fields)
    request = replace(request, body_digest=digest, traceparent=call.traceparent())
    if early_callers(request.steps):
        request = replace(request, options_digest=digest_options(call, fields, inherited_tags))
    if (headers := SessionHeaders.of(call.http)) is not None:
        request = headers.apply(
            request,
            has_deadline=chat.deadline_s is not None,
            has_workflow=request.workflow != "auto",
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


async def _submit_keyed(call: Call, request: JobRequest, key: str, earlier: str | None) -> Rendered:
    """The chat may be a late repeat of one that went on with the `earlier` job, erased since."""
    follows = call.follows()
    if earlier is not None and (deletion := await call.service.deletion_of(earlier)):
        if not follows:
            if (job := await find(call, request, key)) is None:
                raise key_ended(deletion)
            return job
        follows = 0 if follows == deletion else follows
    return (await submit_job(call, request, key, follows))[0]


async def _submit_keyless(call: Call, request: JobRequest) -> Rendered:
    key = call.proxy_key() or DrawnKey(f"chat-{secrets.token_hex(16)}")
    is_background = request.response is not None and request.response.is_background
    return (await submit_job(call, replace(request, attended=not is_background), key))[0]
