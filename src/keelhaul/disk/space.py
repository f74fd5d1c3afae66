"""Watches the room left on a node's disk, and forecasts when it runs out."""

import math
import shutil
from collections import deque
from collections.abc import Callable
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

# An unfinished job is written again to the archive, and to a checkpoint before the old log goes.
_COPIES_TO_COME = 2
# Kept free beyond that, for the outputs of the jobs that were accepted.
_RESERVE_BYTES = 2 << 30
_RESERVE_SHARE = 0.15
# Outputs may not take this last part of it.
_LAST_BYTES, _LAST_SHARE = 128 << 20, 0.02
_SAMPLE_EVERY_S = 5.0
_SAMPLES = 120
_LEAST_SAMPLES = 6
# A span must be longer than a log takes to grow and be compacted, or that cycle would look like a
# trend.
_SPAN_SAMPLES = 26


class _Sample(NamedTuple):
    at: float
    used_bytes: int
    room_bytes: float


def reserve_bytes(total_bytes: int) -> float:
    return min(_RESERVE_BYTES, _RESERVE_SHARE * total_bytes)


class DiskSpace:
    def __init__(self, folder: Path, live_bytes: Callable[[], int] = int) -> None:
        """`live_bytes` gives the size of the unfinished jobs."""
        self.free_bytes = 0
        self.full_in_s: float | None = None
        self._folder = folder
        self._live_bytes = live_bytes
        # At the last measurement: the room beyond the reserve, and the size of the unfinished jobs.
        self.room_bytes, self._live_then = math.inf, 0
        self._samples: deque[_Sample] = deque(maxlen=_SAMPLES)
        # How many of the newest samples were taken while no node on this disk was copying ended
        # jobs.
        self._shared_samples = 0

    @property
    def low(self) -> bool:
        # Jobs can come much faster than measurements.
        logged_since = max(0, (live := self._live_bytes()) - self._live_then)
        return self.room_bytes - logged_since < _COPIES_TO_COME * live

    @property
    def is_ample(self) -> bool:
        return self.room_bytes > _RESERVE_BYTES and not self.low

    def free_now(self) -> float:
        try:
            return shutil.disk_usage(self._folder).free
        except OSError:
            return math.inf

    def room_for_outputs(self, unarchived_bytes: Callable[[], int]) -> float:
        return self.spare_bytes(unarchived_bytes) / (1 + _COPIES_TO_COME)

    def spare_bytes(self, unarchived_bytes: Callable[[], int]) -> float:
        """What is free beyond what it takes to delete and expire jobs, and so make room."""
        if self.is_ample:
            return math.inf
        try:
            usage = shutil.disk_usage(self._folder)
        except OSError:
            return math.inf
        # A checkpoint holds both kinds of job, and the archive will hold the second.
        needed = self._live_bytes() + _COPIES_TO_COME * unarchived_bytes()
        return usage.free - needed - min(_LAST_BYTES, _LAST_SHARE * usage.total)

    def measure(self, now: float, used_bytes: int) -> None:
        """`used_bytes` is the archive's size."""
        usage = shutil.disk_usage(self._folder)
        reserve = reserve_bytes(usage.total)
        room = usage.free - reserve
        self.free_bytes = usage.free
        self.room_bytes, self._live_then = room, self._live_bytes()
        if not self._samples or now - self._samples[-1].at >= _SAMPLE_EVERY_S:
            self._samples.append(_Sample(now, used_bytes, room))
            self._shared_samples = min(self._shared_samples + 1, len(self._samples))
        bytes_per_s = max(self._own_growth(), self._steady_loss())
        self.full_in_s = max(0, room) / bytes_per_s if bytes_per_s > 0 else None

    def discount_copying(self, *, is_own: bool) -> None:
        """Discards samples taken while ended jobs were copied, as that growth will not last."""
        self._shared_samples = 0
        if is_own:
            self._samples.clear()

    def _own_growth(self) -> float:
        if len(self._samples) < _LEAST_SAMPLES:
            return 0.0
        first, last = self._samples[0], self._samples[-1]
        return (last.used_bytes - first.used_bytes) / (last.at - first.at)

    def _steady_loss(self) -> float:
        """How fast the room shrinks, whoever takes it: workers and nodes may share a disk.

        It is the slower of two successive falls, so that one large file is no trend.
        """
        samples, span = list(self._samples), self._shared_samples // 3
        if span < _SPAN_SAMPLES:
            return 0.0
        thirds = [samples[-3 * span : -2 * span], samples[-2 * span : -span], samples[-span:]]
        peaks = [(part[0].at, max(sample.room_bytes for sample in part)) for part in thirds]
        return min((before - after) / (end - at) for (at, before), (end, after) in pairwise(peaks))
