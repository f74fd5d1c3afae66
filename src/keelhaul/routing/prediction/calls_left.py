"""Learns how many calls a session has left, of which kinds, and which models they are bound to.

Nothing says that a call is a session's last, and a router sees only some of each session's calls.
But each call names the one before it. So the chance that one call follows another is the number of
calls that name it, over the number of such calls, whichever sessions those belong to.
"""

import math
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from keelhaul.jobs.request import JobRequest
from keelhaul.routing.pool.claims import Source, source_of

# Until sessions have shown otherwise: the chance that a call is followed by another.
GUESSED_CHANCE = 0.6
# Counts are halved this often. With a short memory, a surge would look like short sessions.
HALF_LIFE_S = 300.0
# A session is followed until it has gone on with less than this chance, or for this many calls.
LEAST_CHANCE, MOST_AHEAD = 0.02, 64
REVISION_S = 1.0
PAUSES_REMEMBERED, LONGEST_PAUSE_S = 200, 120.0
# Clients choose their own labels, so their number needs a bound.
MOST_PLACES, MOST_FOLLOWERS = 20_000, 8
# Refused sessions teach nothing, so bounds that are no longer used must lapse by themselves.
BOUNDS_HALF_LIFE_S, GUESSED_FREE_CALLS = 10.0, 0.5
# A bound counts if this share of the sessions meet it. The others are refused along with them.
USUAL_SHARE = 0.75

# With a call's depth in its session, and the kind of its last step.
_Key = tuple[Source, int, str]
# The names of the only models that a step may use.
Bound = tuple[str, ...]


class LaterCall(NamedTuple):
    # The likeliest kind at its depth.
    kind: str
    # The chance that it is made, and the steps and the wait before it that are expected if so.
    chance: float
    steps: float
    pause_s: float
    # By bound: the chance that it is made and has that bound, and how many such steps to expect.
    bounds: dict[Bound, tuple[float, float]]


@dataclass(slots=True)
class _Bounds:
    """Of the calls that lately came next. Each counts for the bound of most of its steps."""

    aged_at: float = 0.0
    calls: float = 0.0
    # By bound: the calls that had it, and how many such steps the latest had.
    counts: dict[Bound, tuple[float, int]] = field(default_factory=dict)

    def note(self, now: float, bounds: Sequence[Bound]) -> None:
        kept, counts = self._kept(now), self.counts
        self.aged_at, self.calls = now, self.calls * kept + 1
        commonest = sorted(counts, key=counts.__getitem__)[-MOST_FOLLOWERS:]
        self.counts = {bound: (counts[bound][0] * kept, counts[bound][1]) for bound in commonest}
        for bound, steps in Counter(bounds).most_common(1):
            self.counts[bound] = self.counts.get(bound, (0.0, 0))[0] + 1, steps

    def shares(self, now: float) -> list[tuple[Bound, float, int]]:
        kept = self._kept(now)
        each = kept / (self.calls * kept + GUESSED_FREE_CALLS)
        return [(bound, calls * each, steps) for bound, (calls, steps) in self.counts.items()]

    def _kept(self, now: float) -> float:
        return math.pow(0.5, max(now - self.aged_at, 0.0) / BOUNDS_HALF_LIFE_S)


@dataclass(slots=True)
class _Place:
    aged_at: float
    calls: float = 0.0
    # By kind: the calls that came next.
    followers: dict[str, float] = field(default_factory=dict)
    # The means of those calls' steps, and of the waits before them.
    steps: float = 1.0
    pause_s: float = 0.0
    followed: int = 0
    bounds: _Bounds = field(default_factory=_Bounds)
    ahead: tuple[float, list[LaterCall]] | None = None

    def age(self, now: float) -> None:
        kept = 0.5 ** (max(now - self.aged_at, 0.0) / HALF_LIFE_S)
        self.aged_at, self.calls = now, self.calls * kept
        self.followers = {kind: count * kept for kind, count in self.followers.items()}


class CallsLeft:
    def __init__(self) -> None:
        self._places: dict[_Key, _Place] = {}

    def note_end(self, now: float, request: JobRequest) -> None:
        """A call counts only from here, or a queue of them would look like sessions that ended."""
        if (call := request.session) is not None and not call.overlaps:
            key = source_of(request), call.depth, request.steps[-1].kind
            self._touch(now, key).calls += 1

    def observe(self, now: float, request: JobRequest, bounds: Sequence[Bound] = ()) -> None:
        """The call has been accepted. One that overlaps another adds no time to its session.

        `bounds` has one for each step that may not use every model.
        """
        if (call := request.session) is None or call.overlaps:
            return
        source, kind = source_of(request), request.steps[-1].kind
        if call.depth:
            before = self._touch(now, (source, call.depth - 1, call.follows_kind))
            if kind not in before.followers and len(before.followers) >= MOST_FOLLOWERS:
                kind = min(before.followers, key=before.followers.__getitem__)
            before.followers[kind] = before.followers.get(kind, 0.0) + 1
            before.followed = min(before.followed + 1, PAUSES_REMEMBERED)
            before.steps += (len(request.steps) - before.steps) / before.followed
            before.pause_s += (
                min(call.pause_s, LONGEST_PAUSE_S) - before.pause_s
            ) / before.followed
            before.bounds.note(now, bounds)

    def ahead(self, now: float, request: JobRequest) -> list[LaterCall]:
        """The calls that may follow this one, each after the one before."""
        assert request.session is not None
        key = source_of(request), request.session.depth, request.steps[-1].kind
        if (place := self._places.get(key)) is None:
            return self._walk(now, key)
        if place.ahead is None or not 0 <= now - place.ahead[0] < REVISION_S:
            place.ahead = now, self._walk(now, key)
        return place.ahead[1]

    def _walk(self, now: float, key: _Key) -> list[LaterCall]:
        source, first, kind = key
        later, chances, unknown = list[LaterCall](), {kind: 1.0}, _Place(0.0)
        for depth in range(first, first + MOST_AHEAD):
            following, steps, pause_s = dict[str, float](), 0.0, 0.0
            bounds = dict[Bound, tuple[float, float]]()
            for kind, chance in chances.items():
                place = self._places.get((source, depth, kind), unknown)
                followers = place.followers or {kind: 0.0}
                recent = place.bounds.shares(now)
                for follower, count in followers.items():
                    # A router's sample may hold more of the later calls than of the earlier. That
                    # is left in, since it makes up for the samples that hold fewer.
                    part = chance * (count + GUESSED_CHANCE / len(followers)) / (place.calls + 1)
                    following[follower] = following.get(follower, 0.0) + part
                    steps, pause_s = steps + part * place.steps, pause_s + part * place.pause_s
                    for bound, share, each in recent:
                        calls, expected = bounds.get(bound, (0.0, 0.0))
                        bounds[bound] = calls + part * share, expected + part * share * each
            if (total := sum(following.values())) < LEAST_CHANCE:
                break
            kinds = sorted(following, key=following.__getitem__, reverse=True)[:MOST_FOLLOWERS]
            excess = max(total, 1.0)
            bounds = {bound: (calls / excess, n / excess) for bound, (calls, n) in bounds.items()}
            later.append(
                LaterCall(kinds[0], total / excess, steps / total, pause_s / total, bounds)
            )
            chances = {kind: following[kind] * min(2 / total, 1.0) for kind in kinds}
        return later

    def _touch(self, now: float, key: _Key) -> _Place:
        # It goes to the back, so that the place that was seen longest ago is the one forgotten.
        self._places[key] = place = self._places.pop(key, None) or _Place(now)
        place.age(now)
        if len(self._places) > MOST_PLACES:
            del self._places[next(iter(self._places))]
        return place


def usual_bounds(calls: Sequence[LaterCall]) -> dict[Bound, float]:
    """The steps that are expected under each bound that most of the sessions meet."""
    met = [(bound, *figures) for call in calls for bound, figures in call.bounds.items()]
    usual = {bound: 0.0 for bound, chance, _ in met if chance >= USUAL_SHARE}
    for bound, _, steps in met:
        if bound in usual:
            usual[bound] += steps
    return usual
