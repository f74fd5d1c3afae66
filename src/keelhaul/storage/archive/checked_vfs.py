"""A layer under SQLite through which every page that it reads from the main file is checked.

It is only for readers. Each page takes the GIL, which a busy loop seldom lets go, and a commit
touches thousands.
"""

import os
import threading
import uuid
from collections.abc import Callable
from typing import Any

import apsw

from keelhaul.storage.errors import Damaged, is_damage

# Takes a size and an offset, and raises `Damaged` rather than return wrong bytes.
Read = Callable[[int, int], bytes]


class CheckedVfs(apsw.VFS):
    """apsw holds the GIL in the methods that are inherited, so those that wait are replaced."""

    def __init__(self, base: str, read: Read) -> None:
        self.name = f"checked-{uuid.uuid4().hex}"
        self._base, self._read = base, read
        super().__init__(self.name, base)

    def xOpen(self, name: Any, flags: list[int]) -> apsw.VFSFile:
        if flags[0] & apsw.SQLITE_OPEN_WAL:
            return apsw.VFSFile(self._base, name, flags)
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
            code = apsw.SQLITE_IOERR_DATA if is_damage(error) else apsw.SQLITE_IOERR_READ
            raise apsw.exception_for(code) from None
