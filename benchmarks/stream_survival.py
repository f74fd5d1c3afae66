"""How many live chats break, and how long they pause, when one server or node fails under load.

python benchmarks/stream_survival.py kill-server hang-server kill-node pause-node redeploy
The node that fails is the busiest. Without `--adapter` its own clients are left out, since their
connections end. `redeploy` kills and starts every server in turn, and then restarts every node.
"""

import argparse
import asyncio
import itertools
import json
import math
import random
import tempfile
import time
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

import httpx2
import uvloop

from keelhaul.client import sdk
from keelhaul.local.cluster import LocalCluster
from keelhaul.local.layout import lay_out, write_config
from keelhaul.sim.servers.condition import Condition
from keelhaul.sim.servers.pool import LocalPool
from keelhaul.sim.servers.spec import PoolSpec
from keelhaul.sim.world import QUILLMARK, Traffic, grade

WARM_UP_S, FAULT_S = 8.0, 10.0
SERVER_FAULTS = {"kill-server": "dead", "hang-server": "frozen"}


@dataclass
class Chat:
    node: str
    request: object
    id: str = ""
    text: str = ""
    error: str | None = None
    has_ended: bool = False
    # When each piece of text came.
    times: list[float] = field(default_factory=list)

    @property
    def pause_s(self):
        return max((b - a for a, b in itertools.pairwise(self.times)), default=0.0)


async def read(http, cluster, chat):
    prompt = f"{chat.request.input}\n\n{chat.request.steps[0].instruction}"
    body = {"model": "auto", "stream": True, "messages": [{"role": "user", "content": prompt}]}
    url, key = f"{cluster.url(chat.node)}/v1/chat/completions", f"chat-{id(chat)}"
    try:
        async with http.stream("POST", url, json=body, headers={"Idempotency-Key": key}) as reply:
            if reply.is_error:
                chat.error, chat.has_ended = f"HTTP {reply.status_code}", True
                return
            async for line in reply.aiter_lines():
                event = json.loads(line[5:]) if line.startswith("data: {") else {}
                chat.id, chat.error = event.get("id", chat.id), event.get("error", {}).get("code")
                if chat.error:
                    break
                if text := "".join(
                    c["delta"].get("content") or "" for c in event.get("choices", ())
                ):
                    chat.text += text
                    chat.times.append(time.monotonic())
    except httpx2.TransportError:
        chat.error = "cut"
    chat.has_ended = True


async def get(http, cluster, node, path):
    return (await http.get(cluster.url(node) + path)).json()


async def redeploy(cluster, pool, doors):
    for url in [url for model in cluster.config.models for url in model.servers]:
        pool.control.set(url, Condition(fault="dead"))
        await asyncio.sleep(1)
        pool.control.set(url, Condition())
        await asyncio.sleep(2)
    for name in cluster.names:
        doors.remove(name)
        began = time.monotonic()
        await asyncio.to_thread(cluster.stop, name, timeout_s=910)
        print(f"redeploy: {name} stopped in {time.monotonic() - began:.0f} s", flush=True)
        cluster.start(name)
        await asyncio.to_thread(cluster.wait_ready)
        doors.append(name)


async def strike(http, cluster, pool, fault):
    """Returns any node that failed, with its jobs and the cluster's, and how to undo the fault."""
    node = cluster.names[0]
    if fault in SERVER_FAULTS:
        servers = (await get(http, cluster, node, "/v1/pool"))["servers"]
        url = max(servers, key=lambda server: server["running"])["url"]
        pool.control.set(url, Condition(fault=SERVER_FAULTS[fault]))
        return None, (0, 0), lambda: pool.control.set(url, Condition())
    nodes = (await get(http, cluster, node, "/v1/status"))["nodes"]
    jobs = Counter({each["name"]: each["load"]["jobs_in_flight"] for each in nodes})
    ((name, most),) = jobs.most_common(1)
    do, undo = (cluster.kill, cluster.start) if "kill" in fault else (cluster.pause, cluster.resume)
    do(name)
    return name, (most, jobs.total()), lambda: undo(name)


async def measure(http, cluster, pool, fault, options, traffic):
    chats, doors, tasks, draws = [], list(cluster.names), [], random.Random(1)

    async def offer(seconds):
        until = time.monotonic() + seconds
        while time.monotonic() < until:
            chats.append(chat := Chat(draws.choice(doors), traffic.next_job().request))
            tasks.append(asyncio.create_task(read(http, cluster, chat)))
            await asyncio.sleep(draws.expovariate(options.rate))

    await offer(WARM_UP_S)
    flowing = [chat for chat in chats if chat.text and not chat.has_ended]
    if fault == "redeploy":
        lost, held, offering = None, 0, asyncio.create_task(offer(math.inf))
        await redeploy(cluster, pool, doors)
        offering.cancel()
    else:
        lost, (held, running), undo = await strike(http, cluster, pool, fault)
        doors[:] = [name for name in doors if name != lost]
        await offer(FAULT_S)
        undo()
    while unfinished := (await asyncio.wait(tasks, timeout=20))[1]:
        oldest = next(chat for chat in chats if not chat.has_ended)
        timing = oldest.id and await get(http, cluster, doors[0], f"/v1/jobs/{oldest.id}/timing")
        print(f"{fault}: {len(unfinished)} chats still run. The oldest: {timing}", flush=True)
    flowing = [chat for chat in chats if chat.id] if fault == "redeploy" else flowing
    lost = None if options.adapter else lost
    await asyncio.to_thread(cluster.wait_ready)
    pauses, continued = [], 0
    for chat in (chat for chat in chats if chat.id and not chat.error):
        (step,) = (await get(http, cluster, doors[0], f"/v1/jobs/{chat.id}"))["steps"]
        flaw = grade(QUILLMARK, chat.request, [chat.text], [step["model"]]).violation
        if flaw or chat.text != step["output"]:
            raise SystemExit(f"{chat.id} got wrong text: {flaw or 'it is not the output'}")
        if any(each.get("stem_chars") for each in step["routing"]):
            continued += 1
            pauses += [round(chat.pause_s, 1)] * (chat.node != lost)
    if held:
        print(f"{fault}: its node ran {held} of {running} steps, and {continued} were continued")
    flowing, pauses = [chat for chat in flowing if chat.node != lost], sorted(pauses) or [0.0]
    broken = dict(Counter(chat.error for chat in flowing if chat.error))
    print(
        f"{fault}: {len(flowing)} chats flowing, broken {broken or 0}, "
        f"continued {sum(map(bool, pauses))}, "
        f"their longest pause p50 {pauses[len(pauses) // 2]} s, at most {pauses[-1]} s",
        flush=True,
    )


async def run(cluster, pool, options):
    traffic = Traffic(QUILLMARK, options.seed)
    plain = httpx2.AsyncHTTPTransport(limits=httpx2.Limits(max_keepalive_connections=0))
    if options.adapter:
        http = sdk.async_http_client(list(map(cluster.url, cluster.names)), transport=plain)
    else:
        http = httpx2.AsyncClient(transport=plain)
    http.timeout = httpx2.Timeout(None)
    async with http:
        for fault in options.faults:
            await measure(http, cluster, pool, fault, options, traffic)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    faults = [*SERVER_FAULTS, "kill-node", "pause-node", "redeploy"]
    parser.add_argument("faults", nargs="+", choices=faults)
    parser.add_argument("--adapter", action="store_true", help="clients resume their streams")
    parser.add_argument("--rate", type=float, default=30, help="chats a second")
    parser.add_argument("--servers", type=int, default=20)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    spec = PoolSpec.sized(options.servers, continues=True, tokens_per_chunk=1)
    with tempfile.TemporaryDirectory() as scratch, LocalPool(spec) as pool:
        path = write_config(Path(scratch, "keelhaul.toml"), lay_out(3, spec.models()))
        with LocalCluster(path, Path(scratch, "data")) as cluster:
            cluster.start()
            cluster.wait_ready()
            uvloop.run(run(cluster, pool, options))


if __name__ == "__main__":
    main()
