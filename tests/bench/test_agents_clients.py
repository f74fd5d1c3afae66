"""The clients of `keelhaul bench cluster agents` pass sound answers, and catch any others."""

from dataclasses import replace

import aiohttp
import msgspec
import pytest
from aiohttp import test_utils, web

from keelhaul.sim.servers.pool import LocalPool
from keelhaul_bench.agents import traffic
from keelhaul_bench.agents.schedule import Arrival
from keelhaul_bench.agents.trial import rule_named
from keelhaul_bench.agents.worlds import agent_world
from keelhaul_bench.cluster.agent_clients import CallFailed, Clients, Nodes, Servers
from keelhaul_bench.cluster.agents import pool_of
from keelhaul_bench.cluster.figures import WrongResult
from keelhaul_bench.cluster.setup import Setup
from keelhaul_bench.routing.arrivals import Fate

WORLD, SPEED = agent_world(1, 6), 1000


class DropsAWord(Servers):
    async def chat(self, http, request):
        reply = await super().chat(http, request)
        reply.pieces = [reply.text[:-4]]
        return reply


class ForgetsATurn(Servers):
    async def chat(self, http, request):
        messages = request.messages[:3] + request.messages[4:]
        return await super().chat(http, msgspec.structs.replace(request, messages=messages))


@pytest.fixture(scope="module")
def pool():
    with LocalPool(pool_of(WORLD, Setup(speed=SPEED))) as pool:
        yield pool


async def answers_checked(pool, works, target=Servers):
    urls = {fleet.name: pool.spec.urls(fleet.name) for fleet in WORLD.fleets}
    async with aiohttp.ClientSession() as http:
        rule = rule_named("sticky", urls, [1.0] * len(urls), traffic.KINDS)
        clients = Clients(http, target(rule, SPEED), pool.spec.world(), SPEED)
        for number, work in enumerate(works):
            work.deadline_s = 60 * SPEED
            await clients.bring(Arrival(f"work-{number}", work, 0.0, True))
    return clients.checked_answers


def sample(kind, count):
    clients = traffic.Clients(WORLD, kind, 1)
    works = [clients.next_work() for _ in range(count)]
    if kind == traffic.SESSIONS:
        for work in works:
            work.steps[2:] = [replace(work.steps[2], restarts=True), work.steps[1]]
    return works


@pytest.mark.parametrize("kind", traffic.KINDS)
async def test_every_answer_of_sound_servers_is_checked_and_passes(pool, kind):
    works = sample(kind, 4)
    assert await answers_checked(pool, works) == sum(len(work.steps) for work in works)


@pytest.mark.parametrize(
    ("target", "flaw"), [(DropsAWord, "whole, unchanged"), (ForgetsATurn, "did not see exactly")]
)
async def test_a_spoiled_answer_stops_the_run(pool, target, flaw):
    with pytest.raises(WrongResult, match=flaw):
        await answers_checked(pool, sample(traffic.SESSIONS, 1), target)


@pytest.mark.parametrize("call", [Nodes.chat, Nodes.job])
async def test_a_full_pools_503_counts_as_a_refusal(call):
    async def refuse(request):
        return web.json_response({"code": "busy"}, status=503, headers={"Retry-After": "10"})

    app = web.Application()
    app.router.add_post("/{path:.*}", refuse)
    async with test_utils.TestServer(app) as server, aiohttp.ClientSession() as http:
        nodes = Nodes([str(server.make_url(""))], SPEED)
        with pytest.raises(CallFailed) as caught:
            await call(nodes, http, sample(traffic.SHORT, 1)[0].request)
    assert (caught.value.fate, caught.value.retry_after_s) == (Fate.REFUSED, 10)
