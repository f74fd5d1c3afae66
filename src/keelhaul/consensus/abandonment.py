"""Ended jobs that the operator has given up.

The archives then count them as held, so a machine that still has them would look like any other,
and yet answer differently. Every node therefore keeps a note of them, and is apart from such a one.
"""

from typing import NamedTuple

from keelhaul.jobs.coverage import Coverage


class Abandoned(NamedTuple):
    """The rows in (after, through], given up when the shard was committed through `commit`."""

    after: int
    through: int
    commit: int


class Holdings(NamedTuple):
    """What one copy of a shard has, in its archive or its log."""

    abandoned: tuple[Abandoned, ...]
    archived_through: int
    last_index: int
    gaps: tuple[tuple[int, int], ...]

    def is_apart_from(self, other: "Holdings") -> bool:
        return any(map(self._keeps, other.abandoned)) or any(map(other._keeps, self.abandoned))

    def _keeps(self, rows: Abandoned) -> bool:
        # An archive that has gone on since was there, and only its log has lost the note.
        if rows in self.abandoned or self.archived_through > rows.commit:
            return False
        held = Coverage(max(self.archived_through, self.last_index), self.gaps).ranges()
        return any(max(low, rows.after) < min(high, rows.through) for low, high in held)
