"""Since when a shard's clock has lost no time, which it does while every machine is off.

A machine that stays on keeps the clock, even while its node does not run. Any node whose reading is
not behind that machine's has then lost nothing either, and passes that on.
"""

import math

from keelhaul.consensus.failure_detector import FailureDetector
from keelhaul.consensus.shard import Shard

# Two nodes' readings of a shard's clock differ by the delays of their messages.
_DELAY_S = 1.0


class ClockContinuity:
    def __init__(self, detector: FailureDetector) -> None:
        self._detector = detector
        self._offset_s = -math.inf

    def resume(self, shard: Shard, clock_term: int) -> None:
        """Takes what an earlier process of this boot saved."""
        shard.clock_term, self._offset_s = clock_term, shard.clock_offset_s

    def review(self, shard: Shard) -> None:
        """Brings `shard.clock_term` up to date. The next write saves it."""
        offset_s = shard.clock_offset_s
        # A leader that has lost time sets its followers' clocks back.
        terms = [0 if offset_s < self._offset_s - _DELAY_S else shard.clock_term]
        self._offset_s = offset_s
        if shard.current_at > -math.inf:
            # This machine was on while a leader was, so it has that leader's clock.
            terms.append(shard.term)
        for node, heartbeat in self._detector.last_heartbeats().items():
            copy = heartbeat.copies[shard.number]
            if copy.clock_s - self._detector.peers[node].received_at < offset_s + _DELAY_S:
                terms.append(copy.clock_term)
        shard.clock_term = min(filter(None, terms), default=0)
