"""What an archive keeps so that an expired job is not taken for one that never ended."""

from collections.abc import Iterable

import msgspec

from keelhaul.jobs.ledger import acceptance
from keelhaul.jobs.records import Entry
from keelhaul.jobs.row import Row


class Outlasting(msgspec.Struct, frozen=True, array_like=True):
    """Of the jobs that were accepted by a time, all but these had ended by an index."""

    accepted_by_s: float
    index: int
    key_hashes: frozenset[bytes]

    @classmethod
    def of(
        cls, accepted_by_s: float, index: int, live: Iterable[list[Entry]], later: Iterable[Row]
    ) -> "Outlasting":
        """From a ledger's live jobs, and its rows past that index."""
        old = [acceptance(each).key_hash for each in live if each[0].time_s <= accepted_by_s]
        return cls(accepted_by_s, index, frozenset([*old, *(row.key_hash for row in later)]))

    def has_ended(self, key_hash: bytes, accepted_s: float) -> bool:
        return accepted_s <= self.accepted_by_s and key_hash not in self.key_hashes
