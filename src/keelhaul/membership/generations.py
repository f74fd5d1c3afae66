"""Where keys belong, in a cluster whose number of partitions may have grown.

Each number that it has had is a generation. Jobs never move, so a key's job may be in the partition
that the key had in any of them. Each number is a multiple of the last, so a key that has left a
partition never returns to it.
"""

from collections.abc import Sequence
from typing import NamedTuple, Self, TypeVar

from keelhaul.consensus.membership import Membership

_T = TypeVar("_T")


def partition_of(key_hash: bytes, partitions: int) -> int:
    return int.from_bytes(key_hash[:4]) % partitions


class Generations(NamedTuple):
    """What one process knows of them. All of it is committed, but there may be more."""

    # Oldest first. New jobs are spread over the last.
    counts: tuple[int, ...]
    # This counts the partitions that are being founded too.
    opened: int

    @classmethod
    def of(cls, first: int, membership: Membership) -> Self:
        return cls((first, *membership.generations), max(first, membership.opened))

    @property
    def partitions(self) -> int:
        return self.counts[-1]

    @property
    def newest(self) -> int:
        """As `Membership.generation` names it."""
        return self.counts[-1] if len(self.counts) > 1 else 0

    def home(self, key_hash: bytes, generation: int) -> int:
        return partition_of(key_hash, generation or self.counts[0])

    def homes(self, key_hash: bytes) -> list[int]:
        """Each partition that the key has had, ending with its present one."""
        return list(dict.fromkeys([partition_of(key_hash, count) for count in self.counts]))

    def spread(self, places: Sequence[_T], start: _T) -> list[_T] | None:
        """A place for each partition, from those of an earlier time. None if they fit none."""
        first = self.counts[0]
        if places and not first % len(places):
            # Up to 0.5.0 a partition was split, and passed its log on to each of its parts.
            places = [*places] * (first // len(places))
        if len(places) not in self.counts:
            return None
        return [*places, *[start] * (self.partitions - len(places))]
