"""Followers with nothing to settle send each other a heartbeat only now and then.

Their heartbeats to each other matter in a fail-over, and would otherwise grow with the square of
the cluster's size. So two quiet followers take their leader's word that the other is alive. A
follower wakes at the first sign of trouble, well before it would give up on its leader, and every
peer then sends to it at the full rate. Any heartbeat may be lost, so this is never about safety.
See `spec/quiet.pml` and journal/quiet-followers.md.
"""

import math

from keelhaul.consensus.failure_detector import FailureDetector, Peer
from keelhaul.consensus.fitness import Fitness
from keelhaul.consensus.limits import Limits
from keelhaul.consensus.messages import Heartbeat
from keelhaul.consensus.outbox import Outbox


class Quiet:
    def __init__(
        self, detector: FailureDetector, fitness: Fitness, outbox: Outbox, limits: Limits
    ) -> None:
        self.is_quiet = False
        # Whether it is quiet, and has missed none of its leader's heartbeats.
        self.is_at_ease = False
        # The peers that are quiet too, and so are left out of most heartbeats.
        self._fellows: set[int] = set()
        # While every peer in reach is a fellow or the leader: the leader, and whom it last missed.
        self._calm: tuple[Peer, list[int]] | None = None
        # On the pause-aware clock.
        self._troubled_at = 0.0
        self._told_all_at = self._told_awake_at = -math.inf
        # A follower that wakes has the other half of the allowed silence to hear from its fellows.
        self._half_s = limits.silence_s / 2
        self._prompt_s = 1.25 * limits.heartbeat_s
        self._detector = detector
        self._fitness = fitness
        self._outbox = outbox
        self._limits = limits

    @property
    def is_possible(self) -> bool:
        return len(self._detector.peers) >= self._limits.least_quiet_nodes

    def review(self, now: float, leader: int | None, *, is_settled: bool) -> None:
        """`leader` is the node that leads every shard, if any. Call after `Fitness.update`."""
        detector = self._detector
        word = None if leader is None else self._fitness.up_peers.get(leader)
        is_calm = is_prompt = False
        if leader is not None and word is not None and self.is_possible:
            if self.is_quiet:
                self._take_word(detector.peers[leader], word)
            is_calm = is_settled and self._is_calm(now, detector.peers[leader], word)
            is_prompt = detector.waking_s - detector.peers[leader].heard_at < self._prompt_s
        if not is_calm:
            self._troubled_at = detector.waking_s
        is_quiet = detector.waking_s - self._troubled_at >= self._limits.settle_s
        self.is_at_ease = is_quiet and is_prompt
        if is_quiet != self.is_quiet:
            self.is_quiet, self._fellows = is_quiet, set()
            self._outbox.tell_all = True
            self._outbox.wants_reply |= not is_quiet
        self._calm = None
        is_among_fellows = len(self._fellows) + 1 == len(self._fitness.up_peers)
        if self.is_at_ease and is_among_fellows and leader is not None and word is not None:
            self._calm = detector.peers[leader], word.misses

    def rest(self, now: float) -> bool:
        """Stands in for a review, if that would only find that the leader has spoken again."""
        if self._calm is None:
            return False
        (leader, misses), detector = self._calm, self._detector
        word = leader.heartbeat
        if word is None or word.fading or word.misses != misses:
            return False
        # It must have answered since the last tick, and that tick must be recent.
        if leader.answered_at < detector.waking_s or now - leader.received_at >= self._prompt_s:
            return False
        detector.note_time(now)
        detector.vouch_for(self._fellows, leader.heard_at)
        detector.witness(word.witnessed)
        return True

    def heard(self, node: int, *, is_quiet: bool) -> None:
        if not is_quiet:
            self._fellows.discard(node)
            if self._calm is not None and self._calm[0] is not self._detector.peers[node]:
                self._calm = None

    def ask_for_due_heartbeats(self, now: float) -> None:
        # A follower at ease is ticked only once for each heartbeat.
        if self.is_at_ease or now - self._told_awake_at >= self._limits.heartbeat_s * 0.9:
            self.ask_for_heartbeats(now)

    def ask_for_heartbeats(self, now: float) -> None:
        limits, outbox = self._limits, self._outbox
        if self._fellows and now - self._told_all_at < limits.quiet_s - limits.heartbeat_s / 2:
            self._told_awake_at = now
            outbox.tell.update([n for n in self._detector.others if n not in self._fellows])
        else:
            outbox.tell_all = True

    def told_all(self, now: float) -> None:
        self._told_all_at = self._told_awake_at = now

    def _take_word(self, leader: Peer, word: Heartbeat) -> None:
        """A fellow counts as heard when the leader last was, so both fall silent together."""
        quiet = {node for node, beat in self._fitness.up_peers.items() if beat.is_quiet}
        self._fellows = quiet.difference(word.misses, word.fading)
        self._detector.vouch_for(self._fellows, leader.heard_at)
        self._detector.doubt(quiet - self._fellows, leader.heard_at - self._half_s)
        self._detector.witness(word.witnessed)

    def _is_calm(self, now: float, leader: Peer, word: Heartbeat) -> bool:
        detector, limits = self._detector, self._limits
        # Each of two fellows may just miss the other's heartbeat, so an echo can take two rounds.
        overdue_at = now - 2 * limits.quiet_s - limits.silence_s
        return (
            detector.waking_s - leader.heard_at < self._half_s
            and leader.round_trip_s < limits.lag_s
            and detector.quorum_round_trip_s < self._half_s
            and not word.fading
            and word.misses == self._fitness.misses
            and all(detector.peers[n].really_answered_at > overdue_at for n in self._fellows)
        )
