"""Each conversation's latest part, which every replica notes so that a new leader can add to it.

Only parts that have no child in the committed log are here. Such a part is deleted only after its
own place has been noted for a check. No checkpoint has this table, since a leader that lacks a
part only stores that conversation whole again.
"""

from collections import OrderedDict, deque

from keelhaul.jobs.records import Place

# How many of the leaders after the one that proposed a part may each give it a child.
HEIRS = 2
_MOST_PARTS = 32_768

# A tenant, whether the text is unstored, and the digest of all the text through a part.
PartName = tuple[str, bool, bytes]


class LatestParts:
    def __init__(self) -> None:
        # Oldest first, each with the term in which it was proposed.
        self._parts = OrderedDict[PartName, tuple[Place, int]]()
        self._names: dict[Place, PartName] = {}
        self._terms = deque[int]([0], maxlen=HEIRS + 1)

    def note_term(self, term: int) -> None:
        """Call with each term's first entry."""
        if term != self._terms[-1]:
            self._terms.append(term)

    def add(self, name: PartName, place: Place, term: int, oldest_s: float) -> None:
        """Trees that began before `oldest_s` take no more parts."""
        self.note_term(term)
        if name in self._parts:
            self.forget(self._parts[name][0])
        self._parts[name], self._names[place] = (place, term), name
        while self._parts:
            oldest, _ = next(iter(self._parts.values()))
            if len(self._parts) <= _MOST_PARTS and oldest.began_s >= oldest_s:
                return
            self.forget(oldest)

    def forget(self, place: Place) -> None:
        if (name := self._names.pop(place, None)) is not None:
            del self._parts[name]

    def take(self, name: PartName, term: int) -> tuple[Place, int] | None:
        """An earlier term's part, and which of its heirs the leader of `term` is, counted from 0.

        A leader gets none until an entry of its own is committed, so no two are the same heir.
        """
        if name not in self._parts or term != self._terms[-1]:
            return None
        place, own_term = self._parts[name]
        if own_term == term or own_term not in self._terms:
            return None
        self.forget(place)
        return place, len(self._terms) - self._terms.index(own_term) - 2
