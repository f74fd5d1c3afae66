"""The peers that answer steadily, but far later than a quorum does.

Such a leader never falls silent, yet every request waits for it. It may be too slow even to notice
that, so its followers replace it once a quorum of them names it. This is never about safety.
"""

import math
from collections import defaultdict
from collections.abc import Mapping
from dataclasses import dataclass

from keelhaul.consensus.bandwidth_probe import BandwidthProbe
from keelhaul.consensus.failure_detector import FailureDetector
from keelhaul.consensus.limits import Limits
from keelhaul.consensus.messages import Heartbeat

# A laggard's round trips take this many times as long as a quorum's.
_FACTOR = 3
_MOST_DOUBLINGS = 4


@dataclass(slots=True)
class _Record:
    # When its present run of late echoes began, and whether that has lasted. Times are real ones.
    late_since: float = math.inf
    lags: bool = False
    # One that lagged as leader is named until then, since it may look sound without that load.
    named_until: float = -math.inf
    # How often it has lagged again soon after, and in which term it last did.
    relapses: int = 0
    term: int = 0


class Laggards:
    def __init__(self, detector: FailureDetector, limits: Limits) -> None:
        self.probe = BandwidthProbe(detector)
        self._records: defaultdict[int, _Record] = defaultdict(_Record)
        self._detector = detector
        self._limits = limits

    def observe(self, now: float, node: int, heartbeat: Heartbeat) -> None:
        """An echo that stands still counts too, as a later one may be far back in the queue."""
        detector, limits, record = self._detector, self._limits, self._records[node]
        echo = heartbeat.heard[detector.me] if detector.hears_this_start(heartbeat) else -math.inf
        if echo == -math.inf:
            return
        if self.probe.is_passed_by(now, node, echo):
            # The leader's next word may be seconds away.
            for peer, last in detector.last_heartbeats().items():
                self._judge(now, peer, last)
        # A backlog of work may follow the lead, so it must be far worse to count.
        allowed_s = limits.busy_lag_s if heartbeat.means.is_busy else limits.lag_s
        round_trip_s = heartbeat.round_trip_s(now, detector.me)
        is_late = round_trip_s > max(allowed_s, _FACTOR * detector.quorum_round_trip_s)
        if is_late:
            record.late_since = min(record.late_since, now)
        else:
            record.late_since = math.inf
        if heartbeat.appends:
            self.probe.watch(heartbeat.bytes_per_s, is_late=is_late)
        self._judge(now, node, heartbeat)

    def named(self, now: float) -> list[int]:
        """By this node."""
        return [n for n, record in self._records.items() if record.lags or now < record.named_until]

    def lagging(self) -> set[int]:
        """Those that lag now, as opposed to lately."""
        return {node for node, record in self._records.items() if record.lags}

    def is_hopeless(self, now: float, node: int) -> bool:
        """Whether it has long been so late that even an earlier laggard is worth a try."""
        record, limits = self._records[node], self._limits
        patience_s = limits.lasting_lag_s * (2 << record.relapses)
        is_very_late = self._detector.peers[node].round_trip_s > limits.busy_lag_s
        return record.lags and is_very_late and now - record.late_since >= patience_s

    def agreed(self, now: float, peers: Mapping[int, Heartbeat]) -> dict[int, set[int]]:
        """The nodes that a quorum names, each with those who do. This node may be among them."""
        naming = defaultdict(set)
        for node in self.named(now):
            naming[node].add(self._detector.me)
        for peer, heartbeat in peers.items():
            for node in heartbeat.laggards:
                naming[node].add(peer)
        return {n: by for n, by in naming.items() if self._detector.membership.is_quorum(by)}

    def _judge(self, now: float, node: int, heartbeat: Heartbeat) -> None:
        record = self._records[node]
        late_s = self._detector.peers[node].received_at - record.late_since
        record.lags = late_s >= self._limits.lasting_lag_s and (
            not heartbeat.appends or self.probe.outruns(now, node)
        )
        if record.lags and heartbeat.appends:
            term = heartbeat.appends[0].term
            if now >= record.named_until + self._memory_s(record):
                record.relapses = 0
            elif term != record.term:
                record.relapses = min(record.relapses + 1, _MOST_DOUBLINGS)
            record.term, record.named_until = term, now + self._memory_s(record)

    def _memory_s(self, record: _Record) -> float:
        return self._limits.doubt_laggard_s * (1 << record.relapses)
