"""The leader's side of a read index: showing that it still led after a read began.

A reader notes the stamp of its own last heartbeat, and sends the leader a new one. Once a quorum
that follows this term has echoed a heartbeat which the leader sent after hearing that, no later
term had committed anything when the read began. The leader then passes the reader's stamp back
beside its commit index, and the reader answers once it has applied that far. No clock is trusted.

Where the reader and the leader are a quorum by themselves, the reader's heartbeat is that proof.
"""

import math
from collections import deque

from keelhaul.consensus.membership import Membership
from keelhaul.consensus.outbox import Outbox


class ReadIndex:
    def __init__(self, me: int, outbox: Outbox) -> None:
        # The newest of the leader's heartbeats that a quorum has echoed, and the stamps that it
        # echoed.
        self.confirmed_stamp = -math.inf
        self.confirmed: dict[int, float] = {}
        self._outbox = outbox
        # By node: the newest of the leader's stamps that it echoed while it followed this term.
        self._echoed = {me: math.inf}
        self._unconfirmed: deque[tuple[float, dict[int, float]]] = deque()
        # By node: the stamp of its heartbeat that asked, until that is confirmed.
        self._readers: dict[int, float] = {}
        # The stamps that were confirmed on arrival.
        self._seconded: dict[int, float] = {}

    @property
    def stamps(self) -> dict[int, float]:
        """By node: its newest stamp that is confirmed."""
        confirmed = self.confirmed
        if not self._seconded:
            return confirmed
        return confirmed | {n: max(s, confirmed.get(n, s)) for n, s in self._seconded.items()}

    def seconded(self, node: int, stamp: float, *, is_asking: bool) -> None:
        """`node` followed this term at its own `stamp`, and makes a quorum with the leader."""
        self._seconded[node] = stamp
        if is_asking:
            self._outbox.tell.add(node)

    def sent(self, stamp: float, heard: dict[int, float]) -> None:
        self._unconfirmed.append((stamp, heard))

    def asked(self, node: int, stamp: float) -> None:
        self._readers[node] = stamp
        self._outbox.wants_reply = self._outbox.tell_all = True

    def echoed(self, node: int, stamp: float, membership: Membership) -> bool:
        """Note that `node` followed this term after the heartbeat `stamp`. True on a new quorum."""
        self._echoed[node] = max(self._echoed.get(node, stamp), stamp)
        unconfirmed = self._unconfirmed
        if not unconfirmed or stamp < unconfirmed[0][0]:
            return False
        echoed, before = membership.reached_by_quorum(self._echoed, -math.inf), self.confirmed_stamp
        while unconfirmed and unconfirmed[0][0] <= echoed:
            self.confirmed_stamp, self.confirmed = unconfirmed.popleft()
        if self.confirmed_stamp == before:
            return False
        for reader, asked_at in list(self._readers.items()):
            if self.confirmed.get(reader, -math.inf) >= asked_at:
                del self._readers[reader]
                self._outbox.tell.add(reader)
        return True

    def forget(self, node: int) -> None:
        """The node restarted, so its earlier stamps may be from another clock."""

        def without(heard: dict[int, float]) -> dict[int, float]:
            return {other: stamp for other, stamp in heard.items() if other != node}

        self._readers.pop(node, None)
        self._seconded.pop(node, None)
        self.confirmed = without(self.confirmed)
        self._unconfirmed = deque((stamp, without(heard)) for stamp, heard in self._unconfirmed)
