"""The leader's side of one shard, for one term: proposing, committing and confirming."""

from collections import deque

from msgspec.structs import replace

from keelhaul.consensus.messages import Append, DurableState
from keelhaul.consensus.outbox import Gained, Outbox
from keelhaul.consensus.read_index import ReadIndex
from keelhaul.consensus.shard import Shard
from keelhaul.jobs.records import Record, Summary

# A repacked job crosses the links a second time, only to save room on disks. Heartbeats queue
# behind it, so while this much is uncommitted, further jobs are archived as they are.
_MOST_REPACKED_BYTES = 1 << 20


class Leadership:
    def __init__(
        self, now: float, shard: Shard, me: int, outbox: Outbox, cause: str, *, inherits: bool
    ) -> None:
        """It `inherits` if the votes have committed its whole log."""
        self.shard = shard
        # True from when the shard `is_open` until a hand-over begins.
        self.serving = False
        self.read_index = ReadIndex(me, outbox)
        self._outbox = outbox
        self._cause = cause
        # Raft's match index: for each node, the last index of this term that is on its disk.
        self._matched: dict[int, int] = {}
        self._sent = shard.log.last_index
        self._first = self._sent + 1
        # The indexes and sizes of the repacked jobs that may be uncommitted.
        self._repacked = deque[tuple[int, int]]()
        self._repacked_bytes = 0
        if inherits:
            shard.inheriting_term = shard.term
            shard.commit_through(shard.log.last_index)
            self._begin_serving()
        self.propose(now, None)

    @property
    def is_open(self) -> bool:
        """Until then the commit index may be out of date."""
        return self.shard.is_open

    def propose(self, now: float, record: Record | None, summary: Summary | None = None) -> None:
        shard = self.shard
        if (time_s := now + shard.clock_offset_s) < shard.log.last.time_s:
            time_s = shard.log.last.time_s
        entry = shard.ledger.new_entry(shard.term, time_s, record, summary)
        if entry.repacked and not self._take_room(len(entry.repacked)):
            entry = replace(entry, repacked=b"")
        shard.append(entry)
        self._outbox.tell_all = True

    def next_append(self, now: float, stamp: float, heard: dict[int, float]) -> Append:
        """The new entries, for the heartbeat that has `stamp` and echoes those in `heard`."""
        self.read_index.sent(stamp, heard)
        shard, sent = self.shard, self._sent
        self._sent = shard.log.last_index
        return Append(
            shard.number,
            shard.term,
            shard.log.at(sent).term,
            sent,
            shard.pack_after(sent),
            shard.commit,
            shard.clock(now),
            self.read_index.stamps if self.is_open else {},
            shard.repacked_after(sent),
            shard.inheriting_term == shard.term,
        )

    def acknowledged(self, node: int, durable: DurableState) -> None:
        shard = self.shard
        number = shard.number
        if durable.recovering or not (
            durable.terms[number] == durable.last_terms[number] == shard.term
        ):
            return
        self._matched[node] = durable.last_indexes[number]
        if self._matched[node] <= shard.commit:
            return
        # The commit index never passes what was sent, because committed entries may be trimmed, and
        # the next Append still needs them.
        saved = min(shard.membership.reached_by_quorum(self._matched, 0), self._sent)
        if saved > shard.commit and saved >= self._first:
            was_open = self.is_open
            shard.commit_through(saved)
            self._outbox.tell_all = True
            if not was_open:
                shard.current_at = self.read_index.confirmed_stamp
                self._begin_serving()

    def echoed(self, node: int, stamp: float) -> bool:
        """Note that `node` followed this term after the heartbeat `stamp`. True on a new quorum."""
        is_confirmed = self.read_index.echoed(node, stamp, self.shard.membership)
        if is_confirmed and self.is_open:
            self.shard.current_at = self.read_index.confirmed_stamp
        return is_confirmed

    def forget(self, node: int) -> None:
        """The node restarted, and may have lost what it acknowledged."""
        self._matched.pop(node, None)
        self.read_index.forget(node)

    def _begin_serving(self) -> None:
        self.serving = True
        self._outbox.events.append(Gained(self.shard.number, self._cause))

    def _take_room(self, size: int) -> bool:
        """Whether the next entry may carry a repacked job of this size."""
        while self._repacked and self._repacked[0][0] <= self.shard.commit:
            self._repacked_bytes -= self._repacked.popleft()[1]
        if self._repacked_bytes >= _MOST_REPACKED_BYTES:
            return False
        self._repacked.append((self.shard.log.last_index + 1, size))
        self._repacked_bytes += size
        return True
