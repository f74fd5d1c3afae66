"""What a turn of an open job costs early and late in the job.

python benchmarks/api/turn_cost.py [--nodes 3] [--agents 8] [--whole-prompts] [--graph]
A turn appends a tool's result and a step, and waits. The nodes and the Python client are real, and
the model server answers at once. Run it with another release's Python to measure that release.
"""

import argparse
import asyncio
import json
import multiprocessing
import random
import tempfile
import time
import zlib
from pathlib import Path

import numpy as np
import psutil
import uvloop
from aiohttp import web

from keelhaul.client import AsyncClient
from keelhaul.local.cluster import LocalCluster
from keelhaul.local.ports import free_ports

# Each is measured over the twelve turns around it.
PLACES, AROUND = (16, 240), 12
WORDS = [f"{random.Random(n).getrandbits(24):06x}" for n in range(2000)]


def text(seed, chars):
    return " ".join(random.Random(seed).choices(WORDS, k=chars // 7))


def answer_to(prompt):
    return text(zlib.crc32(prompt.encode()), 1000)


def serve(port):
    async def answer(request):
        if request.method != "POST":
            return web.Response()
        prompt = json.loads(await request.read())["messages"][-1]["content"]
        chunk = {"choices": [{"delta": {"content": answer_to(prompt)}, "finish_reason": "stop"}]}
        return web.Response(text=f"data: {json.dumps(chunk)}\n\ndata: [DONE]\n\n")

    application = web.Application(client_max_size=1 << 24)
    application.router.add_route("*", "/{path:.*}", answer)
    web.run_app(application, host="127.0.0.1", port=port, print=None)


class Agent:
    def __init__(self, url, options):
        self.client, self.options = AsyncClient(url), options
        self.texts, self.downloaded, self.delays_s = [text(random.random(), 2000)], 0, []
        self.results = [text(random.random(), 8000) for _ in range(128)]
        request = self.client._transport.request

        async def counted(*args, **kwargs):
            reply = await request(*args, **kwargs)
            self.downloaded += len(reply)
            return reply

        self.client._transport.request = counted

    async def begin(self):
        first = {"output": "Begin."} | ({"needs": []} if self.options.graph else {})
        self.job = await self.client.run(self.texts[0], [first, {"output": "Go."}], open=True)
        self.texts += ["Begin.", "Go."]

    async def go_to(self, place):
        while (count := len(self.job.steps)) < place:
            result, name = self.results.pop(), f"tool{count}"
            step = {} if self.options.whole_prompts else {"prompt": f"{{{{{name}}}}}"}
            began = time.perf_counter()
            job = await self.client.append(self.job, [{"name": name, "output": result}, step])
            self.job = await self.client.wait(job.id)
            self.delays_s.append(time.perf_counter() - began)
            self.texts += [result, self.job.steps[-1].output]

    async def check(self):
        job = await self.client.append(self.job, close=True)
        assert [step.output for step in job.steps] == self.texts[1:]
        for place in range(4, len(self.texts), 2):
            seen = self.texts[0 if self.options.whole_prompts else place - 1 : place]
            assert self.texts[place] == answer_to("\n\n".join(seen))
        await self.client.close()


def cpu_s(processes):
    # Linux's clock for another process's CPU, since psutil counts only in hundredths of a second.
    return sum(time.clock_gettime(~process.pid << 3 | 2) for process in processes)


async def measure(urls, processes, options):
    """Each place has its own agents, and they take turns, so a drift in speed favours none."""
    groups = {
        place: [Agent(urls[n % len(urls)], options) for n in range(options.agents)]
        for place in PLACES
    }
    agents = [agent for group in groups.values() for agent in group]
    costs = {place: np.zeros(3) for place in PLACES}

    def totals():
        downloaded = sum(agent.downloaded for agent in agents)
        return np.array([cpu_s(processes) * 1e3, time.process_time() * 1e3, downloaded / 1e3])

    for place, group in groups.items():
        await asyncio.gather(*(agent.begin() for agent in group))
        await asyncio.gather(*(agent.go_to(place - AROUND) for agent in group))
    for turn in range(1, AROUND + 1):
        for place, group in groups.items():
            before = totals()
            await asyncio.gather(*(agent.go_to(place - AROUND + 2 * turn) for agent in group))
            costs[place] += totals() - before
    print("step  nodes' CPU, ms  client's CPU, ms  downloaded, KB  median delay, ms")
    for place, group in groups.items():
        nodes, client, size = costs[place] / (AROUND * len(group))
        delay = np.median([agent.delays_s[-AROUND:] for agent in group]) * 1e3
        print(f"{place:4}{nodes:16.2f}{client:18.2f}{size:16.1f}{delay:18.1f}")
    await asyncio.gather(*(agent.check() for agent in agents))
    print(
        f"A long job took {agents[-1].downloaded / 1e6:.1f} MB of replies. All answers are right."
    )


def main(folder, options):
    server_port, *ports = free_ports(1 + 17 * options.nodes)
    nodes = "".join(
        f'[[nodes]]\nname = "n{n}"\napi = "127.0.0.1:{ports[17 * n]}"\n'
        f'peer = "127.0.0.1:{ports[17 * n + 1]}"\n'
        for n in range(options.nodes)
    )
    (folder / "keelhaul.toml").write_text(
        f'{nodes}[[models]]\nname = "m"\nslots = 64\ncontext_tokens = 2000000\nquality = "none"\n'
        f'side_requests = false\nservers = ["http://127.0.0.1:{server_port}/v1"]\n'
    )
    multiprocessing.Process(target=serve, args=(server_port,), daemon=True).start()
    with LocalCluster(folder / "keelhaul.toml", folder / "data") as cluster:
        cluster.start()
        cluster.wait_ready()
        processes = [psutil.Process(child.pid) for child in cluster.children.values()]
        processes += [worker for node in processes for worker in node.children(recursive=True)]
        uvloop.run(measure(cluster.urls, processes, options))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--agents", type=int, default=8)
    parser.add_argument("--whole-prompts", action="store_true", help="prompts hold all outputs")
    parser.add_argument("--graph", action="store_true", help="the job's first step has `needs`")
    with tempfile.TemporaryDirectory() as scratch:
        main(Path(scratch), parser.parse_args())
