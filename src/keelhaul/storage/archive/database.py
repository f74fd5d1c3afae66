"""An SQLite database in which damage is always an error, never an answer.

SQLite's checksum extension covers the main file but not SQLite's own log, and recovery silently
drops that log from its first bad frame. So each commit is copied to the main file at once, and a
small progress file says what recovery has to find.
"""

import errno
import functools
import os
import struct
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import Any

import apsw
import apsw.sqlite_extra

from keelhaul.storage import files
from keelhaul.storage.errors import Damaged

MAIN_FILE = "catalog.sqlite"
PROGRESS_FILE = "progress"
_LOG_FILE = f"{MAIN_FILE}-wal"
_SHARED_MEMORY_FILE = f"{MAIN_FILE}-shm"

# The number of the last commit, and whether the main file may hold only a part of it.
_PROGRESS = struct.Struct("<Q?")
_CHECKSUM_BYTES = 8
# The most rows for which our widest statement is still short enough for apsw to cache.
_ROWS_A_STATEMENT = 512
# Enough for the upper pages of each tree. Every commit empties it anyway.
_READER_CACHE_PAGES = 64
_WAIT_FOR_READERS_MS = 100
_WAIT_FOR_LOCK_MS = 5000


class Database:
    """One thread writes at a time. Any number may `query` meanwhile."""

    def __init__(self, folder: Path, schema: str) -> None:
        self._folder = folder
        self._idle_readers: list[apsw.Connection] = []
        self._is_closed = False
        self._copy_is_unreported = False
        with translated_errors(folder):
            commits, was_copying = read_progress(folder)
            if not commits:
                _create(folder, schema)
            self._writer = connect(folder / MAIN_FILE, apsw.SQLITE_OPEN_READWRITE)
            try:
                self._recover(commits, was_copying)
            except BaseException:
                self._writer.close()
                raise

    def query(self, sql: str, *values: Any) -> list[Any]:
        """Reads committed data. Each row returned takes the GIL once, so aggregate many."""
        if self._is_closed:
            raise RuntimeError("the archive is closed")
        try:
            try:
                reader = self._idle_readers.pop()
            except IndexError:
                reader = connect(self._folder / MAIN_FILE, apsw.SQLITE_OPEN_READONLY)
                reader.pragma("cache_size", _READER_CACHE_PAGES)
            try:
                return reader.execute(sql, values).fetchall()
            finally:
                self._idle_readers.append(reader)
        except apsw.Error as error:
            raise _translate(error, self._folder) from error

    @contextmanager
    def transaction(self) -> Iterator[None]:
        """Durable on a normal exit. Call `settle` next."""
        with translated_errors(self._folder):
            self._report_finished_copy()
            try:
                self._writer.execute("BEGIN IMMEDIATE")
                yield
                self._writer.execute(f"PRAGMA user_version = {self._commits + 1}", can_cache=False)
                self._writer.execute("COMMIT")
            finally:
                if self._writer.in_transaction:
                    self._writer.execute("ROLLBACK")
        self._commits += 1

    def mark_format(self) -> None:
        """From here on, a release that reads only earlier formats refuses this database."""
        commits, is_copying = read_progress(self._folder)
        _write_progress(self._folder, commits, is_copying=is_copying)

    def execute(self, sql: str, *values: Any) -> list[Any]:
        return self._writer.execute(sql, values).fetchall()

    def changes(self) -> int:
        return self._writer.changes()

    def insert(self, table: str, width: int, values: Sequence[Any]) -> None:
        """Inserts rows of `width` values, given end to end, in few statements and so few GIL takes.

        Statements come in few sizes, padded with nulls, which the table must refuse.
        """
        for start in range(0, len(values), _ROWS_A_STATEMENT * width):
            chunk = list(values[start : start + _ROWS_A_STATEMENT * width])
            count = 1 << (len(chunk) // width - 1).bit_length()
            chunk += [None] * (count * width - len(chunk))
            self._writer.execute(_insert_statement(table, width, count), chunk)

    def settle(self) -> None:
        """Copies SQLite's log to the main file, unless a backup is still reading an older view."""
        _write_progress(self._folder, self._commits, is_copying=True)
        with translated_errors(self._folder), suppress(apsw.BusyError):
            self._writer.wal_checkpoint(mode=apsw.SQLITE_CHECKPOINT_FULL)
            self._copy_is_unreported = True
        self._report_finished_copy()

    def sizes(self) -> tuple[int, int]:
        """The bytes of all its files, and of the free pages among them."""
        ((free,),) = self.query(
            "SELECT freelist_count * page_size FROM pragma_freelist_count, pragma_page_size"
        )
        return sum((self._folder / name).stat().st_size for name in (MAIN_FILE, _LOG_FILE)), free

    def close(self) -> None:
        self._is_closed = True
        while self._idle_readers:
            self._idle_readers.pop().close()
        self._writer.close()

    def _report_finished_copy(self) -> None:
        # This must precede the next commit, which overwrites the log that the copy came from.
        if self._copy_is_unreported:
            _write_progress(self._folder, self._commits, is_copying=False)
            self._copy_is_unreported = False

    def _recover(self, commits: int, was_copying: bool) -> None:
        self._commits = self._writer.pragma("user_version")
        if _has_lost_a_commit(self._writer, commits, was_copying):
            raise Damaged(f"{self._folder / _LOG_FILE} has lost a commit")
        self._writer.set_busy_timeout(_WAIT_FOR_READERS_MS)
        self.execute(
            "PRAGMA synchronous = FULL; PRAGMA wal_autocheckpoint = 0; PRAGMA secure_delete = FAST;"
            "PRAGMA journal_size_limit = 16777216"
        )
        if _has_log_frames(self._writer):
            # A killed process may have left its last commit in the page cache only.
            files.sync(self._folder / _LOG_FILE)
            # A full disk must not stop us from opening for reads.
            with suppress(OSError):
                self.settle()


def connect(path: Path, flags: int) -> apsw.Connection:
    """Opens an existing database, having made sure that its pages will be checked."""
    if not path.exists():
        raise Damaged(f"{path} is missing")
    connection = _open(path, flags)
    try:
        # Checking is switched on by a byte in the file, which could itself have been flipped.
        connection.pragma("user_version")
        if connection.pragma("checksum_verification") != "1":
            raise Damaged(f"{path} has a damaged header")
    except BaseException:
        connection.close()
        raise
    return connection


def read_progress(folder: Path) -> tuple[int, bool]:
    content = files.read_checked(folder / PROGRESS_FILE)
    if content is not None:
        commits, is_copying = _PROGRESS.unpack(content)
        return commits, is_copying
    if (folder / MAIN_FILE).exists():
        raise Damaged(f"{folder / PROGRESS_FILE} is missing")
    return 0, False


def copy_database(source: Path, target: Path) -> None:
    """Copies one view of the database in folder `source`, which another process may be writing."""
    with translated_errors(source):
        progress = read_progress(source)
        with closing(connect(source / MAIN_FILE, apsw.SQLITE_OPEN_READONLY)) as reader:
            # Progress that has moved on is a live writer's, which made this check at its start.
            if _has_lost_a_commit(reader, *progress) and read_progress(source) == progress:
                raise Damaged(f"{source / _LOG_FILE} has lost a commit")
            with _create_empty(target) as writer:
                with writer.backup("main", reader, "main") as backup:
                    backup.step()
                _write_progress(target, writer.pragma("user_version"), is_copying=False)


def remove_idle_files(folder: Path) -> None:
    """For a database that is closed and settled."""
    for name in (_SHARED_MEMORY_FILE, _LOG_FILE):
        files.remove(folder / name)


def _has_lost_a_commit(connection: apsw.Connection, commits: int, was_copying: bool) -> bool:
    return connection.pragma("user_version") < commits or (
        was_copying and not _has_log_frames(connection)
    )


def _has_log_frames(connection: apsw.Connection) -> bool:
    _, frames, _ = connection.pragma("wal_checkpoint", "NOOP")
    return bool(frames > 0)


@contextmanager
def translated_errors(folder: Path) -> Iterator[None]:
    try:
        yield
    except apsw.Error as error:
        raise _translate(error, folder) from error


def _translate(error: apsw.Error, folder: Path) -> Exception:
    path = folder / MAIN_FILE
    if isinstance(error, apsw.CorruptError | apsw.NotADBError) or (
        getattr(error, "extendedresult", None) == apsw.SQLITE_IOERR_DATA
    ):
        return Damaged(f"{path} fails a checksum, or cannot be read")
    if isinstance(error, apsw.FullError):
        return OSError(errno.ENOSPC, os.strerror(errno.ENOSPC), str(path))
    if isinstance(error, apsw.IOError | apsw.CantOpenError | apsw.ReadOnlyError | apsw.BusyError):
        return OSError(errno.EIO, str(error), str(path))
    return RuntimeError(f"{path}: {error!r}")


@functools.cache
def _checksum_vfs() -> str:
    loader = apsw.Connection(":memory:")
    apsw.sqlite_extra.load(loader, "cksumvfs")
    loader.close()
    return "cksmvfs"


def _open(path: Path, flags: int) -> apsw.Connection:
    connection = apsw.Connection(str(path.absolute()), flags=flags, vfs=_checksum_vfs())
    connection.set_busy_timeout(_WAIT_FOR_LOCK_MS)
    connection.config(apsw.SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1)
    connection.pragma("temp_store", "MEMORY")
    return connection


@contextmanager
def _create_empty(folder: Path) -> Iterator[apsw.Connection]:
    files.write_atomically(folder / PROGRESS_FILE, _PROGRESS.pack(0, False))
    for name in (_SHARED_MEMORY_FILE, _LOG_FILE, f"{MAIN_FILE}-journal", MAIN_FILE):
        files.remove(folder / name)
    # SQLite gives its other files this one's mode.
    (folder / MAIN_FILE).touch(0o600)
    files.sync(folder)
    connection = _open(folder / MAIN_FILE, apsw.SQLITE_OPEN_READWRITE)
    try:
        connection.reserve_bytes("main", _CHECKSUM_BYTES)
        yield connection
    finally:
        connection.close()


def _create(folder: Path, schema: str) -> None:
    with _create_empty(folder) as connection:
        connection.execute(f"BEGIN; {schema}; PRAGMA user_version = 1; COMMIT")
        connection.pragma("journal_mode", "WAL")
    # Makes the removal of SQLite's rollback journal durable.
    files.sync(folder)
    _write_progress(folder, 1, is_copying=False)


def _write_progress(folder: Path, commits: int, *, is_copying: bool) -> None:
    # In place: it is within one sector, so atomic, and it needs no free space.
    with files.opened(folder / PROGRESS_FILE, os.O_WRONLY | os.O_DSYNC) as descriptor:
        os.pwrite(descriptor, files.seal(_PROGRESS.pack(commits, is_copying)), 0)


@functools.cache
def _insert_statement(table: str, width: int, count: int) -> str:
    return f"INSERT OR IGNORE INTO {table} VALUES " + ",".join(
        [f"({','.join('?' * width)})"] * count
    )
