"""A repeated request is not refused while the first one's entry may yet commit."""

from unittest.mock import AsyncMock, Mock

import pytest
from simulation.script import Script

from keelhaul.api.service import WantedNodes
from keelhaul.config.schema import Node
from keelhaul.consensus.changes import UnsafeChange
from keelhaul.jobs.problem import Problem
from keelhaul.membership.coordinator import Coordinator


@pytest.mark.parametrize("is_ordered", [True, False])
async def test_a_removal_is_refused_only_if_it_has_not_been_ordered(is_ordered, monkeypatch):
    cluster = Script(3, shards=1)
    replica = cluster.replica(0)
    kept = [replica.membership.members[node] for node in (0, 1)]
    if is_ordered:
        assert replica.changes.begin(cluster.timeline.now, kept, [])
    monkeypatch.setattr(type(replica.changes), "plan", Mock(side_effect=UnsafeChange("Down.")))
    coordinator = Coordinator(
        replica,
        *[Mock()] * 3,
        book=Mock(),
        guests=Mock(),
        tell_partitions=AsyncMock(return_value=[]),
        confirm=AsyncMock(),
        pump=Mock(),
    )
    wanted = WantedNodes(tuple(Node(each.name, "127.0.0.1:1", "127.0.0.1:2") for each in kept))
    if is_ordered:
        assert (await coordinator.reconfigure(wanted)).state == "waiting"
    else:
        with pytest.raises(Problem, match="Nothing was changed"):
            await coordinator.reconfigure(wanted)
