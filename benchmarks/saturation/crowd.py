"""Thousands of clients that each submit again as soon as they are answered, whatever the answer.

python benchmarks/saturation/crowd.py 2,3 6000    # the nodes' cores, and the number of clients
"""

import asyncio
import itertools
import os
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import msgspec
import numpy as np
import uvloop

from keelhaul.local.processes import KEELHAUL
from keelhaul.sim.servers.spec import PoolSpec
from keelhaul.sim.stage import Stage, staged
from keelhaul.sim.world import Traffic

SECONDS, STEP_S = 30, 5
HEAD = (
    b"POST /v1/jobs HTTP/1.1\r\nHost: 127.0.0.1\r\n"
    b"Idempotency-Key: %d\r\nContent-Length: %d\r\n\r\n"
)


async def crowd(stage: Stage, clients: int) -> None:
    traffic, keys = Traffic(stage.pool.spec.world(), 1), itertools.count()
    bodies = itertools.cycle([msgspec.json.encode(traffic.next_job().request) for _ in range(999)])
    took_s: dict[str, list[float]] = defaultdict(list)

    async def client(url: str) -> None:
        reader, writer = await asyncio.open_connection("127.0.0.1", int(url.rpartition(":")[2]))
        for body in bodies:
            sent = time.monotonic()
            writer.write(HEAD % (next(keys), len(body)) + body)
            head = await reader.readuntil(b"\r\n\r\n")
            size = int(head.partition(b"Content-Length: ")[2].partition(b"\r")[0])
            reply = msgspec.json.decode(await reader.readexactly(size))
            took_s[reply.get("code", "accepted")].append(time.monotonic() - sent)

    urls = itertools.islice(itertools.cycle(stage.cluster.urls), clients)
    tasks, served = [asyncio.create_task(client(url)) for url in urls], 0
    for _ in range(SECONDS // STEP_S):
        await asyncio.sleep(STEP_S)
        counters = await asyncio.to_thread(stage.pool.control.counters)
        before, served = served, sum(each.requests for each in counters.values())
        print(f"{(served - before) / STEP_S:5.0f} requests a second to servers", end="")
        for code, times in sorted(took_s.items()):
            rate = len(times) / STEP_S
            print(
                f"; {code} {rate:.0f}, p50 {np.median(times):.2f} s, max {max(times):.2f}", end=""
            )
        print()
        took_s.clear()
    print(sum(task.done() for task in tasks), "clients lost their connection")


if __name__ == "__main__":
    cores = sys.argv[1]
    os.sched_setaffinity(0, os.sched_getaffinity(0) - set(map(int, cores.split(","))))
    spec = PoolSpec.sized(60, speed=2, servers_per_process=30)
    with (
        tempfile.TemporaryDirectory() as folder,
        staged(Path(folder), spec, 3, command=("taskset", "-c", cores, *KEELHAUL)) as stage,
    ):
        uvloop.run(crowd(stage, int(sys.argv[2])))
