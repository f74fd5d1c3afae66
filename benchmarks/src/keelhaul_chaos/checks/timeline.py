"""What was broken when, according to the record's faults and readiness probes."""

import math
from collections import defaultdict
from collections.abc import Iterable
from itertools import pairwise

from keelhaul_chaos.record import Fault, Probe

Span = tuple[float, float]

# A pooled connection to a machine that lost power can still fail this long after it is back.
STALE_CONNECTION_S = 3.0
# Allowed for a node to be ready after a fault.
READY_S = 30.0


class Timeline:
    """Excuses use a fault's widest possible span. Demands use its narrowest."""

    def __init__(self, nodes: list[str], faults: list[Fault], probes: list[Probe]) -> None:
        self.faults = sorted(faults, key=lambda fault: fault.start)
        self._ready_times: dict[str, list[Probe]] = defaultdict(list)
        for probe in sorted(probes, key=lambda probe: probe.sent):
            if probe.status == 200:
                self._ready_times[probe.node].append(probe)
        self._stopped: dict[str, list[Span]] = defaultdict(list)
        self._hindered: dict[str, list[Span]] = defaultdict(list)
        for fault in self.faults:
            start = fault.start - fault.slack_s
            for node in fault.nodes:
                # A slow recovery must not lengthen its own excuse.
                back = min(self.ready_again(node, fault), self.ready_due(node, fault))
                self._hindered[node].append((start, back))
                if node in fault.stopped:
                    self._stopped[node].append((start, back + STALE_CONNECTION_S))
        self._outages = self._find_outages(len(nodes))

    def ready_again(self, node: str, fault: Fault) -> float:
        """When the node first said that it was ready after the fault, or infinity."""
        end = fault.end + fault.slack_s
        return next((p.answered for p in self._ready_times[node] if p.sent >= end), math.inf)

    def ready_due(self, node: str, fault: Fault) -> float:
        """A fault that follows in time takes over the duty to be ready."""
        last_end = fault.end
        for later in () if fault.recovers_regardless else self.faults:
            if later.nodes and later.start <= min(
                last_end + READY_S, self.ready_again(node, fault)
            ):
                last_end = max(last_end, later.end)
        return last_end + READY_S

    def stopped(self, node: str, start: float, end: float) -> bool:
        """Whether the node's process may have been gone or frozen at some time in the span."""
        return _overlap_s(self._stopped[node], start, end) > 0

    def hindered(self, node: str, start: float, end: float) -> bool:
        return _overlap_s(self._hindered[node], start, end) > 0

    def outage_s(self, start: float, end: float) -> float:
        """How much of the span had no majority of sound nodes."""
        return _overlap_s(self._outages, start, end)

    def changed(self, start: float, end: float) -> bool:
        """Whether a node was hit by a fault, or came back from one, in the span."""
        spans = (span for spans in self._hindered.values() for span in spans)
        return any(start <= edge <= end for span in spans for edge in span)

    def throughout(self, start: float, end: float) -> list[Fault]:
        """The faults that were surely in force for the whole span."""
        return [f for f in self.faults if f.start + f.slack_s <= start and end <= f.end - f.slack_s]

    def touching(self, start: float, end: float) -> list[Fault]:
        """The faults that may have been in force at some time in the span."""
        return [f for f in self.faults if f.start - f.slack_s <= end and start <= f.end + f.slack_s]

    def _find_outages(self, node_count: int) -> list[Span]:
        edges = sorted({edge for spans in self._hindered.values() for s in spans for edge in s})
        return [
            (start, end)
            for start, end in pairwise(edges)
            if 2 * sum(self.hindered(node, start, end) for node in self._hindered) >= node_count
        ]


def _overlap_s(spans: Iterable[Span], start: float, end: float) -> float:
    return sum(max(0.0, min(end, b) - max(start, a)) for a, b in spans)
