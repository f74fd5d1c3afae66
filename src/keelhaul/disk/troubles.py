"""What the other nodes say is wrong with their disks."""

import math

import msgspec

from keelhaul.consensus.status import ReplicaStatus

_NEWS_LASTS_S = 3.0


class DiskTrouble(msgspec.Struct, array_like=True, tag=30):
    """Repeated every second while it lasts. One with neither field ends it."""

    cause: str = ""
    # For outputs, if the disk is small or full enough to have a limit.
    room_bytes: float = math.inf


class DiskTroubles:
    def __init__(self, replica: ReplicaStatus) -> None:
        self._replica = replica
        self._heard: dict[int, tuple[float, str]] = {}
        # By node: the total of outputs at which its room will be used up.
        self._output_limits: dict[int, float] = {}
        self._said = DiskTrouble()

    @property
    def troubled(self) -> set[int]:
        """The nodes whose disks are in trouble, which may include this one."""
        return self.current().keys() | ({self._replica.me} if self._said.cause else set())

    @property
    def are_too_many(self) -> bool:
        """Whether a node in trouble is needed for a majority, counting only those that save."""
        troubled = self.troubled
        return bool(troubled) and not self._replica.membership.is_quorum(self._saving - troubled)

    def is_own_disk_needed(self) -> bool:
        sound = self._saving - self.current().keys() - {self._replica.me}
        return not self._replica.membership.is_quorum(sound)

    @property
    def _saving(self) -> set[int]:
        peers = self._replica.up_peers()
        return {self._replica.me, *(node for node, heartbeat in peers.items() if heartbeat.saving)}

    def news(self, own: DiskTrouble) -> DiskTrouble | None:
        """What to tell the others now, if anything."""
        before, self._said = self._said, own
        return None if own == before == DiskTrouble() else own

    def hear(self, node: int, trouble: DiskTrouble, output_bytes: int) -> None:
        """`output_bytes` is the total that this node has proposed so far."""
        self._heard[node] = self._replica.waking_s, trouble.cause
        self._output_limits[node] = output_bytes + trouble.room_bytes

    def room_of_a_quorum(self, output_bytes: int) -> float:
        """How many more bytes of outputs enough of the disks can take."""
        membership, since = self._replica.membership, self._replica.waking_s - _NEWS_LASTS_S
        limits = {n: self._output_limits[n] for n, (at, _) in self._heard.items() if at > since}
        if (least := min(limits.values(), default=math.inf)) == math.inf:
            return math.inf
        limits = {node: limits.get(node, math.inf) for node in self._saving}
        return membership.reached_by_quorum(limits, least) - output_bytes

    def current(self) -> dict[int, str]:
        since = self._replica.waking_s - _NEWS_LASTS_S
        return {node: cause for node, (at, cause) in self._heard.items() if cause and at > since}
