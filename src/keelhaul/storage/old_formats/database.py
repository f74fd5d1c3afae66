"""Opening, checking and copying the catalog's SQLite database.

SQLite's checksum extension covers the main file but not SQLite's own log, and recovery silently
drops that log from its first bad frame. So a small progress file says what recovery has to find:
the last commit, and the total of `PageHashes`.
"""

import errno
import functools
import os
import shutil
import struct
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

import apsw
import apsw.sqlite_extra

from keelhaul.storage import files
from keelhaul.storage.errors import Damaged
from keelhaul.storage.old_formats.page_hashes import CHECKSUM_BYTES, PAGE_BYTES, PageHashes

MAIN_FILE = "catalog.sqlite"
PROGRESS_FILE = "progress"
LOG_FILE = f"{MAIN_FILE}-wal"
_SHARED_MEMORY_FILE = f"{MAIN_FILE}-shm"

_PROGRESS = struct.Struct("<Q?q")
_EARLIER_PROGRESS_BYTES = 9
_UNKNOWN = -1
# Before each try at checking the pages, since a read error may pass.
_PAUSES_S = (0.0, 0.2, 0.8)
_WAIT_FOR_LOCK_MS = 5000
# SQLite does not say when these are for lack of room.
_SHARED_MEMORY_ERRORS = apsw.SQLITE_IOERR_SHMOPEN, apsw.SQLITE_IOERR_SHMMAP
_FULL_BYTES = 1 << 20
_CHECKSUM_VFS = "cksmvfs"
_loading = threading.Lock()


class Progress(NamedTuple):
    # The number of the last commit.
    commits: int = 0
    # Whether the main file may hold only a part of it.
    is_copying: bool = False
    # That of `PageHashes` after it. Disk formats 1 and 2 have none.
    total: int = _UNKNOWN

    def pack(self) -> bytes:
        return _PROGRESS.pack(*self)


def _connect(path: Path) -> apsw.Connection:
    """Opens an existing database, having made sure that its pages will be checked."""
    connection = _open(path, apsw.SQLITE_OPEN_READONLY)
    try:
        # Checking is switched on by a byte in the file, which could itself have been flipped.
        connection.pragma("user_version")
        if connection.pragma("checksum_verification") != "1":
            raise Damaged(f"{path} has a damaged header")
    except BaseException:
        connection.close()
        raise
    return connection


def read_progress(folder: Path) -> Progress:
    content = files.read_checked(folder / PROGRESS_FILE)
    if content is not None:
        return Progress(*_PROGRESS.unpack(content + Progress().pack()[len(content) :]))
    if (folder / MAIN_FILE).exists():
        raise Damaged(f"{folder / PROGRESS_FILE} is missing")
    return Progress()


def copy_database(source: Path, target: Path, as_of: int | None) -> bool:
    """Copies one view of a database that another process may be writing.

    False if `as_of` is given, and the database is no longer at that commit in its `Progress`.
    The copy has the source's total, so opening it checks every page.
    """
    with translated_errors(source):
        while as_of in (None, (progress := read_progress(source)).commits):
            if _try_to_copy(source, target, progress):
                return True
        return False


def remove_idle_files(folder: Path) -> None:
    """For a database that is closed and settled."""
    for name in (_SHARED_MEMORY_FILE, LOG_FILE):
        files.remove(folder / name)


def _try_to_copy(source: Path, target: Path, progress: Progress) -> bool:
    """False if the writer has got in the way."""
    with opened(source) as (pages, reader):
        frames = _log_frames(reader)
        reader.execute("BEGIN")
        commits, total = reader.pragma("user_version"), progress.total
        try:
            _require_last_commit(source, commits, frames, progress)
            if commits > progress.commits and total != _UNKNOWN:
                # The node has yet to report its last commit, or was killed before it could.
                pages.load(frames, progress.commits)
                shortfall = total - pages.total
                pages.follow(frames, commits)
                total = pages.total + shortfall
                if read_progress(source) != progress or pages.last_commit != commits:
                    return False
        except (Damaged, struct.error):
            if read_progress(source) == progress:
                raise
            return False
        with _create_empty(target) as writer:
            # Checksums are made only once the first page has been written. A large copy writes
            # others before it, and those from the source's log have no valid one yet.
            writer.pragma("user_version", 1)
            with writer.backup("main", reader, "main") as backup:
                backup.step()
    content, version = (
        Progress(commits, total=total).pack(),
        files.format_of(source / PROGRESS_FILE),
    )
    length = _EARLIER_PROGRESS_BYTES if version < 3 else None
    files.write_atomically(target / PROGRESS_FILE, content[:length], version)
    return True


@contextmanager
def opened(folder: Path) -> Iterator[tuple[PageHashes, apsw.Connection]]:
    if not (path := folder / MAIN_FILE).exists():
        raise Damaged(f"{path} is missing")
    with (
        closing(PageHashes(path, folder / LOG_FILE)) as pages,
        closing(_connect(path)) as connection,
    ):
        yield pages, connection


def check(folder: Path, connection: apsw.Connection, pages: PageHashes) -> str:
    """Raises `Damaged` for what could change an answer, and describes any other damage."""
    frames, progress = _log_frames(connection), read_progress(folder)
    _require_last_commit(folder, connection.pragma("user_version"), frames, progress)
    is_known = progress.total != _UNKNOWN
    for pause_s in _PAUSES_S:
        if pause_s:
            time.sleep(pause_s)
        pages.load(frames, progress.commits)
        if pages.has_evident_damage:
            continue
        if pages.total == progress.total if is_known else _is_consistent(connection):
            return ""
        if is_known:
            break
    if not pages.has_evident_damage:
        raise Damaged(f"the disk has lost a write to {folder / MAIN_FILE}")
    return f"{folder / MAIN_FILE} fails a checksum, or cannot be read"


def _is_consistent(connection: apsw.Connection) -> bool:
    with suppress(apsw.CorruptError, apsw.IOError):
        return bool(connection.pragma("integrity_check", 1) == "ok")
    return False


def _require_last_commit(folder: Path, commits: int, frames: int, progress: Progress) -> None:
    if commits < progress.commits or (progress.is_copying and not frames):
        raise Damaged(f"{folder / LOG_FILE} has lost a commit")


def _log_frames(connection: apsw.Connection) -> int:
    _, frames, _ = connection.pragma("wal_checkpoint", "NOOP")
    return max(int(frames), 0)


@contextmanager
def translated_errors(folder: Path) -> Iterator[None]:
    try:
        yield
    except apsw.Error as error:
        raise _translate(error, folder) from error


def _translate(error: apsw.Error, folder: Path) -> Exception:
    path = folder / MAIN_FILE
    code = getattr(error, "extendedresult", None)
    if isinstance(error, apsw.CorruptError | apsw.NotADBError) or code == apsw.SQLITE_IOERR_DATA:
        return Damaged(f"{path} fails a checksum, or cannot be read")
    lacks_a_file = isinstance(error, apsw.CantOpenError) or code in _SHARED_MEMORY_ERRORS
    lacks_room = isinstance(error, apsw.FullError) or code == apsw.SQLITE_IOERR_SHMSIZE
    if lacks_room or (lacks_a_file and _is_full(folder)):
        return OSError(errno.ENOSPC, os.strerror(errno.ENOSPC), str(path))
    if lacks_a_file or isinstance(error, apsw.ReadOnlyError | apsw.BusyError):
        # Not EIO, which would pass for a bad sector.
        return OSError(errno.EAGAIN, str(error), str(path))
    if isinstance(error, apsw.IOError):
        return OSError(errno.EIO, os.strerror(errno.EIO), str(path))
    return RuntimeError(f"{path}: {error!r}")


def _is_full(folder: Path) -> bool:
    with suppress(OSError):
        return shutil.disk_usage(folder).free < _FULL_BYTES
    return False


@functools.cache
def _load_checksum_vfs() -> None:
    loader = apsw.Connection(":memory:")
    apsw.sqlite_extra.load(loader, "cksumvfs")
    loader.close()


def _open(path: Path, flags: int, vfs: str = _CHECKSUM_VFS) -> apsw.Connection:
    # Partitions open on several threads, and the extension must be registered only once.
    with _loading:
        _load_checksum_vfs()
    # Python reports its own opens like this, and a node then checks that its folder is the same.
    sys.audit("open", path, None, flags)
    name = str(path.absolute())
    if flags == apsw.SQLITE_OPEN_READONLY and _is_frozen(path.parent):
        name, flags = f"{path.absolute().as_uri()}?immutable=1", flags | apsw.SQLITE_OPEN_URI
    connection = apsw.Connection(name, flags=flags, vfs=vfs)
    connection.set_busy_timeout(_WAIT_FOR_LOCK_MS)
    connection.config(apsw.SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1)
    connection.pragma("temp_store", "MEMORY")
    return connection


def _is_frozen(folder: Path) -> bool:
    """As a backup on a read-only mount is, where SQLite could not make the files that it wants."""
    return not os.access(folder, os.W_OK) and not (folder / LOG_FILE).exists()


@contextmanager
def _create_empty(folder: Path) -> Iterator[apsw.Connection]:
    files.write_atomically(folder / PROGRESS_FILE, Progress().pack())
    for name in (_SHARED_MEMORY_FILE, LOG_FILE, f"{MAIN_FILE}-journal", MAIN_FILE):
        files.remove(folder / name)
    # SQLite gives its other files this one's mode.
    (folder / MAIN_FILE).touch(0o600)
    files.sync(folder)
    connection = _open(folder / MAIN_FILE, apsw.SQLITE_OPEN_READWRITE)
    try:
        connection.reserve_bytes("main", CHECKSUM_BYTES)
        connection.pragma("page_size", PAGE_BYTES)
        yield connection
    finally:
        connection.close()
