"""What this node knows of the others: their last frames, their starts and who is in reach."""

import math
from dataclasses import dataclass

from keelhaul.replication.limits import TICK_S, Limits
from keelhaul.replication.messages import NO_SERIAL, Frame


@dataclass(slots=True)
class Peer:
    frame: Frame | None = None
    # These are on the waking clock. `answered_at` is when it last showed that it hears us.
    heard_at: float = -math.inf
    answered_at: float = -math.inf
    up_since: float = math.inf
    fit_since: float = math.inf


class Roster:
    def __init__(self, size: int, me: int, limits: Limits) -> None:
        self.size = size
        self.me = me
        self.others = [node for node in range(size) if node != me]
        self.quorum = size // 2 + 1
        self.peers = [Peer() for _ in range(size)]
        self.incarnations = [0] * size
        self.witnessed = [NO_SERIAL] * size
        # The stamp of this node's newest frame, and of the newest heard from each peer.
        self.stamp = -math.inf
        self.heard = [-math.inf] * size
        # Stands still while this process is stalled, so that a stall condemns no peer.
        self.waking_s = 0.0
        self._last_tick: float | None = None
        self._limits = limits

    def tick(self, now: float) -> None:
        if self._last_tick is not None:
            self.waking_s += min(now - self._last_tick, 3 * TICK_S)
        self._last_tick = now

    def record(self, node: int, frame: Frame) -> None:
        peer, me = self.peers[node], self.me
        if self.hears_this_start(frame) and (
            peer.frame is None or frame.heard[me] > peer.frame.heard[me]
        ):
            peer.answered_at = self.waking_s
        if not frame.standing.recovering and peer.up_since == math.inf:
            peer.up_since = self.waking_s
        if not frame.fit:
            peer.fit_since = math.inf
        elif peer.fit_since == math.inf or not self.audible(node):
            peer.fit_since = self.waking_s
        peer.frame, peer.heard_at = frame, self.waking_s
        self.heard[node] = frame.stamp
        if frame.standing.serial > self.witnessed[node]:
            self.witnessed[node] = frame.standing.serial

    def hears_this_start(self, frame: Frame) -> bool:
        return frame.standing.incarnations[self.me] == self.incarnations[self.me]

    def forget(self, node: int) -> None:
        self.peers[node] = Peer()
        self.heard[node] = -math.inf

    def disconnected(self, node: int) -> None:
        peer = self.peers[node]
        peer.heard_at = peer.answered_at = self.heard[node] = -math.inf

    def gone(self, node: int, voters: dict[int, Frame]) -> bool:
        """Whether its connections to this node and to all of these have closed."""
        return (
            node != self.me
            and self.heard[node] == -math.inf
            and all(frame.heard[node] == -math.inf for frame in voters.values())
        )

    def audible(self, node: int) -> bool:
        return self.waking_s - self.peers[node].heard_at < self._limits.silence_s

    def in_reach(self) -> dict[int, Frame]:
        """The last frame of each peer that hears this node and is heard by it."""
        since = self.waking_s - self._limits.silence_s
        return {
            node: peer.frame
            for node, peer in enumerate(self.peers)
            if peer.frame is not None and peer.answered_at > since
        }

    def voters(self) -> dict[int, Frame]:
        return {n: frame for n, frame in self.in_reach().items() if not frame.standing.recovering}

    def newly_up(self, node: int) -> bool:
        return self.waking_s - self.peers[node].up_since < self._limits.settle_s

    def settled(self, node: int) -> bool:
        return self.waking_s - self.peers[node].fit_since >= self._limits.settle_s
