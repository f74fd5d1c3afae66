"""Tells a pause of the process from a long turn of its loop.

Requests wait through both, but only the second is a reason to shed them.
"""

import math
import time

# A pause is a gap between ticks of over a second, in which the process had next to no CPU.
_LEAST_S, _MOST_CPU_SHARE = 1.0, 0.05


class PauseDetector:
    def __init__(self) -> None:
        self._woke_at = -math.inf
        self._ticked_at, self._cpu_s = math.inf, 0.0

    def tick(self) -> None:
        """Call many times a second."""
        now, cpu_s = time.monotonic(), time.process_time()
        gap_s = now - self._ticked_at
        if gap_s > _LEAST_S and cpu_s - self._cpu_s < _MOST_CPU_SHARE * gap_s:
            self._woke_at = now
        self._ticked_at, self._cpu_s = now, cpu_s

    def awake_s(self) -> float:
        """The time since the last pause ended, or infinity."""
        # A process that wakes may read its sockets before it runs its timers.
        if time.monotonic() - self._ticked_at > _LEAST_S:
            self.tick()
        return time.monotonic() - self._woke_at
