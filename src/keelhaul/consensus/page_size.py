"""How much of a peer's archive to ask for at a time.

Pages share a connection with heartbeats, which wait behind them. So pages start small, and grow
while the heartbeat that follows each one is not held up. A page's round trip would not do as the
sign, since on busy nodes most of it is waiting for a turn or a thread.
"""

import math
from collections import defaultdict

# These bounds are for all shards together, since each has a page under way.
_LEAST_BYTES = 128 << 10
_MOST_BYTES = 6 << 20
_QUEUE_S = 0.1
# How far two nodes' clocks may drift apart between heartbeats.
_DRIFT_S = 0.000_01


class PageSize:
    def __init__(self, shards: int) -> None:
        self._shards = shards
        self._window_bytes = float(_LEAST_BYTES)
        # By peer: the age of a heartbeat that met no queue, and its pages since its last heartbeat.
        self._unqueued_s = defaultdict[int, float](lambda: math.inf)
        self._pages = defaultdict[int, int](int)

    @property
    def bytes(self) -> int:
        return int(self._window_bytes / self._shards)

    def page_arrived(self, node: int) -> None:
        self._pages[node] += 1

    def heartbeat_arrived(self, node: int, age_s: float) -> None:
        """`age_s` is this node's clock minus the sender's, so only changes in it mean anything."""
        unqueued_s = self._unqueued_s[node] = min(age_s, self._unqueued_s[node] + _DRIFT_S)
        if pages := self._pages[node]:
            self._pages[node] = 0
            factor = 0.5 if age_s > unqueued_s + _QUEUE_S else 1.3
            window_bytes = self._window_bytes * factor ** (pages / self._shards)
            self._window_bytes = min(max(window_bytes, _LEAST_BYTES), _MOST_BYTES)

    def disconnected(self, node: int) -> None:
        """Forgets the peer, since it may come back with another clock."""
        self._unqueued_s[node], self._pages[node] = math.inf, 0
