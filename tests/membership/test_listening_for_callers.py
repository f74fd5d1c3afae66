"""A sole voter listens until any member that it does not know of has had its say."""

import asyncio
import time

import pytest
from msgspec.structs import replace
from support.addresses import own_network

from keelhaul.config.schema import Config, Node
from keelhaul.consensus.membership import Member
from keelhaul.membership import waiting
from keelhaul.membership.identity import ClusterLayout, Identity
from keelhaul.membership.inquiry import Inquiry
from keelhaul.membership.introductions import Introductions
from keelhaul.membership.own_identity import OwnIdentity


class SoleVoter:
    def __init__(self, folder, host):
        self.host = host
        self._config = Config((Node("n1", f"{host}:7400", f"{host}:7500"),), ())
        saved = replace(Identity.blank("n1", self._config), layout=ClusterLayout(b"id", 1, ()))
        self._own = OwnIdentity(folder, saved, worker=0, on_removed=lambda: None)
        self.listening = asyncio.create_task(
            Inquiry(self._own, lambda: self._config, vouched=False).run()
        )

    async def learns_from_a_caller(self):
        saved, peers = self._own.identity, {"n1": f"{self.host}:7500"}
        grown = saved.current.with_learners([Member("n1", peers["n1"]), Member("n2")])
        caller = replace(saved, name="n2", id=1).with_membership(grown)
        await Introductions(lambda: caller, lambda: self._config, lambda: peers).gather(0.5)
        await self.listening
        return self._own.identity.current == grown


@pytest.fixture
def host():
    with own_network() as network:
        yield f"{network}.1"


async def test_a_distant_member_has_two_round_trips_of_2_s_to_connect(tmp_path, host, monkeypatch):
    monkeypatch.setattr(waiting, "is_loopback", lambda _: False)
    voter = SoleVoter(tmp_path, host)
    await asyncio.sleep(4.2)
    assert await voter.learns_from_a_caller()


async def test_a_pause_does_not_count_as_listening(tmp_path, host):
    voter = SoleVoter(tmp_path, host)
    await asyncio.sleep(0.1)
    time.sleep(1)
    await asyncio.sleep(0.1)
    assert await voter.learns_from_a_caller()


async def test_callers_that_never_greet_do_not_keep_it_from_starting(tmp_path, host):
    voter, writers = SoleVoter(tmp_path, host), []
    async with asyncio.timeout(15):
        while not (await asyncio.wait([voter.listening], timeout=0.3))[0]:
            try:
                writers.append((await asyncio.open_connection(host, 7500))[1])
            except ConnectionError:
                continue
    await voter.listening
    assert len(writers) > 2
    for writer in writers:
        writer.close()
