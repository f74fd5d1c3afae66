"""The client and the simulator were written apart, so each checks the other."""

import asyncio

import pytest

from keelhaul.routing.interface import Fault
from keelhaul.sim.servers.condition import Condition
from keelhaul.sim.servers.pool import LocalPool
from keelhaul.sim.servers.spec import PoolSpec


@pytest.fixture(scope="module")
def pool():
    with LocalPool(PoolSpec.sized(3, speed=50, servers_per_process=3)) as pool:
        yield pool


@pytest.mark.parametrize(
    ("misbehaviour", "fault"),
    [
        *[(name, None) for name in (None, "reset_on_reuse", "no_usage", "no_score", "repetition")],
        *[(name, Fault.OVERLOADED) for name in ("http_429", "http_503", "loading")],
        *[(name, Fault.BROKEN) for name in ("http_500", "reset", "error_event", "error_field")],
        *[(name, Fault.BROKEN) for name in ("no_finish_reason", "abort", "garbage")],
        ("reasoning_only", Fault.UNUSABLE),
        ("dead", Fault.UNREACHABLE),
    ],
)
async def test_each_misbehaviour_is_judged_as_documented(harness, pool, misbehaviour, fault):
    url = pool.spec.urls()[0]
    await asyncio.to_thread(pool.control.set, url, Condition(fault=misbehaviour))
    for _ in range(2):
        outcome = await harness.run(url)
        assert outcome[0] is fault if fault else outcome.text and outcome.output_tokens
