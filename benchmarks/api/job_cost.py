"""A node's CPU for a job through each interface, and for reading one, on small and large inputs.

python benchmarks/api/job_cost.py
The node is real, and its model server answers at once.
"""

import asyncio
import json
import multiprocessing
import statistics
import tempfile
from collections import defaultdict
from pathlib import Path

import aiohttp
import psutil
import uvloop
from aiohttp import web

from keelhaul.local.cluster import LocalCluster
from keelhaul.local.ports import free_ports

ANSWER = "It never ends because nothing changes the counter. " * 20
CHUNK = {"choices": [{"delta": {"content": ANSWER}, "finish_reason": "stop"}]}
CODE = 'if (a[%d] == "x") { return f(b, c); }\n'
# The number of messages, their characters in all, and how many jobs a round has.
INPUTS = {
    "2 KB": (1, 2_000, 200),
    "100 KB": (1, 100_000, 80),
    "100 KB in 201 messages": (201, 100_000, 80),
    "2 MB": (1, 2_000_000, 16),
}
READS = {
    "read": "/v1/jobs/{id}",
    "read with its input": "/v1/jobs/{id}?include=request",
    "list of 100": "/v1/jobs?limit=100",
}
ROUNDS, CALLERS = 3, 8


def serve(port):
    async def answer(request):
        await request.read()
        return web.Response(text=f"data: {json.dumps(CHUNK)}\n\ndata: [DONE]\n\n")

    application = web.Application(client_max_size=1 << 24)
    application.router.add_route("*", "/{path:.*}", answer)
    web.run_app(application, host="127.0.0.1", port=port, print=None)


def calls(count, characters):
    """By name: the path and body of a request, and what follows it, if anything."""
    text = "".join(CODE % line for line in range(characters // count // len(CODE)))
    messages = [{"role": ("user", "assistant")[n % 2], "content": text} for n in range(count)]
    job, chat = {"messages": messages, "steps": [{}]}, {"model": "auto", "messages": messages}
    response, message = {"model": "auto", "input": messages}, chat | {"max_tokens": 1000}
    forks = [{"name": name, "needs": []} for name in "abc"]
    graph = job | {"steps": [*forks, {"needs": list("abc")}]}
    return {
        "job, wait": ("/v1/jobs", job, "?wait=60"),
        "job, events": ("/v1/jobs", job, "/events"),
        "chain of 4": ("/v1/jobs", job | {"steps": [{}] * 4}, "?wait=60"),
        "graph of 4": ("/v1/jobs", graph, "?wait=60"),
        "chat": ("/v1/chat/completions", chat, None),
        "live chat": ("/v1/chat/completions", chat | {"stream": True}, None),
        "response": ("/v1/responses", response, None),
        "live response": ("/v1/responses", response | {"stream": True}, None),
        "message": ("/v1/messages", message, None),
        "live message": ("/v1/messages", message | {"stream": True}, None),
    }


async def run_jobs(url, call, jobs):
    path, body, then = call[0], json.dumps(call[1]).encode(), call[2]

    async def caller(http):
        for _ in range(jobs // CALLERS):
            async with http.post(path, data=body) as reply:
                text = await reply.text()
            if then is not None:
                async with http.get(reply.headers["Location"] + then) as reply:
                    text = await reply.text()
            assert ANSWER in text, text

    async with aiohttp.ClientSession(url) as http:
        await asyncio.gather(*(caller(http) for _ in range(CALLERS)))


async def run_reads(url, path, count):
    """`path` may name the newest job as {id}."""
    async with aiohttp.ClientSession(url, raise_for_status=True) as http:
        async with http.get("/v1/jobs?limit=1") as reply:
            path = path.format(id=(await reply.json())["jobs"][0]["id"])
        for _ in range(count):
            async with http.get(path) as reply:
                await reply.read()


def cost_ms(node, run, url, what, count):
    before_s = sum(node.cpu_times()[:2])
    uvloop.run(run(url, what, count))
    return (sum(node.cpu_times()[:2]) - before_s) / count * 1e3


def main(folder):
    server_port, api_port, peer_port, *_ = free_ports(18)
    (folder / "keelhaul.toml").write_text(
        f'[[nodes]]\nname = "a"\napi = "127.0.0.1:{api_port}"\npeer = "127.0.0.1:{peer_port}"\n'
        f'[[models]]\nname = "m"\nslots = 64\ncontext_tokens = 2000000\nquality = "none"\n'
        f'side_requests = false\nservers = ["http://127.0.0.1:{server_port}/v1"]\n'
    )
    multiprocessing.Process(target=serve, args=(server_port,), daemon=True).start()
    with LocalCluster(folder / "keelhaul.toml", folder / "data") as cluster:
        cluster.start()
        cluster.wait_ready()
        node, url = psutil.Process(cluster.children["a"].pid), cluster.urls[0]
        costs = defaultdict(lambda: defaultdict(list))
        for size, (count, characters, jobs) in INPUTS.items():
            for _ in range(ROUNDS):
                for name, call in calls(count, characters).items():
                    costs[name][size].append(cost_ms(node, run_jobs, url, call, jobs))
                for name, path in READS.items():
                    costs[name][size].append(cost_ms(node, run_reads, url, path, jobs))
    print(f"{'ms of CPU, median (worst)':26}", *(size.rjust(22) for size in INPUTS))
    for name, by_size in costs.items():
        cells = (f"{statistics.median(c):.2f} ({max(c):.2f})" for c in by_size.values())
        print(f"{name:26}", *(cell.rjust(22) for cell in cells))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        main(Path(scratch))
