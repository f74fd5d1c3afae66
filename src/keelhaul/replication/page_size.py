"""How much of a peer's archive to ask for at a time.

Pages share a connection with frames, which wait behind them. So pages start small, and grow only
while their round trips show no queue.
"""

import math

# For all shards together, since each has a page on its way.
_LEAST_BYTES = 128 << 10
_MOST_BYTES = 6 << 20
_QUEUE_S = 0.075


class PageSize:
    def __init__(self, shards: int) -> None:
        self._shards = shards
        self._window_bytes = float(_LEAST_BYTES)
        self._unqueued_s = math.inf

    @property
    def bytes(self) -> int:
        return int(self._window_bytes / self._shards)

    def observe(self, round_trip_s: float) -> None:
        # What the smallest pages take is the link's own delay, or a busy peer's.
        if self._window_bytes == _LEAST_BYTES or round_trip_s < self._unqueued_s:
            self._unqueued_s = round_trip_s
        factor = 0.5 if round_trip_s > self._unqueued_s + _QUEUE_S else 1.2
        window_bytes = self._window_bytes * factor ** (1 / self._shards)
        self._window_bytes = min(max(window_bytes, _LEAST_BYTES), _MOST_BYTES)
