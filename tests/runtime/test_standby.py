"""Which of a process's links to a partition's copies stand by."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from keelhaul.config.schema import Config, Node
from keelhaul.gateway.caller import Lead
from keelhaul.leader.protocol import Profile
from keelhaul.membership.address_book import AddressBook
from keelhaul.peers.requests import Health
from keelhaul.runtime.guests import Guest, Members
from keelhaul.runtime.standby import Standby
from keelhaul.runtime.uplink import Uplink


class FakeLink:
    def __init__(self, peer, awake):
        self.is_on_standby, self.silent_s, self.closed, self.write = False, 0.0, False, Mock()
        self.peer, self._awake = peer, awake
        awake.add(self)

    def stand_by(self):
        self.is_on_standby = True
        self._awake.discard(self)

    def wake(self, silent_s=0.0):
        if self.is_on_standby:
            self.is_on_standby, self.silent_s = False, silent_s
            self._awake.add(self)


class Runner:
    """A process with links to two partitions, both led by node a."""

    def __init__(self, names="abcde", worker=0):
        nodes = tuple(Node(name, f"{name}:7400", f"{name}:7500") for name in names)
        self.book, config = AddressBook(0, {n.name: n.peer for n in nodes}), Config(nodes, ())
        self.uplinks, profile = {}, Profile("r", worker, is_runner=True)
        for number in range(2):
            guest = Guest(profile, number, False, None)
            uplink = self.uplinks[number] = Uplink(guest, lambda: config, None, AsyncMock())
            uplink.mesh.outgoing = {n: FakeLink(n, uplink.mesh.awake) for n in uplink._addresses()}
            for name in names:
                uplink.hear(name, Members(self.book, is_leaving=False))
                uplink.hear(name, Lead(1, "a"))
        self.first, self.second = self.uplinks.values()
        self.standby = Standby(self.uplinks, profile)
        self.standby.review()

    def awake(self, partition=1):
        self.standby.review()
        links = self.uplinks[partition].links()
        return {name for name, link in links.items() if not link.is_on_standby}


async def test_only_the_first_workers_links_to_the_first_partition_stay_awake():
    runner = Runner()
    assert (runner.awake(0), runner.awake(1)) == (set("abcde"), set())
    assert Runner(worker=1).awake(0) == set()
    assert Runner("abcd").awake() == set("abcd")


async def test_requests_keep_to_one_follower_and_an_open_call_keeps_its_link_awake():
    runner = Runner()
    caller, links = runner.second.to_others, runner.second.links()
    (chosen,) = {caller._way_to_copy(set())[0] for _ in range(20)}
    assert caller.spare_node(0) == chosen != "a"
    other = min(set("bcde") - {chosen})
    reply = runner.second._calls.call(links[other], Health())
    for link in links.values():
        link.wake()
    assert runner.awake() == {chosen, other}
    reply.cancel()
    await asyncio.sleep(0)
    assert runner.awake() == {chosen}


@pytest.mark.parametrize("news", ["a silent link", "a lost link", "the leader's word"])
async def test_bad_news_of_a_node_wakes_its_link_and_puts_it_last(news):
    runner = Runner()
    if news == "a silent link":
        runner.first.links()["e"].silent_s = 2.0
    elif news == "a lost link":
        del runner.first.mesh.outgoing[4]
    else:
        runner.second.hear("a", Members(runner.book, is_leaving=False, absent=["e"]))
    assert runner.awake() == {"e"}
    assert runner.second.links()["e"].silent_s > 0
    assert max("abcde", key=runner.second.to_others.preference) == "e"


async def test_all_wake_if_every_link_in_use_has_gone_silent():
    runner = Runner(worker=1)
    runner.first.links()["a"].wake(silent_s=2.0)
    assert runner.awake() == set("abcde")


async def test_all_wake_while_there_is_no_leader():
    runner = Runner()
    for name in "abcde":
        runner.second.hear(name, Lead())
    assert runner.awake() == set("abcde")
