"""What the other nodes say is wrong with their disks."""

import msgspec

from keelhaul.consensus.failure_detector import FailureDetector

_NEWS_LASTS_S = 3.0


class DiskTrouble(msgspec.Struct, array_like=True, tag=30):
    """Repeated every second while it lasts. An empty cause ends it."""

    cause: str


class DiskTroubles:
    def __init__(self, detector: FailureDetector) -> None:
        self._detector = detector
        self._heard: dict[int, tuple[float, str]] = {}
        self._said = ""

    @property
    def are_too_many(self) -> bool:
        membership = self._detector.membership
        return not membership.is_quorum(membership.members.keys() - self.current().keys())

    def news(self, own: str) -> DiskTrouble | None:
        """What to tell the others now, if anything."""
        before, self._said = self._said, own
        return DiskTrouble(own) if own or before else None

    def hear(self, node: int, trouble: DiskTrouble) -> None:
        self._heard[node] = self._detector.waking_s, trouble.cause

    def current(self) -> dict[int, str]:
        since = self._detector.waking_s - _NEWS_LASTS_S
        return {node: cause for node, (at, cause) in self._heard.items() if cause and at > since}
