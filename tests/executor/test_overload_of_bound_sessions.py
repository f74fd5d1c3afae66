"""As C103, for sessions: an overload must refuse new ones, and let begun ones finish."""

import asyncio
import time
from collections import Counter

import aiohttp
import pytest
from support.machines import machines_in

pytestmark = [pytest.mark.heavy]

SMALL = {"small": {"slots": 64}}
PER_S, CALLS, DEADLINE_S = 40, 8, 10


async def sessions(url, bounds):
    """How those that began between 20 and 40 s stand at 55 s, and why later calls were refused."""
    ends, refusals, start = Counter(), Counter(), time.monotonic()

    async def calls(http, number):
        body = {"input": f"Question {number}.", "steps": [{"instruction": "Take 0.6 s.", **bounds}]}
        headers = {"Keelhaul-Session": f"s{number}", "Keelhaul-Deadline": str(DEADLINE_S)}
        began, made = time.monotonic(), 0
        while made < CALLS:
            async with http.post("/v1/jobs", json=body, headers=headers) as reply:
                job = await reply.json(content_type=None)
            if reply.status != 202:
                if not made:
                    return "refused"
                refusals[job["detail"]] += 1
                await asyncio.sleep(1)
                continue
            made += 1
            while job.get("status") not in ("completed", "failed"):
                async with http.get(f"/v1/jobs/{job['id']}?wait=60") as reply:
                    job = await reply.json()
        return "on time" if time.monotonic() - began < DEADLINE_S else "late"

    async with aiohttp.ClientSession(url, connector=aiohttp.TCPConnector(limit=0)) as http:
        tasks = []
        for number in range(55 * PER_S):
            await asyncio.sleep(start + number / PER_S - time.monotonic())
            tasks.append(asyncio.create_task(calls(http, number)))
        for task in tasks[20 * PER_S : 40 * PER_S]:
            ends[task.result() if task.done() else "unfinished"] += 1
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
    return ends, refusals


def overload(folder, models, bounds):
    with machines_in(folder, 1, models=models) as m:
        ends, refusals = asyncio.run(sessions(m.url("n1"), bounds))
    print(">>", facts := f"with room for 267: {dict(ends)}; later calls refused: {dict(refusals)}")
    assert ends["on time"] >= (ends.total() - ends["refused"]) / 2, facts


def test_sessions_bound_to_one_model_are_refused_and_not_left_to_starve(tmp_path):
    overload(tmp_path, {**SMALL, "large": {"slots": 8}}, {"max_model": "small"})


def test_control_a_pool_of_only_that_model(tmp_path):
    overload(tmp_path, SMALL, {})
