"""probe.py CONFIG DURATION_S: times single requests, which the load's own retries would hide.

Twice a second, it submits a job to each node and reads it at another that has just answered.
Each request is one JSON line.
"""

import asyncio
import json
import random
import sys
import time
from pathlib import Path

import aiohttp
import msgspec

from keelhaul.config.addresses import api_url
from keelhaul.config.load import load_config
from keelhaul.sim.load.plan import LoadPlan

PERIOD_S = 0.5


async def timed(session, method, url, path, **options):
    at, body = time.time(), None
    try:
        async with session.request(method, url + path, **options) as reply:
            status, body = reply.status, await reply.json()
    except (aiohttp.ClientError, TimeoutError) as error:
        status = type(error).__name__
    line = {"at": at, "url": url, "method": method, "status": status, "took": time.time() - at}
    print(json.dumps(line), flush=True)
    return body if status in (200, 202) else None


async def probe(session, url, request, answered):
    if job := await timed(session, "POST", url, "/v1/jobs", json=msgspec.to_builtins(request)):
        answered.append(url)
        await timed(session, "GET", random.choice(answered[-7:]), f"/v1/jobs/{job['id']}")


async def main(config_path, duration_s):
    config = load_config(Path(config_path))
    urls = [api_url(config, node) for node in config.nodes]
    requests, answered = LoadPlan(urls=urls, jobs_per_s=1, duration_s=1, seed=0).requests(0), []
    session = aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(limit=0, keepalive_timeout=4),
        headers={"Authorization": f"Bearer {config.keys[0].token}"},
        timeout=aiohttp.ClientTimeout(total=30),
    )
    async with session, asyncio.TaskGroup() as probes:
        for _ in range(int(float(duration_s) / PERIOD_S)):
            for url in urls:
                probes.create_task(probe(session, url, next(requests), answered))
            await asyncio.sleep(PERIOD_S)


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
