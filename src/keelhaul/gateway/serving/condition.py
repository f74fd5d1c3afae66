"""Whether a worker can serve, and if not, why."""

import math
from collections.abc import Callable, Collection, Mapping

from keelhaul.api.service import NodeState
from keelhaul.consensus.status import ReplicaStatus
from keelhaul.gateway.serving.falling_behind import FallingBehind
from keelhaul.jobs.problem import Lag
from keelhaul.membership.identity import describe_refusals

# A fail-over or a hiccup is shorter than this, and requests wait it out.
_OUTAGE_S = 2.5
# On slow disks it takes up to this many writes longer.
_WRITES_A_FAIL_OVER = 4
_STARTING_S = 3.0
# A submission that waits for this long has all but failed.
_STALL_S = 5.0
_NO_MAJORITY = "No majority of the nodes is in reach."
BACKFILLING = "This node is still copying ended jobs."
STRANDED = (
    "This node lacks ended jobs that no node in reach has. Bring back a node that has them. If "
    "none is left, see `keelhaul recover`."
)
_APART = "Its history differs from this node's, since an old disk passed for current."
_CUT_SHORT = (
    "Every log in reach lacks something that was committed. Bring back a node with a later disk. "
    "If none is left, see `keelhaul recover`."
)


class Condition:
    def __init__(self, replica: ReplicaStatus, refusals: Mapping[int, str]) -> None:
        self.stopped = False
        # Whether the disk is too full to take what the leader sends.
        self.is_dropping: Callable[[], bool] = bool
        self.out_of_step = set(range(len(replica.shards)))
        # Why this replica is too far behind for a read to wait for it, if so.
        self.behind: Lag | None = None
        self._falling_behind = FallingBehind(replica)
        self._replica = replica
        self._refusals = refusals
        # These times are on the pause-aware clock, which starts at 0.
        self._majority_at = -_OUTAGE_S
        self._led_at = [-math.inf] * len(replica.shards)
        # By shard: its commit index, and when that last rose or had no entry to wait for.
        self._progress: dict[int, tuple[int, float]] = {}

    def tick(self) -> bool:
        """Whether it has just fallen behind or out of step, so that waiting on jobs is futile."""
        replica, waking_s = self._replica, self._replica.waking_s
        if replica.has_majority:
            self._majority_at = waking_s
        for number, shard in enumerate(replica.shards):
            if replica.following[number] == shard.log.last.term > 0:
                self._led_at[number] = waking_s
            commit, _ = self._progress.get(number, (-1, 0.0))
            if shard.commit != commit or shard.commit == shard.log.last_index:
                self._progress[number] = shard.commit, waking_s
        before = self.out_of_step
        since = waking_s - self._stretched(_OUTAGE_S)
        self.out_of_step = {n for n, at in enumerate(self._led_at) if at <= since}
        was_behind, fail_over_s = self.behind, self._stretched(_OUTAGE_S)
        self.behind = self._falling_behind.cause(fail_over_s, is_dropping=self.is_dropping())
        return not self.out_of_step <= before or self.behind not in (None, was_behind)

    def unusable(self) -> str | None:
        """Why every request must be refused, or None if they need not be."""
        replica = self._replica
        if self.stopped:
            return "This node is stopping."
        if replica.apart and not replica.has_majority:
            return (
                f"This node's history differs from that of {self._apart()}, since an old disk "
                "passed for current. Empty the folders of the nodes whose history is not wanted."
            )
        if replica.is_cut_short:
            return _CUT_SHORT
        if (awaited := replica.waiting_for) is not None:
            if replica.membership.has_removed(replica.me):
                return "This node has been removed from the cluster."
            names = {node: m.name for node, m in replica.membership.members.items()}
            causes = describe_refusals(self._refusals, names)
            # The details may suggest --vouch, which is bad advice while the others are starting.
            if replica.waking_s < _STARTING_S:
                awaited = "the other nodes" if replica.others else "its disk"
            return f"This node is recovering{causes}. It waits for {awaited}."
        if not replica.has_majority and replica.waking_s - self._majority_at >= _OUTAGE_S:
            return _NO_MAJORITY
        return None

    @property
    def is_hopelessly_behind(self) -> bool:
        return self._falling_behind.is_hopeless

    def unreadable(self) -> tuple[str, Lag | None] | None:
        """Why a request that needs a read index must be refused."""
        if (cause := self.unusable()) is None:
            return None if self.behind is None else (self.behind, self.behind)
        if self.behind is Lag.HOPELESS:
            return f"{cause} {self.behind}", self.behind
        return cause, None

    def outnumbered(self) -> str | None:
        """As `unusable`, but without waiting to see whether the majority comes back."""
        return self.unusable() or (None if self._replica.has_majority else _NO_MAJORITY)

    def unready(self) -> str | None:
        replica = self._replica
        if (cause := self.outnumbered()) is not None:
            return cause
        if replica.leaving:
            return "This node is handing its work over."
        if behind := len(self.out_of_step):
            return f"This node is not in step with the leaders of {behind} shards."
        stall_s = self._stretched(_STALL_S)
        if any(shard.current_at < replica.stamp - stall_s for shard in replica.shards):
            return Lag.HOPELESS.value
        if replica.congested:
            return "This node's disk is too far behind to take more jobs."
        since = replica.waking_s - stall_s
        if any(at <= since for _, at in self._progress.values()):
            return "Nothing is being committed, because too few nodes can save it."
        return None

    def shortfall(self) -> str:
        if self._replica.is_stranded:
            return STRANDED
        return BACKFILLING if self._replica.backfilling else ""

    def nodes(
        self, own_trouble: str, troubles: Mapping[int, str], cannot_save: Collection[int] = ()
    ) -> list[NodeState]:
        replica = self._replica
        # This is for people, so a node is allowed the longest silence before it is shown as down.
        reached = replica.in_reach(leniently=True)
        states = []
        for node, member in replica.membership.members.items():
            name = member.name
            if node == replica.me:
                states.append(NodeState(name, "up" if replica.up else "recovering", own_trouble))
            elif node in replica.apart:
                states.append(NodeState(name, "down", _APART))
            elif node not in reached:
                states.append(
                    NodeState(name, "down", troubles.get(node) or self._refusals.get(node, ""))
                )
            else:
                recovering = reached[node].durable.recovering
                detail = troubles.get(node, BACKFILLING if reached[node].backfilling else "")
                states.append(NodeState(name, "recovering" if recovering else "up", detail))
            states[-1].votes = node in replica.membership.voters
            states[-1].saves = node not in cannot_save
        return states

    def _apart(self) -> str:
        membership = self._replica.membership
        return ", ".join(membership.names(self._replica.apart & membership.members.keys()))

    def _stretched(self, limit_s: float) -> float:
        return max(limit_s, _WRITES_A_FAIL_OVER * self._replica.quorum_sync_s)
