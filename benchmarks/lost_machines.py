"""What the death of machines costs in misses, when every chat goes through the SDK adapter.

python benchmarks/lost_machines.py real [--calm] --seed 1      kills five of 12 nodes at once
python benchmarks/lost_machines.py agents [--calm] --seed 1    kills each of three nodes in turn

The traffic is that of `keelhaul bench cluster`. With `--calm` nothing is killed, and the same jobs
are counted, so the extra misses are the difference of two runs. Each run prints a line of JSON.
"""

import argparse
import asyncio
import itertools
import json
import ssl
import tempfile
import time
from collections import Counter
from contextlib import asynccontextmanager, suppress
from dataclasses import replace
from pathlib import Path

import aiohttp
import httpx2

from keelhaul.client import sdk
from keelhaul.config.schema import Cluster
from keelhaul.sim.load import customer, ledger, nodes
from keelhaul.sim.load.chat import SeenChat
from keelhaul.sim.load.ledger import Event
from keelhaul.sim.servers.spec import PoolSpec
from keelhaul.sim.stage import staged
from keelhaul_bench.agents.schedule import schedule
from keelhaul_bench.agents.worlds import agent_world
from keelhaul_bench.cluster import agent_clients
from keelhaul_bench.cluster.agents import pool_of
from keelhaul_bench.cluster.scenarios import SCENARIOS
from keelhaul_bench.routing.arrivals import Fate

WARM_UP_S, DRAIN_S, KILLED = 30.0, 90.0, 5
# For `agents`: until a dead node is started again.
DEAD_S = 10.0
UNUSED_TLS = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)


class AdaptedReply:
    """Lets the load generators, which were written for aiohttp, read a reply of the adapter's."""

    def __init__(self, reply):
        self.status, self.ok, self.headers = reply.status_code, reply.is_success, reply.headers
        self.content, self._chunks, self._rest = self, reply.aiter_raw(), b""

    def iter_any(self):
        return self._chunks

    async def read(self):
        self._rest += b"".join([chunk async for chunk in self._chunks])
        return self._rest

    async def text(self):
        return (await self.read()).decode()


class Adapter:
    def __init__(self, urls):
        self._urls = urls

    @asynccontextmanager
    async def post(self, url, data, headers):
        """Each call is a client of its own, so that a node that has returned gets calls again."""
        own = next(number for number, each in enumerate(self._urls) if url.startswith(each + "/"))
        others, plain = self._urls[own:] + self._urls[:own], httpx2.AsyncHTTPTransport(UNUSED_TLS)
        try:
            async with (
                sdk.async_http_client(others, transport=plain) as http,
                http.stream("POST", url, content=data, headers=headers, timeout=None) as reply,
            ):
                yield AdaptedReply(reply)
        except httpx2.TransportError as error:
            raise aiohttp.ClientPayloadError(str(error)) from error


class AdaptedCustomer(customer.Customer):
    async def _chat(self, body, request, due_s):
        url, headers = self._nodes.next().url, {"Content-Type": "application/json"}
        try:
            async with Adapter(self._urls).post(f"{url}/v1/chat/completions", body, headers) as got:
                if got.ok:
                    return await SeenChat().read(got)
                cause = f"{got.status} {(await got.text())[:80]}"
        except aiohttp.ClientError as error:
            cause = str(error)
        self._ledger.notes.count(f"a chat: {cause}")
        return None


class AdaptedNodes(agent_clients.Nodes):
    def __init__(self, urls, speed):
        super().__init__(urls, speed)
        self._adapter = Adapter(urls)

    async def chat(self, _, request):
        return await super().chat(self._adapter, request)


async def offer_real(stage, folder, options):
    setup = SCENARIOS["real"].setup
    plan = stage.plan(duration_s=WARM_UP_S + options.seconds, seed=options.seed, **setup.jobs)
    book, links, began = ledger.Ledger(folder, 0), nodes.Nodes(plan), time.monotonic()
    client = AdaptedCustomer(plan, links, book, began)
    # As many are killed in each run, but not the same ones.
    victims = (stage.cluster.names * 2)[KILLED * (options.seed - 1) % 12 :][:KILLED]
    if not options.calm:
        asyncio.get_running_loop().call_later(WARM_UP_S, stage.cluster.kill, *victims)
    with suppress(TimeoutError):
        async with asyncio.timeout(plan.duration_s + DRAIN_S), asyncio.TaskGroup() as jobs:
            for due_s, request in zip(plan.arrivals(0), plan.requests(0), strict=False):
                await asyncio.sleep(began + due_s - time.monotonic())
                jobs.create_task(client.offer(request, due_s))
    book.flush()
    await links.close()
    if book.notes.examples:
        raise SystemExit(f"Jobs were lost or broken: {book.notes.examples}")
    rows = ledger.read_rows(folder)
    done = rows[rows["event"] == Event.COMPLETED]
    early = done["due_s"] + done["after_s"] < WARM_UP_S
    done, offered = done[~early], int((rows["event"] == Event.OFFERED).sum() - early.sum())
    timely = done[done["on_time"]]
    fates = {"hit": int(timely["right"].sum()), "wrong": int((~timely["right"]).sum())}
    fates |= {"late": len(done) - len(timely), "failed": offered - len(done)}
    return {"jobs": offered, "fates": fates, "causes": book.notes.causes}


def real(folder, options):
    """Counts the jobs that are open at the deaths, and those that are offered after them."""
    spec = PoolSpec.sized(options.servers or 30, tokens_per_chunk=1, continues=True)
    with staged(folder, spec, 12, cluster=Cluster(workers=1)) as stage:
        return asyncio.run(offer_real(stage, folder, options))


async def offer_agents(stage, arrivals, options):
    spec, cluster = stage.pool.spec, stage.cluster
    measured = [each for each in arrivals if each.is_measured]
    connector = aiohttp.TCPConnector(limit=0, keepalive_timeout=2)
    async with aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout()) as http:
        target = AdaptedNodes(cluster.urls, spec.speed)
        clients = agent_clients.Clients(http, target, spec.world(), spec.speed)
        async with asyncio.TaskGroup() as group:
            tasks = {each: group.create_task(clients.bring(each)) for each in arrivals}
            struck, deaths = set(), 0
            for name in itertools.cycle(cluster.names):
                at_s = measured[0].at_s + deaths * options.between * spec.speed
                if at_s > measured[-1].at_s:
                    break
                await asyncio.sleep((at_s - clients.now) / spec.speed)
                struck.update(each for each in arrivals if each.at_s < at_s and not each.fate)
                deaths += 1
                if not options.calm:
                    await asyncio.to_thread(cluster.kill, name)
                    await asyncio.sleep(DEAD_S)
                    cluster.start(name)
                    await asyncio.to_thread(cluster.wait_ready)
            while any(not a.fate and clients.now < a.at_s + a.work.deadline_s for a in struck):
                await asyncio.sleep(1)
            for task in tasks.values():
                task.cancel()
    fates = Counter(f"{each.work.kind} {(each.fate or Fate.LATE).value}" for each in struck)
    return {"deaths": deaths, "jobs": len(struck), "fates": fates, "causes": clients.causes}


def agents(folder, options):
    """Counts the jobs that are open at any death. The seed also chooses the open world."""
    setup = replace(SCENARIOS["agents"].setup, speed=options.speed)
    world = agent_world(options.seed, options.servers or setup.servers, is_held_out=False)
    plan = schedule(world, setup.traffic, options.seed, options.seconds * setup.speed / 600)
    with staged(folder, pool_of(world, setup), 3, cluster=setup.cluster) as stage:
        return asyncio.run(offer_agents(stage, plan.arrivals, options))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("traffic", choices=["real", "agents"])
    parser.add_argument("--calm", action="store_true")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--servers", type=int, help="default: 30 for real, 9 for agents")
    parser.add_argument("--seconds", type=float, default=120, help="of measured offers")
    parser.add_argument("--between", type=float, default=120, help="seconds, for agents' deaths")
    parser.add_argument("--speed", type=float, default=5, help="of the agents' world")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        result = (real if options.traffic == "real" else agents)(Path(folder), options)
    print(json.dumps(vars(options) | result))


if __name__ == "__main__":
    main()
