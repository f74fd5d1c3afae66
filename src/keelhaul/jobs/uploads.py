"""What a shard's log says of the bucket. The rules are checked in `spec/bucket.pml`."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from operator import attrgetter

import msgspec
from msgspec.structs import replace

from keelhaul.jobs.records import Adopted, BucketRecord, Erased, Removed, Upload, Uploading

_THROUGH = attrgetter("through")


class Uploads(msgspec.Struct, array_like=True):
    # In order, until they expire.
    kept: list[Upload] = []
    # The rows through this index may have been read for an upload.
    announced: int = 0
    # Where and when the last upload to have expired ends.
    expired: int = 0
    expired_s: float = -1.0
    # The indexes of deleted rows that an upload may still hold.
    to_erase: set[int] = set()
    # The cluster that may change those of its predecessors, and since when on the shard's clock.
    adopter: bytes = b""
    adopted_s: float = 0.0

    @property
    def through(self) -> int:
        return self.kept[-1].through if self.kept else self.expired

    def copy(self) -> "Uploads":
        return replace(self, kept=list(self.kept), to_erase=set(self.to_erase))

    def apply(self, record: BucketRecord, time_s: float) -> None:
        match record:
            case Uploading():
                self.announced = max(self.announced, record.through)
            case Upload() if self.through <= record.after and record.through <= self.announced:
                self.kept.append(record)
            case Erased():
                self.to_erase.difference_update(record.rows)
            case Removed():
                self.expire(record.through_s)
            case Adopted() if record.cluster != self.adopter:
                self.adopter, self.adopted_s = record.cluster, time_s

    def note_deletion(self, row: int) -> None:
        if self.expired < row <= self.announced:
            self.to_erase.add(row)

    def expire(self, through_s: float) -> None:
        if count := bisect_right(self.kept, through_s, key=attrgetter("last_ended_s")):
            last = self.kept[count - 1]
            self.expired, self.expired_s = last.through, last.last_ended_s
            del self.kept[:count]
            self.to_erase = {row for row in self.to_erase if row > self.expired}

    def between(self, after: int, through: int) -> list[Upload]:
        first = bisect_right(self.kept, after, key=_THROUGH)
        return self.kept[first : bisect_left(self.kept, through, key=attrgetter("after"))]

    def count_erasures(self) -> int:
        return sum(map(self.through.__ge__, self.to_erase))

    def erasures(self) -> dict[Upload, list[int]]:
        """A row past the last upload waits for the next, which may hold it."""
        by_upload = defaultdict(list)
        for row in sorted(self.to_erase):
            if row <= self.through:
                by_upload[self.kept[bisect_left(self.kept, row, key=_THROUGH)]].append(row)
        return by_upload
