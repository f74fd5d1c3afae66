"""An SQLite database in a sealed file of compressed pages, which are read as queries need them."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator
from itertools import islice
from pathlib import Path
from typing import Any

import apsw
import msgspec
import zstandard

from keelhaul.storage.archive.sealed_file import SealedFile, drafting

PAGE_BYTES = 16 << 10
_PAGES_A_STEP = 128
_CACHED_PAGES = 32
_decode_footer = msgspec.msgpack.Decoder(tuple[bytes, list[int]]).decode


def write_image(
    path: Path, pages: Iterator[bytes], note: bytes, give_way: Callable[[], None]
) -> None:
    compressor, bounds = zstandard.ZstdCompressor(1), [0]
    with drafting(path, give_way) as draft:
        while step := list(islice(pages, _PAGES_A_STEP)):
            # Many in one call, since each call has to get the GIL back.
            blocks = compressor.multi_compress_to_buffer(step)  # type: ignore[arg-type]
            for number in range(len(blocks)):
                draft.add(blocks[number].tobytes())
                bounds.append(draft.size)
        draft.finish(msgspec.msgpack.encode((note, bounds)))


class PagedDatabase(ABC):
    page_count: int

    @abstractmethod
    def page(self, number: int) -> bytes: ...

    def connect(self) -> apsw.Connection:
        name = f"/{id(self)}"
        _VFS.opening[name] = self
        flags = apsw.SQLITE_OPEN_READONLY | apsw.SQLITE_OPEN_URI
        connection = apsw.Connection(f"file:{name}?immutable=1", flags=flags, vfs=_VFS.name)
        connection.execute(f"PRAGMA temp_store = MEMORY; PRAGMA cache_size = {_CACHED_PAGES}")
        return connection

    # What SQLite asks of a file.

    def xRead(self, size: int, offset: int) -> bytes:
        page, start = divmod(offset, PAGE_BYTES)
        return self.page(page)[start:][:size]

    def xFileSize(self) -> int:
        return self.page_count * PAGE_BYTES

    def xFileControl(self, *_: object) -> bool:
        return False

    def xDeviceCharacteristics(self) -> int:
        return apsw.SQLITE_IOCAP_IMMUTABLE

    def xClose(self) -> None:
        return


class Image(PagedDatabase):
    def __init__(self, path: Path, mark: int | None = None) -> None:
        self.file = SealedFile(path, mark)
        self.note, self._bounds = _decode_footer(self.file.footer)
        self.page_count = len(self._bounds) - 1
        self._decompress = zstandard.ZstdDecompressor().decompress

    def page(self, number: int) -> bytes:
        return self._decompress(self.file.block(*self._bounds[number : number + 2]))

    def pages(self) -> Iterator[bytes]:
        return (self._decompress(block) for step in self.steps() for block in step)

    def steps(self) -> Iterator[list[memoryview]]:
        """All its blocks, as the disk has them."""
        for first in range(0, self.page_count, _PAGES_A_STEP):
            yield self.file.blocks(self._bounds[first : first + _PAGES_A_STEP + 1], from_disk=True)


class _Vfs(apsw.VFS):
    def __init__(self) -> None:
        self.name = "images"
        self.opening: dict[str, PagedDatabase] = {}
        super().__init__(self.name, "")

    def xFullPathname(self, name: str) -> str:
        return name

    def xOpen(self, name: Any, flags: list[int]) -> Any:
        return self.opening.pop(name.filename())


_VFS = _Vfs()
