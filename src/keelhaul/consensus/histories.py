"""Keeps a replica away from the peers and memberships of another history. See `epochs.py`."""

from itertools import combinations
from operator import attrgetter

from keelhaul.consensus.epochs import Forks, History, newest_epoch
from keelhaul.consensus.failure_detector import FailureDetector
from keelhaul.consensus.membership import Membership, reports_needed
from keelhaul.consensus.messages import NO_SERIAL, Heartbeat
from keelhaul.consensus.outbox import Outbox
from keelhaul.consensus.shard import Shard


class Histories:
    def __init__(self, shards: list[Shard], detector: FailureDetector, outbox: Outbox) -> None:
        self.apart: set[int] = set()
        # The forks that travel with the detector's membership.
        self.membership_forks: Forks = ()
        # A vouched node goes on in a history of its own, whichever it once joined.
        self.is_vouched = False
        # Whether its disk was lost, and its peers have yet to show which history is the cluster's.
        # Until they do it takes nothing from them, since a stray's entries would keep it apart for
        # good, and a stray's terms and crash vector would reach the cluster through it.
        self.is_undecided = False
        # Whether it recovers, and has yet to hear enough peers of one history. A stray's entries
        # would keep even an intact disk apart.
        self.awaits_guides = False
        # While it recovers: the last word of the peers whose history it is to take.
        self._guides: list[Heartbeat] = []
        self._shards = shards
        self._detector = detector
        self._outbox = outbox

    @property
    def is_torn(self) -> bool:
        """Whether it awaits guides while its peers differ, so that their reports do not add up."""
        heartbeats = self._detector.in_reach().values() if self.awaits_guides else ()
        return any(_differ(*pair) for pair in combinations(heartbeats, 2))

    def admits(self, node: int, heartbeat: Heartbeat) -> bool:
        """Whether the heartbeat may be read. If not, all that its sender said is forgotten."""
        if self._is_apart(heartbeat) or any(_differ(heartbeat, g) for g in self._guides):
            self.apart.add(node)
            self._detector.forget(node)
            return False
        self.apart.discard(node)
        return True

    def review(self, *, is_recovering: bool, has_listened: bool) -> None:
        """Judge the peers again, since this node's history may have grown, and read its logs."""
        is_guided = is_recovering and not self.is_vouched
        self._guides = (self._find_guides(has_listened) or self._guides) if is_guided else []
        self.awaits_guides = is_guided and not self._guides
        if self.is_undecided and self._guides:
            self.is_undecided = False
            # Their heartbeats were read only in part, so none of those may count as a report.
            for node in self._detector.others:
                self._detector.forget(node)
        for node, heartbeat in self._detector.last_heartbeats().items():
            self.admits(node, heartbeat)
        self.apart &= self._detector.peers.keys()
        self.learn_from_logs()

    def hear_of(self, membership: Membership, forks: Forks) -> None:
        # Forks alone are no news to an empty log, which cannot tell whether they are a stray's.
        if self._is_blank and membership == self._detector.membership:
            return
        if self._shards[0].history.believes(forks) and not self._joined().is_cut_by(forks):
            self.learn(membership, forks)

    def learn(self, membership: Membership, forks: Forks | None = None) -> None:
        """With no `forks`, it is taken to hold in this log's own history.

        One from a later epoch prevails whatever its version, since a restore may give a change up.
        """
        detector = self._detector
        forks = self._committed_forks() if forks is None else forks
        known = newest_epoch(self.membership_forks), detector.membership.version
        if (newest_epoch(forks), membership.version) > known:
            self.membership_forks = forks
            if membership != detector.membership:
                detector.adopt(membership)
                self._outbox.tell_all = True

    def learn_from_logs(self) -> None:
        decided = [shard.memberships.decided(shard.commit) for shard in self._shards]
        self.learn(max(decided, key=attrgetter("version")))

    @property
    def _is_blank(self) -> bool:
        """Whether this node has no history of its own, and is to take the cluster's."""
        return not (self._shards[0].commit or self.is_vouched)

    def _is_apart(self, heartbeat: Heartbeat) -> bool:
        first = heartbeat.copies[0].history
        return (bool(self.membership_forks) and self._joined().is_apart_from(first)) or any(
            ((shard.forks or copy.history.forks) and shard.history.is_apart_from(copy.history))
            or (
                shard.abandoned != copy.abandoned
                and shard.holdings.is_apart_from(heartbeat.holdings(shard.number))
            )
            for shard, copy in zip(self._shards, heartbeat.copies, strict=True)
        )

    def _find_guides(self, has_listened: bool) -> list[Heartbeat]:
        """The peers that share a history and are enough to recover from, if just one such set is.

        A restore takes a majority, so the machines that it left out are never enough.
        """
        heartbeats = {
            node: heartbeat
            for node, heartbeat in self._detector.last_heartbeats().items()
            if heartbeat.durable.serial != NO_SERIAL or heartbeat.durable.vouched
        }
        pairs = map(set, combinations(heartbeats, 2))
        feuds = [pair for pair in pairs if _differ(*map(heartbeats.__getitem__, pair))]
        sides = {
            frozenset(other for other in heartbeats if {node, other} not in feuds)
            for node in heartbeats
        }
        found = [
            [heartbeats[node] for node in side]
            for side in sides
            if not any(pair <= side for pair in feuds)
            and self._are_enough(side | self._stopped(side) if has_listened else side)
        ]
        return found[0] if len(found) == 1 else []

    def _stopped(self, side: frozenset[int]) -> set[int]:
        """The silent nodes in whose place these peers may report, having seen them stop.

        A stray may have seen the others stop for the very restore that left it out.
        """
        detector = self._detector
        if not detector.membership.is_quorum({detector.me, *side}):
            return set()
        heard = detector.last_heartbeats()
        return {node for each in side for node in heard[each].stops} - heard.keys() - {detector.me}

    def _are_enough(self, nodes: frozenset[int]) -> bool:
        """In a change either set of voters will do, since the log may be at another stage."""
        me, known = self._detector.me, self._detector.membership
        return any(len(v & nodes) >= reports_needed(v, me) for v in (known.before, known.after))

    def _joined(self) -> History:
        """What the membership's forks show of the history that this node belongs to.

        That is all that a node with an empty log has to tell one history from another.
        """
        forks = self.membership_forks
        if not (forks and self._is_blank):
            return History(forks)
        return History(forks, (forks[-1].term, forks[-1].index))

    def _committed_forks(self) -> Forks:
        first = self._shards[0]
        return tuple(fork for fork in first.forks if fork.index <= first.commit)


def _differ(one: Heartbeat, other: Heartbeat) -> bool:
    return any(
        ours.history.is_apart_from(theirs.history)
        or (ours.abandoned != theirs.abandoned and one.holdings(n).is_apart_from(other.holdings(n)))
        for n, (ours, theirs) in enumerate(zip(one.copies, other.copies, strict=True))
    )
