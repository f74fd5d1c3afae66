"""The text that a conversation's turns share, and what a shard's log says of it.

A turn's input is a path of parts through a tree. It adds one part, with what is new in it. Each
part is a row of its own, so deleting or losing a job takes nothing from another. A part is needed
while the job that added it holds it, or while it has a child. See `spec/shared_text.pml`.
"""

import hashlib
import math
from collections import Counter, deque
from collections.abc import Iterable
from itertools import groupby

import msgspec

from keelhaul.jobs.latest_parts import HEIRS, LatestParts
from keelhaul.jobs.records import Accepted, Part, Place
from keelhaul.jobs.row import PART_ID, UNSTORED_PART_ID, Row

# A reader looks up all the parts on a path, and a check all the children that a part may have.
# The first numbers are for the leader that proposed the part, and each later leader has its own.
# So no place is proposed twice, and `recover` cannot join one leader's job to another's text.
MOST_DEPTH, OWN_CHILDREN = 256, 8
MOST_CHILDREN = OWN_CHILDREN + HEIRS
_LONGEST_SPAN_S = 3600.0
_KEY_HASH_BYTES = 16
_PLACE_BYTES = 64 + MOST_DEPTH


def span_s(on_disk_s: float) -> float:
    """For how long a tree takes new parts, if ended jobs stay on the disks for `on_disk_s`.

    Twice this bounds how late it makes files expire, or move to the bucket.
    """
    return min(on_disk_s / 4, _LONGEST_SPAN_S)


def key_hash_of(place: Place) -> bytes:
    return hashlib.blake2b(place.tree + place.path, digest_size=_KEY_HASH_BYTES).digest()


def child_of(place: Place, number: int) -> Place:
    return Place(place.tree, place.path + bytes([number]), place.began_s)


def parent_of(place: Place) -> Place:
    return Place(place.tree, place.path[:-1], place.began_s)


def path_to(place: Place) -> list[Place]:
    """From the root to the place itself."""
    depths = range(len(place.path) + 1)
    return [Place(place.tree, place.path[:depth], place.began_s) for depth in depths]


def row_of(index: int, time_s: float, part: Part) -> Row:
    """Its name is in the archive's index, so a part whose text is lost can still be deleted."""
    place, kind = part.place, UNSTORED_PART_ID if part.is_unstored else PART_ID
    runs = [f"{number}x{len(list(run))}" for number, run in groupby(place.path)]
    name = " ".join([kind + part.job_id, "at", place.tree.hex(), repr(place.began_s), *runs])
    return Row(index, part.key_hash, time_s, part.body, name, created_at=part.created_at)


def owner_of(row: Row) -> str:
    """The id of the job that added the part."""
    return row.job_id.removeprefix(UNSTORED_PART_ID).removeprefix(PART_ID).partition(" at ")[0]


def place_of_part(row: Row) -> Place:
    tree, began_s, *runs = row.job_id.partition(" at ")[2].split()
    counts = [map(int, run.split("x")) for run in runs]
    path = b"".join([bytes([number]) * count for number, count in counts])
    return Place(bytes.fromhex(tree), path, float(began_s))


def part_of_lost_job(row: Row) -> bytes:
    """What `Row.part` was, if it was set. Otherwise no part has this key hash."""
    return bytes.fromhex("".join(row.tags[-2:]))


class SharedTextImage(msgspec.Struct, frozen=True, array_like=True):
    to_check: list[Place] = []
    holds: list[tuple[float, float]] = []


class SharedText:
    """Which parts may have become needless, and how far back the kept jobs' parts reach."""

    def __init__(self, image: SharedTextImage, live: Iterable[Accepted]) -> None:
        # The places that a job has let go of, or that none has taken yet.
        self.to_check = dict.fromkeys(image.to_check)
        # Pairs of times, both rising: a job that ended by the first needs rows from the second on.
        self._holds = deque(image.holds)
        self.latest = LatestParts()
        # Live jobs, by when their trees began.
        self._live = Counter([job.place.began_s for job in live if job.place is not None])

    @property
    def size(self) -> int:
        """The most that it takes in a checkpoint."""
        return _PLACE_BYTES * (len(self.to_check) + len(self._holds))

    @property
    def live_from_s(self) -> float:
        """No live job needs an earlier row."""
        return min(self._live, default=math.inf)

    def image(self) -> SharedTextImage:
        return SharedTextImage(list(self.to_check), list(self._holds))

    def note_part(self, part: Part, term: int, time_s: float) -> None:
        # Its leader may be lost before the job's acceptance is committed.
        self.to_check[place := part.place] = None
        if place.path:
            self.latest.forget(parent_of(place))
        if part.digest:
            name = part.tenant, part.is_unstored, part.digest
            self.latest.add(name, place, term, time_s - _LONGEST_SPAN_S)

    def note_checked(self, place: Place) -> None:
        self.to_check.pop(place, None)
        self.latest.forget(place)

    def note_accepted(self, place: Place) -> None:
        self.to_check.pop(place, None)
        self._live[place.began_s] += 1

    def note_ended(self, place: Place, ended_s: float) -> None:
        self._live -= Counter([place.began_s])
        self.hold(ended_s, place.began_s)

    def note_unshared(self, place: Place) -> None:
        self._live -= Counter([place.began_s])
        self.to_check[place] = None

    def hold(self, ended_s: float, began_s: float) -> None:
        holds = self._holds
        ended_s = max(ended_s, holds[-1][0]) if holds else ended_s
        while holds and holds[-1][1] >= began_s:
            holds.pop()
        holds.append((ended_s, began_s))

    def expire(self, through_s: float) -> float:
        """Jobs have expired through that time. Returns the time through which rows may go."""
        while self._holds and self._holds[0][0] <= through_s:
            self._holds.popleft()
        return self.unneeded_through_s(through_s)

    def unneeded_through_s(self, ended_by_s: float) -> float:
        """No live job needs a row up to this time, nor does any that ended after that one."""
        held_s = next((began_s for end_s, began_s in self._holds if end_s > ended_by_s), math.inf)
        return min(ended_by_s, math.nextafter(min(self.live_from_s, held_s), -math.inf))
