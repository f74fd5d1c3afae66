"""The owner's side of one shard, for one term: proposing, committing and confirming."""

import math

from keelhaul.jobs.records import Record
from keelhaul.replication.messages import Append, Standing
from keelhaul.replication.outbox import Gained, Outbox
from keelhaul.replication.shard import Shard


class Ownership:
    def __init__(self, now: float, shard: Shard, me: int, outbox: Outbox, cause: str) -> None:
        self.shard = shard
        # True from the commit of this term's first entry until a hand-over begins.
        self.serving = False
        self.confirmed_stamp = -math.inf
        self._outbox = outbox
        self._cause = cause
        # By node: the last index of this term on its disk, and the newest stamp that it echoed.
        self._matched: dict[int, int] = {}
        self._echoed = {me: math.inf}
        self._sent = shard.log.last_index
        self._first = self._sent + 1
        self.propose(now, None)

    def propose(self, now: float, record: Record | None) -> None:
        shard = self.shard
        time_s = max(shard.clock(now), shard.log.last.time_s)
        shard.extend(shard.log.last_index, [shard.ledger.new_entry(shard.term, time_s, record)])
        self._outbox.tell_all = True

    def next_append(self, now: float) -> Append:
        shard, sent = self.shard, self._sent
        self._sent = shard.log.last_index
        return Append(
            shard.number,
            shard.term,
            shard.log.at(sent).term,
            sent,
            shard.log.after(sent),
            shard.commit,
            shard.clock(now),
            now - shard.current_at,
        )

    def acknowledged(self, node: int, standing: Standing) -> None:
        shard = self.shard
        number = shard.number
        if standing.recovering or not (
            standing.terms[number] == standing.last_terms[number] == shard.term
        ):
            return
        self._matched[node] = standing.last_indexes[number]
        if self._matched[node] <= shard.commit:
            return
        # Never past what was sent, because the next Append is cut from the untrimmed log.
        durable = min(shard.membership.reached_by_quorum(self._matched, 0), self._sent)
        if durable > shard.commit and durable >= self._first:
            opened = shard.commit < self._first
            shard.commit_through(durable)
            self._outbox.tell_all = True
            if opened:
                self.serving = True
                self._outbox.events.append(Gained(number, self._cause))

    def echoed(self, node: int, stamp: float, newest_stamp: float) -> bool:
        """Note that `node` followed this term after the frame `stamp`. True on a new majority."""
        self._echoed[node] = max(self._echoed.get(node, stamp), stamp)
        if stamp <= self.confirmed_stamp:
            return False
        echoed = self.shard.membership.reached_by_quorum(self._echoed, -math.inf)
        confirmed = min(echoed, newest_stamp)
        if confirmed <= self.confirmed_stamp:
            return False
        self.confirmed_stamp = confirmed
        if self.serving:
            self.shard.current_at = confirmed
        return True

    def forget(self, node: int) -> None:
        """The node restarted, and may have lost what it acknowledged."""
        self._matched.pop(node, None)
