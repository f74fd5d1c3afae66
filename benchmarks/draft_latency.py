"""How long a token takes from a model server to a client that watches drafts, at any node.

python benchmarks/draft_latency.py --streams 1000 --chunks-per-s 4
"""

import argparse
import asyncio
import json
import multiprocessing
import random
import re
import statistics
import tempfile
import time
from pathlib import Path

import aiohttp
import psutil
import uvloop

from keelhaul.local.cluster import LocalCluster
from keelhaul.local.ports import free_ports

HEAD = b"HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\nConnection: close\r\n\r\n"
CHUNK = b'data: {"choices":[{"delta":{"content":"<%.4f>"},"finish_reason":%b}]}\n\n'
# Time for the watcher to connect, as it has while a real server reads the prompt.
PREFILL_S = 1.0
STREAM_S = 20.0


def serve(port, gap_s):
    """Each chunk holds the time at which it was sent."""

    async def answer(reader, writer):
        is_probe = (await reader.read(1 << 16)).startswith(b"GET")
        writer.write(HEAD)
        if not is_probe:
            await asyncio.sleep(PREFILL_S)
            for _ in range(int(STREAM_S / gap_s)):
                writer.write(CHUNK % (time.monotonic(), b"null"))
                await asyncio.sleep(gap_s)
                if writer.is_closing():
                    return
            writer.write(CHUNK % (time.monotonic(), b'"stop"') + b"data: [DONE]\n\n")
        writer.close()

    async def run():
        server = await asyncio.start_server(answer, "127.0.0.1", port, backlog=4096)
        await server.serve_forever()

    uvloop.run(run())


async def watch(http, urls, firsts, others):
    await asyncio.sleep(random.uniform(0, 2 * STREAM_S))
    job = {"input": "Why?", "steps": [{}], "deadline_s": 600}
    async with http.post(f"{random.choice(urls)}/v1/jobs", json=job) as reply:
        if reply.status != 202:
            return
        path = reply.headers["Location"]
    async with http.get(f"{random.choice(urls)}{path}/events?drafts=true") as reply:
        async for line in reply.content:
            if line.startswith(b'data: {"step"'):
                now, draft = time.monotonic(), json.loads(line[6:])
                delays = [now - float(at) for at in re.findall(r"<([0-9.]+)>", draft["text"])]
                if draft["offset"] == 0:
                    firsts.append(delays.pop(0))
                others += delays


async def measure(urls, streams):
    """Twice as many jobs start within two streams' time, so `streams` are open in the middle."""
    firsts, others = [], []
    timeout = aiohttp.ClientTimeout(total=None)
    async with aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(limit=0), timeout=timeout
    ) as http:
        await asyncio.gather(*[watch(http, urls, firsts, others) for _ in range(2 * streams)])
    for name, delays in ("first tokens", firsts), ("later tokens", others):
        cuts = statistics.quantiles(delays, n=100)
        print(f"{len(delays)} {name}: p50 {cuts[49] * 1e3:.1f} ms, p99 {cuts[98] * 1e3:.1f} ms")
    return len(firsts) + len(others)


def main(folder):
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--streams", type=int, default=1000)
    parser.add_argument("--chunks-per-s", type=float, default=4)
    parser.add_argument("--nodes", type=int, default=3)
    options = parser.parse_args()
    server_port, *ports = free_ports(1 + 17 * options.nodes)
    (folder / "keelhaul.toml").write_text(
        "".join(
            f'[[nodes]]\nname = "n{n}"\napi = "127.0.0.1:{ports[17 * n]}"\n'
            f'peer = "127.0.0.1:{ports[17 * n + 1]}"\n'
            for n in range(options.nodes)
        )
        + f'[[models]]\nname = "m"\nslots = {2 * options.streams}\nquality = "none"\n'
        + f'side_requests = false\nservers = ["http://127.0.0.1:{server_port}/v1"]\n'
    )
    arguments = server_port, 1 / options.chunks_per_s
    server = multiprocessing.Process(target=serve, args=arguments, daemon=True)
    server.start()
    with LocalCluster(folder / "keelhaul.toml", folder / "data") as cluster:
        cluster.start()
        cluster.wait_ready()
        nodes = [p for p in psutil.Process().children(recursive=True) if p.pid != server.pid]
        before_s = sum(sum(node.cpu_times()[:2]) for node in nodes)
        chunks = uvloop.run(measure(cluster.urls, options.streams))
        cpu_s = sum(sum(node.cpu_times()[:2]) for node in nodes) - before_s
        print(f"{cpu_s / chunks * 1e6:.0f} us of the nodes' CPU a chunk, all their work included")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        main(Path(scratch))
