"""A small file that follows some state in memory, which a node can do without."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Generic, TypeVar

import msgspec

from keelhaul.storage.errors import StorageError
from keelhaul.storage.files import read_checked, write_atomically

_T = TypeVar("_T")


class NoteFile(Generic[_T]):
    def __init__(self, path: Path, kind: type[_T]) -> None:
        self._path, self._kind = path, kind
        self._is_stale = asyncio.Event()

    async def read(self) -> _T | None:
        """None if it is missing or cannot be read."""
        with suppress(OSError, StorageError, msgspec.DecodeError):
            if (content := await asyncio.to_thread(read_checked, self._path)) is not None:
                return msgspec.msgpack.decode(content, type=self._kind)
        return None

    def note_change(self) -> None:
        self._is_stale.set()

    async def follow(self, state: Callable[[], _T]) -> None:
        """Writes the latest state after each change, until cancelled."""
        while await self._is_stale.wait():
            self._is_stale.clear()
            content = msgspec.msgpack.encode(state())
            with suppress(OSError):
                await asyncio.to_thread(write_atomically, self._path, content)
