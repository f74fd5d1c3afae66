"""In a lasting overload of jobs that are bound to one model, the excess gets `busy`.

docs/routing.md: a new job gets `busy` when the work that is due before it would make it late,
"counting only the models that the job may use".

All jobs here are alike, so no long tail excuses admitting one that will be late.
"""

import asyncio
import random
import time
from collections import Counter
from dataclasses import dataclass, field

import aiohttp
import pytest
from support.machines import machines_in

pytestmark = [pytest.mark.heavy]

TWO = {"small": {"slots": 64}, "large": {"slots": 8}}


@dataclass
class Stream:
    tenant: str
    per_s: float
    until_s: float
    from_s: float = 0.0
    steps: int = 3
    step_s: float = 0.4
    fields: dict = field(default_factory=dict)
    step_fields: dict = field(default_factory=dict)


def body(stream, number=0):
    step = {"instruction": f"Take {stream.step_s} s.", **stream.step_fields}
    return {
        "input": f"Question {number}.",
        "tenant": stream.tenant,
        "steps": [step] * stream.steps,
        **stream.fields,
    }


def run(urls, streams, end_s, events=()):
    """Returns a row for each submit. `events` are (seconds, function) pairs."""
    return asyncio.run(_run(urls, streams, end_s, events))


async def _run(urls, streams, end_s, events):
    began, rows, tasks = time.monotonic(), [], []

    def now():
        return time.monotonic() - began

    async def one(http, stream):
        rows.append(row := {"tenant": stream.tenant, "at": now(), "status": "unanswered"})
        try:
            url = f"{random.choice(urls)}/v1/jobs"
            async with http.post(url, json=body(stream, len(rows))) as reply:
                job = await reply.json()
                row.update(status=reply.status, reply_s=now() - row["at"])
        except aiohttp.ClientError:
            row["status"] = "no connection"
        if row["status"] != 202:
            if row["status"] != "no connection":
                row.update(end=job["code"], detail=job["detail"])
            return
        row.update(id=job["id"], end="unfinished")
        while job.get("status") not in ("completed", "failed"):
            try:
                async with http.get(f"{random.choice(urls)}/v1/jobs/{row['id']}?wait=20") as reply:
                    job = await reply.json()
            except aiohttp.ClientError:
                await asyncio.sleep(0.1)
        row["took_s"] = now() - row["at"]
        is_late = row["took_s"] > stream.fields.get("deadline_s", 60)
        row["end"] = "failed" if job["status"] == "failed" else "late" if is_late else "on time"
        row["job"] = job

    async def feed(http, stream):
        at = stream.from_s + random.random() / stream.per_s
        while at < stream.until_s:
            await asyncio.sleep(at - now())
            tasks.append(asyncio.create_task(one(http, stream)))
            at += 1 / stream.per_s

    async def later(at, act):
        await asyncio.sleep(at)
        await asyncio.to_thread(act)

    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as http:
        tasks += [asyncio.create_task(feed(http, stream)) for stream in streams]
        tasks += [asyncio.create_task(later(*event)) for event in events]
        while now() < end_s and not all(task.done() for task in tasks):
            await asyncio.sleep(0.5)
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
    return rows


def tally(rows, prefix, from_s=0.0, until_s=1e9):
    own = [r for r in rows if r["tenant"].startswith(prefix) and from_s <= r["at"] < until_s]
    return Counter(f"{r['status']} {r.get('end')}" for r in own)


def overload(folder, models, bounds):
    """150 jobs a second of three 0.6 s steps. 64 slots can finish 35 a second."""
    jobs = Stream("acme", 150, 55, step_s=0.6, fields={"deadline_s": 10}, step_fields=bounds)
    with machines_in(folder, 1, models=models) as machines:
        rows = run([machines.url("n1")], [jobs], 56)
    counts = tally(rows, "acme", 20, 40)
    admitted = sum(count for end, count in counts.items() if end.startswith("202"))
    shed = sum("overloaded for some time" in row.get("detail", "") for row in rows)
    print(f"RESULT {dict(counts)}, and {shed} refused in all for a lasting overload")
    assert counts["202 on time"] >= admitted / 2, (
        f"expected most admitted jobs to be on time and the rest to get busy, but of {admitted} "
        f"admitted between 20 and 40 s, with room for 711, {counts['202 on time']} were: {counts}"
    )


def test_jobs_bound_to_one_model_are_refused_and_not_left_to_starve(tmp_path):
    overload(tmp_path, TWO, {"max_model": "small"})


def test_control_the_same_jobs_with_no_bound(tmp_path):
    overload(tmp_path, TWO, {})


def test_control_a_pool_of_only_that_model(tmp_path):
    overload(tmp_path, {"small": TWO["small"]}, {})


LOOP = {"name": "a", "repeat": {"from": "a", "until": {"starts_with": "PASS"}, "max": 8}}


def overload_of_loops(folder, models, bounds):
    """56 jobs a second of eight 0.6 s rounds. 64 slots can finish 13 a second."""
    step = {**LOOP, **bounds}
    jobs = Stream("acme", 56, 55, steps=1, step_s=0.6, fields={"deadline_s": 10}, step_fields=step)
    with machines_in(folder, 1, models=models) as machines:
        counts = tally(run([machines.url("n1")], [jobs], 56), "acme", 20, 40)
    print(">>", counts)
    admitted = sum(count for end, count in counts.items() if end.startswith("202"))
    assert counts["202 on time"] >= admitted / 2, f"there was room for 267 jobs: {counts}"


def test_loops_bound_to_one_model_are_refused_and_not_left_to_starve(tmp_path):
    overload_of_loops(tmp_path, TWO, {"max_model": "small"})


def test_control_loops_in_a_pool_of_only_that_model(tmp_path):
    overload_of_loops(tmp_path, {"small": TWO["small"]}, {})
