"""Where each past term ends in a shard's committed log, like Kafka's leader epochs.

Within the fault model all logs agree on that. Beyond it, as after a vouch for an old disk, the
cluster may go on without entries that were committed, and use their indexes again. No two elections
have the same term, so a position from the lost history then lies outside the lineage. That keeps
the two histories from mixing, and a cursor from skipping jobs.
"""

import sys

import msgspec

from keelhaul.consensus.membership import count_of_term

# The term of an entry, then its index.
Position = tuple[int, int]
# The first and last of some terms, and the index past which the log has no entry of theirs.
Span = tuple[int, int, int]

NO_END = sys.maxsize
_MOST_SPANS = 256


class Lineage(msgspec.Struct, frozen=True, array_like=True, gc=False):
    # Oldest first.
    spans: tuple[Span, ...] = ()
    # Cursors and archives of disk formats 1 and 2 name no term. They hold through this index.
    unnamed_through: int = NO_END

    def shared_through(self, term: int) -> int:
        """How far this log surely agrees with one that committed an entry of a past `term`."""
        if not term:
            return self.unnamed_through
        return next((through for first, last, through in self.spans if first <= term <= last), 0)

    def closed(self, term: int, through: int, later: int) -> "Lineage":
        """The lineage once the term `later` has followed `term` at that index."""
        spans = (*self.spans, (term, term, through))
        if len(spans) > _MOST_SPANS:
            # A span that is too wide only misses a difference, and never invents one.
            firsts, lasts, ends = zip(*spans[:2], strict=True)
            spans = ((min(firsts), max(lasts), max(ends)), *spans[2:])
        # Those formats' elections were all counted below the bits that now hold the count.
        ends_unnamed = count_of_term(term) == 0 < count_of_term(later)
        return Lineage(spans, through if ends_unnamed else self.unnamed_through)
