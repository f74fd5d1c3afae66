"""However many read at once, a node's memory stays bounded and its loop keeps turning."""

import asyncio
import base64
import json
import os
import time
from collections import Counter
from pathlib import Path

import aiohttp
import pytest
from support.machines import machines_in
from support.scripted_server import DONE, END, HEAD, delta, finish, framed

from keelhaul.client import AsyncClient
from keelhaul.config.schema import Cluster, split_address

ENDED = [{"output": "Done."}]
# Four times the limit on unread replies.
MOST_GROWTH_MIB = 512


def noise(size):
    return base64.b64encode(os.urandom(size))[:size].decode()


def peak_mib(machines):
    status = Path(f"/proc/{machines.children['n1'].pid}/status").read_text()
    return int(status.partition("VmHWM:")[2].split()[0]) >> 10


def elections(machines):
    return sum(machines.log(name).count("took over a shard") for name in machines.founders)


async def submit_all(machines, jobs, at_once=50):
    ids, jobs = [], iter(jobs)

    async def work():
        for job in jobs:
            ids.append((await client.submit(**job)).id)

    async with AsyncClient(machines.url("n1")) as client:
        await asyncio.gather(*(work() for _ in range(at_once)))
        await client.wait(ids[-1])
    return ids


async def archived(machines):
    """Returns the memory of a new process that finds the ended jobs on its disk."""
    await asyncio.sleep(6)
    machines.stop("n1")
    machines.start("n1")
    machines.wait_ready("n1")
    return peak_mib(machines)


async def statuses(machines, path, count):
    async def get():
        async with http.get(machines.url("n1") + path) as reply:
            async for _ in reply.content.iter_any():
                pass
            return reply.status

    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as http:
        return Counter(await asyncio.gather(*(get() for _ in range(count))))


async def test_readers_of_a_large_job_take_bounded_memory(tmp_path):
    with machines_in(tmp_path, 1) as machines:
        (job_id,) = await submit_all(machines, [{"input": noise(8_000_000), "steps": ENDED}])
        before = await archived(machines)
        assert (await statuses(machines, f"/v1/jobs/{job_id}", 300))[200]
        assert peak_mib(machines) - before < MOST_GROWTH_MIB


@pytest.mark.heavy
async def test_erasing_a_tag_takes_bounded_memory(tmp_path):
    with machines_in(tmp_path, 1) as machines:
        job = {"input": noise(8_000_000), "tags": ["batch"], "steps": ENDED}
        for job_id in await submit_all(machines, [job] * 120, at_once=2):
            machines.call("n1", f"/v1/jobs/{job_id}?wait=30")
            assert machines.call("n1", f"/v1/jobs/{job_id}/feedback", {"correct": True})[0] == 204
        before = await archived(machines)
        async with AsyncClient(machines.url("n1")) as client:
            assert await client.delete_tag("batch") == 120
        assert peak_mib(machines) - before < MOST_GROWTH_MIB


@pytest.mark.heavy
async def test_a_crowd_at_the_feed_gets_pages_in_bounded_memory(tmp_path):
    with machines_in(tmp_path, 1) as machines:
        jobs = ({"input": "Hello", "steps": [{"output": noise(1400)}] * 5} for _ in range(1000))
        await submit_all(machines, jobs)
        before, path, alone_s = await archived(machines), "/v1/ended?limit=1000", []
        for _ in range(5):
            began = time.monotonic()
            assert await statuses(machines, path, 1) == {200: 1}
            alone_s.append(time.monotonic() - began)
        # A quarter of those that fit in 6 s, one after the other.
        assert (await statuses(machines, path, 700))[200] >= 1.5 / min(alone_s)
        assert peak_mib(machines) - before < MOST_GROWTH_MIB


@pytest.mark.heavy
async def test_a_crowd_of_waiters_causes_no_election(tmp_path):
    def answer(body):
        yield HEAD
        for _ in range(20):
            yield from (framed(delta(noise(22_500))), 0.5)
        yield framed(finish() + DONE) + END

    async def wait():
        reader, writer = await asyncio.open_connection(*split_address(machines.api(leader)))
        writer.write(f"GET /v1/jobs/{job_id}?wait=60 HTTP/1.0\r\n\r\n".encode())
        status = (await reader.readline()).split()[1]
        while await reader.read(1 << 20):
            pass
        writer.close()
        return status

    with machines_in(tmp_path, 3, answer=answer) as machines:
        leader, waits = machines.leader(), []
        job = {"input": "Hello", "steps": [{"max_tokens": 1_000_000}]}
        job_id = machines.call(leader, "/v1/jobs", job)[1]["id"]
        before = elections(machines)
        for _ in range(50):
            waits += [asyncio.create_task(wait()) for _ in range(100)]
            await asyncio.sleep(0.08)
        assert b"200" in await asyncio.gather(*waits)
        assert len(machines.call(leader, f"/v1/jobs/{job_id}")[1]["output"]) == 450_000
        assert elections(machines) == before


@pytest.mark.heavy
@pytest.mark.timeout(600)
async def test_a_report_on_many_tenants_causes_no_election(tmp_path):
    with machines_in(tmp_path, 3) as machines:
        jobs = ({"input": "Hi", "tenant": f"user-{n}", "steps": ENDED} for n in range(100_000))
        await submit_all(machines, jobs)
        await asyncio.sleep(6)
        before = elections(machines)
        for _ in range(3):
            assert (
                len(machines.call(machines.leader(), "/v1/report?by=tenant")[1]["rows"]) == 100_000
            )
            await asyncio.sleep(2)
        assert elections(machines) == before


async def test_clients_that_read_steadily_get_whole_replies_to_their_changes(tmp_path):
    async def append(job_id):
        body = json.dumps({"after": 1, "steps": [{"output": "More."}]})
        async with http.post(f"{machines.url('n1')}/v1/jobs/{job_id}/steps", data=body) as reply:
            while piece := await reply.content.read(1 << 16):
                await asyncio.sleep(len(piece) / 5e6)
            return reply.status

    with machines_in(tmp_path, 1) as machines:
        job = {"input": "Hello", "open": True, "metadata": {"file": "lorem ipsum " * 660_000}}
        ids = await submit_all(machines, [job | {"steps": ENDED}] * 24, at_once=1)
        async with aiohttp.ClientSession() as http:
            assert set(await asyncio.gather(*map(append, ids))) == {200}


async def test_the_feed_reaches_its_end_with_many_partitions_far_apart(tmp_path):
    with machines_in(tmp_path, 3, relays=True, cluster=Cluster(workers=1, partitions=16)) as far:
        ids = await submit_all(far, [{"input": "Hi", "steps": ENDED}] * 10, at_once=1)
        for source in far.founders:
            for target in set(far.founders) - {source}:
                far.way(source, target).lag(0.05)
        seen, page = [], {"cursor": "", "more": True}
        for _ in range(8):
            if page["more"]:
                page = far.call("n1", f"/v1/ended?cursor={page['cursor']}")[1]
                seen += [job["id"] for job in page["jobs"]]
        assert (page["more"], sorted(seen)) == (False, sorted(ids))
        # Under load every partition has new jobs for every page, and the reader must keep up.
        ids = await submit_all(far, [{"input": "Hi", "steps": ENDED}] * 150, at_once=50)
        for job_id in ids:
            far.call("n1", f"/v1/jobs/{job_id}?wait=30")
        page = far.call("n1", f"/v1/ended?limit=1000&cursor={page['cursor']}")[1]
    assert (page["more"], sorted(job["id"] for job in page["jobs"])) == (False, sorted(ids))
