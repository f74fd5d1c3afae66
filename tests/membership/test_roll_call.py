"""What a roll call found is kept for a request that is repeated slowly, unless it is an absence."""

import asyncio

import pytest
from support.addresses import own_network

from keelhaul.config.schema import Config, Node
from keelhaul.membership import roll_call
from keelhaul.membership.identity import Identity
from keelhaul.membership.introductions import Introductions


@pytest.mark.parametrize("is_running", [True, False])
async def test_only_an_absence_goes_stale(is_running, monkeypatch):
    monkeypatch.setattr(roll_call, "_FRESH_S", 0.0)
    monkeypatch.setattr(roll_call, "_GREET_S", 4.0 if is_running else 0.1)
    with own_network() as network:
        host = f"{network}.1"
        peers = {"n2": f"{host}:7500"}
        config = Config((Node("n2", f"{host}:7400", peers["n2"]),), ())
        joiner = Introductions(lambda: Identity.blank("n2", config), lambda: config, dict)
        async with asyncio.TaskGroup() as tasks:
            listening = tasks.create_task(joiner.mesh.run(host, 7500 if is_running else 7501))
            call = roll_call.RollCall(Identity.blank("n1", config), lambda: config, peers)
            assert await call.ends_soon()
            listening.cancel()
        await asyncio.sleep(0.05)
        assert call.answers_for(peers) == is_running
