"""Do urgent jobs get refused when nodes restart with 30,000 patient jobs waiting?

uv run python benchmarks/saturation/patient_restart.py [KEELHAUL_COMMAND]
"""

import asyncio
import itertools
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import aiohttp

from keelhaul.sim.servers.spec import PoolSpec
from keelhaul.sim.stage import staged

PATIENT, URGENT_PER_S, PHASE_S = 30_000, 15, 30
STEPS = [{"kind": "solve", "instruction": "Answer."}] * 3


async def submit(session, urls, number, deadline_s):
    """The reply's status, from the first node that gives one other than `unavailable`."""
    job = {"input": f"Question {number}", "steps": STEPS, "deadline_s": deadline_s}
    job["timeout_s"] = 2 * deadline_s
    for turn in range(number, number + len(urls)):
        try:
            url, key = f"{urls[turn % len(urls)]}/v1/jobs", {"Idempotency-Key": str(number)}
            async with session.post(url, json=job, headers=key) as reply:
                outcome = "accepted" if reply.ok else (await reply.json())["code"]
        except aiohttp.ClientError:
            outcome = "unavailable"
        if outcome in ("accepted", "busy"):
            break
    return outcome


async def urgent(session, urls, numbers, is_done):
    tasks, began = [], time.monotonic()
    while not is_done() or time.monotonic() - began < PHASE_S:
        tasks.append(asyncio.create_task(submit(session, urls, next(numbers), 60)))
        await asyncio.sleep(1 / URGENT_PER_S)
    return dict(Counter(await asyncio.gather(*tasks)))


async def measure(cluster):
    numbers, accepted = itertools.count(), Counter()

    async def fill():
        while accepted["accepted"] < PATIENT and accepted.total() < 3 * PATIENT:
            accepted[await submit(session, cluster.urls, next(numbers), 8 * 3600)] += 1

    def restart():
        for name in cluster.names[:2]:
            began = time.monotonic()
            print(f"{name} exits", cluster.stop(name), f"after {time.monotonic() - began:.1f} s")
            cluster.start(name)
            cluster.wait_ready()
        time.sleep(PHASE_S)

    async with aiohttp.ClientSession() as session:
        await asyncio.gather(*(fill() for _ in range(16)))
        print("patient:", dict(accepted))
        print("urgent, before:", await urgent(session, cluster.urls, numbers, lambda: True))
        restarting = asyncio.create_task(asyncio.to_thread(restart))
        print("urgent, after:", await urgent(session, cluster.urls, numbers, restarting.done))


with tempfile.TemporaryDirectory() as folder:
    spec = PoolSpec.sized(30, servers_per_process=15)
    with staged(Path(folder), spec, 3, command=sys.argv[1:] or None) as stage:
        asyncio.run(measure(stage.cluster))
