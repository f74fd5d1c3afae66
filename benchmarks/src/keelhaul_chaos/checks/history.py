"""A record, sorted by job."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import cached_property
from typing import Any, NamedTuple

from keelhaul_chaos.checks.timeline import Timeline
from keelhaul_chaos.record import (
    FORMAT,
    UNANSWERED,
    UNSENT,
    Attempt,
    Call,
    ClusterSample,
    Entry,
    Fault,
    FeedPage,
    Footprint,
    Grade,
    Lag,
    Listing,
    Offer,
    PoolSample,
    Probe,
    Run,
    Server,
    View,
)

# How far a model server's clock may be from the clients'.
CLOCK_SKEW_S = 0.25


class Violation(NamedTuple):
    at: float
    # A job's marker, a node or a server.
    subject: str
    what: str


@dataclass
class Job:
    offer: Offer
    # In the order they were answered.
    calls: list[Call] = field(default_factory=list)
    attempts: list[Attempt] = field(default_factory=list)
    grade: Grade | None = None

    @cached_property
    def submits(self) -> list[Call]:
        return self.made("submit")

    @cached_property
    def sightings(self) -> list[tuple[Call, View]]:
        """Every reply that showed its own tenant the job that was first acknowledged."""
        own = (c for c in self.calls if not c.operation.startswith("foreign"))
        shown = [(call, call.view) for call in own if call.view]
        return [(call, view) for call, view in shown if view.id == shown[0][1].id]

    @cached_property
    def acknowledgement(self) -> Call | None:
        return next((call for call in self.submits if call.view), None)

    @cached_property
    def ending(self) -> tuple[Call, View] | None:
        """The first reply that showed the job ended."""
        return next(((call, view) for call, view in self.sightings if view.ended), None)

    @cached_property
    def possible_creators(self) -> list[Call]:
        """The submits whose reply did not promise that they created nothing."""
        return [call for call in self.submits if not refused(call)]

    @property
    def abandoned(self) -> bool:
        """Whether it was still unfinished long after the load ended, and so was cancelled."""
        return bool(self.made("give_up") and self.ending and self.ending[1].status == "failed")

    def made(self, operation: str) -> list[Call]:
        return [call for call in self.calls if call.operation == operation]

    def may_be_erased(self, at: float, retention_s: float) -> bool:
        """Whether a deletion or the end of retention could have removed the job by then."""
        if any(call.sent <= at and not refused(call) for call in self.made("delete")):
            return True
        unfinished = (call.sent for call, view in self.sightings if not view.ended)
        earliest_end = max(unfinished, default=self.offer.at)
        if self.ending:
            committed = self.ending[1].outputs
            sources = (a.start - CLOCK_SKEW_S for a in self.attempts if a.output in committed)
            earliest_end = max(earliest_end, max(sources, default=0.0))
        return at >= earliest_end + retention_s

    def may_be_reborn(self, at: float, retention_s: float) -> bool:
        """Whether a submit that was held up could have found the key free again by then."""
        # The job that clients know may be the second, after a first that expired unseen.
        first = self.acknowledgement
        was_repeated = len(self.possible_creators) > 1
        if first and was_repeated and first.answered >= self.offer.at + retention_s:
            return True
        # A request that was given up does nothing after a deletion. Retention leaves no trace.
        return self.may_be_erased(at, retention_s) and any(
            (call.status in (UNANSWERED, 504) and at >= self.offer.at + retention_s)
            or self.may_be_erased(call.answered, retention_s)
            for call in self.possible_creators + self.made("submit_other_body")
        )

    def violation(self, at: float, what: str) -> Violation:
        return Violation(at, self.offer.marker, what)


def refused(call: Call) -> bool:
    """Whether the call surely did nothing."""
    return call.status == UNSENT or 400 <= call.status < 500 or call.status == 503


def describe(call: Call) -> str:
    return f"{call.operation} at {call.node} ({call.status} {call.code})".replace(" )", ")")


class History:
    def __init__(self, entries: Iterable[Entry]) -> None:
        sorted_out: dict[type, list[Any]] = defaultdict(list)
        for entry in entries:
            sorted_out[type(entry)].append(entry)
        if len(sorted_out[Run]) != 1:
            raise ValueError(f"a record holds one run, and this holds {len(sorted_out[Run])}")
        self.run: Run = sorted_out[Run][0]
        if self.run.format != FORMAT:
            raise ValueError(f"this record has format {self.run.format}; {FORMAT} is supported")
        self.probes: list[Probe] = sorted_out[Probe]
        self.samples: list[PoolSample] = sorted_out[PoolSample]
        self.cluster_samples: list[ClusterSample] = sorted_out[ClusterSample]
        self.listings: list[Listing] = sorted_out[Listing]
        self.feed: list[FeedPage] = sorted_out[FeedPage]
        self.footprints: list[Footprint] = sorted_out[Footprint]
        self.servers: dict[str, Server] = {server.url: server for server in sorted_out[Server]}
        self.server_behind = {s.proxy: s.url for s in self.servers.values() if s.proxy}
        self.attempts: list[Attempt] = sorted(sorted_out[Attempt], key=lambda a: a.start)
        self.client_lag_s: float = max((lag.worst_s for lag in sorted_out[Lag]), default=0.0)
        self.timeline = Timeline(self.run.nodes, sorted_out[Fault], self.probes)

        by_marker = {offer.marker: Job(offer) for offer in sorted_out[Offer]}
        for call in sorted(sorted_out[Call], key=lambda call: call.answered):
            by_marker[call.marker].calls.append(call)
        for grade in sorted_out[Grade]:
            by_marker[grade.marker].grade = grade
        for attempt in self.attempts:
            # Servers may have worked for other clients too.
            if attempt.marker in by_marker:
                by_marker[attempt.marker].attempts.append(attempt)
        self.jobs = sorted(by_marker.values(), key=lambda job: job.offer.at)

    def offered(self, start: float, end: float) -> list[Job]:
        first, last = (
            bisect_left(self.jobs, t, key=lambda job: job.offer.at) for t in (start, end)
        )
        return self.jobs[first:last]
