"""Which signs of life may be older than they look.

Output and replies to probes are dated when they are read. A process that is paused or starved of
CPU reads them seconds late, and would keep work reserved for that much longer on a dead server.
"""

import math
from collections import deque

# Just under the 5 s within which dead work must be released.
_OLDEST_S = 4.9


class Staleness:
    def __init__(self) -> None:
        # Once there is a tick from before `_OLDEST_S` ago, the last such one comes first.
        self._ticks = deque[float]()

    def tick(self, now: float) -> None:
        self._ticks.append(now)
        self._forget(now)

    def through(self, now: float) -> float:
        """Whatever was read by this time may have been sent 5 s ago."""
        self._forget(now)
        if not self._ticks or self._ticks[0] > now - _OLDEST_S:
            return -math.inf
        # The loop reads its sockets between any two ticks.
        return self._ticks[2] if len(self._ticks) > 2 else now

    def _forget(self, now: float) -> None:
        while len(self._ticks) > 1 and self._ticks[1] <= now - _OLDEST_S:
            self._ticks.popleft()
