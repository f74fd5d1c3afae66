"""Whether this node should own shards, and to whom they may move. This is never about safety."""

import math

from keelhaul.replication.limits import Limits
from keelhaul.replication.messages import Frame
from keelhaul.replication.roster import Roster


class Fitness:
    def __init__(self, roster: Roster, limits: Limits) -> None:
        # Each implies the next. A node that is only willing owns shards if no fit one does.
        self.fit = False
        self.can_commit = False
        self.willing = False
        self.saving = True
        # Why its shards should go elsewhere, if they should.
        self.flaw = ""
        # The peers that are up and in reach, and the rest.
        self.up_peers: dict[int, Frame] = {}
        self.misses = roster.others
        self._leaving = False
        # On the waking clock: when each was last true.
        self._sound_at = self._could_commit_at = self._disk_lagged_at = -math.inf
        self._well_connected_at = 0.0
        self._roster = roster
        self._limits = limits

    def update(self, *, up: bool, disk_lags: bool, able: bool, leaving: bool) -> None:
        roster = self._roster
        self.up_peers = peers = roster.up_peers()
        self.misses = [node for node in roster.others if node not in peers]
        membership = roster.membership
        eligible = roster.me in membership.eligible
        if not self._outreached():
            self._well_connected_at = roster.waking_s
        limits = self._limits
        slowness = max((roster.peers[node].slowness for node in self.misses), default=1)
        # Others may wait out the longest silence before they miss the same peer.
        patience_s = max(limits.settle_s * slowness, limits.most_slowness * limits.silence_s)
        half_connected = roster.waking_s - self._well_connected_at > patience_s
        if disk_lags:
            self._disk_lagged_at = roster.waking_s
        self.saving = roster.waking_s - self._disk_lagged_at > self._limits.doubt_disk_s
        self._leaving = leaving or not eligible
        self.willing = up and not disk_lags and not leaving and roster.me in membership.voters
        savers = {roster.me, *(node for node, frame in peers.items() if frame.saving)}
        commits = self.willing and eligible and membership.is_quorum(savers)
        sound = commits and able and not half_connected
        if commits:
            self._could_commit_at = roster.waking_s
        if sound:
            self._sound_at = roster.waking_s
        # A node whose disk is only in doubt is given no shard.
        self.can_commit = commits and self.saving
        self.fit = sound and self.saving
        flaws = (
            (leaving, "this node is stopping"),
            (not eligible, "this node is leaving the cluster"),
            (not self.saving, "this node's disk is slow"),
            (not commits, "no majority with sound disks is in reach"),
            (not able, "this node's disk is full, failing or refilling"),
            (half_connected, "this node is apart from a peer that others reach"),
        )
        self.flaw = next((flaw for holds, flaw in flaws if holds), "")

    def has_whole_peer(self) -> bool:
        """Whether a peer with a whole archive is fit to lead."""
        return any(frame.fit and not frame.backfilling for frame in self.up_peers.values())

    def candidates(self) -> set[int]:
        """The nodes that should stand for a shard with no owner."""
        fit = self._fit_peers() | ({self._roster.me} if self.fit else set())
        return fit or {self._roster.me, *self.up_peers} & self._roster.membership.eligible

    def heirs(self) -> set[int]:
        """The peers that this node's shards may move to now."""
        roster, peers, fit = self._roster, self.up_peers, self._fit_peers()
        capable = {node for node, frame in peers.items() if frame.can_commit}
        if self._leaving:
            return fit or capable
        settled = {node for node in fit if roster.settled(node)}
        if not self.flaw and roster.quorum_sync_s > self._limits.hand_over_s:
            # A move takes several writes, which is too dear for the sake of balance.
            return set()
        if not self.flaw:
            return settled
        # Trouble that strikes every node, such as a stall of a shared disk, must move nothing.
        if roster.waking_s - self._sound_at < self._limits.hand_over_s:
            return set()
        if fit or roster.waking_s - self._could_commit_at < self._limits.settle_s:
            return settled
        return capable

    def _fit_peers(self) -> set[int]:
        return {node for node, frame in self.up_peers.items() if frame.fit}

    def _outreached(self) -> bool:
        """Whether others reach a peer that this node does not, and this node is no better off.

        Such a peer cannot serve this node's shards. If one link is down, both its ends say yes.
        """
        peers = self.up_peers.values()
        missed_by = [1 + sum(node in frame.misses for frame in peers) for node in self.misses]
        alive = [count for count in missed_by if count <= len(peers)]
        return bool(alive) and min(alive) <= len(alive)
