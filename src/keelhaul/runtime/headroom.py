"""How much of a core a leader gets on this node, or would get, so that nodes can be compared.

A leader that is behind takes all that it can get, so its use is an upper bound. The rest is
estimated from the machine's idle time. Every node follows every log, so a slow CPU shows there, as
do stolen time and other leaders. See journal/leads-follow-room.md.
"""

import math
import os
from collections import deque
from contextlib import suppress
from statistics import fmean

import psutil

from keelhaul.consensus.fitness import CLEARLY_MORE

_AVERAGED_S = 3.0
# A leader is behind once it has limited jobs for this much longer than it has not. One pause counts
# for no more than the second.
_LASTING_S, _MOST_WEIGHT_S = 3.0, 0.5
# Each partition adds another part of `_LASTING_S`, so that leads do not all take the same room.
_STAGGER_S = 1.15
# A leader that uses this much of a core is flooded, and would be on any node.
_WHOLE_CORE = 0.9
_REMEMBERED_S = 120.0
# Together these are no longer than `_LASTING_S`, or peers would offer room that a flood has taken.
_IDLE_READ_S, _IDLE_READINGS = 1.0, 3
# Processes queue well before all cores are full, so only this idle share promises a whole core.
_AMPLY_IDLE = 0.5
# So does this share of prompt timers, since a follower's own work delays some.
_AMPLY_PROMPT = 0.7
# A leader counts for no less because its machine is full, so that it moves only to a roomy one.
_LEAST_BY_IDLE = 0.55


class IdleTime:
    """The share of the time in which the cores that this process may use have lately been idle."""

    def __init__(self) -> None:
        self.share, self.cores = 0.0, 1
        self._read_at, self._idle_s = -math.inf, math.inf
        self._readings = deque[float](maxlen=_IDLE_READINGS)

    def observe(self, now: float) -> None:
        if (gap_s := now - self._read_at) < _IDLE_READ_S:
            return
        # The process may have no descriptor to spare.
        with suppress(OSError):
            cores, times = os.sched_getaffinity(0), enumerate(psutil.cpu_times(percpu=True))
            idle_s = sum(each.idle + each.iowait for n, each in times if n in cores) / len(cores)
            self._readings.append(max(idle_s - self._idle_s, 0.0) / gap_s)
            self.share, self.cores = fmean(self._readings), len(cores)
            self._read_at, self._idle_s = now, idle_s


class Headroom:
    def __init__(self, now: float, cpu_s: float, idle: IdleTime, partition: int) -> None:
        self.core_share = 0.0
        # How long ago it led, and limited jobs because it got too little of a core. That is
        # forgotten in time, but only once it looks clearly better than it was then.
        self.behind_ago_s = math.inf
        self._share_then = 0.0
        self._used_s = self._watched_s = self._prompt = self._limiting_s = 0.0
        self._lasting_s = _LASTING_S + partition * _STAGGER_S % _LASTING_S
        self._observed_at, self._cpu_s = now, cpu_s
        self._idle = idle

    def observe(self, now: float, cpu_s: float, prompt_share: float, *, is_limiting: bool) -> None:
        """Call on each tick, with the process's CPU time and the share of its prompt timers."""
        gap_s, used_s = now - self._observed_at, cpu_s - self._cpu_s
        if gap_s <= 0:
            return
        self._observed_at, self._cpu_s = now, cpu_s
        weight_s = min(gap_s, _MOST_WEIGHT_S)
        weight = 1 - math.exp(-weight_s / _AVERAGED_S)
        self._prompt += weight * (prompt_share - self._prompt)
        # What it used before it fell behind says nothing about what it can get.
        kept = 1 - weight if self._limiting_s else 0.0
        self._used_s = kept * self._used_s + used_s * weight_s / gap_s
        self._watched_s = kept * self._watched_s + weight_s
        used = self._used_s / self._watched_s
        self._limiting_s += weight_s if is_limiting else -weight_s
        self._limiting_s = min(max(self._limiting_s, 0.0), self._lasting_s)
        # The lead would take its own use along, so that counts as idle here.
        by_idle = (self._idle.share + used / self._idle.cores) / _AMPLY_IDLE
        share = min(used, max(by_idle, _LEAST_BY_IDLE))
        if self._limiting_s == self._lasting_s and used < _WHOLE_CORE and CLEARLY_MORE * share < 1:
            self.core_share = self._share_then = share
            self.behind_ago_s = 0.0
            return
        self.core_share = min(self._prompt / _AMPLY_PROMPT, self._idle.share / _AMPLY_IDLE, 1.0)
        self.behind_ago_s += gap_s
        if self.behind_ago_s > _REMEMBERED_S and self.core_share > CLEARLY_MORE * self._share_then:
            self.behind_ago_s = math.inf
