"""The roster: the processes that may hold slots, as a document in the first partition's log.

A process's stint is the revision at which it was listed. Its slots, and its jobs of every
partition, last only as long as that stint. So the dealer can free the slots of a process that it
cannot reach, while other leaders still can, by committing a roster without it.

`journal/one-pool.md` has the rules, and `spec/roster.pml` their model.
"""

from collections import Counter
from collections.abc import Collection
from random import Random

import msgspec

from keelhaul.jobs.records import Document
from keelhaul.leader.protocol import Slots

ROSTER = "roster"
# Every process and leader has read a new roster within this time of its commit.
GRACE_S = 0.5


class Roster(msgspec.Struct, frozen=True):
    revision: int = 0
    # By process.
    stints: dict[int, int] = {}
    # The machines that hold slots, if there are other leaders to tell. See `isolation.py`.
    holders: tuple[str, ...] = ()

    @classmethod
    def of(cls, document: Document | None) -> "Roster":
        if document is None:
            return cls()
        return msgspec.msgpack.decode(document.body, type=cls)

    def as_document(self) -> Document:
        body = msgspec.msgpack.encode(self)
        # Processes are numbered at random, so a rival revision gets another nonce.
        nonce = Random(body).getrandbits(63)
        return Document(ROSTER, self.revision, nonce, body)

    def has_ended(self, process: int, stint: int) -> bool:
        """A roster from before the stint began says nothing about it."""
        return 0 < stint <= self.revision and self.stints.get(process) != stint


class RosterKeeper:
    """The dealer's side: what to commit next, and which lost processes may still fill slots."""

    def __init__(self) -> None:
        self.committed = Roster()
        self.grace_s = 0.0
        self._proposed: Roster | None = None
        # By process: the slots that it had when the dealer lost it, until they are free.
        self._lost: dict[int, Slots] = {}
        # By process: when the grace period after its removal ends.
        self._free_at: dict[int, float] = {}
        self._quiet_at = 0.0

    def begin_term(self, now: float) -> None:
        self._proposed, self._lost, self._free_at = None, {}, {}
        # The last dealer may have removed a process just now.
        self._quiet_at = now + self.grace_s * (self.committed.revision > 0)

    def stint_of(self, process: int) -> int:
        """0 unless the process is listed, and is not being removed."""
        is_kept = self._proposed is None or process in self._proposed.stints
        return self.committed.stints.get(process, 0) if is_kept else 0

    def is_complete(self, now: float, attached: Collection[int]) -> bool:
        """Whether the attached processes are listed, and no other can be using a slot."""
        is_quiet = self._proposed is None and now >= self._quiet_at
        return is_quiet and self.committed.stints.keys() == set(attached)

    def filled(self) -> Counter[str]:
        """The slots that lost processes may be using."""
        filled = Counter[str]()
        for slots in self._lost.values():
            filled.update(slots)
        return filled

    def note_lost(self, process: int, slots: Slots) -> None:
        if self.stint_of(process):
            self._lost[process] = slots

    def note_return(self, process: int) -> None:
        """If it is back within its stint, it accounts for its slots itself."""
        if self.stint_of(process):
            self._lost.pop(process, None)

    def propose(
        self, attached: Collection[int], holders: tuple[str, ...], *, may_remove: bool
    ) -> Roster | None:
        """The next revision, if one is needed and the last has been committed."""
        if self._proposed is not None:
            return None
        revision, stints = self.committed.revision + 1, self.committed.stints
        wanted = {process: stints.get(process, revision) for process in attached}
        # While nobody could take the slots over, their holders may as well come back to them.
        if not (may_remove and attached):
            wanted, holders = wanted | stints, self.committed.holders
        if (wanted, holders) != (stints, self.committed.holders):
            self._proposed = Roster(revision, wanted, holders)
        return self._proposed

    def note_committed(self, now: float, roster: Roster) -> None:
        for process in self.committed.stints.keys() - roster.stints.keys():
            self._free_at[process] = self._quiet_at = now + self.grace_s
        self.committed, self._proposed = roster, None

    def free_slots(self, now: float) -> bool:
        """Ends the grace periods that are over. True if any did."""
        over = [process for process, at in self._free_at.items() if now >= at]
        for process in over:
            del self._free_at[process]
            self._lost.pop(process, None)
        return bool(over)
