"""Lets the winner of an election take over archives that reach further than any log.

A backup copies the log before the archive, and a damaged log ends early. New entries must not reuse
the indexes of those archived rows, or their own rows would count as archived already. So the winner
copies the rows, and begins its epoch with a checkpoint just past them.
"""

from collections.abc import Iterable, Mapping

from keelhaul.consensus.catch_up import CatchUp
from keelhaul.consensus.epochs import Fork, Position
from keelhaul.consensus.membership import Membership
from keelhaul.consensus.messages import Heartbeat, Transfer
from keelhaul.consensus.outbox import LookUp, Outbox
from keelhaul.consensus.shard import Shard
from keelhaul.jobs.ledger import Ledger, LedgerImage
from keelhaul.jobs.records import Accepted, Appended, Entry, RetrySpent, StepDone, ends_job


def furthest_rows(shard: Shard, heartbeats: Iterable[Heartbeat]) -> Position:
    """The latest term and the highest index that this node or these peers have archived."""
    rows = [shard.history.rows, *(beat.copies[shard.number].history.rows for beat in heartbeats)]
    return max(term for term, _ in rows), max(index for _, index in rows)


class Skipping:
    def __init__(self, catch_up: CatchUp, outbox: Outbox) -> None:
        self._catch_up = catch_up
        self._outbox = outbox
        # By shard: the last look-up, and its answer once that has come.
        self._asked: dict[int, LookUp] = {}
        self._answers: dict[int, tuple[Mapping[bytes, int], float]] = {}

    def skip(self, now: float, shard: Shard, rows: Position, membership: Membership) -> bool:
        """Begin the shard's term past `rows`. False while that must wait for a disk or a peer."""
        if rows[1] > shard.commit and not self._catch_up.copy_through(shard, rows[1]):
            return False
        state = shard.log.position, shard.commit, shard.archived.through
        if (asked := self._asked.get(shard.number)) is None or asked.state != state:
            accepted = [e.record for e in shard.log.after(shard.commit)]
            keys = [*shard.ledger.live, *(r.key_hash for r in accepted if type(r) is Accepted)]
            self._asked[shard.number] = asked = LookUp(shard.number, keys, state)
            self._answers.pop(shard.number, None)
            self._outbox.events.append(asked)
        if shard.number not in self._answers:
            return False
        del self._asked[shard.number]
        newest, ended_s = self._answers.pop(shard.number)
        image = _reconciled(shard, rows, newest)
        image.last_ended_s = max(image.last_ended_s, ended_s)
        index, time_s = max(rows[1], shard.log.last_index) + 1, max(shard.log.last.time_s, ended_s)
        forks = (*shard.forks, Fork(shard.term, index, shard.log.position, rows, shard.commit))
        shard.replace(
            Transfer(shard.number, index, shard.term, time_s, [], image, membership, forks)
        )
        shard.clock_offset_s = max(shard.clock_offset_s, time_s - now)
        return True

    def looked_up(self, asked: LookUp, newest: Mapping[bytes, int], ended_s: float) -> None:
        if self._asked.get(asked.shard) is asked:
            self._answers[asked.shard] = newest, ended_s


def _reconciled(shard: Shard, rows: Position, newest: Mapping[bytes, int]) -> LedgerImage:
    """The ledger at the end of the log, without the jobs that have ended in the archive."""
    term, through = rows
    rows_after = through if through > shard.commit else min(shard.head, shard.commit)
    ledger, accepted_at = Ledger(shard.ledger.image(rows_after)), {}
    tail = list(enumerate(shard.log.after(shard.commit), shard.commit + 1))
    # Which jobs ended through that index is for the archive to say.
    for index, entry in tail:
        if index <= through and _leaves_no_row(entry):
            ledger.apply(index, entry)
            if type(entry.record) is Accepted:
                accepted_at[entry.record.key_hash] = index
    image = ledger.image(rows_after)
    for key_hash, index in newest.items():
        # If the tail did not make that row, it was replaced from there on, with its acceptance.
        is_replaced = index > shard.commit and not _makes_row(shard, index, key_hash)
        if is_replaced or index > accepted_at.get(key_hash, shard.commit):
            image.live.pop(key_hash, None)
    # Entries past rows of a later term were never committed.
    if term > shard.log.last.term:
        return image
    ledger = Ledger(image)
    for index, entry in tail:
        if index > through:
            ledger.apply(index, entry)
    return ledger.image(rows_after)


def _makes_row(shard: Shard, index: int, key_hash: bytes) -> bool:
    if index > shard.log.last_index or _leaves_no_row(entry := shard.log.at(index)):
        return False
    return getattr(entry.record, "key_hash", None) == key_hash


def _leaves_no_row(entry: Entry) -> bool:
    record = entry.record
    return isinstance(record, Accepted | StepDone | RetrySpent | Appended) and not ends_job(record)
