"""What a node's partitions tell each other of disks that were rolled back.

A rollback strikes a whole folder, but a peer may have seen the later writes of only one partition.
"""

from collections.abc import Mapping
from collections.abc import Set as AbstractSet

import msgspec

from keelhaul.consensus.failure_detector import FailureDetector
from keelhaul.consensus.messages import NO_SERIAL, Serial


class DiskVerdict(msgspec.Struct, frozen=True, array_like=True):
    """One partition's findings. They go only to the others on its node."""

    # The peers whose memories of disks it has read.
    heard: frozenset[int] = frozenset()
    rolled_back: frozenset[int] = frozenset()


class Rollbacks:
    def __init__(self, detector: FailureDetector) -> None:
        # By partition: the last verdict of each of the others. It is empty until that one answers.
        self.verdicts: Mapping[int, DiskVerdict] = {}
        # From then on, this log is current whatever became of the rest of the folder.
        self.has_been_up = False
        self._detector = detector
        # By node: the start in which it was found on an old disk. This outlasts its recovery here,
        # since another partition may open only after that.
        self._found: dict[int, int] = {}

    def review(self, serial: Serial) -> None:
        """`serial` is that of this node's own disk."""
        detector, me = self._detector, self._detector.me
        heartbeats, highest = detector.last_heartbeats(), highest_serials(detector)
        serials = {n: beat.durable.serial for n, beat in heartbeats.items()} | {me: serial}
        # Damage says nothing of other logs. Nor does a later write by the present start, of which
        # a third node may simply have heard first.
        self._found |= {
            node: detector.incarnations[node]
            for node, reached in serials.items()
            if NO_SERIAL < reached < highest[node]
            and highest[node][0] != detector.incarnations[node]
        }

    def verdict(self) -> DiskVerdict:
        detector = self._detector
        found = [n for n, start in self._found.items() if start == detector.incarnations.get(n)]
        return DiskVerdict(frozenset(detector.last_heartbeats()), frozenset(found))

    def found_elsewhere(self) -> set[int]:
        found = {node for verdict in self.verdicts.values() for node in verdict.rolled_back}
        return found - {self._detector.me} if self.has_been_up else found

    def unheard(self, nodes: AbstractSet[int]) -> set[int]:
        """Those of the nodes that some other partition has yet to hear."""
        return {node for verdict in self.verdicts.values() for node in nodes - verdict.heard}


def highest_serials(detector: FailureDetector) -> dict[int, Serial]:
    """For each node, the highest serial that any node has seen from it."""
    heartbeats = detector.last_heartbeats().values()
    memories = [detector.witnessed, *(heartbeat.durable.witnessed for heartbeat in heartbeats)]
    return {node: max(seen.get(node, NO_SERIAL) for seen in memories) for node in detector.peers}
