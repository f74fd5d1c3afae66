"""Removes the files that were set aside as damaged, which may hold the text of deleted jobs."""

import shutil
import time
from contextlib import suppress
from functools import partial
from pathlib import Path

from keelhaul.disk.opening import WorkerDisk
from keelhaul.disk.thread import DiskThread

# An empty file in a folder that no peer was known to have a copy of, for later starts to see.
_ONLY_COPY_FILE = "only-copy"


class Leftovers:
    def __init__(self, disk: WorkerDisk, thread: DiskThread) -> None:
        self._disk = disk
        self._thread = thread
        folder = disk.folder
        paths = [*folder.parent.glob(f"{folder.name}.damaged-*"), *folder.glob("*.damaged-*")]
        paths += folder.glob("log/*.damaged-*")
        self._paths: dict[Path, float] = {}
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
        for path, set_aside_at in list(self._paths.items()):
            if disk.is_only_copy or (path / _ONLY_COPY_FILE).exists():
                # The operator may want what it holds, but no longer than those jobs would be kept.
                has_expired = time.time() - set_aside_at > replica.means.retention_s
                is_due = is_whole and (has_expired or disk.archive.oldest_erased_at < set_aside_at)
            else:
                is_due = is_whole or (short_of_space and replica.can_spare_archive)
            if is_due:
                await self._thread.run(partial(shutil.rmtree, path, ignore_errors=True))
                del self._paths[path]
