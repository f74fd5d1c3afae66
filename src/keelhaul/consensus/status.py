"""What the rest of a node may read of its replica. Nothing here changes it."""

import math
from operator import attrgetter

from keelhaul.consensus.catch_up import CatchUp
from keelhaul.consensus.elections import Elections
from keelhaul.consensus.failure_detector import FailureDetector
from keelhaul.consensus.lifecycle import Lifecycle
from keelhaul.consensus.limits import Limits
from keelhaul.consensus.membership import Membership, leader_of_term
from keelhaul.consensus.messages import NO_SERIAL, DurableState, Heartbeat
from keelhaul.consensus.shard import Shard
from keelhaul.consensus.writes import SLOW_SYNC_S, Writes

_NEWEST_PROTOCOL = attrgetter("memberships.newest.protocol")
# No distance on earth makes a round trip this long.
_QUEUED_S = 1.0


class ReplicaStatus:
    """The read-only half of `Replica`, which sets these attributes. It is always current."""

    partition: int
    shards: list[Shard]
    has_majority: bool
    # Whether too much waits to be written or archived for it to take more entries.
    congested: bool
    # Whether it is handing over what it leads, before a stop.
    leaving: bool
    # The peers that it ignores, because their history differs from its own. See `lineage.py`.
    apart: set[int]

    _limits: Limits
    _detector: FailureDetector
    _elections: Elections
    _catch_up: CatchUp
    _writes: Writes
    _life: Lifecycle
    # What this start has made durable. Nothing is sent before there is one.
    _saved: DurableState | None

    # This node.

    @property
    def me(self) -> int:
        return self._detector.me

    @property
    def up(self) -> bool:
        saved = self._saved
        return self._life.recovery is None and saved is not None and not saved.recovering

    @property
    def waiting_for(self) -> str | None:
        """What it still needs if it is recovering, as the end of a sentence."""
        return None if self._life.recovery is None else self._life.recovery.waiting_for

    @property
    def waking_s(self) -> float:
        """The time since its start, without its pauses."""
        return self._detector.waking_s

    @property
    def stamp(self) -> float:
        """That of its newest heartbeat."""
        return self._detector.stamp

    # Its disk.

    @property
    def has_serial(self) -> bool:
        """False for a log that was lost or restored, until the node has been up on it."""
        return self._writes.serial != NO_SERIAL

    @property
    def has_slow_disks(self) -> bool:
        """Whether this node's disk or a quorum's is slow, so that writes which can wait should."""
        return max(self._writes.sync_s, self.quorum_sync_s) > SLOW_SYNC_S

    @property
    def electing(self) -> bool:
        """Whether an election is waiting for slow disks, so that other writes should give way."""
        return self._writes.gives_way

    @property
    def backfilling(self) -> bool:
        return any(shard.lacks_rows for shard in self.shards)

    @property
    def is_stranded(self) -> bool:
        """Whether this node lacks ended jobs, and no peer in reach can supply any of them."""
        short = [shard for shard in self.shards if shard.lacks_rows]
        return bool(short) and not any(map(self._catch_up.may_fill, short))

    @property
    def can_spare_archive(self) -> bool:
        """Whether the peers with whole archives are enough for this node to recover from."""
        whole = {node for node, beat in self.up_peers().items() if not beat.backfilling}
        return self.membership.meets_every_quorum(whole, self.me, intact=False)

    # Its peers.

    @property
    def membership(self) -> Membership:
        """The newest that is known to be committed."""
        return self._detector.membership

    @property
    def required_protocol(self) -> int:
        """What a peer must speak. An upgrade counts as soon as it is in a log.

        It may be committed without this node's knowledge, and be followed by the new records.
        """
        return max(self._detector.membership.protocol, *map(_NEWEST_PROTOCOL, self.shards))

    @property
    def others(self) -> list[int]:
        """The other members, in order."""
        return self._detector.others

    def in_reach(self, *, leniently: bool = False) -> dict[int, Heartbeat]:
        """The last heartbeat of each peer that hears this node and is heard by it.

        `leniently` allows each the longest silence that a slow peer can earn.
        """
        return self._detector.in_reach(self._limits.most_slowness if leniently else None)

    def up_peers(self) -> dict[int, Heartbeat]:
        """Those in reach that have finished recovering. Some may not be voters."""
        return self._detector.up_peers()

    def round_trip_s(self, node: int) -> float:
        return self._detector.peers[node].round_trip_s

    @property
    def quorum_sync_s(self) -> float:
        """The longest that the fastest quorum in reach has lately taken to save a write."""
        return self._detector.quorum_sync_s

    @property
    def sync_allowance_s(self) -> float:
        """The time of a write for which a window of text may be widened.

        The estimate outlasts a disk's stall, so it does not count once text queues on the links.
        """
        return self.quorum_sync_s if self._detector.quorum_round_trip_s < _QUEUED_S else 0.0

    @property
    def witnessing_s(self) -> float:
        """How long disks and links would now make the witnessing of a stop take."""
        round_trip_s = self._detector.quorum_round_trip_s
        return 2 * (self.quorum_sync_s + (round_trip_s if round_trip_s < math.inf else 0.0))

    # Its leaders.

    @property
    def following(self) -> list[int]:
        """By shard: the term of the leader that it hears or is, or 0."""
        return self._elections.following

    def leader_of(self, shard: int) -> int | None:
        term = self._elections.following[shard]
        return leader_of_term(term) if term else None

    @property
    def leads(self) -> bool:
        """Whether it leads any shard, even one that it does not serve yet."""
        return bool(self._elections.led)

    def serves(self, shard: int) -> bool:
        return self._elections.serves(shard)

    @property
    def is_cut_short(self) -> bool:
        """Whether it would lead, but an archive reaches past every log, as after a restore."""
        return bool(self._elections.cut_short)

    @property
    def has_handed_over(self) -> bool:
        """Whether a node that is `leaving` would gain nothing by staying."""
        # The next leader needs this node's vote too, so it stays until every shard has one again.
        is_settled = not self.leads and all(self.following)
        has_heir = self.has_majority and any(beat.fit for beat in self.up_peers().values())
        return is_settled or not has_heir
