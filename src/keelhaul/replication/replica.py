"""One worker's part in the protocol, for all of its shards.

The driver feeds it messages and ticks, and after each call collects `take_events()`. At its own
pace it sends `take_frame()` and writes `take_write()`, one write at a time.
"""

import itertools
import math
from collections.abc import Iterable, Mapping
from random import Random

from keelhaul.jobs.coverage import Coverage, Run
from keelhaul.jobs.records import Accepted, Record
from keelhaul.replication.catch_up import CatchUp
from keelhaul.replication.elections import Elections
from keelhaul.replication.fitness import Fitness
from keelhaul.replication.limits import Limits
from keelhaul.replication.messages import (
    NO_SERIAL,
    Fetch,
    FetchPage,
    Frame,
    Message,
    Page,
    Standing,
    Transfer,
)
from keelhaul.replication.outbox import Event, Outbox
from keelhaul.replication.recovery import Recovery
from keelhaul.replication.roster import Roster
from keelhaul.replication.shard import Shard
from keelhaul.replication.writes import Write, Writes

# An incarnation is a count of starts above random bits, so that a wiped node repeats none.
_NONCE_BITS = 32


class Replica:
    def __init__(
        self,
        size: int,
        me: int,
        *,
        archived: Mapping[int, Coverage],
        random: Random,
        lane: int = 0,
        limits: Limits | None = None,
    ) -> None:
        self.limits = limits = limits or Limits()
        self._outbox = outbox = Outbox()
        self.shards = [Shard(n, archived.get(n, Coverage()), outbox) for n in range(size)]
        self.roster = roster = Roster(size, me, limits)
        self._catch_up = CatchUp(roster, outbox, limits)
        self.elections = Elections(self.shards, roster, self._catch_up, outbox, limits, random)
        self.recovery: Recovery | None = None
        # What this start has made durable. Nothing is sent before there is one.
        self.saved: Standing | None = None
        # The driver sets these. A node that is not `able` owns shards only if no other can.
        self.cells = size
        self.able = True
        self.leaving = False
        # For the driver to read.
        self.has_majority = False
        self.congested = False
        # Whether the next frame carries an acceptance.
        self.has_new_job = False
        self._writes = Writes(self.shards, roster, outbox, limits)
        self._fitness = Fitness(roster, limits)
        self._random = random
        self._lane = lane
        self._terms = [0] * size
        self._to_trim = itertools.cycle(range(size))
        self._wants_reply = False
        self._broadcast_at = -math.inf

    def load(self, now: float, payloads: Iterable[bytes], clock_id: str) -> None:
        """Load the write-ahead log. `clock_id` is the same only while `now` keeps its origin."""
        self._writes.load(now, payloads, clock_id)

    def start(self, *, damaged: bool = False, vouched: bool = False) -> None:
        """Begin recovering, after `load`. A damaged log counts as an empty one."""
        roster = self.roster
        if damaged:
            self._writes.serial = NO_SERIAL
        self._reincarnate(roster.incarnations[roster.me], vouched=vouched)

    @property
    def up(self) -> bool:
        return self.recovery is None and self.saved is not None and not self.saved.recovering

    @property
    def backfilling(self) -> bool:
        return any(shard.lacks_rows for shard in self.shards)

    def owner_of(self, shard: int) -> int | None:
        term = self.elections.following[shard]
        return term % self.roster.size if term else None

    def serves(self, shard: int) -> bool:
        ownership = self.elections.owned.get(shard)
        return ownership is not None and ownership.serving

    def propose(self, now: float, shard: int, record: Record | None) -> None:
        if not self.serves(shard):
            raise RuntimeError(f"shard {shard} is not served here")
        self.elections.owned[shard].propose(now, record)
        self.has_new_job |= isinstance(record, Accepted)

    def ask_confirmation(self) -> float:
        """Have every peer echo a stamp above the one returned. See `reading.is_current`."""
        self._wants_reply = self._outbox.tell_all = True
        return self.roster.stamp

    def beat(self) -> None:
        """Make the next frame go to every peer, news or no news."""
        self._outbox.tell_all = True

    def receive(self, now: float, node: int, message: Message) -> None:
        if isinstance(message, Frame):
            self._receive_frame(now, node, message)
            return
        shard = self.shards[message.shard]
        if isinstance(message, Fetch | FetchPage):
            self._catch_up.serve(shard, node, message)
        elif isinstance(message, Page):
            self._catch_up.paged(shard, node, message)
        elif isinstance(message, Transfer):
            self._catch_up.answered(shard)
            newest = message.entries[-1].term if message.entries else message.index_term
            self.elections.observe_term(shard, newest)
            if shard.number not in self.elections.owned:
                shard.adopt(now, message, self._catch_up.covered(shard))
                self._outbox.tell_after_sync.update(self.roster.others)
            self._catch_up.backfill(shard)
            self._review(now)
        elif message.term == shard.term and self.up and not self.leaving:
            self.elections.stand(shard, "its owner handed it over")

    def disconnected(self, now: float, node: int) -> None:
        """A connection with `node` broke, and messages may have been lost."""
        self._catch_up.disconnected(node)
        self.roster.disconnected(node)
        self._outbox.tell_all = True
        self._review(now)

    def tick(self, now: float) -> None:
        limits, outbox = self.limits, self._outbox
        self.roster.tick(now)
        self._review(now)
        if now - self._broadcast_at >= limits.heartbeat_s * 0.9:
            self.beat()
        shard = self.shards[next(self._to_trim)]
        self._catch_up.backfill(shard)
        shard.trim(shard.clock(now) - limits.tail_s, limits.tail_bytes)
        backlog = outbox.change_bytes + sum(
            [max(0, shard.ledger.row_bytes - 2 * limits.tail_bytes) for shard in self.shards]
        )
        self.congested = backlog > limits.backlog_bytes

    def take_events(self) -> list[Event]:
        events, self._outbox.events = self._outbox.events, []
        return events

    @property
    def wants_write(self) -> bool:
        return self._writes.wanted

    @property
    def wants_frame(self) -> bool:
        return self.saved is not None and (self._outbox.tell_all or bool(self._outbox.tell))

    def take_frame(self, now: float) -> tuple[Frame, list[int]] | None:
        """The next frame and the nodes to send it to."""
        outbox, roster, owned = self._outbox, self.roster, self.elections.owned
        if self.saved is None or not self.wants_frame:
            return None
        roster.stamp = max(now, math.nextafter(roster.stamp, math.inf))
        frame = Frame(
            self.saved,
            roster.stamp,
            list(roster.heard),
            list(self.elections.following),
            self._fitness.misses,
            self.cells,
            self._fitness.fit,
            self._fitness.can_commit,
            self._fitness.saving,
            self._wants_reply,
            [shard.archived.whole_through for shard in self.shards],
            self.backfilling,
            [ownership.next_append(now) for ownership in owned.values()],
        )
        nodes = roster.others if outbox.tell_all else sorted(outbox.tell)
        if outbox.tell_all:
            self._broadcast_at = now
        self.has_new_job = self._wants_reply = outbox.tell_all = False
        outbox.tell.clear()
        if roster.size == 1:
            for ownership in owned.values():
                ownership.acknowledged(roster.me, self.saved)
                ownership.echoed(roster.me, roster.stamp, roster.stamp)
        return frame, nodes

    def compact(self) -> None:
        """Begin a new segment, and checkpoint one shard in each write until it stands alone."""
        self._writes.compact()

    def take_write(self) -> Write | None:
        return self._writes.take(self.recovery) if self._writes.wanted else None

    def synced(self, now: float, write: Write) -> None:
        was_up, self.saved = self.up, write.standing
        self._writes.synced()
        self._terms = write.standing.terms
        self._outbox.tell.update(write.tell)
        for ownership in self.elections.owned.values():
            ownership.acknowledged(self.roster.me, write.standing)
        if self.elections.unsettled or not was_up:
            self._review(now)

    def unarchived(self) -> list[Run]:
        """The rows to archive, for each shard that has moved on. Call `archived` for each."""
        return [
            Run(s.number, s.ledger.rows_since(s.head), max(s.head, s.commit), after=s.head)
            for s in self.shards
            if s.archived.through < max(s.head, s.commit)
        ]

    def archived(self, run: Run) -> None:
        shard = self.shards[run.shard]
        shard.archived = shard.archived.plus(run.after, run.through)
        self._catch_up.archived(shard)

    def _reincarnate(self, above: int, *, vouched: bool) -> None:
        starts = (above >> _NONCE_BITS) + 1
        incarnation = starts << _NONCE_BITS | self._random.getrandbits(_NONCE_BITS)
        self.roster.incarnations[self.roster.me] = incarnation
        self._outbox.standing_changed = True
        self.recovery = Recovery(self.roster, self.limits, vouched=vouched)
        self.elections.resign()

    def _merge_incarnations(self, incarnations: list[int]) -> None:
        roster = self.roster
        for node, incarnation in enumerate(incarnations):
            if incarnation <= roster.incarnations[node]:
                continue
            if node == roster.me:
                # An earlier start, lost with its disk, had chosen a higher number.
                vouched = self.recovery is not None and self.recovery.vouched
                self._reincarnate(incarnation, vouched=vouched)
                continue
            # What it said before it restarted may no longer be on its disk.
            roster.incarnations[node] = incarnation
            roster.forget(node)
            self._catch_up.disconnected(node)
            for ownership in self.elections.owned.values():
                ownership.forget(node)
            if self.recovery is not None:
                self.recovery.forget(node)
            self._outbox.standing_changed = True

    def _receive_frame(self, now: float, node: int, frame: Frame) -> None:
        roster, elections, standing = self.roster, self.elections, frame.standing
        if standing.incarnations != roster.incarnations:
            self._merge_incarnations(standing.incarnations)
            if standing.incarnations[node] != roster.incarnations[node]:
                return
        if standing.witnessed[roster.me] > self._writes.serial and self.up:
            # This process was rolled back with its disk, as a resumed snapshot of a machine is.
            self._reincarnate(roster.incarnations[roster.me], vouched=False)
        before = roster.peers[node].frame
        roster.record(now, node, frame)
        self._catch_up.page_size.frame_arrived(node, now - frame.stamp)
        if standing.terms != self._terms:
            for shard, term in zip(self.shards, standing.terms, strict=True):
                elections.observe_term(shard, term)
        sent_after = frame.heard[roster.me] if roster.hears_this_start(frame) else -math.inf
        for append in frame.appends:
            shard = self.shards[append.shard]
            if append.term != shard.term or (self.congested and append.entries):
                continue
            if shard.follow(now, append, sent_after):
                if append.entries:
                    self._outbox.tell_after_sync.add(node)
            elif not self.congested:
                self._catch_up.pull(shard, node)
        if frame.wants_reply:
            self._outbox.tell.add(node)
        for number, ownership in elections.owned.items():
            ownership.acknowledged(node, standing)
            if (
                frame.following[number] == ownership.shard.term
                and not standing.recovering
                and ownership.echoed(node, sent_after, roster.stamp)
            ):
                elections.confirmed(number)
        if before is None or before.following != frame.following or elections.unsettled:
            self._review(now)

    def _review(self, now: float) -> None:
        roster = self.roster
        self.elections.watch_owners()
        if self.saved is None:
            return
        if self.recovery is not None and self.recovery.finished(
            self.shards, self._catch_up, self._writes.serial
        ):
            self.recovery = None
            roster.peers[roster.me].up_since = roster.waking_s
            self._outbox.standing_changed = True
        fitness, was_fit = self._fitness, self._fitness.fit
        disk_lags = self._writes.stuck or self.congested
        # Such an owner must ask a peer about every key, but that beats overloading the rest.
        spared = self.backfilling and fitness.can_spare(self.cells)
        lacks_own = spared and any(self.shards[n].lacks_rows for n in self.elections.owned)
        fitness.update(
            up=self.up,
            disk_lags=disk_lags,
            able=self.able and not lacks_own,
            leaving=self.leaving,
            spared=spared,
        )
        self.has_majority = self.up and 1 + len(fitness.voters) >= roster.quorum
        if fitness.fit != was_fit:
            self._outbox.tell_all = True
        if self.up:
            self.elections.review(now, self.saved, fitness, self.cells, self._lane)
