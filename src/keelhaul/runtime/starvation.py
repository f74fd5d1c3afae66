"""Tells a process that is denied the CPU from one that has too much to do.

Both run their timers late. Only the first gains from handing its shards to another node.
"""

import math
import os
from collections import deque
from contextlib import suppress

import psutil

from keelhaul.admission.load import AIM_S
from keelhaul.consensus.limits import TICK_S

# A process that is late by its own work uses a whole core. With less than the first share it would
# do better elsewhere. With the second it still works its way through a backlog.
_FED_CPU_SHARE, _LEAST_CPU_SHARE = 0.5, 0.25
_AVERAGED_S = 3.0
# One pause counts for no more than the first, however long it was. A starved process has one long
# gap after another, and each of those counts for up to the second.
_MOST_WEIGHT_S, _MOST_WEIGHT_IN_A_ROW_S = 0.5, 1.5
# A node may look sound as soon as it no longer leads, so its worst is forgotten slowly.
_REMEMBERED_S = 120.0
_STEAL_READ_S = 3.0
# Stolen time is averaged over this many readings, so that one short stall moves no leader.
_STEAL_READINGS = 3


class Starvation:
    def __init__(self, now: float, cpu_s: float) -> None:
        # The share of its time in which the process was starved, at its recent worst.
        self.share = 0.0
        # Whether it is late just now, although it gets the CPU.
        self.is_busy = False
        self._average = self._last_gap_s = 0.0
        self._observed_at, self._cpu_s = now, cpu_s

    def observe(self, now: float, cpu_s: float, late_s: float) -> None:
        """Call on each tick, with the process's CPU time and how late its timers run."""
        gap_s, used_s = now - self._observed_at, cpu_s - self._cpu_s
        self._observed_at, self._cpu_s = now, cpu_s
        is_starved = late_s > AIM_S and used_s < _FED_CPU_SHARE * gap_s
        self.is_busy = late_s > AIM_S and used_s >= _LEAST_CPU_SHARE * max(gap_s, TICK_S)
        weight_s = min(gap_s, max(_MOST_WEIGHT_S, self._last_gap_s), _MOST_WEIGHT_IN_A_ROW_S)
        self._last_gap_s = gap_s
        self._average += (is_starved - self._average) * weight_s / _AVERAGED_S
        self.share = max(self._average, self.share * math.exp(-gap_s / _REMEMBERED_S))


class StolenTime:
    """What a hypervisor withholds from this machine.

    A leader that loses a third of its time in short spells is late, yet uses too much CPU to look
    starved. Unlike lateness, this also shows on a follower, so nodes can be compared by it.
    """

    def __init__(self, now: float) -> None:
        # The share of all cores' time, at its recent worst.
        self.share = 0.0
        self._read_at, self._stolen_s = now - _STEAL_READ_S, math.inf
        self._readings = deque[float](maxlen=_STEAL_READINGS)

    def observe(self, now: float) -> None:
        if (gap_s := now - self._read_at) < _STEAL_READ_S:
            return
        # The process may have no descriptor to spare.
        with suppress(OSError):
            stolen_s = psutil.cpu_times().steal / (os.cpu_count() or 1)
            self._readings.append(max(stolen_s - self._stolen_s, 0.0) / gap_s)
            remembered = self.share * math.exp(-gap_s / _REMEMBERED_S)
            self.share = max(sum(self._readings) / _STEAL_READINGS, remembered)
            self._read_at, self._stolen_s = now, stolen_s
