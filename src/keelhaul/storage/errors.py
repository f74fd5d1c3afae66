"""What storage raises beside OSError, which means that the disk refused and may accept later."""

import errno
from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

_noted: ContextVar[list[int | None] | None] = ContextVar("read_errors", default=None)


def is_unreadable(error: OSError) -> bool:
    """Whether it is what a bad sector gives. It may also pass, with no byte changed."""
    # File systems with checksums of their own give the last two.
    if error.errno not in (errno.EIO, errno.EBADMSG, errno.EUCLEAN):
        return False
    if (noted := _noted.get()) is not None:
        noted.append(error.errno)
    return True


@contextmanager
def noting_read_errors() -> Iterator[list[int | None]]:
    """Collects the numbers of those that readers pass over, which all ask `is_unreadable` first.

    Looking at the files afterwards would miss an error that has passed.
    """
    token = _noted.set(noted := list[int | None]())
    try:
        yield noted
    finally:
        _noted.reset(token)


def is_lack_of_room(error: OSError) -> bool:
    return error.errno in (errno.ENOSPC, errno.EDQUOT)


class StorageError(Exception):
    pass


class Damaged(StorageError):
    """The bytes on disk are not the bytes that were written."""


def is_damage(error: Exception) -> bool:
    """Whether stored bytes are wrong or cannot be read, as against a lack of room or the like."""
    return isinstance(error, Damaged) or (isinstance(error, OSError) and is_unreadable(error))


class DamagedRow(Damaged):
    """Damage within one row of the archive, which `Archive.mend` can repair from a good copy."""

    def __init__(self, message: str, shard: int, index: int) -> None:
        super().__init__(message)
        self.shard = shard
        self.index = index


class BucketError(StorageError):
    """The bucket cannot be reached, refuses, or does not hold what it should."""


class Missing(BucketError):
    pass


class NoCopy(Missing):
    """A lost upload has rows that no node in reach has."""


class Changed(BucketError):
    """An object is damaged, or not of the version that was expected."""


class InBucket(BucketError):
    """A read needs the bucket, and its thread may not wait for that."""

    def __init__(self, key_hashes: dict[bytes, int]) -> None:
        super().__init__("the jobs are in the bucket")
        # For a look-up: those that need it, each with the last index at which it may be there.
        self.key_hashes = key_hashes


class UnknownFormat(StorageError):
    """An intact file in a format that this release cannot read. It must be left as it is."""


class FolderInUse(StorageError):
    """Another process holds the folder's lock."""


class WrongFolder(StorageError):
    """The folder does not hold what the command needs, or holds what it would overwrite."""
