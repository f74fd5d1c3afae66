"""The order in which open jobs may go on growing once a limit on memory is reached.

Every open job may need more room before it frees any, so under a plain limit all of them can end up
waiting for one another. The few that grew last are therefore let past the limit. Since no others
grow then, they stay first until they end, and the excess is what those few can grow by.
"""

import math
from collections import OrderedDict
from dataclasses import dataclass
from typing import NamedTuple

# The jobs that are first are at most this many, and all but the last of them hold under this much.
FIRST_JOBS, FIRST_BYTES = 64, 32 << 20
# The same for a tenant's leading jobs, which get some more room. So few as the first would take too
# many turns to free what thousands of others need.
LEADING_JOBS, LEADING_BYTES = 2048, 256 << 20
# A job that has not been appended to for this long may have been abandoned.
_IDLE_S = 5.0

# Whether its jobs are background jobs, which have a limit of their own, and their tenant or None.
_Line = tuple[bool, str | None]


class Standing(NamedTuple):
    """Whether an open job is one of the first."""

    is_first_of_all: bool = False
    is_first_of_tenant: bool = False
    is_leading: bool = False
    # It would be one of its tenant's first, but for idle ones.
    is_behind_idle: bool = False


@dataclass(slots=True)
class _Place:
    lines: tuple[_Line, _Line]
    held_bytes: int = 0
    appended_s: float = -math.inf


class GrowthOrder:
    """The unfinished jobs that their clients may add to. The one that grew last is first."""

    def __init__(self) -> None:
        self._places: dict[bytes, _Place] = {}
        self._lines: dict[_Line, OrderedDict[bytes, _Place]] = {}

    def add(self, key_hash: bytes, tenant: str, is_background: bool) -> None:
        place = self._places[key_hash] = _Place(((is_background, None), (is_background, tenant)))
        for line in place.lines:
            self._lines.setdefault(line, OrderedDict())[key_hash] = place

    def grow(self, key_hash: bytes, size: int) -> None:
        self._places[key_hash].held_bytes += size

    def note_append(self, key_hash: bytes, time_s: float) -> None:
        place = self._places[key_hash]
        place.appended_s = time_s
        for line in place.lines:
            self._lines[line].move_to_end(key_hash, last=False)

    def remove(self, key_hash: bytes) -> None:
        for line in self._places.pop(key_hash).lines:
            del self._lines[line][key_hash]
            if not self._lines[line]:
                del self._lines[line]

    def standing(self, key_hash: bytes, clock_s: float) -> Standing:
        if (place := self._places.get(key_hash)) is None:
            # Results may be posted to a job that has yet to wait for any.
            return Standing()
        of_all, of_tenant = (self._front(line, FIRST_JOBS, FIRST_BYTES) for line in place.lines)
        leading = self._front(place.lines[1], LEADING_JOBS, LEADING_BYTES)
        is_any_idle = any(clock_s - each.appended_s > _IDLE_S for each in of_tenant.values())
        return Standing(key_hash in of_all, key_hash in of_tenant, key_hash in leading, is_any_idle)

    def _front(self, line: _Line, most_jobs: int, most_bytes: int) -> dict[bytes, _Place]:
        first, size = dict[bytes, _Place](), 0
        for key_hash, place in self._lines[line].items():
            if len(first) == most_jobs or size >= most_bytes:
                break
            first[key_hash] = place
            size += place.held_bytes
        return first
