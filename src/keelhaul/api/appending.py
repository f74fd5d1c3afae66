"""Adding to a job that has begun: steps if it is open, and the results of its tool calls."""

import msgspec
from aiohttp import web

from keelhaul.api import replies
from keelhaul.api.call import Call
from keelhaul.api.jobs import check_models
from keelhaul.api.parsing import decode_body, decode_query
from keelhaul.api.shapes import AppendQuery
from keelhaul.api.submitting import all_rounds
from keelhaul.jobs.bodies import AppendBody, ToolResultsBody
from keelhaul.jobs.open_calls import ToolResult
from keelhaul.jobs.problem import Problem, invalid
from keelhaul.jobs.request import MAX_STEPS_IN_ALL


class _Job(msgspec.Struct):
    tenant: str
    steps: list[msgspec.Raw]
    from_step: int = 0


async def append(call: Call) -> web.Response:
    from_step = decode_query(call.http.query, AppendQuery).from_step
    wanted = decode_body(await call.body(), AppendBody)
    if not wanted.steps and not wanted.close:
        raise invalid("`steps` may be empty only with `close`.")
    async with all_rounds(call.taken_s):
        tenant, config = call.tenant, call.service.config
        if tenant is None and config.tenant_models:
            tenant = (await _read(call)).tenant
        try:
            check_models(wanted.steps, config, tenant)
            if uncheckable := await call.shared.schemas.refusal(wanted.steps, call.tenant):
                raise uncheckable
        except Problem:
            # The settings may have allowed an earlier try. Where steps are, none can be added.
            found = await _read(call)
            if found.from_step + len(found.steps) <= wanted.after:
                raise
        job = await call.service.append(call.id, tenant, wanted, from_step)
    return replies.encoded(call.shown(job).json)


async def post_results(call: Call) -> web.Response:
    from_step = decode_query(call.http.query, AppendQuery).from_step
    posted = decode_body(await call.body(), ToolResultsBody)
    results = [ToolResult(each.tool_call_id, each.output) for each in posted.results]
    async with all_rounds(call.taken_s):
        # If a chat started the job, no chat may be waiting for the rest of it.
        await call.service.let_go(call.id, call.tenant)
        job = await call.service.post_results(call.id, call.tenant, results, from_step)
    return replies.encoded(call.shown(job).json)


async def _read(call: Call) -> _Job:
    job = await call.service.read(call.id, call.tenant, from_step=MAX_STEPS_IN_ALL)
    return msgspec.json.decode(job.json, type=_Job)
