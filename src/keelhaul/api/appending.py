"""Adding steps to an open job."""

from aiohttp import web

from keelhaul.api import replies
from keelhaul.api.call import Call
from keelhaul.api.jobs import check_models
from keelhaul.api.parsing import decode_body
from keelhaul.api.submitting import all_rounds
from keelhaul.jobs.problem import invalid
from keelhaul.jobs.request import Append


async def append(call: Call) -> web.Response:
    wanted = decode_body(await call.body(), Append)
    if not wanted.steps and not wanted.close:
        raise invalid("`steps` may be empty only with `close`.")
    check_models(wanted.steps, call.service.config)
    async with all_rounds(call.taken_s):
        job = await call.service.append(call.id, call.tenant, wanted)
    return replies.encoded(call.shown(job).json)
