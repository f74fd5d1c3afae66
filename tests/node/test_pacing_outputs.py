"""Outputs that come faster than a worker can take them."""

import asyncio
from unittest.mock import Mock

import pytest

from keelhaul.node.running import model_calls
from keelhaul.routing.interface import Close
from keelhaul.telemetry.tally import Tally


@pytest.fixture
async def flooded(monkeypatch):
    """The calls, a function that delivers ten outputs, and those that the router has got."""
    monkeypatch.setattr(model_calls, "ModelClient", Mock())
    monkeypatch.setattr(model_calls, "_SHARE_OF_A_TURN", 0)
    told = []
    router = Mock(finished=lambda now, attempt, _: told.append(attempt))
    calls = model_calls.ModelCalls(router, Mock(), Tally(), Mock(), Mock())

    def flood():
        for attempt in range(10):
            model_calls.ModelClient.call_args.args[0](attempt, "output")

    return calls, flood, told


async def test_the_loop_turns_between_outputs_and_a_closed_attempt_is_not_reported(
    flooded, monkeypatch
):
    monkeypatch.setattr(model_calls, "_LONGEST_WAIT_S", 1000)
    calls, flood, told = flooded
    flood()
    calls.perform(Close(3))
    counts = []
    for _ in range(10):
        await asyncio.sleep(0)
        counts.append(len(told))
    assert counts == [1, 2, 3, 4, 5, 6, 7, 8, 9, 9]
    assert told == [0, 1, 2, 4, 5, 6, 7, 8, 9]


async def test_outputs_that_have_waited_long_go_together(flooded, monkeypatch):
    monkeypatch.setattr(model_calls, "_LONGEST_WAIT_S", 0)
    calls, flood, told = flooded
    flood()
    assert calls.behind_s(asyncio.get_running_loop().time() + 5) >= 5
    await asyncio.sleep(0)
    assert len(told) == 10
