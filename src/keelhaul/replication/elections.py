"""Who owns each shard: standing, winning, handing over and stepping down.

A node votes by saving the candidate's term, which its next standing shows. It stands only if a
majority says that the shard has no owner, so a node that is cut off unseats nobody.
"""

import math
from dataclasses import dataclass
from random import Random

from keelhaul.replication.catch_up import CatchUp
from keelhaul.replication.fitness import Fitness
from keelhaul.replication.limits import Limits
from keelhaul.replication.membership import leader_of_term, next_term
from keelhaul.replication.messages import Frame, Standing, TakeOver
from keelhaul.replication.outbox import Lost, Outbox, SendTo
from keelhaul.replication.ownership import Ownership
from keelhaul.replication.placement import Placement
from keelhaul.replication.roster import Roster
from keelhaul.replication.shard import Shard

_MAX_DOUBLINGS = 4
# An election is the votes' write, which may wait for one that is under way. The third is slack.
_WRITES_AN_ELECTION = 3


@dataclass(slots=True)
class _Seat:
    """One shard's election timers, on the waking clock."""

    # Why this node is standing, if it is.
    standing: str = ""
    # Terms that began since this node last saw an owner.
    failed_terms: int = 0
    # When the current term began here, if no owner has come of it yet.
    contested_since: float = -math.inf
    vacant_since: float = math.inf
    jitter: float = 1.0
    confirmed_at: float = 0.0
    # To whom this node is handing the shard over, and why.
    heir: int | None = None
    cause: str = ""
    hand_over_by: float = 0.0


class Elections:
    def __init__(
        self,
        shards: list[Shard],
        roster: Roster,
        catch_up: CatchUp,
        outbox: Outbox,
        limits: Limits,
        placement: Placement,
        random: Random,
    ) -> None:
        self.owned: dict[int, Ownership] = {}
        # By shard: the term of its live owner, or 0.
        self.following = [0] * len(shards)
        # Whether any shard is mid-election or mid-hand-over here, so that each frame matters.
        self.unsettled = False
        self._seats = [_Seat() for _ in shards]
        self._shards = shards
        self._roster = roster
        self._catch_up = catch_up
        self._outbox = outbox
        self._limits = limits
        self._placement = placement
        self._random = random

    def observe_term(self, shard: Shard, term: int) -> None:
        if term <= shard.term:
            return
        self._step_down(shard.number, "another node stood for it")
        shard.term = term
        self._outbox.standing_changed = True
        seat = self._seats[shard.number]
        seat.standing = ""
        seat.failed_terms += 1
        seat.contested_since = self._roster.waking_s

    def stand(self, shard: Shard, cause: str) -> None:
        self.observe_term(shard, next_term(shard.term, self._roster.me))
        # The voters save the term while this node does, and not after it.
        self._outbox.tell_all = True
        self._seats[shard.number].standing, self.unsettled = cause, True

    def resign(self) -> None:
        for number, seat in enumerate(self._seats):
            seat.standing = ""
            self._step_down(number, "this node must recover again")

    def serves(self, number: int) -> bool:
        ownership = self.owned.get(number)
        return ownership is not None and ownership.serving

    def confirmed(self, number: int) -> None:
        self._seats[number].confirmed_at = self._roster.waking_s

    def watch_owners(self) -> None:
        """Refresh `following` from the owners' own frames."""
        roster = self._roster
        for shard in self._shards:
            number, term = shard.number, shard.term
            owner = leader_of_term(term)
            frame = roster.peers[owner].frame if roster.audible(owner) else None
            live = number in self.owned or (frame is not None and frame.following[number] == term)
            self._follow(number, term if live else 0)

    def review(self, now: float, saved: Standing, fitness: Fitness) -> None:
        """Move every shard's election or hand-over along. Only for a node that is up."""
        peers = fitness.up_peers
        for shard in self._shards:
            number = shard.number
            if number in self.owned:
                self._review_owned(shard, fitness)
            elif not self.following[number]:
                if self._seats[number].standing:
                    self._count_votes(now, shard, saved, peers)
                if (fitness.willing or 0 in self.owned) and number not in self.owned:
                    self._review_vacant(shard, fitness)
        self.unsettled = any(seat.standing or seat.heir is not None for seat in self._seats)

    def _follow(self, number: int, term: int) -> None:
        if self.following[number] != term:
            self.following[number] = term
            self._outbox.tell_all = True
            self._seats[number].vacant_since = math.inf
            if term:
                self._seats[number] = _Seat(confirmed_at=self._roster.waking_s)

    def _patience_s(self, seat: _Seat) -> float:
        backed_off_s = self._limits.election_s * (1 << min(seat.failed_terms, _MAX_DOUBLINGS))
        return backed_off_s + _WRITES_AN_ELECTION * self._roster.quorum_sync_s

    def _holder(self, shard: Shard, peers: dict[int, Frame]) -> int | None:
        node, seat = leader_of_term(shard.term), self._seats[shard.number]
        if self.following[shard.number]:
            return node if seat.heir is None else seat.heir
        winning = self._roster.waking_s - seat.contested_since < self._patience_s(seat)
        return node if winning and not self._roster.gone(node, peers) else None

    def _anchor(self, shard: Shard, peers: dict[int, Frame]) -> int | None:
        """Every other shard goes where the first one is, so that a partition has one leader."""
        node = self._holder(self._shards[0], peers) if shard.number else None
        return node if node == self._roster.me or node in peers else None

    def _review_vacant(self, shard: Shard, fitness: Fitness) -> None:
        roster, seat, peers = self._roster, self._seats[shard.number], fitness.up_peers
        leaderless = [node for node, frame in peers.items() if not frame.following[shard.number]]
        is_vacant = roster.membership.is_quorum({roster.me, *leaderless})
        if not is_vacant or self._holder(shard, peers) is not None:
            seat.vacant_since = math.inf
            return
        if seat.vacant_since == math.inf or roster.newly_up(roster.me):
            seat.vacant_since, seat.jitter = roster.waking_s, self._random.uniform(1, 2)
        candidates = fitness.candidates()
        wait_s = self._patience_s(seat) * seat.jitter * (1 if roster.me in candidates else 4)
        chosen = self._anchor(shard, peers) if shard.number else self._successor(candidates)
        if chosen == roster.me or roster.waking_s - seat.vacant_since >= wait_s:
            self.stand(shard, self._vacancy(shard))

    def _successor(self, candidates: set[int]) -> int | None:
        roster, voters = self._roster, self._roster.membership.eligible
        if (home := self._placement.home(voters)) is not None:
            # Just after a start of the whole cluster, the home node is probably a moment away.
            candidates = {node for node in candidates if node == home or not roster.newly_up(node)}
        return self._placement.choose(voters, candidates)

    def _vacancy(self, shard: Shard) -> str:
        roster, last = self._roster, leader_of_term(shard.term)
        if not shard.term or last == roster.me or roster.audible(last):
            return "it had no owner"
        closed = roster.heard.get(last, -math.inf) == -math.inf
        return "its owner's connection closed" if closed else "its owner fell silent"

    def _count_votes(
        self, now: float, shard: Shard, saved: Standing, peers: dict[int, Frame]
    ) -> None:
        roster, number = self._roster, shard.number
        votes = [
            (frame.standing.position(number), node)
            for node, frame in peers.items()
            if frame.standing.terms[number] == shard.term
        ]
        if saved.terms[number] != shard.term:
            return
        backers = [node for position, node in votes if position <= shard.log.position]
        if not shard.membership.is_quorum({roster.me, *backers}):
            if len(backers) < len(votes):
                self._catch_up.pull(shard, max(votes)[1])
            return
        cause = self._seats[number].standing
        self.owned[number] = Ownership(now, shard, roster.me, self._outbox, cause)
        self._follow(number, shard.term)

    def _review_owned(self, shard: Shard, fitness: Fitness) -> None:
        roster, number = self._roster, shard.number
        seat, ownership = self._seats[number], self.owned[number]
        if shard.membership.voters == {roster.me}:
            self.confirmed(number)
        if (roster.waking_s - seat.confirmed_at) / roster.slowness > self._limits.isolation_s:
            self._step_down(number, "no majority answered this node")
            return
        if seat.heir is None and (ownership.serving or fitness.flaw):
            seat.heir, seat.cause = self._better_leader(shard, fitness)
            seat.hand_over_by = roster.waking_s + self._limits.hand_over_s
        heir = seat.heir
        if heir is None:
            return
        self._stop_serving(ownership, seat.cause)
        if shard.commit == shard.log.last_index or roster.waking_s >= seat.hand_over_by:
            self._step_down(number, seat.cause)
            self._outbox.events.append(SendTo(heir, TakeOver(number, shard.term)))

    def _better_leader(self, shard: Shard, fitness: Fitness) -> tuple[int | None, str]:
        """To whom this node should hand the shard over, if anyone, and why."""
        peers, voters = fitness.up_peers, self._roster.membership.eligible
        if (anchor := self._anchor(shard, peers)) is not None:
            cause = fitness.flaw or "it joins the rest of its partition"
            return (anchor if anchor != self._roster.me else None), cause
        able = fitness.heirs()
        in_step = {n for n in able if peers[n].standing.last_terms[shard.number] == shard.term}
        if fitness.flaw:
            return self._placement.choose(voters, in_step or able), fitness.flaw
        home = self._placement.home(voters)
        goes_home = shard.number == 0 and home in in_step
        return (home if goes_home else None), "it returns to its home node"

    def _stop_serving(self, ownership: Ownership, cause: str) -> None:
        if ownership.serving:
            ownership.serving = False
            self._outbox.events.append(Lost(ownership.shard.number, cause))

    def _step_down(self, number: int, cause: str) -> None:
        if (ownership := self.owned.pop(number, None)) is not None:
            self._stop_serving(ownership, cause)
        self._seats[number].heir = None
        self._follow(number, 0)
