"""Small checksummed files, and private folders, that survive a power loss."""

import fcntl
import os
import shutil
import struct
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from itertools import count, pairwise
from pathlib import Path
from typing import BinaryIO

from xxhash import xxh3_64_digest

from keelhaul.storage.errors import Damaged, FolderInUse, UnknownFormat

FORMAT_VERSION = 5
OLDEST_FORMAT_VERSION = 1
# What file systems put in an empty volume.
SYSTEM_NAMES = frozenset({"lost+found", ".snapshot", ".zfs"})
LOCK_NAME = "lock"

# Every future format keeps this header and the checksum at the end. The checksum covers the
# version, which is how a flipped bit is told from a newer release's file.
_HEADER = struct.Struct("<8sI")
_MAGIC = b"keelhaul"
_CHECKSUM_BYTES = 8
# The search for a wrong byte takes time with the square of the size.
_MENDED_BYTES = 16 << 10


def seal(data: bytes, version: int | None = None) -> bytes:
    body = _HEADER.pack(_MAGIC, version or FORMAT_VERSION) + data
    return body + xxh3_64_digest(body)


def write_atomically(path: Path, data: bytes, version: int | None = None) -> None:
    """After a crash `path` holds its old content or `data`; after the return, `data`."""
    draft = path.with_name(path.name + ".new")
    try:
        with open(draft, "wb", opener=open_private) as file:
            file.write(seal(data, version))
            file.flush()
            os.fsync(file.fileno())
        draft.replace(path)
    except OSError:
        draft.unlink(missing_ok=True)
        raise
    sync(path.parent)


def read_checked(path: Path, *, mends: bool = False) -> bytes | None:
    """What `write_atomically` wrote, or None if there is no such file.

    If it `mends`, one byte of a small file may be wrong. The file stays as it is.
    """
    try:
        content = path.read_bytes()
    except FileNotFoundError:
        return None
    except OSError as error:
        # A failed read does not say which file it was.
        raise OSError(error.errno, error.strerror, str(path)) from None
    versions = _one_byte_away(content) if mends and len(content) <= _MENDED_BYTES else [content]
    if (sound := next(filter(_is_sound, versions), None)) is None:
        raise Damaged(f"{path} fails its checksum")
    body = sound[:-_CHECKSUM_BYTES]
    _, version = _HEADER.unpack_from(body)
    if not OLDEST_FORMAT_VERSION <= version <= FORMAT_VERSION:
        raise UnknownFormat(
            f"{path} has disk format {version}, but this release of keelhaul reads formats "
            f"{OLDEST_FORMAT_VERSION} to {FORMAT_VERSION}; run the release that wrote it"
        )
    return body[_HEADER.size :]


def _is_sound(content: bytes) -> bool:
    body, checksum = content[:-_CHECKSUM_BYTES], content[-_CHECKSUM_BYTES:]
    return len(body) >= _HEADER.size and xxh3_64_digest(body) == checksum


def _one_byte_away(content: bytes) -> Iterator[bytes]:
    for at in range(len(content)):
        changed = bytearray(content)
        for value in range(256):
            changed[at] = value
            yield bytes(changed)


def format_of(path: Path) -> int:
    """That of a file which `read_checked` has passed. A backup keeps it, for going back."""
    return int(_HEADER.unpack_from(path.read_bytes())[1])


def make_private_folder(path: Path) -> None:
    """Creates the folder and any missing parents, durably, and closes it to other users."""
    if not path.parent.exists():
        make_private_folder(path.parent)
    path.mkdir(mode=0o700, exist_ok=True)
    path.chmod(0o700)
    # An existing folder may sit in one that we cannot read, and so cannot sync.
    if os.access(path.parent, os.R_OK):
        sync(path.parent)


def lock_folder(path: Path) -> int:
    """Keeps others out until this process and its forks end, or close the returned descriptor."""
    descriptor = open_private(path / LOCK_NAME, os.O_RDWR | os.O_CREAT)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        os.close(descriptor)
        raise FolderInUse(
            f"{path} is in use by another keelhaul process; stop it or choose another folder"
        ) from None
    return descriptor


def set_aside(path: Path) -> None:
    """Renames a damaged file or folder to NAME.damaged-1. Older copies move up.

    None is deleted, since the oldest may be the only one that holds anything.
    """
    if not path.exists():
        return
    names = [path]
    for number in count(1):
        names.append(path.with_name(f"{path.name}.damaged-{number}"))
        if not names[-1].exists():
            break
    for newer, older in reversed(list(pairwise(names))):
        newer.rename(older)
    sync(path.parent)


def copies_set_aside(path: Path) -> list[Path]:
    """Newest first."""
    copies = path.parent.glob(f"{path.name}.damaged-*")
    return sorted(copies, key=lambda copy: (len(copy.name), copy.name))


def can_be_read(paths: Iterable[Path]) -> bool:
    """Whether the disk gives every byte of these files, right or wrong."""
    try:
        for path in paths:
            with path.open("rb") as file:
                while file.read(1 << 20):
                    pass
    except OSError:
        return False
    return True


def remove(path: Path) -> None:
    if path.is_dir():
        shutil.rmtree(path)
    else:
        path.unlink(missing_ok=True)


def copy_private(source: BinaryIO, target: Path, size: int) -> None:
    """Copies the first `size` bytes to a new file and syncs it. The caller syncs its folder."""
    with opened(target, os.O_WRONLY | os.O_CREAT | os.O_EXCL) as descriptor:
        copied = 0
        while copied < size:
            sent = os.sendfile(descriptor, source.fileno(), copied, size - copied)
            if not sent:
                raise Damaged(f"{source.name} is cut short at byte {copied}")
            copied += sent
        os.fsync(descriptor)


def open_private(path: str | Path, flags: int) -> int:
    return os.open(path, flags, 0o600)


@contextmanager
def opened(path: Path, flags: int) -> Iterator[int]:
    descriptor = open_private(path, flags)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def sync(path: Path) -> None:
    """Makes a file's content durable, or a folder's list of names."""
    with opened(path, os.O_RDONLY) as descriptor:
        os.fsync(descriptor)
