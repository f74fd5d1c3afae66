"""Adding steps to an open job."""

import msgspec
from aiohttp import web

from keelhaul.api import replies
from keelhaul.api.call import Call
from keelhaul.api.jobs import check_models
from keelhaul.api.parsing import decode_body
from keelhaul.api.submitting import all_rounds
from keelhaul.jobs.bodies import AppendBody
from keelhaul.jobs.problem import Problem, invalid


class _Steps(msgspec.Struct):
    steps: list[msgspec.Raw]


async def append(call: Call) -> web.Response:
    wanted = decode_body(await call.body(), AppendBody)
    if not wanted.steps and not wanted.close:
        raise invalid("`steps` may be empty only with `close`.")
    async with all_rounds(call.taken_s):
        try:
            check_models(wanted.steps, call.service.config)
        except Problem:
            # The settings may have allowed an earlier try. Where steps are, none can be added.
            if await _count_steps(call) <= wanted.after:
                raise
        job = await call.service.append(call.id, call.tenant, wanted)
    return replies.encoded(call.shown(job).json)


async def _count_steps(call: Call) -> int:
    job = await call.service.read(call.id, call.tenant)
    return len(msgspec.json.decode(job.json, type=_Steps).steps)
