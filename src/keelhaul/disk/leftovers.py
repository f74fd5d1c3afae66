"""Removes the files that were set aside as damaged, which may hold the text of deleted jobs."""

import shutil
import time
from contextlib import suppress
from functools import partial
from pathlib import Path

from keelhaul.disk.opening import WorkerDisk
from keelhaul.disk.thread import DiskThread
from keelhaul.jobs.row import Row
from keelhaul.storage.archive.remains import open_remains
from keelhaul.storage.errors import Damaged, is_damage

# An empty file in a folder that no peer was known to have a copy of, for later starts to see.
_ONLY_COPY_FILE = "only-copy"
# Another, once a job that the folder may hold has been deleted.
_DELETION_FILE = "has-deleted-jobs"


class Leftovers:
    def __init__(self, disk: WorkerDisk, thread: DiskThread) -> None:
        self._disk = disk
        self._thread = thread
        folder = disk.folder
        paths = [*folder.parent.glob(f"{folder.name}.damaged-*"), *folder.glob("*.damaged-*")]
        paths += folder.glob("log/*.damaged-*")
        self._paths: dict[Path, float] = {}
        self._last_jobs: dict[Path, dict[int, Row]] = {}
        for path in paths:
            self.add(path)

    def add(self, path: Path) -> None:
        with suppress(OSError):
            if self._disk.is_only_copy:
                (path / _ONLY_COPY_FILE).touch(0o600)
        with suppress(OSError):
            # Renaming or marking it set this time.
            self._paths[path] = path.stat().st_ctime

    async def review(self, *, short_of_space: bool) -> None:
        disk, replica = self._disk, self._disk.replica
        is_whole = replica.up and not replica.backfilling
        for path, set_aside_at in self._paths.items() if not is_whole else ():
            if disk.archive.oldest_erased_at < set_aside_at:
                with suppress(OSError):
                    (path / _DELETION_FILE).touch(0o600)
        if not (is_whole or (short_of_space and replica.can_spare_archive)):
            return
        for path, set_aside_at in list(self._paths.items()):
            is_marked = disk.is_only_copy or (path / _ONLY_COPY_FILE).exists()
            if (
                is_marked
                or await self._holds_more(path)
                or (is_whole and self._may_hold_more(path))
            ):
                # The operator may want what it holds, but no longer than those jobs would be kept.
                has_expired = time.time() - set_aside_at > replica.means.retention_s
                is_tainted = disk.archive.oldest_erased_at < set_aside_at
                is_tainted |= (path / _DELETION_FILE).exists()
                if not (is_whole and (has_expired or is_tainted)):
                    continue
            await self._thread.run(partial(shutil.rmtree, path, ignore_errors=True))
            del self._paths[path]

    def _may_hold_more(self, path: Path) -> bool:
        """Whether it could be such a copy, in a part that its last jobs say nothing of."""
        has_jobs = bool(self._last_jobs[path])
        was_restored = any(shard.forks for shard in self._disk.replica.shards)
        if path.parent == self._disk.folder.parent:
            # It had lost its identity, and holds a log too.
            return was_restored or not has_jobs
        return was_restored and not has_jobs

    async def _holds_more(self, path: Path) -> bool:
        """Whether its newest jobs show it to be of another cluster, or from before a restore."""
        if path not in self._last_jobs:
            self._last_jobs[path] = await self._thread.run(partial(_last_jobs, path))
        replica = self._disk.replica
        for number, job in self._last_jobs[path].items():
            if number >= len(replica.shards):
                return True
            ledger, gaps = replica.shards[number].ledger, replica.shards[number].gaps
            # Another cluster's clock says nothing here, so the wall's must agree.
            is_old = time.time() - job.created_at > replica.means.retention_s
            if (
                (is_old and job.ended_s <= ledger.expired_through_s)
                or job.key_hash in ledger.newest_row
                or any(low < job.index <= high for low, high in gaps)
            ):
                continue
            if not await self._thread.run(
                partial(self._disk.archive.newest_indexes, [job.key_hash])
            ):
                return True
        return False


def _last_jobs(path: Path) -> dict[int, Row]:
    folder = path / "archive" if (path / "archive").exists() else path
    try:
        with open_remains(folder, checked=False) as remains:
            return remains.last_jobs()
    except (OSError, Damaged) as error:
        if is_damage(error):
            return {}
        raise
