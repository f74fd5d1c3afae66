"""Tells a replica that has fallen behind the others from one that waits for an election with them.

The first hears too late that a job has ended, or never, so its callers must not be kept waiting.
"""

from keelhaul.clock import PauseAwareClock
from keelhaul.consensus.status import ReplicaStatus
from keelhaul.jobs.problem import Lag

# No read can succeed at a replica that is this far behind.
_HOPELESS_S = 6.0
# A read that times out asks between ticks, and at the last one the replica was not quite so behind.
_TICK_SLACK_S = 0.5
# Callers give up this much later, which is within 10 s of the first news that it may have missed.
_GRACE_S = 3.0
# What a peer says is recent enough if its round trips take less than this.
_PROMPT_S = 1.0
# A replica that drops what it is sent will not catch up by waiting.
_DROPPING_S = 1.0


class FallingBehind:
    def __init__(self, replica: ReplicaStatus) -> None:
        # Whether no read can succeed just now, and nothing explains it that will pass.
        self.is_hopeless = False
        self._replica = replica
        self._clock = PauseAwareClock()
        self._terms = [0] * len(replica.shards)
        self._excused_until = self._give_up_at = 0.0

    def cause(self, fail_over_s: float, *, is_dropping: bool) -> Lag | None:
        """Why no read should wait for this replica, if so. Call on each tick."""
        replica, now = self._replica, self._replica.stamp
        self._clock.tick(now)
        views = [each.following for each in replica.up_peers().values()]
        terms = [max(view) for view in zip(replica.following, *views, strict=True)]
        is_new = any(term > known for term, known in zip(terms, self._terms, strict=True))
        is_electing = is_new or (replica.has_majority and not all(terms))
        self._terms = list(map(max, terms, self._terms))
        behind_s = now - min(shard.current_at for shard in replica.shards)
        # A start, a pause or an election leaves any replica behind, so it begins afresh.
        if not replica.up or self._clock.has_just_woken or is_electing:
            self._excused_until = now + _HOPELESS_S + max(_GRACE_S, fail_over_s)
        if behind_s < _HOPELESS_S or self._is_level_with_a_quorum():
            self._give_up_at = now + _GRACE_S
        self.is_hopeless = behind_s >= _HOPELESS_S - _TICK_SLACK_S and now > self._excused_until
        if is_dropping and behind_s > _DROPPING_S:
            return Lag.NO_ROOM
        return Lag.HOPELESS if self.is_hopeless and now > self._give_up_at else None

    def _is_level_with_a_quorum(self) -> bool:
        """Then it has heard of every job's end, and a wait can go on until it hears of its own."""
        replica, shards = self._replica, self._replica.shards
        level = {
            node
            for node, heartbeat in replica.up_peers().items()
            if replica.round_trip_s(node) < _PROMPT_S
            and all(heartbeat.copies[s.number].commit[1] <= s.commit for s in shards)
        }
        return replica.membership.is_quorum({replica.me, *level})
