"""Watches the room left on a node's disk, and forecasts when it runs out."""

import shutil
from collections import deque
from pathlib import Path

# Kept free so that jobs already accepted can finish and the log can be compacted.
_RESERVE_BYTES = 2 << 30
_RESERVE_SHARE = 0.15
_SAMPLE_EVERY_S = 5.0
_SAMPLES = 120
_LEAST_SAMPLES = 6


class DiskSpace:
    def __init__(self, folder: Path) -> None:
        self.free_bytes = 0
        self.low = False
        self.full_in_s: float | None = None
        self._folder = folder
        self._samples: deque[tuple[float, int]] = deque(maxlen=_SAMPLES)

    def measure(self, now: float, used_bytes: int, reusable_bytes: int) -> None:
        """The last two are the archive's: what it holds, and the gaps that it will fill first."""
        usage = shutil.disk_usage(self._folder)
        reserve = min(_RESERVE_BYTES, _RESERVE_SHARE * usage.total)
        room = usage.free + reusable_bytes - reserve
        self.free_bytes = usage.free
        self.low = room < 0 or usage.free < reserve / 2
        if not self._samples or now - self._samples[-1][0] >= _SAMPLE_EVERY_S:
            self._samples.append((now, used_bytes))
        then, used_then = self._samples[0]
        growing = len(self._samples) >= _LEAST_SAMPLES and used_bytes > used_then
        self.full_in_s = max(0, room) * (now - then) / (used_bytes - used_then) if growing else None
