"""A process's copy of the committed documents, and how old it may be.

Ages pass between machines, and never times, so no two clocks are compared.
"""

import math

import msgspec

from keelhaul.jobs.problem import Lag
from keelhaul.jobs.records import Document

# A key's removal holds everywhere after 5 s. The rest is for a request that has just been let in.
LEASE_S = 4.5
# The arguments of `unavailable`.
Refusal = tuple[str, Lag | None]


class News(msgspec.Struct, frozen=True, array_like=True):
    # Every document that the node has. None stands for one that the asker has too.
    documents: dict[str, Document | None]
    # They hold all that was committed more than this long ago. Infinite if the node cannot tell.
    age_s: float
    # Why the node refuses reads, if it does.
    refusal: Refusal | None = None

    @classmethod
    def of(
        cls,
        documents: dict[str, Document],
        known: dict[str, int],
        age_s: float,
        refusal: Refusal | None = None,
    ) -> "News":
        """`known` has the nonce of each document that the asker has."""
        told = {name: None if known.get(name) == d.nonce else d for name, d in documents.items()}
        return cls(told, age_s, refusal)


class Copy:
    def __init__(self) -> None:
        self.documents: dict[str, Document] = {}
        # The copy holds all that was committed before this time.
        self.current_at = -math.inf
        self._changed_at = -math.inf

    def is_current(self, now: float) -> bool:
        return now - self.current_at < LEASE_S

    def take(self, news: News, held: dict[str, Document], asked_at: float, now: float) -> bool:
        """`held` is what the copy had when it asked. Returns whether it has changed."""
        current_at = asked_at - news.age_s
        if current_at == -math.inf < self.current_at:
            return False
        self.current_at = max(self.current_at, current_at)
        told = {name: document or held[name] for name, document in news.documents.items()}
        # A node may not have applied yet what another has told of. Once it must have, its word
        # stands even against a later revision, which a vouch for an old disk has then undone.
        if current_at <= self._changed_at:
            told |= {
                name: own
                for name, own in self.documents.items()
                if name not in told or own.revision >= told[name].revision
            }
        if known(told) == known(self.documents):
            return False
        self.documents, self._changed_at = told, now
        return True


def known(documents: dict[str, Document]) -> dict[str, int]:
    return {name: document.nonce for name, document in documents.items()}
