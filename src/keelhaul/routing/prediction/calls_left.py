"""Learns how many calls a session has left, and of which kinds.

Nothing says that a call is a session's last, and a router sees only some of each session's calls.
But each call names the one before it. So the chance that one call follows another is the number of
calls that name it, over the number of such calls, whichever sessions those belong to.
"""

from dataclasses import dataclass, field
from typing import NamedTuple

from keelhaul.jobs.request import JobRequest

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

# A tenant, its workflow, a call's depth in its session, and the kind of its last step.
_Key = tuple[str | None, str | None, int, str]


class LaterCall(NamedTuple):
    # The likeliest kind at its depth.
    kind: str
    # The chance that it is made, and the steps and the wait before it that are expected if so.
    chance: float
    steps: float
    pause_s: float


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
            key = request.tenant, request.workflow, call.depth, request.steps[-1].kind
            self._touch(now, key).calls += 1

    def observe(self, now: float, request: JobRequest) -> None:
        """The call has been accepted. One that overlaps another adds no time to its session."""
        if (call := request.session) is None or call.overlaps:
            return
        names, kind = (request.tenant, request.workflow), request.steps[-1].kind
        if call.depth:
            before = self._touch(now, (*names, call.depth - 1, call.follows_kind))
            if kind not in before.followers and len(before.followers) >= MOST_FOLLOWERS:
                kind = min(before.followers, key=before.followers.__getitem__)
            before.followers[kind] = before.followers.get(kind, 0.0) + 1
            before.followed = min(before.followed + 1, PAUSES_REMEMBERED)
            before.steps += (len(request.steps) - before.steps) / before.followed
            before.pause_s += (
                min(call.pause_s, LONGEST_PAUSE_S) - before.pause_s
            ) / before.followed

    def ahead(self, now: float, request: JobRequest) -> list[LaterCall]:
        """The calls that may follow this one, each after the one before."""
        assert request.session is not None
        key = request.tenant, request.workflow, request.session.depth, request.steps[-1].kind
        if (place := self._places.get(key)) is None:
            return self._walk(key)
        if place.ahead is None or not 0 <= now - place.ahead[0] < REVISION_S:
            place.ahead = now, self._walk(key)
        return place.ahead[1]

    def _walk(self, key: _Key) -> list[LaterCall]:
        tenant, workflow, first, kind = key
        later, chances, unknown = list[LaterCall](), {kind: 1.0}, _Place(0.0)
        for depth in range(first, first + MOST_AHEAD):
            following, steps, pause_s = dict[str, float](), 0.0, 0.0
            for kind, chance in chances.items():
                place = self._places.get((tenant, workflow, depth, kind), unknown)
                followers = place.followers or {kind: 0.0}
                for follower, count in followers.items():
                    # A router's sample may hold more of the later calls than of the earlier. That
                    # is left in, since it makes up for the samples that hold fewer.
                    part = chance * (count + GUESSED_CHANCE / len(followers)) / (place.calls + 1)
                    following[follower] = following.get(follower, 0.0) + part
                    steps, pause_s = steps + part * place.steps, pause_s + part * place.pause_s
            if (total := sum(following.values())) < LEAST_CHANCE:
                break
            kinds = sorted(following, key=following.__getitem__, reverse=True)[:MOST_FOLLOWERS]
            later.append(LaterCall(kinds[0], min(total, 1.0), steps / total, pause_s / total))
            chances = {kind: following[kind] * min(2 / total, 1.0) for kind in kinds}
        return later

    def _touch(self, now: float, key: _Key) -> _Place:
        # It goes to the back, so that the place that was seen longest ago is the one forgotten.
        self._places[key] = place = self._places.pop(key, None) or _Place(now)
        place.age(now)
        if len(self._places) > MOST_PLACES:
            del self._places[next(iter(self._places))]
        return place
