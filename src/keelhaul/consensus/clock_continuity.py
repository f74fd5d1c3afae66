"""Since when a shard's clock has lost no time, which it does while every machine is off.

A machine that stays on keeps the clock, even while its node does not run. Any node whose reading is
not behind that machine's has then lost nothing either, and passes that on.
"""

import math

from keelhaul.consensus.failure_detector import FailureDetector
from keelhaul.consensus.messages import Unbroken
from keelhaul.consensus.shard import Shard
from keelhaul.jobs.records import Entry

# Two nodes' readings of a shard's clock differ by the delays of their messages.
_DELAY_S = 1.0


class ClockContinuity:
    def __init__(self, detector: FailureDetector) -> None:
        self._detector = detector
        self._offset_s = -math.inf
        # The last entry of the log at the start.
        self._loaded = Entry(0, -1.0)

    def resume(self, shard: Shard) -> None:
        """Call it once the log has been loaded."""
        self._offset_s, self._loaded = shard.clock_offset_s, shard.log.last

    def review(self, shard: Shard) -> None:
        """Brings `shard.unbroken` up to date. The next write saves it."""
        offset_s = shard.clock_offset_s
        # A leader that has lost time sets its followers' clocks back.
        known = [] if offset_s < self._offset_s - _DELAY_S else [shard.unbroken]
        self._offset_s = offset_s
        for node, heartbeat in self._detector.last_heartbeats().items():
            copy = heartbeat.copies[shard.number]
            if copy.clock_s - self._detector.peers[node].received_at < offset_s + _DELAY_S:
                known.append(copy.unbroken)
        if shard.current_at > -math.inf:
            # This machine was on while a leader was, so it has that leader's clock.
            is_earlier = self._loaded.term < shard.term
            known.append(Unbroken(shard.term, self._loaded.time_s if is_earlier else -1.0))
        shard.unbroken = min(known, key=_doubt, default=Unbroken())


def _doubt(unbroken: Unbroken) -> tuple[float, float]:
    return unbroken.term or math.inf, -unbroken.stopped_after_s
