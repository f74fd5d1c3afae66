"""An SQLite database in which damage is always an error, never an answer.

SQLite's checksum extension covers the main file but not SQLite's own log, and recovery silently
drops that log from its first bad frame. So each commit is copied to the main file at once, and a
small progress file says what recovery has to find: the last commit, and the total of `PageHashes`.
"""

import errno
import functools
import os
import shutil
import struct
import sys
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path
from typing import Any, NamedTuple

import apsw
import apsw.sqlite_extra

from keelhaul.storage import files
from keelhaul.storage.archive.checked_vfs import CheckedVfs
from keelhaul.storage.archive.page_hashes import CHECKSUM_BYTES, PAGE_BYTES, PageHashes
from keelhaul.storage.errors import Damaged, StalePage

MAIN_FILE = "catalog.sqlite"
PROGRESS_FILE = "progress"
LOG_FILE = f"{MAIN_FILE}-wal"
_SHARED_MEMORY_FILE = f"{MAIN_FILE}-shm"

_PROGRESS = struct.Struct("<Q?q")
_EARLIER_PROGRESS_BYTES = 9
_UNKNOWN = -1
# Before each try at checking the pages, since a read error may pass.
_PAUSES_S = (0.0, 0.2, 0.8)
# The most rows for which our widest statement is still short enough for apsw to cache.
_ROWS_A_STATEMENT = 512
# Enough for the upper pages of each tree. Every commit empties it anyway.
_READER_CACHE_PAGES = 64
_WAIT_FOR_READERS_MS = 100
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


class Database:
    """One thread writes at a time. Any number may `query` meanwhile."""

    def __init__(self, folder: Path, schema: str) -> None:
        self._folder = folder
        self._idle_readers: list[apsw.Connection] = []
        self._is_closed = False
        self._copy_is_unreported = False
        # Set if the start found a page that fails its checksum. Only reads of that page fail.
        self._damage = ""
        # Once this is set, every read fails.
        self._staleness = ""
        with translated_errors(folder), ExitStack() as opened:
            progress = read_progress(folder)
            if not progress.commits:
                _create(folder, schema)
                progress = read_progress(folder)
            self._pages, self._writer = opened.enter_context(
                _opened(folder, apsw.SQLITE_OPEN_READWRITE)
            )
            self._recover(progress)
            self._vfs = CheckedVfs(_CHECKSUM_VFS, self._read_page)
            opened.callback(self._vfs.unregister)
            # With `secure_delete`, a page that is merged into another is written, and so checked.
            self.execute(
                "PRAGMA wal_autocheckpoint = 0; PRAGMA secure_delete = ON;"
                "PRAGMA journal_size_limit = 16777216"
            )
            self._opened = opened.pop_all()

    @property
    def is_damaged(self) -> bool:
        return bool(self._damage)

    def query(self, sql: str, *values: Any, from_disk: bool = False) -> list[Any]:
        """Reads committed data. Each row returned takes the GIL once, so aggregate many."""
        if self._is_closed:
            raise RuntimeError("the archive is closed")
        self._require_current()
        try:
            try:
                reader = self._idle_readers.pop()
            except IndexError:
                reader = _open(self._folder / MAIN_FILE, apsw.SQLITE_OPEN_READONLY, self._vfs.name)
                reader.pragma("cache_size", _READER_CACHE_PAGES)
            try:
                if from_disk:
                    reader.release_memory()
                return reader.execute(sql, values).fetchall()
            finally:
                self._idle_readers.append(reader)
        except apsw.Error as error:
            raise _translate(error, self._folder) from error

    @contextmanager
    def transaction(self) -> Iterator[None]:
        """Durable on a normal exit. Call `settle` next.

        It fails if it has changed a stale page, or gone through one to a page that it changed. If
        it acts on what some other page holds, it must `check` that.
        """
        self._require_current()
        with translated_errors(self._folder), self._noting_staleness():
            self._report_finished_copy()
            try:
                self._writer.execute("BEGIN IMMEDIATE")
                # The hashes leave out the header, which says which pages are free.
                if self._writer.pragma("user_version") < self._commits:
                    raise self._pages.stale()
                yield
                self._writer.cache_flush()
                self._pages.check_replaced()
                self._writer.execute(f"PRAGMA user_version = {self._commits + 1}", can_cache=False)
                self._writer.execute("COMMIT")
            except apsw.IOError as error:
                # SQLite does not take a spent quota for a lack of room.
                is_write = getattr(error, "extendedresult", None) == apsw.SQLITE_IOERR_WRITE
                if is_write and self._writer.system_errno == errno.EDQUOT:
                    raise apsw.FullError(os.strerror(errno.EDQUOT)) from error
                raise
            finally:
                if self._writer.in_transaction:
                    self._writer.execute("ROLLBACK")
        self._commits += 1

    def execute(self, sql: str, *values: Any) -> list[Any]:
        return self._writer.execute(sql, values).fetchall()

    def check(self, sql: str, *values: Any) -> None:
        """Raises if a page that this query needs is stale, as the last commit left the database."""
        self.query(sql, *values, from_disk=True)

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
        with translated_errors(self._folder):
            self._pages.follow(_log_frames(self._writer), self._commits)
        self._report(is_copying=True)
        with translated_errors(self._folder), suppress(apsw.BusyError):
            self._writer.wal_checkpoint(mode=apsw.SQLITE_CHECKPOINT_FULL)
            self._pages.copied()
            self._copy_is_unreported = True
        self._report_finished_copy()

    def scrub(self) -> None:
        """Checks a few more pages. Call it again and again, as one of the writes."""
        self._require_current()
        if self._damage:
            raise Damaged(self._damage)
        with self._noting_staleness():
            self._pages.scrub()

    def sizes(self) -> tuple[int, int]:
        """The bytes of all its files, and of the free pages among them."""
        ((free,),) = self.query(
            "SELECT freelist_count * page_size FROM pragma_freelist_count, pragma_page_size"
        )
        return sum((self._folder / name).stat().st_size for name in (MAIN_FILE, LOG_FILE)), free

    def close(self) -> None:
        self._is_closed = True
        while self._idle_readers:
            self._idle_readers.pop().close()
        self._opened.close()

    def _read_page(self, size: int, offset: int) -> bytes:
        with self._noting_staleness():
            return self._pages.read(size, offset)

    @contextmanager
    def _noting_staleness(self) -> Iterator[None]:
        try:
            yield
        except StalePage as error:
            self._staleness = str(error)
            raise

    def _require_current(self) -> None:
        if self._staleness:
            raise StalePage(self._staleness)

    def _report(self, *, is_copying: bool) -> None:
        total = _UNKNOWN if self._damage else self._pages.total
        _write_progress(self._folder, Progress(self._commits, is_copying, total))

    def _report_finished_copy(self) -> None:
        # This must precede the next commit, which overwrites the log that the copy came from.
        if self._copy_is_unreported:
            self._report(is_copying=False)
            self._copy_is_unreported = False

    def _recover(self, progress: Progress) -> None:
        folder, self._commits = self._folder, self._writer.pragma("user_version")
        self._damage = _check(folder, self._writer, self._pages, progress)
        if files.format_of(folder / PROGRESS_FILE) < files.FORMAT_VERSION:
            # Not in place, since the file of an earlier format is shorter. From here on, the
            # release that wrote it refuses this database.
            files.write_atomically(folder / PROGRESS_FILE, progress.pack())
        self._writer.set_busy_timeout(_WAIT_FOR_READERS_MS)
        self._writer.pragma("synchronous", "FULL")
        # SQLite's log may have been created just now.
        files.sync(folder)
        if _log_frames(self._writer):
            # A killed process may have left its last commit in the page cache only.
            files.sync(self._folder / LOG_FILE)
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


@contextmanager
def read_only(folder: Path, *, checked: bool) -> Iterator[tuple[apsw.Connection, str]]:
    """For a database that no process writes. Also describes any damage that reads would meet."""
    with translated_errors(folder), _opened(folder, apsw.SQLITE_OPEN_READONLY) as (pages, reader):
        yield reader, _check(folder, reader, pages, read_progress(folder)) if checked else ""


def remove_idle_files(folder: Path) -> None:
    """For a database that is closed and settled."""
    for name in (_SHARED_MEMORY_FILE, LOG_FILE):
        files.remove(folder / name)


def _try_to_copy(source: Path, target: Path, progress: Progress) -> bool:
    """False if the writer has got in the way."""
    with _opened(source, apsw.SQLITE_OPEN_READONLY) as (pages, reader):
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
def _opened(folder: Path, flags: int) -> Iterator[tuple[PageHashes, apsw.Connection]]:
    if not (path := folder / MAIN_FILE).exists():
        raise Damaged(f"{path} is missing")
    with (
        closing(PageHashes(path, folder / LOG_FILE)) as pages,
        closing(connect(path, flags)) as connection,
    ):
        yield pages, connection


def _check(folder: Path, connection: apsw.Connection, pages: PageHashes, progress: Progress) -> str:
    """Raises `Damaged` for what could change an answer, and describes any other damage."""
    frames = _log_frames(connection)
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
        raise StalePage(f"the disk has lost a write to {folder / MAIN_FILE}")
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


def _create(folder: Path, schema: str) -> None:
    with _create_empty(folder) as connection:
        connection.execute(f"BEGIN; {schema}; PRAGMA user_version = 1; COMMIT")
        connection.pragma("journal_mode", "WAL")
    # Makes the removal of SQLite's rollback journal durable.
    files.sync(folder)
    _write_progress(folder, Progress(1))


def _write_progress(folder: Path, progress: Progress) -> None:
    # In place: it is within one sector, so atomic, and it needs no free space.
    try:
        with files.opened(folder / PROGRESS_FILE, os.O_WRONLY | os.O_DSYNC) as descriptor:
            os.pwrite(descriptor, files.seal(progress.pack()), 0)
    except FileNotFoundError:
        raise Damaged(f"{folder / PROGRESS_FILE} is missing") from None


@functools.cache
def _insert_statement(table: str, width: int, count: int) -> str:
    return f"INSERT OR IGNORE INTO {table} VALUES " + ",".join(
        [f"({','.join('?' * width)})"] * count
    )
