"""Fills an archive's gaps from the archives that were set aside before it.

What made one unreadable may have passed, and may have struck every node at once.
"""

import asyncio
import shutil
from collections.abc import Awaitable, Callable
from contextlib import ExitStack, closing, suppress
from functools import partial
from os.path import samestat
from pathlib import Path

from keelhaul.consensus.shard import Shard
from keelhaul.consensus.status import ReplicaStatus
from keelhaul.disk.thread import DiskThread
from keelhaul.jobs.coverage import Coverage, RowRange
from keelhaul.storage.archive import Archive
from keelhaul.storage.archive.remains import Remains, open_remains
from keelhaul.storage.errors import Damaged, StalePage
from keelhaul.storage.files import copies_set_aside, set_aside, sync

_ROUND_S = 1.0
# Opening an archive reads its whole catalog, so the pause between tries is this many times a try.
_RESTING = 10


class ReadsAgain(Exception):
    """An archive that was set aside is sound after all, and there is no room to copy it."""

    def __init__(self, source: Path) -> None:
        self.source = source


class Salvage:
    def __init__(
        self,
        folder: Path,
        replica: ReplicaStatus,
        store: Callable[[RowRange], Awaitable[bool]],
        room_bytes: Callable[[], float],
    ) -> None:
        """`folder` is the archive's."""
        self._folder = folder
        self._replica = replica
        self._store = store
        self._room_bytes = room_bytes
        # Whatever else changes those archives must take its turn on this.
        self.thread = DiskThread("salvage")
        self._now = asyncio.get_running_loop().time

    async def run(self) -> None:
        sources = copies_set_aside(self._folder)
        while sources:
            began = self._now()
            if any(shard.archived.gaps for shard in self._replica.shards):
                sources = [source for source in sources if await self._try(source)]
            await asyncio.sleep(_ROUND_S + min(_RESTING * (self._now() - began), 60.0))

    async def close(self) -> None:
        await self.thread.close()

    async def _try(self, source: Path) -> bool:
        """False if it is of no use, now or later."""
        opened = ExitStack()
        try:
            opening = partial(opened.enter_context, open_remains(source, checked=True))
            remains = await self.thread.run(opening)
            archived, shards = await self.thread.run(remains.archived), self._replica.shards
            usable = {n: held for n, held in archived.items() if is_of_history(held, shards[n])}
            if usable == archived and await self.thread.run(partial(self._must_return, source)):
                if self._can_recover():
                    raise ReadsAgain(source)
                return True
            if not await self.thread.run(partial(self._fits, source)):
                return True
            for number, held in usable.items():
                await self._fill(shards[number], remains, held)
        except StalePage:
            return False
        except (OSError, Damaged):
            pass
        finally:
            self.thread.run(opened.close)
        return source.exists()

    def _can_recover(self) -> bool:
        """Putting an archive back is a start, after which a bare majority would have to wait."""
        replica = self._replica
        peers = replica.up_peers().keys()
        return replica.membership.meets_every_quorum(peers, replica.me, intact=True)

    def _must_return(self, source: Path) -> bool:
        return left_to_copy(source, self._folder) > max(self._room_bytes(), 0) and is_sound(source)

    def _fits(self, source: Path) -> bool:
        """A part of a copy would only take the room that it needs to be put back."""
        return left_to_copy(source, self._folder) < shutil.disk_usage(source).free

    async def _fill(self, shard: Shard, remains: Remains, held: Coverage) -> None:
        for after, through in list(shard.archived.gaps_held_by(held)):
            runs = remains.readable(shard.number, after, through)
            # Peers fill the same gaps meanwhile.
            while shard.archived.end_of_run(after) < through:
                run = await self.thread.run(partial(next, runs, None))
                if run is None or not await self._store(run):
                    break


def left_to_copy(source: Path, folder: Path) -> int:
    return _size(source) - _size(folder)


def is_sound(source: Path) -> bool:
    with suppress(OSError, Damaged), closing(Archive(source)) as archive:
        archive.scrub()
        return True
    return False


def can_be_salvaged(folder: Path, shards: list[Shard]) -> bool:
    """Whether a sound copy has the rows that the archive is behind by, as after `put_back`."""
    for source in copies_set_aside(folder):
        with suppress(OSError, Damaged), open_remains(source, checked=True) as remains:
            held = remains.archived()
            if all(
                held.get(shard.number, Coverage()).end_of_run(shard.archived.through) >= shard.head
                for shard in shards
            ):
                return True
    return False


def put_back(source: Path, folder: Path) -> None:
    """The archive in `folder` is set aside in turn, so its newer rows are salvaged from there."""
    # It is removed if room is short and enough peers are whole.
    if not source.exists():
        return
    before = source.stat()
    set_aside(folder)
    next(path for path in copies_set_aside(folder) if samestat(path.stat(), before)).rename(folder)
    sync(folder.parent)


def is_of_history(held: Coverage, shard: Shard) -> bool:
    """False if the cluster has gone on without some of those rows."""
    return not shard.contradicts((held.term, held.through))


def _size(folder: Path) -> int:
    return sum(path.stat().st_size for path in folder.rglob("*"))
