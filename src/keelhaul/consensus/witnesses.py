"""Lets a node come back from a planned stop into a bare majority, with no operator.

A disk cannot show that it is current, because a copy made at the stop still looks the same after
the node has run again. So the stopping node names the peers that are up as its witnesses. Each
remembers the stop in memory only, where no old disk can bring it back, and attests just the first
start that it hears of. Any start that got as far as acknowledging something was heard by one of
them, so a start that they all attest has missed nothing.
"""

from collections.abc import Mapping

from keelhaul.consensus.messages import Attestation, Heartbeat, Serial, Stopped
from keelhaul.consensus.shard import Shard


class Witness:
    """This node's memory of its peers' planned stops."""

    def __init__(self) -> None:
        self._stops: dict[int, Stopped] = {}
        # By node. It is replaced and never changed, since heartbeats share it.
        self.attestations: dict[int, Attestation] = {}

    def stopped(self, node: int, stop: Stopped, incarnation: int) -> None:
        """`incarnation` is that node's newest known one. A stop of an earlier one is ignored."""
        if stop.serial[0] == incarnation:
            self._stops[node] = stop

    def restarted(self, node: int, incarnation: int) -> None:
        self.forget(node)
        if (stop := self._stops.pop(node, None)) is not None:
            self.attestations = self.attestations | {node: Attestation(incarnation, stop)}

    def forget(self, node: int) -> None:
        self.attestations = {n: said for n, said in self.attestations.items() if n != node}


def attesting_witnesses(
    heartbeats: Mapping[int, Heartbeat],
    me: int,
    incarnation: int,
    serial: Serial,
    shards: list[Shard],
) -> set[int]:
    """The witnesses of this disk's last stop if all attest this start, and otherwise none."""
    stops = {
        node: said.stop
        for node, heartbeat in heartbeats.items()
        if (said := heartbeat.attestations.get(me)) is not None
        and said.incarnation == incarnation
        and said.stop.serial == serial
    }
    stop = next(iter(stops.values()), None)
    if stop is None or not stops.keys() >= stop.witnesses:
        return set()
    # Under another membership, a start could have recovered without any of these witnesses.
    if stop.memberships != [shard.membership for shard in shards]:
        return set()
    return set(stop.witnesses)
