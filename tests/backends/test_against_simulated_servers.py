"""The client and the simulator were written apart, so each checks the other."""

import asyncio

import pytest

from keelhaul.backends import batching
from keelhaul.backends.connection import Connection
from keelhaul.config.schema import Model
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.routing.interface import Attempt, Fault, Task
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
        *[(name, None) for name in (None, "reset_on_reuse", "no_usage", "no_score")],
        *[(name, Fault.OVERLOADED) for name in ("http_429", "http_503", "loading")],
        *[(name, Fault.BROKEN) for name in ("http_500", "error_event", "error_field")],
        *[(name, Fault.BROKEN) for name in ("no_finish_reason", "abort", "garbage")],
        ("reset", Fault.DISCONNECTED),
        ("repetition", Fault.UNUSABLE),
        ("dead", Fault.UNREACHABLE),
    ],
)
async def test_each_misbehaviour_is_judged_as_documented(harness, pool, misbehaviour, fault):
    url = pool.spec.urls()[0]
    await asyncio.to_thread(pool.control.set, url, Condition(fault=misbehaviour))
    for _ in range(2):
        outcome = await harness.run(url)
        assert outcome[0] is fault if fault else outcome.text and outcome.output_tokens


@pytest.mark.parametrize("choice", ["required", {"type": "function", "function": {"name": "add"}}])
async def test_a_simulated_model_calls_the_tool_that_it_must(harness, pool, choice):
    tools = ({"type": "function", "function": {"name": "add"}},)
    step = StepRequest(tools=tools, tool_choice=choice)
    attempt = Attempt(
        Task("job_1", JobRequest("Why?", (step,)), 0.0), "", pool.spec.urls()[1], 8000
    )
    harness.client.send(attempt, Model(name="any", servers=()))
    assert [call.function.name for call in (await harness.outcome(attempt)).tool_calls] == ["add"]


async def test_a_simulated_server_can_be_read_in_batches(harness, monkeypatch):
    """It must confirm `Connection: close` as real ones do, or benchmarks time the wrong path."""
    reads, receive = [], Connection.receive
    monkeypatch.setattr(batching, "CONNECTION_COST_READS", -1000)
    monkeypatch.setattr(Connection, "receive", lambda *a: reads.append(receive(*a)))
    with LocalPool(PoolSpec.sized(3, servers_per_process=3, tokens_per_chunk=1)) as slow:
        tokens = [(await harness.run(slow.spec.urls()[0])).output_tokens for _ in range(3)]
    assert len(reads) < sum(tokens) / 4
