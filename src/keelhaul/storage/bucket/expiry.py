"""Removing expired uploads. Nothing else removes one that a log may name.

A marker comes first. By it a cluster that was recovered from an older backup tells an upload that
has expired from one that is missing.
"""

from itertools import islice, takewhile

from keelhaul.jobs.records import Upload
from keelhaul.storage.bucket.client import Bucket
from keelhaul.storage.bucket.upload import folder_of, name_of

EVERYTHING = 10**19


def remove(bucket: Bucket, folder: str, before: int) -> None:
    """Those that begin before an index, also if they were abandoned."""
    bucket.create(marker := f"{folder}/expired/{before:020}", b"expired")
    bucket.delete([name for name in bucket.names(f"{folder}/expired") if name < marker])
    names = takewhile(f"{folder}/uploads/{before:020}".__gt__, bucket.names(f"{folder}/uploads"))
    while some := list(islice(names, 1000)):
        bucket.delete(some)


def is_marked(bucket: Bucket, upload: Upload) -> bool:
    """Whether the cluster that made it has let it expire."""
    folder = f"{folder_of(*upload.origin)}/expired"
    return f"{folder}/{upload.after:020}" < max(bucket.names(folder), default="")


def last_removed(bucket: Bucket, kept: list[Upload]) -> Upload | None:
    """The last of these that another history of the shard has let expire."""
    folder = f"{folder_of(*kept[0].origin)}/expired"
    marker = max(bucket.names(folder), default="")
    marked = list(takewhile(lambda each: f"{folder}/{each.after:020}" < marker, kept))
    last = None
    for upload in marked:
        # A cluster that went on from an old disk has used those indexes again.
        if upload.origin != kept[0].origin or _is_listed(bucket, upload):
            break
        last = upload
    return last


def _is_listed(bucket: Bucket, upload: Upload) -> bool:
    """Its index is the last object to be removed. A failed read would prove nothing."""
    return f"{name_of(upload)}/index" in list(bucket.names(name_of(upload)))
