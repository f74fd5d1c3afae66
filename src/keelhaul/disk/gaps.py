"""Fills an archive's gaps from the damaged files beside it.

What made one unreadable may have passed, and may have struck every node at once.
"""

import asyncio
from collections.abc import Iterable, Iterator, Sequence
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path

from keelhaul.consensus.lineage import NO_END
from keelhaul.consensus.shard import Shard
from keelhaul.disk.archiver import Archiver
from keelhaul.disk.thread import DiskThread
from keelhaul.jobs.coverage import Coverage, RowRange
from keelhaul.jobs.outlasting import Outlasting
from keelhaul.jobs.row import Row
from keelhaul.storage import files
from keelhaul.storage.any_format import remains_of
from keelhaul.storage.archive import Archive
from keelhaul.storage.archive.reader import Reader
from keelhaul.storage.archive.remains import PagedRemains, Remains, UnreadManifest, best_of
from keelhaul.storage.errors import Damaged

_ROUND_S = 1.0
# A try reads those files whole, so the pause between tries is this many times a try.
_RESTING = 10
_BATCH_ROWS, _BATCH_BYTES = 2048, 4 << 20


class Sources(ExitStack):
    """An archive's own strays, and what is left of the archives in some other folders."""

    def __init__(self, archive: Archive, folders: Sequence[Path]) -> None:
        super().__init__()
        self._archive, self._folders = archive, folders
        self._remains: list[Remains] = [*archive.strays(), *archive.tails()]
        self._remains += map(UnreadManifest, archive.unread_manifests())
        for folder in folders:
            self._remains += remains_of(folder, self, self._is_unwanted)

    def can_be_read(self) -> bool:
        paths = [stray.path for stray in self._archive.strays()]
        paths = [each for path in paths for each in path.parent.glob(f"{path.stem}.*")]
        for pattern in "catalog*", "progress", "rows/*", "segments/*":
            paths += [path for folder in self._folders for path in folder.glob(pattern)]
        return files.can_be_read(paths)

    def furthest(self, shard: Shard) -> Coverage:
        """How far they have rows of the shard's history, and the latest term of those."""
        found = [remains.held(shard.number) for remains in self._remains]
        through = max([0, *(min(held.through, _end_of(held, shard)) for held in found)])
        return Coverage(through, term=max([0, *(held.term for held in found)]))

    def outlasting(self, shard: Shard) -> Iterator[Outlasting]:
        """What each archive knows of the shard's history past the end of its log."""
        others = [each.source for each in self._remains if isinstance(each, PagedRemains)]
        for each in self._archive, *others:
            if isinstance(each, Reader) and (found := each.outlasting(shard.number)):
                held = each.archived().get(shard.number, Coverage())
                if shard.log.last_index < found.index <= min(held.through, _end_of(held, shard)):
                    yield found

    def whole_runs(self, shard: Shard, end: int) -> Iterator[RowRange]:
        """What they have for sure of the archive's gaps through `end`. Store each in turn."""
        for remains in self._remains:
            held = remains.held(shard.number)
            own = self._archive.archived().get(shard.number, Coverage())
            for gap in own.lacking(0, min(end, _end_of(held, shard))):
                for run in remains.readable(shard.number, *gap):
                    yield run._replace(term=held.term)

    def rows(self, shard: Shard, after: int, through: int) -> Iterator[Row]:
        """None is believed about what is absent, since the part that says so may be the damage."""
        found = [
            rows
            for remains in self._remains
            for end in [min(through, _end_of(remains.held(shard.number), shard))]
            for rows in remains.rows(shard.number, after, end)
        ]
        return best_of(found)

    def closing_runs(self, shard: Shard, end: int, term: int) -> Iterator[RowRange]:
        """These close the gaps through `end` with whatever they have, and give up the rest."""
        for after, through in (
            self._archive.archived().get(shard.number, Coverage()).lacking(0, end)
        ):
            gap = RowRange(shard.number, [], through, after, term)
            yield from _covering(gap, self.rows(shard, after, through))

    def _is_unwanted(self, shard: int, row: Row) -> bool:
        return bool(self._archive.unwanted(shard, [row]))


def pause_after(try_s: float) -> float:
    return min(_RESTING * try_s, 60.0)


def set_aside_beside(folder: Path) -> list[Path]:
    """The archives of an earlier disk format that were found damaged."""
    return sorted(folder.parent.glob(f"{folder.name}*.damaged-*"))


async def keep_filling(
    folder: Path, archive: Archive, archiver: Archiver, shards: list[Shard], thread: DiskThread
) -> None:
    now = asyncio.get_running_loop().time
    while archive.strays() or archive.unread_manifests() or set_aside_beside(folder):
        began = now()
        with suppress(OSError, Damaged):
            if any(shard.archived.gaps for shard in shards):
                sources = await thread.run(partial(Sources, archive, set_aside_beside(folder)))
                try:
                    for shard in shards:
                        runs = sources.whole_runs(shard, shard.archived.through)
                        while run := await thread.run(partial(next, runs, None)):
                            if not await archiver.store_copied([run._replace(term=0)]):
                                break
                finally:
                    thread.run(sources.close)
        await asyncio.sleep(_ROUND_S + pause_after(now() - began))


def _end_of(held: Coverage, shard: Shard) -> int:
    """Past this index, an archive's rows are of a history that was given up."""
    return shard.shared_through(held.term) if held.term else NO_END


def _covering(gap: RowRange, rows: Iterable[Row]) -> Iterator[RowRange]:
    batch: list[Row] = []
    after, size = gap.after, 0
    for row in rows:
        batch.append(row)
        size += len(row.records)
        if len(batch) == _BATCH_ROWS or size >= _BATCH_BYTES:
            yield gap._replace(rows=batch, after=after, through=row.index)
            batch, after, size = [], row.index, 0
    yield gap._replace(rows=batch, after=after)
