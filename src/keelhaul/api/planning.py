"""The recent traffic, and plans that are made from it."""

import asyncio

import msgspec
from aiohttp import web

from keelhaul.api import replies
from keelhaul.api.call import Call
from keelhaul.api.parsing import decode_query
from keelhaul.jobs.problem import Problem, invalid
from keelhaul.planning.plan import PlanError, PlanQuery, TrafficQuery, check_servers, parse_servers
from keelhaul.planning.process import plan_in_a_process


async def traffic(call: Call) -> web.Response:
    wait_s = decode_query(call.http.query, TrafficQuery).wait
    with call.waiting():
        return replies.encoded(await _traffic(call, wait_s))


async def plan(call: Call) -> web.Response:
    query = decode_query(call.http.query, PlanQuery)
    try:
        servers = parse_servers(query.servers)
        check_servers(servers, [model.name for model in call.service.config.base_models])
    except PlanError as error:
        raise invalid(f"`servers`: {error}") from None
    with call.waiting():
        async with call.shared.planning:
            recent = await _traffic(call, TrafficQuery().wait)
            try:
                made = await plan_in_a_process(recent, servers, query.load, gently=True)
            except PlanError as error:
                raise Problem(409, "conflict", str(error)) from None
    return replies.json(made)


async def _traffic(call: Call, wait_s: float) -> bytes:
    until = asyncio.get_running_loop().time() + wait_s
    async with call.shared.sampling:
        return msgspec.json.encode(await call.service.traffic(until))
