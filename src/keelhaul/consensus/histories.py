"""Keeps a replica away from the peers and memberships of another history. See `epochs.py`."""

from operator import attrgetter

from keelhaul.consensus.epochs import Forks, History, newest_epoch
from keelhaul.consensus.failure_detector import FailureDetector
from keelhaul.consensus.membership import Membership
from keelhaul.consensus.messages import Heartbeat
from keelhaul.consensus.outbox import Outbox
from keelhaul.consensus.shard import Shard


class Histories:
    def __init__(self, shards: list[Shard], detector: FailureDetector, outbox: Outbox) -> None:
        self.apart: set[int] = set()
        # The forks that travel with the detector's membership.
        self.membership_forks: Forks = ()
        # A vouched node goes on in a history of its own, whichever it once joined.
        self.is_vouched = False
        self._shards = shards
        self._detector = detector
        self._outbox = outbox

    def admits(self, node: int, heartbeat: Heartbeat) -> bool:
        """Whether the heartbeat may be read. If not, all that its sender said is forgotten."""
        if self._is_apart(heartbeat) or (self._is_blank and self._is_stray(heartbeat)):
            self.apart.add(node)
            self._detector.forget(node)
            return False
        self.apart.discard(node)
        return True

    def review(self) -> None:
        """Judge the peers again, since this node's history may have grown, and read its logs."""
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
        histories = [copy.history for copy in heartbeat.copies]
        return (bool(self.membership_forks) and self._joined().is_apart_from(histories[0])) or any(
            (shard.forks or theirs.forks) and shard.history.is_apart_from(theirs)
            for shard, theirs in zip(self._shards, histories, strict=True)
        )

    def _is_stray(self, heartbeat: Heartbeat) -> bool:
        """Whether its sender has not recovered, and is apart from a peer that has."""
        return heartbeat.durable.recovering and any(
            ours.history.is_apart_from(theirs.history)
            for up in self._detector.up_peers().values()
            for ours, theirs in zip(up.copies, heartbeat.copies, strict=True)
        )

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
