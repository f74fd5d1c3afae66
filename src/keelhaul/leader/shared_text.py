"""Finds the earlier turn whose text a new job begins with, so that the log takes only the rest."""

import hashlib
import math
from collections import OrderedDict
from collections.abc import Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from keelhaul.jobs.packing import Turn, split_request
from keelhaul.jobs.records import Accepted, Part, Place
from keelhaul.jobs.shared_text import MOST_CHILDREN, MOST_DEPTH, child_of, key_hash_of, span_s

_MOST_PARTS = 100_000
_TREE_BYTES = 16
# Trees that begin close together are given one time, so that a ledger has few to keep.
_TIMES_A_SPAN = 8

# A tenant, whether the text is unstored, and the digest of all the text through a part.
_Name = tuple[str, bool, bytes]


@dataclass(slots=True)
class _Known:
    place: Place
    # When its tree's root was proposed.
    root_s: float
    children: int = 0


class KnownParts:
    """Those that one shard's leader has proposed in its term, and may give children to."""

    def __init__(self) -> None:
        # Oldest first.
        self._parts = OrderedDict[_Name, _Known]()
        self._names: dict[Place, _Name] = {}
        self._span_s = span_s(math.inf)
        self._closed_through_s = -math.inf

    def tick(self, clock_s: float, retention_s: float) -> None:
        """Call it before proposing an expiry, so that no later part joins an expired tree."""
        self._span_s = span_s(retention_s)
        self._closed_through_s = max(self._closed_through_s, clock_s - self._span_s)
        while self._parts:
            oldest = next(iter(self._parts.values()))
            if oldest.root_s > self._closed_through_s:
                return
            self.forget(oldest.place)

    def forget(self, place: Place) -> None:
        """The part gets no more children."""
        if (name := self._names.pop(place, None)) is not None:
            del self._parts[name]

    def split(self, clock_s: float, job: Accepted, turns: Sequence[Turn]) -> tuple[Part, Accepted]:
        """The job's new text, and the job without any. Propose both next, in that order."""
        for turn in reversed(turns):
            parent = self._parts.get((job.tenant, job.is_unstored, turn.digest))
            if parent is not None and self._has_room(parent):
                known, shared = _Known(child_of(parent.place, parent.children), parent.root_s), turn
                parent.children += 1
                break
        else:
            tree = hashlib.blake2b(job.job_id.encode(), digest_size=_TREE_BYTES).digest()
            began_s = clock_s - clock_s % (self._span_s / _TIMES_A_SPAN)
            known, shared = _Known(Place(tree, b"", began_s), clock_s), Turn(b"", 0)
        head, new_text = split_request(job.body, shared.frames)
        self._remember((job.tenant, job.is_unstored, turns[-1].digest), known)
        place, owner = known.place, (job.job_id, job.created_at, job.is_unstored)
        return Part(key_hash_of(place), place, new_text, *owner), replace(
            job, body=head, place=place
        )

    def _has_room(self, parent: _Known) -> bool:
        is_full = parent.children == MOST_CHILDREN or len(parent.place.path) + 1 == MOST_DEPTH
        return not is_full and parent.root_s > self._closed_through_s

    def _remember(self, name: _Name, known: _Known) -> None:
        if name in self._parts:
            self.forget(self._parts[name].place)
        elif len(self._parts) == _MOST_PARTS:
            self.forget(next(iter(self._parts.values())).place)
        self._parts[name], self._names[known.place] = known, name
