"""One tenant floods a cluster, while another sends small jobs and has long steps running."""

import asyncio
import base64
import os
import time
import uuid
from collections import Counter
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field
from functools import partial

import aiohttp
import psutil
import uvloop
from support.machines import machines_in
from support.model_servers import chats
from support.relay import Wire
from support.site import ACME, CLUSTER, KEYS, OPERATOR, ZETA, bearer
from support.waiting import repeating


def noise(size):
    """Text that packs to about this many bytes."""
    return base64.b64encode(os.urandom(size)).decode()


def why(status, reply):
    if status in (200, 202, 204):
        return "ok"
    return "busy" if reply.get("code") == "busy" else f"{status} {reply.get('detail', '')[:45]}"


@contextmanager
def cluster(folder, nodes=3, **options):
    models = {"only": {"slots": 256, "context_tokens": 10_000_000, "side_requests": False}}
    options = {"cluster": CLUSTER, "keys": KEYS, "models": models, **options}
    with machines_in(folder, nodes, **options) as m:
        m.token = OPERATOR.token
        yield m


def narrow(m, mbit_s, machines=None):
    """Each machine can send this much to the others in all."""
    machines = machines or m.founders + m.runners
    for source in machines:
        wire = Wire(mbit_s * 125_000)
        for target in set(machines) - {source}:
            m.way(source, target).wire = wire


def elections(m):
    return sum(m.log(node).count("took over a shard") for node in m.founders)


def crowd(m, at, callers, work, items, seconds=300):
    """Runs `work(call, item)` as acme for each item, and counts the replies."""
    replies, items, until = Counter(), iter(items), time.monotonic() + seconds

    async def run():
        async def call(method, path, body=None):
            async with http.request(method, path, json=body) as reply:
                answer = await reply.json(content_type=None) or {}
            replies[why(reply.status, answer)] += 1
            if reply.status >= 429:
                await asyncio.sleep(1)
            return reply.status, answer

        async def caller():
            for item in items:
                await work(call, item)
                if time.monotonic() > until:
                    return

        links = aiohttp.TCPConnector(limit=0)
        async with aiohttp.ClientSession(m.url(at), connector=links, headers=bearer(ACME)) as http:
            await asyncio.gather(*[caller() for _ in range(callers)])

    uvloop.run(run())
    return replies


def make_jobs(m, count, body, *, wait=True, callers=8, at="n1"):
    """Returns their ids, once they have ended or wait for steps."""
    ids = []

    async def make(call, _):
        while (answer := await call("POST", "/v1/jobs", body()))[0] != 202:
            assert answer[0] >= 429, answer
        ids.append(answer[1]["id"])
        if wait:
            await call("GET", f"/v1/jobs/{ids[-1]}?wait=60")

    crowd(m, at, callers, make, range(count))
    return ids


@dataclass
class Harm:
    replies: Counter = field(default_factory=Counter)
    slowest_s: float = 0.0
    frozen_s: float = 0.0
    elections: int = 0
    steps_run_again: int = 0
    peak_mib: int = 0

    @property
    def errors(self):
        return self.replies.total() - self.replies["ok"] - self.replies["busy"]


@contextmanager
def bystander(m, at):
    """Yields what the tenant zeta has suffered, which is filled in at the end."""
    harm, zeta = Harm(), bearer(ZETA)

    def small_job():
        body = {"input": "Hello.", "steps": [{}]}
        return why(*m.call(at, "/v1/jobs", body, key=uuid.uuid4().hex, headers=zeta))

    def mib():
        pids = [child.pid for child in m.children.values() if child.alive]
        return max(psutil.Process(pid).memory_info().rss for pid in pids) >> 20

    title = f"Essay {uuid.uuid4().hex}."
    essay = {"input": f"{title} Take 250 s.", "steps": [{}], "deadline_s": 900}
    essays = len([m.submit(at, **essay, tenant="zeta") for _ in range(6)])
    time.sleep(1)
    before = elections(m)
    with ExitStack() as stack:
        small = stack.enter_context(repeating(small_job, 5, 0.5))
        sizes = stack.enter_context(repeating(mib, 1, 0.5))
        probes = [
            stack.enter_context(repeating(partial(m.call, each, "/healthz"), 1, 0.2))
            for each in m.children
        ]
        yield harm
    harm.frozen_s = round(max(end - start for own in probes for start, end, _ in own), 1)
    harm.replies.update(reply for *_, reply in small)
    harm.slowest_s = round(max(end - start for start, end, _ in small), 1)
    harm.elections, harm.peak_mib = elections(m) - before, max(size for *_, size in sizes)
    sent = sum(len(chats(each, title)) for pool in m.pool.values() for each in pool)
    harm.steps_run_again = sent - essays
