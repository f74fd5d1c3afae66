"""Room that is held back, so that jobs can be deleted from a disk that another has filled."""

import os
import shutil
import tempfile
import threading
from collections.abc import Callable
from pathlib import Path
from typing import IO

from keelhaul.storage.errors import is_lack_of_room

_MOST_BYTES, _SHARE = 4 << 20, 0.02
# It is given up little by little, since whatever filled the disk may take what is left over.
_PIECE_BYTES = 64 << 10
# It is made whole only while this many times its size is free.
_ROOM_TO_GROW = 4


class Ballast:
    """A file with no name. Any thread may call any method."""

    def __init__(self, folder: Path, partitions: int) -> None:
        self.size = 0
        self._folder = folder
        self._share = _SHARE / partitions
        self._whole_bytes = _MOST_BYTES
        # What writes that may not have all of it have had, since it was whole.
        self._lent = 0
        self._file: IO[bytes] | None = None
        self._is_closed = False
        self._lock = threading.Lock()

    @property
    def is_whole(self) -> bool:
        return self.size == self._whole_bytes

    @property
    def spare_bytes(self) -> int:
        """The other half is for the log's small writes, without which a node counts as down."""
        return max(0, self.size - self._whole_bytes // 2)

    def grow(self) -> None:
        usage = shutil.disk_usage(self._folder)
        with self._lock:
            self._whole_bytes = min(_MOST_BYTES, int(self._share * usage.total))
            if usage.free > _ROOM_TO_GROW * self._whole_bytes and not self._is_closed:
                self._file = self._file or tempfile.TemporaryFile(dir=self._folder)  # noqa: SIM115
                os.posix_fallocate(self._file.fileno(), 0, self._whole_bytes)
                self.size, self._lent = self._whole_bytes, 0

    def spend_on(self, write: Callable[[], None], *, all_of_it: bool) -> None:
        """Repeats the write for as long as it lacks room and some can be given up."""
        while True:
            try:
                return write()
            except OSError as error:
                if not (is_lack_of_room(error) and self._shrink(all_of_it=all_of_it)):
                    raise

    def close(self) -> None:
        with self._lock:
            self._is_closed, self.size = True, 0
            if self._file is not None:
                self._file.close()

    def _shrink(self, *, all_of_it: bool) -> bool:
        with self._lock:
            # The log's writes come first, and must not use up the archive's half by that alone.
            share = min(self._whole_bytes // 2 - self._lent, self.size - self._whole_bytes // 8)
            piece = max(0, min(_PIECE_BYTES, self.size if all_of_it else share))
            if piece and self._file is not None:
                self.size -= piece
                self._lent += 0 if all_of_it else piece
                os.ftruncate(self._file.fileno(), self.size)
            return bool(piece)
