"""Removes the files that were set aside as damaged, which may hold the text of deleted jobs.

One goes only after the archive has been read back in its place. Whatever that lacks is mended from
it first.
"""

import asyncio
import shutil
import time
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

from keelhaul.disk.archiver import Archiver
from keelhaul.disk.gaps import pause_after
from keelhaul.disk.opening import WorkerDisk
from keelhaul.disk.thread import DiskThread
from keelhaul.jobs.coverage import Coverage
from keelhaul.jobs.row import Row
from keelhaul.storage.any_format import read_only, remains_of
from keelhaul.storage.archive.read_back import ReadBack
from keelhaul.storage.archive.remains import Stray, best_of
from keelhaul.storage.errors import Damaged, InBucket, StorageError, is_damage, noting_read_errors
from keelhaul.storage.old_formats.catalog import unconverted

# An empty file in a folder that no peer was known to have a copy of, for later starts to see.
_ONLY_COPY_FILE = "only-copy"
# Another, once a job that the folder may hold has been deleted.
_DELETION_FILE = "has-deleted-jobs"


class _Signs(NamedTuple):
    """What a copy's archive says of its history, if it has one that can be read."""

    # Both are by shard.
    last_jobs: dict[int, Row]
    held: dict[int, Coverage]


class Leftovers:
    def __init__(self, disk: WorkerDisk, thread: DiskThread, archiver: Archiver) -> None:
        self._archiver = archiver
        self._now = asyncio.get_running_loop().time
        self._resting_until = self._now()
        self._disk = disk
        self._thread = thread
        folder = disk.folder
        paths = [*folder.parent.glob(f"{folder.name}.damaged-*"), *folder.glob("*.damaged-*")]
        paths += folder.glob("log/*.damaged-*")
        self._paths: dict[Path, float] = {}
        self._signs: dict[Path, _Signs] = {}
        for path in paths:
            self.add(path)

    def add(self, path: Path) -> None:
        if self._disk.is_only_copy:
            _mark(path, _ONLY_COPY_FILE)
        with suppress(OSError):
            # Renaming or marking it set this time.
            self._paths[path] = path.stat().st_ctime

    async def review(self, *, short_of_space: bool) -> None:
        if (began := self._now()) >= self._resting_until:
            try:
                await self._review_strays()
                await self._review_folders(short_of_space=short_of_space)
            finally:
                self._resting_until = self._now() + pause_after(self._now() - began)

    async def _review_strays(self) -> None:
        archive, replica = self._disk.archive, self._disk.replica
        # Until then, the log may not say how far the archive must reach.
        if not replica.up:
            return
        for stray in archive.strays():
            with suppress(OSError, StorageError):
                await self._discard(stray)
        if not replica.backfilling:
            await self._thread.run(archive.remove_unread_manifests)

    async def _discard(self, stray: Stray) -> None:
        archive, head = self._disk.archive, self._disk.replica.shards[stray.shard].head
        bounds = await self._thread.run(partial(stray.bounds, head))
        rows = await self._thread.run(partial(stray.rows, stray.shard, *bounds))
        checked = await self._finish(ReadBack(archive, stray.shard, *bounds, best_of(rows)))
        await self._thread.run(partial(archive.discard, stray, checked))

    async def _finish(self, check: ReadBack) -> ReadBack:
        while not check.is_done:
            try:
                await self._thread.run(check.step)
            except InBucket:
                await self._archiver.bucket.call(lambda _: check.step())
        return check

    async def _may_have_lost_text(self, path: Path) -> bool:
        """Whether the folder may have text that the archive lacks. This mends what it can."""
        archive, opened = self._disk.archive, ExitStack()

        def begin_checks() -> tuple[list[ReadBack], bool]:
            with noting_read_errors() as errors:
                found = [each for at in _archives_in(path) for each in remains_of(at, opened)]
                begun = []
                for shard, held in archive.archived().items():
                    reach = max([0, *(each.held(shard).through for each in found)])
                    # A read error may hide how far the folder reaches.
                    end = held.through if errors else min(reach, held.through)
                    rows = best_of([rows for each in found for rows in each.rows(shard, 0, end)])
                    begun.append(ReadBack(archive, shard, 0, end, rows))
            return begun, bool(errors)

        try:
            checks, has_failed_a_read = await self._thread.run(begin_checks)
            for check in checks:
                await self._finish(check)
        finally:
            self._thread.run(opened.close)
        return any(
            check.needs_the_copy or check.has_missed_rows or has_failed_a_read
            for check in checks
            if check.has_losses
        )

    async def _is_all_elsewhere(self, path: Path) -> bool:
        """Whether some node gives the text of each row that the folder may have."""
        if not await self._thread.run(partial(_archives_in, path)):
            return True
        for shard in self._disk.replica.shards:
            held = self._signs[path].held.get(shard.number)
            after, end = 0, held.through if held else shard.head
            while after < end:
                pages, _ = await self._archiver.copies(shard.number, after)
                ends = [p.through for p in pages if not any(row.is_lost for row in p.rows)]
                if max(ends, default=after) <= after:
                    return False
                after = max(ends)
        return True

    async def _review_folders(self, *, short_of_space: bool) -> None:
        disk, replica = self._disk, self._disk.replica
        is_whole = replica.up and not replica.backfilling
        for path, set_aside_at in list(self._paths.items()):
            if is_tainted := disk.archive.oldest_erased_at < set_aside_at:
                _mark(path, _DELETION_FILE)
            if path not in self._signs:
                self._signs[path] = await self._thread.run(partial(_signs_of, path))
            if is_doubtful := self._may_hold_more(path):
                _mark(path, _ONLY_COPY_FILE)
            if not is_whole:
                # Whole peers have all of this history, and the copy keeps the node from a refill.
                is_in_the_way = short_of_space and replica.can_spare_archive
                is_due = is_in_the_way and self._is_uncut(path) and not await self._holds_more(path)
            elif is_doubtful or self._is_marked(path) or await self._holds_more(path):
                # The operator may want what it holds, but no longer than those jobs would be kept.
                has_expired = time.time() - set_aside_at > replica.retention_s
                is_due = has_expired or is_tainted or (path / _DELETION_FILE).exists()
            else:
                is_due = True
            if is_due and is_whole:
                is_due = not await self._may_have_lost_text(path)
            elif is_due:
                is_due = await self._is_all_elsewhere(path)
            if is_due:
                await self._thread.run(partial(shutil.rmtree, path, ignore_errors=True))
                del self._paths[path]

    def _is_marked(self, path: Path) -> bool:
        return self._disk.is_only_copy or (path / _ONLY_COPY_FILE).exists()

    def _is_uncut(self, path: Path) -> bool:
        """False if the cluster has gone on without some of its rows."""
        ends = {n: (held.term, held.through) for n, held in self._signs[path].held.items()}
        shards = self._disk.replica.shards
        return not any(s.contradicts(ends[s.number]) for s in shards if s.number in ends)

    def _may_hold_more(self, path: Path) -> bool:
        """Whether it had lost its identity, and nothing shows it to be of this history."""
        is_whole_folder = path.parent == self._disk.folder.parent
        return is_whole_folder and (self._disk.was_recovered or not self._signs[path].last_jobs)

    async def _holds_more(self, path: Path) -> bool:
        """Whether its newest jobs show it to be of another cluster, or from before a restore."""
        replica = self._disk.replica
        for number, job in self._signs[path].last_jobs.items():
            if number >= len(replica.shards):
                return True
            ledger, gaps = replica.shards[number].ledger, replica.shards[number].gaps
            # Another cluster's clock says nothing here, so the wall's must agree.
            is_old = time.time() - job.created_at > replica.retention_s
            if (
                (is_old and job.ended_s <= ledger.removable_through_s)
                or job.key_hash in ledger.newest_row
                or any(low < job.index <= high for low, high in gaps)
            ):
                continue
            if not await self._thread.run(
                partial(self._disk.archive.likely_indexes, [job.key_hash])
            ):
                return True
        return False


def _mark(path: Path, name: str) -> None:
    with suppress(OSError):
        (path / name).touch(0o600, exist_ok=False)


def _archives_in(path: Path) -> list[Path]:
    """`path` may be a worker's whole folder, an archive or a log."""
    if path.name.startswith("archive"):
        return [path]
    return [each for each in (path / "archive", unconverted(path / "archive")) if each.is_dir()]


def _signs_of(path: Path) -> _Signs:
    folder = path / "archive" if (path / "archive").exists() else path
    try:
        with read_only(folder) as remains:
            return _Signs(remains.last_jobs(), remains.archived())
    except (OSError, Damaged) as error:
        if is_damage(error):
            return _Signs({}, {})
        raise
