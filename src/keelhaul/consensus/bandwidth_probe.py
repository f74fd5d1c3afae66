"""Tells a slow leader from a load that would fill any leader's link.

A follower's own round trips carry next to nothing, so they are quick in both cases. Before it
blames the leader, it sends the other followers a second's worth of the leader's traffic, and times
their echoes. This is never about safety.
"""

import math

from keelhaul.consensus.failure_detector import FailureDetector

# A second's worth must arrive in this long.
_ALLOWED_S = 0.4
_VALID_S = 10.0
# A probe that fails takes a second of this node's link, so each failure doubles the wait.
_FIRST_WAIT_S, _LONGEST_WAIT_S = 2.5, 40.0
# A leader that carries more than this is not held up by its link.
_MOST_BYTES_PER_S = 32 << 20
_AVERAGED_S = 3.0


class Traffic:
    """How much this node's peer links have lately carried, in the busier direction."""

    def __init__(self) -> None:
        self.bytes_per_s = 0.0
        self._counted_at = -math.inf

    def count(self, now: float, size: int) -> None:
        kept = math.exp((self._counted_at - now) / _AVERAGED_S)
        self.bytes_per_s, self._counted_at = kept * self.bytes_per_s + size / _AVERAGED_S, now


class BandwidthProbe:
    def __init__(self, detector: FailureDetector) -> None:
        # The padding for each peer, and those peers, until the next heartbeat takes them.
        self.unsent: tuple[int, list[int]] | None = None
        self._due_at = self._ends_at = self._passed_at = -math.inf
        self._wait_s = _FIRST_WAIT_S
        # While the leader has been late, since the last probe. Its traffic comes in waves, and a
        # peer's probe lengthens this node's round trips.
        self._most_bytes_per_s, self._least_round_trip_s = 0.0, math.inf
        # The stamp of this node's last heartbeat before the probe, and who has echoed a later one.
        self._after = math.inf
        self._echoed: dict[int, bool] = {}
        self._detector = detector

    def watch(self, bytes_per_s: float, *, is_late: bool) -> None:
        """Call with each heartbeat of the leader."""
        if not is_late:
            self._most_bytes_per_s, self._least_round_trip_s = 0.0, math.inf
        self._most_bytes_per_s = max(self._most_bytes_per_s, bytes_per_s)
        self._least_round_trip_s = min(self._least_round_trip_s, self._detector.quorum_round_trip_s)

    def outruns(self, now: float, leader: int) -> bool:
        """Whether this node has lately carried the leader's traffic with ease. Tries if due."""
        if now - self._passed_at < _VALID_S:
            return True
        detector, size = self._detector, self._most_bytes_per_s
        peers = [n for n in detector.up_peers() if n != leader and n in detector.membership.voters]
        if peers and now >= self._due_at and self._least_round_trip_s < math.inf:
            is_repeat = now - self._due_at < _VALID_S
            self._wait_s = min(2 * self._wait_s, _LONGEST_WAIT_S) if is_repeat else _FIRST_WAIT_S
            self._due_at = now + self._wait_s
            if size <= _MOST_BYTES_PER_S:
                self.unsent = int(size / len(peers)), peers
                self._after, self._echoed = detector.stamp, dict.fromkeys(peers, False)
                self._ends_at = now + _ALLOWED_S + self._least_round_trip_s
            self._most_bytes_per_s, self._least_round_trip_s = 0.0, math.inf
        return False

    def is_passed_by(self, now: float, node: int, stamp: float) -> bool:
        """Takes note of an echo. True if it is the last one that the probe needed."""
        if node not in self._echoed or stamp <= self._after or now > self._ends_at:
            return False
        self._echoed[node] = True
        quick = {self._detector.me, *filter(self._echoed.get, self._echoed)}
        if not self._detector.membership.is_quorum(quick):
            return False
        self._passed_at, self._due_at, self._ends_at = now, -math.inf, -math.inf
        return True
