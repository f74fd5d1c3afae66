"""A layer under SQLite through which every page that it reads from the main file is checked.

apsw holds the GIL in the methods that are inherited, so each one that can wait is replaced.
"""

import os
import sys
import threading
import uuid
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import apsw

from keelhaul.storage.errors import Damaged, is_damage, is_lack_of_room

# Takes a size and an offset, and raises `Damaged` rather than return wrong bytes.
Read = Callable[[int, int], bytes]


_QUICK_SWITCH_S = 0.00001
_switching = threading.Lock()
# The usual switch interval, once for each thread that has shortened it.
_intervals_s: list[float] = []


@contextmanager
def switching_quickly() -> Iterator[None]:
    """A commit needs the GIL for each of thousands of pages, and a busy loop seldom lets go."""
    with _switching:
        _intervals_s.append(_intervals_s[0] if _intervals_s else sys.getswitchinterval())
        sys.setswitchinterval(_QUICK_SWITCH_S)
    try:
        yield
    finally:
        with _switching:
            usual_s = _intervals_s.pop()
            if not _intervals_s:
                # Python cuts it down to whole microseconds, which must not add up.
                sys.setswitchinterval(usual_s + 1e-7)


class CheckedVfs(apsw.VFS):
    """Its connections may write SQLite's log, but must leave checkpoints to another."""

    def __init__(self, base: str, read: Read, log: Path) -> None:
        self.name = f"checked-{uuid.uuid4().hex}"
        self._base, self._read, self._log = base, read, log
        super().__init__(self.name, base)

    def xOpen(self, name: Any, flags: list[int]) -> apsw.VFSFile:
        if flags[0] & apsw.SQLITE_OPEN_WAL:
            return _LogFile(self._base, name, flags, self._log)
        return _MainFile(self._base, name, flags, self._read)

    def xFullPathname(self, name: str) -> str:
        # The inherited one raises SQLite's report that it has followed a link.
        return os.path.realpath(name)

    def xSleep(self, microseconds: int) -> int:
        # Not `time.sleep`, which fails under libfaketime, and would fail the statement.
        threading.Event().wait(microseconds / 1e6)
        return microseconds


class _MainFile(apsw.VFSFile):
    def __init__(self, base: str, name: Any, flags: list[int], read: Read) -> None:
        super().__init__(base, name, flags)
        self._read = read

    def xRead(self, amount: int, offset: int) -> bytes:
        try:
            return self._read(amount, offset)
        except (OSError, Damaged) as error:
            raise _read_error(error) from None


class _LogFile(apsw.VFSFile):
    def __init__(self, base: str, name: Any, flags: list[int], path: Path) -> None:
        super().__init__(base, name, flags)
        try:
            self._file = path.open("r+b", buffering=0)
        except OSError as error:
            super().xClose()
            raise apsw.CantOpenError(str(error)) from None

    def xRead(self, amount: int, offset: int) -> bytes:
        try:
            return os.pread(self._file.fileno(), amount, offset)
        except OSError as error:
            raise _read_error(error) from None

    def xWrite(self, data: Any, offset: int) -> None:
        with _write_errors():
            while data:
                written = os.pwrite(self._file.fileno(), data, offset)
                data, offset = data[written:], offset + written

    def xSync(self, flags: int) -> None:
        with _write_errors():
            os.fsync(self._file.fileno())

    def xTruncate(self, newsize: int) -> None:
        # This only trims spare room. apsw would raise an error from a commit that has succeeded.
        with suppress(OSError):
            os.ftruncate(self._file.fileno(), newsize)

    def xClose(self) -> None:
        self._file.close()
        super().xClose()


def _read_error(error: Exception) -> Exception:
    code = apsw.SQLITE_IOERR_DATA if is_damage(error) else apsw.SQLITE_IOERR_READ
    return apsw.exception_for(code)


@contextmanager
def _write_errors() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise (apsw.FullError if is_lack_of_room(error) else apsw.IOError)(error.strerror) from None
