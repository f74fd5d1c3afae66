"""Closes a gap that no peer could fill, with what damaged archives still hold."""

import errno
import fcntl
import heapq
import logging
import os
import shutil
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from itertools import accumulate, groupby
from operator import attrgetter
from pathlib import Path

from keelhaul.consensus.shard import Shard
from keelhaul.disk.salvage import is_sound, left_to_copy
from keelhaul.disk.space import reserve_bytes
from keelhaul.jobs.coverage import Coverage, RowRange
from keelhaul.jobs.row import Row
from keelhaul.storage import files
from keelhaul.storage.archive import Archive
from keelhaul.storage.archive.catalog import LAST_INDEX
from keelhaul.storage.archive.loose_pages import loose_rows
from keelhaul.storage.archive.remains import Remains, open_remains
from keelhaul.storage.errors import Damaged, is_damage
from keelhaul.storage.files import can_be_read, copies_set_aside

_log = logging.getLogger(__name__)
_BATCH_ROWS, _BATCH_BYTES = 2048, 4 << 20
# The least that a row takes beyond its text.
_ROW_BYTES = 200
_index = attrgetter("index")


def keep_what_is_left(folder: Path, archive: Archive, gap: RowRange, shard: Shard) -> None:
    """Fills a lone node's gap with the rows that can still be read, and gives up the others.

    If the disk refuses to read something, that may pass, so the others stay missing. If a row
    cannot be stored, the rest of the gap stays for the next try.
    """
    room, sources = _share_of_room(folder), copies_of(folder)
    too_large = [source for source in sources if left_to_copy(source, folder) > room]
    is_final = can_copies_be_read(sources) and not any(map(is_sound, too_large))
    with ExitStack() as opened:
        copies = {source: _open(source, opened) for source in sources}
        if is_final:
            if too_large:
                opened.enter_context(_alone_on_the_disk(folder))
                _require_room(folder, _merged(copies, gap, shard))
            give_up(sources, archive, gap, shard)
            _log.warning("gave up the ended jobs that cannot be read", extra={"shard": gap.shard})
            return
        # One that is too large is left to the running node, which copies it or puts it back.
        for remains in () if too_large else filter(None, copies.values()):
            # Unless it is the only one, a copy that cannot say what it lacks would hide others.
            held = _held(remains, gap.shard) or Coverage(gap.through if len(copies) == 1 else 0)
            own, end = (
                archive.archived().get(gap.shard, Coverage()),
                min(gap.through, end_of(held, shard)),
            )
            for after, through in own.plus(end, end).gaps_held_by(held):
                for run in remains.readable(gap.shard, after, min(through, end)):
                    archive.store([run._replace(term=gap.term)])
    archive.store([gap._replace(after=gap.through)])


def give_up(sources: list[Path], archive: Archive, gap: RowRange, shard: Shard) -> int:
    """Closes the gap with whatever these archives have of it. Returns how many jobs that saved."""
    saved = 0
    with ExitStack() as opened:
        copies = {source: _open(source, opened) for source in sources}
        for run in _covering(gap, _merged(copies, gap, shard)):
            archive.store([run])
            saved += sum(bool(row.job_id) and not row.is_lost for row in run.rows)
    return saved


def copies_of(folder: Path) -> list[Path]:
    """The archives that were set aside before this one, but for any that a failed start left."""
    return [source for source in copies_set_aside(folder) if _had_jobs(source)]


def can_copies_be_read(sources: list[Path]) -> bool:
    patterns = "catalog*", "rows/*"
    return can_be_read(path for each in sources for p in patterns for path in each.glob(p))


def furthest_copied(sources: list[Path], shard: Shard) -> Coverage:
    """How far these archives have rows of the shard's history, and the latest term of those."""
    through = term = 0
    for source in sources:
        with ExitStack() as opened:
            held = _held(_open(source, opened), shard.number)
        if held is None:
            loose = loose_rows(source, shard.number, shard.commit, LAST_INDEX)
            held = Coverage(max(map(_index, loose), default=0))
        through, term = max(through, min(held.through, end_of(held, shard))), max(term, held.term)
    return Coverage(through, term=term)


def end_of(held: Coverage | None, shard: Shard) -> int:
    """Past this index, an archive's rows are of a history that was given up."""
    return min(LAST_INDEX, shard.shared_through(held.term)) if held and held.term else LAST_INDEX


def _share_of_room(folder: Path) -> float:
    """The other partitions may be copying as much, and the node must then be able to start."""
    usage = shutil.disk_usage(folder)
    partitions = sum(not path.suffix for path in folder.parent.parent.glob("worker-*"))
    return max(0, usage.free - reserve_bytes(usage.total)) / max(1, partitions)


@contextmanager
def _alone_on_the_disk(folder: Path) -> Iterator[None]:
    """Partitions take turns, so that no two count on the same room."""
    with files.opened(folder.parent.parent, os.O_RDONLY) as descriptor:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield


def _require_room(folder: Path, rows: Iterable[Row]) -> None:
    """A part of a copy would fill the disk, and then nothing could be put back."""
    free = shutil.disk_usage(folder).free
    if any(size > free for size in accumulate(len(row.records) + _ROW_BYTES for row in rows)):
        raise OSError(errno.ENOSPC, "No room to copy the jobs that can be read", str(folder))


def _had_jobs(source: Path) -> bool:
    if any(source.glob("rows/*")):
        return True
    with ExitStack() as opened, suppress(Damaged):
        remains = _open(source, opened)
        return bool(remains and remains.last_jobs())
    return False


def _open(source: Path, opened: ExitStack) -> Remains | None:
    try:
        return opened.enter_context(open_remains(source, checked=False))
    except (OSError, Damaged) as error:
        if is_damage(error):
            return None
        raise


def _held(remains: Remains | None, shard: int) -> Coverage | None:
    if remains is not None:
        with suppress(Damaged):
            return remains.archived().get(shard, Coverage())
    return None


def _rows_of(
    source: Path, remains: Remains | None, gap: RowRange, shard: Shard
) -> Iterator[Iterator[Row]]:
    """Each way of finding a copy's rows. Only the catalog knows of those that are damaged."""
    after = max(gap.after, remains.expired(gap.shard) if remains else 0)
    place = gap.shard, after, min(gap.through, end_of(_held(remains, gap.shard), shard))
    if remains is not None:
        yield (row for run in remains.all_that_is_left(*place) for row in run.rows)
    yield loose_rows(source, *place)


def _merged(copies: dict[Path, Remains | None], gap: RowRange, shard: Shard) -> Iterator[Row]:
    """No copy is believed about what is absent, since the part that says so may be the damage."""
    found = [rows for copy in copies.items() for rows in _rows_of(*copy, gap, shard)]
    for _, versions in groupby(heapq.merge(*found, key=_index), _index):
        yield min(versions, key=attrgetter("is_lost"))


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
