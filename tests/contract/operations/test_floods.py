"""Many submissions at once: each is answered in time, and only load is a cause for refusing one."""

import asyncio
import gc
import json
import os
import signal
import time
from collections import Counter

import aiohttp
import pytest
import uvloop
from support.local_cluster import running_cluster
from support.machines import machines_in
from support.open_bugs import open_bug

from keelhaul.config.schema import Cluster, split_address
from keelhaul.local.fetch import fetch
from keelhaul.local.processes import KEELHAUL, raise_open_file_limit

RATE, FLOOD_S, MOST_CONNECTIONS = 6000, 30, 18_000
BODY = b'{"input":"Hello","tenant":"t%d","steps":[{},{},{}]}'
HEAD = b"POST /v1/jobs HTTP/1.1\r\nHost: [::1]\r\nIdempotency-Key: %d\r\nContent-Length: %d\r\n\r\n"

pytestmark = pytest.mark.heavy


class Flood:
    """Each request takes an idle connection or a new one, and is timed from when it is written."""

    def __init__(self, addresses):
        self.idle = {address: [] for address in addresses}
        self.replies, self.connections, self._opening = [], 0, set()

    def send(self, address, number):
        if self.idle[address]:
            self.idle[address].pop().send(number)
        elif self.connections < MOST_CONNECTIONS:
            self.connections += 1
            self._opening.add(task := asyncio.create_task(self._open(address, number)))
            task.add_done_callback(self._opening.discard)

    async def _open(self, address, number):
        connect = asyncio.get_running_loop().create_connection
        try:
            (await connect(lambda: Caller(self, self.idle[address]), *address))[1].send(number)
        except OSError:
            self.connections -= 1


class Caller(asyncio.Protocol):
    def __init__(self, flood, idle):
        self._flood, self._idle, self._got = flood, idle, b""

    def connection_made(self, transport):
        self._transport = transport

    def send(self, number):
        body, self._sent_at = BODY % (number % 5), time.monotonic()
        self._transport.write(HEAD % (number, len(body)) + body)

    def data_received(self, data):
        self._got += data
        if self._got.endswith(b"}"):
            self._flood.replies.append((int(self._got[9:12]), time.monotonic() - self._sent_at))
            self._got = b""
            self._idle.append(self)

    def connection_lost(self, error):
        self._flood.connections -= 1
        if self in self._idle:
            self._idle.remove(self)


# The loop ends with thousands of connections open.
@pytest.mark.filterwarnings("ignore::ResourceWarning")
def test_a_flood_with_a_kill_at_its_peak_is_answered_in_time(tmp_path):
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < 3 or raise_open_file_limit() < 20_000:
        pytest.skip("needs 3 cores and 20,000 open files")

    async def flood_and_kill(leader):
        addresses = {node.name: split_address(node.api) for node in cluster.config.nodes}
        flood, began, number = Flood(addresses.values()), time.monotonic(), 0
        while (elapsed_s := time.monotonic() - began) < FLOOD_S:
            if elapsed_s > FLOOD_S / 2 and addresses.pop(leader, None):
                cluster.children[leader].signal(signal.SIGKILL)
            targets = list(addresses.values())
            while number < elapsed_s * RATE:
                number += 1
                flood.send(targets[number % len(targets)], number)
            await asyncio.sleep(0.005)
        await asyncio.sleep(12)
        return flood.replies

    on_one_core = ["taskset", "-c", str(cores[0]), *KEELHAUL]
    settings = {"command": on_one_core, "cluster": Cluster(workers=1)}
    os.sched_setaffinity(0, cores[1:])
    gc.disable()
    try:
        with running_cluster(tmp_path, servers=12, settings=settings) as (cluster, _):
            nodes = json.loads(fetch(f"{cluster.urls[0]}/v1/status")[1])["nodes"]
            leader = max(nodes, key=lambda node: node["load"]["shards_led"])["name"]
            replies = uvloop.run(flood_and_kill(leader))
    finally:
        gc.enable()
        os.sched_setaffinity(0, cores)
        gc.collect()
    assert {status for status, _ in replies} <= {202, 200, 429, 503, 504}
    slowest_s = {status: round(seconds, 1) for status, seconds in sorted(replies)}
    print(Counter(status for status, _ in replies), slowest_s)
    assert max(seconds for _, seconds in replies) <= 10


async def test_idle_nodes_140_ms_apart_take_300_jobs_a_second(tmp_path):
    job = {"input": "Question", "steps": [{"output": "A note."}], "priority": "background"}

    async def submit(number):
        await asyncio.sleep(number / 300)
        async with http.post(f"{url}/v1/jobs", json=job) as reply:
            return (await reply.json()).get("detail", "")

    with machines_in(tmp_path, 3, relays=True) as machines:
        url = machines.url(machines.follower())
        for source in machines.founders:
            for target in set(machines.founders) - {source}:
                machines.way(source, target).lag(0.07)
        async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as http:
            causes = Counter(await asyncio.gather(*map(submit, range(3000))))
    # A crowded machine may be short of CPU.
    assert not {cause: count for cause, count in causes.items() if cause and "CPU" not in cause}


# Not strict, since it passes if no submit is under way at that moment.
@open_bug("C82", "submits ran out of time", always=False)
@pytest.mark.filterwarnings("ignore::ResourceWarning")
def test_nodes_that_are_far_short_of_cpu_refuse_jobs_plainly(tmp_path):
    async def flood_all():
        flood, began, number = Flood(addresses), time.monotonic(), 0
        while (elapsed_s := time.monotonic() - began) < 12:
            while number < elapsed_s * 600:
                number += 1
                flood.send(addresses[number % 3], number)
            await asyncio.sleep(0.005)
        await asyncio.sleep(10)
        return flood.replies

    raise_open_file_limit()
    with machines_in(tmp_path, 3) as machines:
        addresses = [split_address(machines.api(node)) for node in machines.founders]
        for number in range(12):
            machines.spawn(f"other-{number}", ["-c", "while :; do :; done"], command=["sh"])
        for child in machines.children.values():
            for thread in os.listdir(f"/proc/{child.pid}/task"):
                os.sched_setaffinity(int(thread), [max(os.sched_getaffinity(0))])
        statuses = Counter(status for status, _ in uvloop.run(flood_all()))
    assert statuses[202], statuses
    assert not statuses[504], f"submits ran out of time: {statuses}"
