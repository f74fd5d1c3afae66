"""A copy of a cluster may still dial a live node, which must not learn the copy's membership."""

from unittest.mock import AsyncMock, Mock

import pytest

from keelhaul.config.schema import Config, Node
from keelhaul.consensus.membership import Membership
from keelhaul.jobs.problem import Problem
from keelhaul.leader.protocol import Profile
from keelhaul.membership.address_book import AddressBook
from keelhaul.peers.requests import LearnMembership
from keelhaul.runtime.guests import Members
from keelhaul.runtime.worker import Worker

NODES = tuple(Node(name, f"{name}:7400", f"{name}:7500") for name in "abc")
BOOK = AddressBook(0, {node.name: node.peer for node in NODES})


async def told(terms):
    """The nodes that a's coordinator tries for its silent second partition, given their terms."""
    worker = Worker.__new__(Worker)
    worker.profile, worker.layout, worker.kept = Profile("a", 0), None, range(1)
    worker.executor, worker._reports_through = Mock(), 0
    worker.uplinks, worker._config = {}, lambda: Config(NODES, ())
    for number in range(2):
        uplink = worker.uplinks[number] = worker._uplink(number)
        uplink.is_adrift = True
        uplink.mesh.outgoing = {
            peer: Mock(address=at, closed=False, silent_s=0.0)
            for peer, (at,) in uplink._addresses().items()
            if at[0] != "a"
        }
    for name, term in terms.items():
        worker.uplinks[0].hear(name, Members(BOOK, is_leaving=False, term=term))
    send = AsyncMock(side_effect=Problem(503, "unavailable", "Try another."))
    uplink.to_others._send = uplink.to_trusted._send = send
    with pytest.raises(Problem):
        await worker.ask_any_node(1, LearnMembership(Membership.founding("abc")), object)
    return {call.args[0] for call in send.call_args_list}


async def test_only_nodes_that_follow_this_coordinator_are_told():
    assert await told({"a": 7, "b": 7, "c": 5}) == {"b"}


async def test_nobody_is_told_if_all_follow_another():
    assert await told({"a": 7, "b": 5, "c": 5}) == set()
