"""How much the bucket holds, as the partitions' leaders know it."""

from collections.abc import Iterable

import msgspec


class BucketLoad(msgspec.Struct, frozen=True):
    # Of the uploads' text.
    stored_bytes: int = 0
    # Deleted jobs and verdicts that have yet to leave the bucket.
    erasures_due: int = 0


def bucket_total(loads: Iterable[BucketLoad | None]) -> BucketLoad | None:
    """None if there is no bucket."""
    parts = [msgspec.structs.astuple(load) for load in loads if load is not None]
    return BucketLoad(*map(sum, zip(*parts, strict=True))) if parts else None
