"""A file that is written once: blocks, then a footer that says what they are."""

import ctypes
import os
import struct
import weakref
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from itertools import pairwise
from pathlib import Path

from keelhaul.storage import files
from keelhaul.storage.archive import frames
from keelhaul.storage.errors import Damaged, is_unreadable

# The file's mark, and where its footer begins.
_TRAILER = struct.Struct("<QQ")
# A write of the log waits for the disk only as long as one of these takes.
_SLICE_BYTES = 1 << 20

# `os.preadv` gives up the GIL, and to get it back from a busy loop takes a hundred times as long as
# to read a page that is in memory. This keeps it.
_preadv2 = ctypes.PyDLL(None).preadv2
_preadv2.argtypes = ctypes.c_int, ctypes.c_char_p, ctypes.c_int, ctypes.c_int64, ctypes.c_int
_preadv2.restype = ctypes.c_ssize_t
_IOVEC = struct.Struct("PN")
# A Python that was built for an older C library lacks this constant.
_RWF_NOWAIT = 8


class Draft:
    def __init__(self, descriptor: int, give_way: Callable[[], None]) -> None:
        self.mark = frames.new_mark()
        self.size = 0
        self._descriptor = descriptor
        self._give_way = give_way
        self._unwritten = bytearray()

    def add(self, block: bytes) -> None:
        self._unwritten += frames.pack(self.mark, self.size, block)
        self.size += frames.HEADER.size + len(block)
        if len(self._unwritten) >= _SLICE_BYTES:
            self._flush()

    def finish(self, footer: bytes) -> None:
        trailer = _TRAILER.pack(self.mark, self.size)
        self.add(footer)
        self._unwritten += trailer
        self.size += len(trailer)
        self._flush()

    def _flush(self) -> None:
        self._give_way()
        frames.write_all(self._descriptor, bytes(self._unwritten), self.size - len(self._unwritten))
        self._unwritten.clear()


@contextmanager
def drafting(path: Path, give_way: Callable[[], None]) -> Iterator[Draft]:
    """The draft replaces `path` on a normal exit. It must be finished by then."""
    draft = path.with_name(f"{path.name}.new")
    try:
        with files.opened(draft, os.O_WRONLY | os.O_CREAT | os.O_TRUNC | os.O_DSYNC) as descriptor:
            yield Draft(descriptor, give_way)
        draft.replace(path)
    finally:
        with suppress(OSError):
            draft.unlink()
    files.sync(path.parent)


class SealedFile:
    """It stays readable for as long as anything refers to it, even once it has been removed."""

    def __init__(self, path: Path, mark: int | None = None) -> None:
        """With a `mark`, any other version of the file counts as damaged."""
        self.path = path
        try:
            self._descriptor = os.open(path, os.O_RDONLY)
        except FileNotFoundError:
            raise Damaged(f"{path} is missing") from None
        weakref.finalize(self, os.close, self._descriptor)
        os.posix_fadvise(self._descriptor, 0, 0, os.POSIX_FADV_RANDOM)
        self.size = os.fstat(self._descriptor).st_size
        end = max(0, self.size - _TRAILER.size)
        self.mark, start = _TRAILER.unpack(self._read(end, self.size).ljust(_TRAILER.size))
        if start >= end or mark not in (None, self.mark):
            raise Damaged(f"{path} is cut short or out of date")
        self.footer = self.block(start, end)

    def block(self, start: int, end: int) -> memoryview:
        return self.cached_block(start, end) or self._checked(start, self._read(start, end))

    def cached_block(self, start: int, end: int) -> memoryview | None:
        """Never waits for the disk. If it would have to, the kernel begins to read the block."""
        buffer = bytearray(size := end - start)
        vector = _IOVEC.pack(ctypes.addressof(ctypes.c_char.from_buffer(buffer)), size)
        if _preadv2(self._descriptor, vector, 1, start, _RWF_NOWAIT) != size:
            return None
        return self._checked(start, memoryview(buffer))

    def blocks(self, bounds: list[int], *, from_disk: bool = False) -> list[memoryview]:
        """Those between these offsets, in one read."""
        first = bounds[0]
        if from_disk:
            os.posix_fadvise(self._descriptor, first, bounds[-1] - first, os.POSIX_FADV_DONTNEED)
        content = memoryview(self._read(first, bounds[-1]))
        return [
            self._checked(start, content[start - first : end - first])
            for start, end in pairwise(bounds)
        ]

    def _read(self, start: int, end: int) -> bytes:
        try:
            return os.pread(self._descriptor, end - start, start)
        except OSError as error:
            if is_unreadable(error):
                raise Damaged(f"{self.path} cannot be read at byte {start}") from error
            raise

    def _checked(self, start: int, content: bytes | memoryview) -> memoryview:
        kind, payload = frames.unpack(self.mark, start, content)
        if kind is None:
            raise Damaged(f"{self.path} fails a checksum at byte {start}")
        return payload
