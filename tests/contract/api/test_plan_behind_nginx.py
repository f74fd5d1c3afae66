"""`GET /v1/plan`, which the dashboard's Forecast button calls, works behind the shipped proxy.

docs/api.md, Behind a proxy: "Start from deploy/nginx.conf, which is tested", and "Let a reply take
300 s". docs/sizing-a-pool.md: a plan takes 20 to 50 s, and the dashboard gives the same forecast.
The two tests share a cluster, since a plan needs over a minute of traffic.
"""

import asyncio
import random
import time

import pytest
from support.machines import machines_in
from support.scripted_server import DONE, END, HEAD, delta, finish, framed, usage

from keelhaul.client import AsyncClient

pytestmark = [pytest.mark.heavy]

STEPS = [{"instruction": "Go on.", "kind": kind} for kind in ("plan", "solve", "check", "revise")]


def play(body):
    yield HEAD
    for _ in range(words := random.randint(3, 10)):
        yield from [framed(delta(f"word{random.random()} ")), 0.05]
    yield framed(finish(quality_score=random.random()) + usage(10 * words, 20) + DONE) + END


async def send_traffic(url):
    async with AsyncClient(url) as client, asyncio.TaskGroup() as jobs:
        until = time.monotonic() + 68
        while time.monotonic() < until:
            jobs.create_task(client.run("A question.", STEPS, deadline_s=30))
            await asyncio.sleep(1 / 15)


@pytest.fixture(scope="module")
def m(tmp_path_factory):
    models = {name: {"slots": 16} for name in ("small", "medium", "large")}
    with machines_in(tmp_path_factory.mktemp("plan"), 3, answer=play, models=models) as m:
        m.start_nginx("proxy", m.founders)
        asyncio.run(send_traffic(m.url("proxy")))
        yield m


def ask_for_a_plan(m, machine):
    began = time.monotonic()
    status, reply = m.call(machine, "/v1/plan?servers=&load=1.5", timeout_s=150)
    took_s = time.monotonic() - began
    assert status == 200, f"Expected a plan, but after {took_s:.0f} s came {status}: {reply}"


def test_control_straight_from_a_node(m):
    ask_for_a_plan(m, "n1")


def test_a_plan_comes_through_the_proxy(m):
    ask_for_a_plan(m, "proxy")
