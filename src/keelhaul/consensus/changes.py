"""Taking a change of membership through its stages, in every shard of every partition.

The first shard of the first partition orders the stages. Once it has committed one, the leader of
each other shard appends the same to its own log. The next stage waits until all have committed it,
so no two shards are ever more than one stage apart.
"""

import math
from collections.abc import Collection, Mapping, Sequence
from collections.abc import Set as AbstractSet

import msgspec

from keelhaul.consensus.elections import Elections
from keelhaul.consensus.failure_detector import FailureDetector
from keelhaul.consensus.limits import Limits
from keelhaul.consensus.membership import (
    MAX_IDS,
    MAX_VERSIONS,
    Member,
    Membership,
    Stage,
    is_majority,
)
from keelhaul.consensus.membership_log import as_record
from keelhaul.consensus.messages import DurableState
from keelhaul.consensus.shard import Shard

_NOT_SETTLED = "every shard to commit the last stage of a change"
_NO_QUORUM = "a majority of the new membership to reach each other and save to their disks"


class UnsafeChange(Exception):
    """The change is refused, and nothing was done."""


class Progress(msgspec.Struct, frozen=True, array_like=True):
    """How far one partition has got, as one node sees it."""

    # The version of the membership that all the partition's shards have committed.
    version: int
    # What that stage still waits for. Empty once the next may begin.
    waiting_for: str
    # The change has lacked a node that it needs for so long that it should be called off.
    is_hopeless: bool = False
    # While partitions are being founded: the nodes on which this one is up, and has a leader.
    serving: frozenset[int] = frozenset()


class Changes:
    def __init__(
        self,
        shards: list[Shard],
        detector: FailureDetector,
        elections: Elections,
        limits: Limits,
        partition: int,
    ) -> None:
        self._shards = shards
        self._detector = detector
        self._elections = elections
        self._limits = limits
        self._ordering = shards[0].number if partition == 0 else None
        # Since when a change has lacked a node that it needs or wants, on the pause-aware clock.
        self._lacking_since = math.inf
        # This node's own, as its peers' are in their heartbeats.
        self._saved: DurableState | None = None
        self._audited_version = -1

    @property
    def coordinates(self) -> bool:
        """Whether this replica leads the shard that orders the stages."""
        return self._ordering is not None and self._elections.may_reconfigure(self._ordering)

    def review(self, now: float, saved: DurableState, audited_version: int) -> None:
        """Copy a newly ordered stage to the other shards that this node leads."""
        detector, self._saved, self._audited_version = self._detector, saved, audited_version
        ordered = detector.membership
        for number in self._elections.led:
            if number != self._ordering and self._may_follow(self._shards[number], ordered):
                self._elections.led[number].propose(now, as_record(ordered))
        is_lacking = ordered.is_growing or (
            ordered.stage is Stage.LEARNING and self._lacking(ordered)
        )
        self._lacking_since = (
            min(self._lacking_since, detector.waking_s) if is_lacking else math.inf
        )

    def progress(self) -> Progress:
        version = min(shard.memberships.at(shard.commit).version for shard in self._shards)
        membership = self._detector.membership
        if version != membership.version:
            return Progress(version, _NOT_SETTLED)
        if membership.is_growing:
            is_led = membership.is_quorum(serving := self._serving())
            return Progress(
                version, "" if is_led else "every partition to have a leader", False, serving
            )
        if membership.stage is Stage.LEARNING:
            return Progress(version, self._learners_lack(membership), self._is_overdue)
        if membership.stage is not Stage.STABLE and not self._can_go_on_alone(membership):
            return Progress(version, _NO_QUORUM)
        if membership.stage is Stage.RETIRING and not self._rows_are_copied(membership):
            return Progress(version, "a majority of the remaining nodes to copy the ended jobs")
        if membership.stage is Stage.STABLE and not membership.is_quorum(self._whole()):
            return Progress(version, "a majority of the nodes to copy the ended jobs")
        return Progress(version, "")

    def begin(
        self,
        now: float,
        wanted: Collection[Member],
        others: Sequence[Progress],
        peers: Mapping[str, str] | None = None,
    ) -> bool:
        """Start a change to the `wanted` nodes. False if that has to be tried again shortly.

        `others` holds a report from each other partition, and `peers` the members' addresses by
        name. The caller has checked that the nodes to be added are running.
        """
        current = self._detector.membership
        if not current.is_at_rest or not self._may_order(others):
            return False
        first = self.plan(wanted).with_addresses(peers or {})
        self._elections.led[0].propose(now, as_record(first))
        return True

    def upgrade(
        self, now: float, protocol: int, others: Sequence[Progress], *, is_announced: bool
    ) -> None:
        """Announce a newer protocol, or order the announced one, unless that has to wait.

        The last release cannot start on a log that holds the order, even uncommitted. So the order
        follows an entry which that release can read, and on which the next leader acts too. The
        caller has checked, before the announcement, that every member speaks the protocol.
        """
        current = self._detector.membership
        if current.version + (1 if is_announced else 2) >= MAX_VERSIONS:
            raise UnsafeChange(f"A cluster can have {MAX_IDS} changes in all.")
        if current.is_at_rest and protocol > current.protocol and self._may_order(others):
            upgraded = current.upgraded(protocol if is_announced else current.protocol)
            self._elections.led[0].propose(now, as_record(upgraded))

    def add_partitions(
        self,
        now: float,
        partitions: int,
        disks: Collection[bytes],
        tokens: Collection[bytes],
        others: Sequence[Progress],
    ) -> None:
        """Order this many in all, unless that has to be tried again shortly.

        The caller has checked that every member can open them. See `Founding` for the rest.
        """
        current, added = self._detector.membership, range(1 + len(others), partitions)
        if current.version + 2 >= MAX_VERSIONS:
            raise UnsafeChange(f"A cluster can have {MAX_IDS} changes in all.")
        if current.is_at_rest and added and self._may_order(others):
            founding = current.with_partitions(added, disks, tokens)
            self._elections.led[0].propose(now, as_record(founding))

    def plan(self, wanted: Collection[Member]) -> Membership:
        """The first stage of that change, unless it is unsafe."""
        current = self._detector.membership
        first = current.with_learners(wanted)
        if first.before.isdisjoint(first.after):
            raise UnsafeChange(
                "The file keeps none of the current nodes "
                f"({', '.join(current.names(current.voters))}). Keep one, and remove it afterwards."
            )
        if first.next_id > MAX_IDS or first.version + len(Stage) > MAX_VERSIONS:
            raise UnsafeChange(f"A cluster can have {MAX_IDS} nodes, and as many changes, in all.")
        present = self._detector.up_nodes() | (first.after - first.before)
        if not is_majority(present, first.after):
            down = ", ".join(first.names(first.after - present))
            raise UnsafeChange(f"The new membership would have no majority without {down}.")
        stuck = {
            node
            for node, heartbeat in self._detector.up_peers().items()
            if not heartbeat.saving and heartbeat.sync_s > self._limits.stuck_disk_s
        }
        if not is_majority(present - stuck, first.after):
            names = ", ".join(first.names(first.after & stuck))
            raise UnsafeChange(f"The new membership would need {names}, whose disk is stuck.")
        return first

    def advance(self, now: float, others: Sequence[Progress]) -> None:
        """Order the next stage if every partition is ready for it. Call often during a change."""
        current = self._detector.membership
        if current.is_at_rest or not self._may_order(others):
            return
        reports = [self.progress(), *others]
        # A node is ready only if all its partitions are, so slow ones get a while to open theirs.
        if any(reports[0].serving - each.serving for each in others) and not self._is_overdue:
            return
        if any(report.is_hopeless for report in reports):
            self._elections.led[0].propose(now, as_record(current.settled_on(current.before)))
        elif not any(report.waiting_for for report in reports):
            self._elections.led[0].propose(now, as_record(current.advanced()))

    @property
    def _is_overdue(self) -> bool:
        return self._detector.waking_s - self._lacking_since > self._limits.absence_s

    def _serving(self) -> frozenset[int]:
        following = {node: beat.following for node, beat in self._detector.up_peers().items()}
        if self._saved is not None and not self._saved.recovering:
            following[self._detector.me] = self._elections.following
        return frozenset(node for node, terms in following.items() if all(terms))

    def _may_order(self, others: Sequence[Progress]) -> bool:
        version = self._detector.membership.version
        return (
            self.coordinates
            and self._shards[0].membership.version == version
            and all(report.version == version for report in (self.progress(), *others))
        )

    def _may_follow(self, shard: Shard, ordered: Membership) -> bool:
        return (
            shard.membership.version + 1 == ordered.version
            and shard.memberships.newest_index <= shard.commit
            and self._elections.may_reconfigure(shard.number)
        )

    def _lacking(self, membership: Membership) -> str:
        """What the change needs and no copying will bring about, so that it may be called off."""
        heartbeats = self._detector.in_reach()
        present = {self._detector.me, *heartbeats}
        learners = membership.after - membership.before
        needed = learners if is_majority(present, membership.after) else membership.after
        if absent := membership.names(needed - present):
            return f"{', '.join(absent)} to be in reach"
        for node in learners & heartbeats.keys():
            missed = membership.before.intersection(heartbeats[node].misses)
            is_met = membership.meets_every_quorum(membership.before - missed, node, intact=False)
            if heartbeats[node].durable.recovering and not is_met:
                names = ", ".join(membership.names(missed))
                return f"{membership.members[node].name} to reach {names}"
        if not self._whole():
            return "a node that has every ended job"
        is_recovering = not present & membership.after <= self._detector.up_nodes()
        return "" if is_recovering or self._can_go_on_alone(membership) else _NO_QUORUM

    def _can_go_on_alone(self, membership: Membership) -> bool:
        """Whether one of the new voters reaches a majority of them that have saved this stage.

        A leader that is on its way out could commit every stage for nodes that never meet.
        """
        detector, voters = self._detector, membership.after
        misses: dict[int, AbstractSet[int]] = {
            node: set(heartbeat.misses)
            for node, heartbeat in detector.up_peers().items()
            if heartbeat.membership_version >= membership.version
            and self._has_saved_stage(heartbeat.durable)
        }
        if self._saved is not None and self._has_saved_stage(self._saved):
            misses[detector.me] = voters - detector.up_nodes()
        able = misses.keys() & voters
        # Both ends must say so, since a peer's first heartbeat passes for an answer for a moment.
        return any(
            is_majority({n for n in able - misses[node] if node not in misses[n]}, voters)
            for node in able
        )

    def _has_saved_stage(self, durable: DurableState) -> bool:
        return not durable.recovering and all(
            durable.last_indexes[shard.number] >= shard.memberships.newest_index
            for shard in self._shards
        )

    def _learners_lack(self, membership: Membership) -> str:
        if lacking := self._lacking(membership):
            return lacking
        up = self._detector.up_peers()
        learners = membership.after - membership.before
        if behind := [node for node in learners if node not in up or up[node].backfilling]:
            return f"{', '.join(membership.names(behind))} to copy the jobs"
        if not is_majority(self._detector.up_nodes(), membership.after):
            return "a majority of the new membership to recover"
        if not self._can_go_on_alone(membership):
            return _NO_QUORUM
        return self._audits_lack(membership)

    def _audits_lack(self, membership: Membership) -> str:
        """The nodes that leave may have the only good copy of a row. See `spec/audit.pml`."""
        learners = membership.after - membership.before
        is_swap = not membership.before <= membership.after
        if learners and not is_swap:
            return ""
        versions = {n: beat.audited_version for n, beat in self._detector.up_peers().items()}
        versions[self._detector.me] = self._audited_version
        whole, old = self._whole(), membership.after - learners
        audited = {node for node in whole if versions[node] >= membership.version}
        # Only a learner's text has just been read, and it may have stubs where an old node has
        # text. It may also have text where the old nodes could serve nothing but their stubs.
        groups = [learners] * bool(learners) + [old] * bool(old & whole or not learners)
        for group in groups:
            if not group & audited:
                names = ", ".join(membership.names(group))
                return f"one of {names} to check its copy of the ended jobs"
        return ""

    def _whole(self) -> set[int]:
        """The nodes that are up and have every ended job."""
        detector = self._detector
        whole = {node for node, beat in detector.up_peers().items() if not beat.backfilling}
        return whole if any(shard.lacks_rows for shard in self._shards) else {detector.me, *whole}

    def _rows_are_copied(self, membership: Membership) -> bool:
        """Whether the voters can do without the archives of the nodes that are leaving."""
        detector = self._detector
        for shard in self._shards:
            peers = detector.up_peers()
            archives = {node: beat.archived[shard.number] for node, beat in peers.items()}
            archives[detector.me] = shard.archived.whole_through
            if membership.reached_by_quorum(archives, 0) < shard.memberships.newest_index:
                return False
        return True
