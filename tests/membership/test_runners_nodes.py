"""Which nodes a runner dials, and which it asks."""

from unittest.mock import AsyncMock, Mock

from keelhaul.config.schema import Config, Node
from keelhaul.leader.protocol import Profile
from keelhaul.membership.address_book import AddressBook
from keelhaul.runtime.guests import Guest, Members
from keelhaul.runtime.uplink import Uplink


async def test_a_runner_looks_for_the_nodes_of_its_file_but_asks_no_removed_one():
    nodes = tuple(Node(name, f"{name}:7400", f"{name}:7500") for name in "abc")
    guest = Guest(Profile("r", 0, is_runner=True), 0, has_executor=False, layout=None)
    uplink = Uplink(guest, lambda: Config(nodes, ()), None, AsyncMock())
    uplink.mesh.outgoing = {number: Mock() for number in uplink._addresses()}
    shrunk = Members(AddressBook(4, {"c": "c:7500"}), is_leaving=False)
    uplink.hear("c", shrunk)
    assert len(uplink._addresses()) == 3
    for name in "ab":
        uplink.hear(name, shrunk)
    assert list(uplink._links(is_own=False)) == ["c"]


async def test_a_partition_that_reaches_no_majority_dials_the_members_that_another_knows():
    guest = Guest(Profile("r", 0, is_runner=True), 1, has_executor=False, layout=None)
    uplink = Uplink(guest, lambda: Config((Node("a", "a:7400", "a:7500"),), ()), None, AsyncMock())
    uplink.best_book = lambda: AddressBook(8, {"a": "new:7500", "x": "x:7500"}, frozenset("a"))
    assert set(uplink._addresses().values()) == {(("a", 7501), ("new", 7501)), (("x", 7501),)}
