"""Copying an archive that a running node may be writing."""

import os
from collections import deque
from collections.abc import Iterator
from contextlib import closing, suppress
from pathlib import Path

from keelhaul.jobs.coverage import Coverage
from keelhaul.jobs.row import Row
from keelhaul.storage import files
from keelhaul.storage.archive import frames, text
from keelhaul.storage.archive.archive import Archive
from keelhaul.storage.archive.contents import (
    DERIVED_FOLDER,
    MANIFEST_FILE,
    SEGMENTS_FOLDER,
    removal_paused,
)
from keelhaul.storage.archive.deleted_counts import DELETED_FOLDER
from keelhaul.storage.archive.index import SHARED_KEY_BYTES
from keelhaul.storage.archive.remains import Paged
from keelhaul.storage.archive.segment import info_of, remove_files
from keelhaul.storage.errors import Damaged, StorageError

_PAGE_BYTES = 4 << 20


def last_commit(folder: Path) -> int:
    """A number that changes with each."""
    journals = sorted(folder.glob(f"{SEGMENTS_FOLDER}/*.journal"))
    return hash(tuple((path.name, text.size_of(path)) for path in journals))


def copy(source: Path, target: Path, as_of: int | None) -> bool:
    """False if `as_of` is given, and is no longer its `last_commit`."""
    folder = source / SEGMENTS_FOLDER
    files.remove(target)
    for name in SEGMENTS_FOLDER, DERIVED_FOLDER:
        files.make_private_folder(target / name)
    with removal_paused(folder):
        # A segment that is sealed after this is not in the copy's manifest, and is found by name.
        if (manifest := files.read_checked(source / MANIFEST_FILE)) is None:
            raise Damaged(f"{source / MANIFEST_FILE} is missing")
        files.write_atomically(target / MANIFEST_FILE, manifest)
        texts, into = sorted(folder.glob("*.rows"), reverse=True), target / SEGMENTS_FOLDER
        # The journals set the moment of the copy. Whatever they name is in the text by then.
        open_sizes = {}
        # The segments whose first batch was never confirmed, and so may be cut short.
        unconfirmed = set()
        for path in texts:
            journal_bytes = _copy_journal(path, into)
            if journal_bytes is not None and not path.with_suffix(".index").exists():
                open_sizes[path] = text.size_of(path)
                if journal_bytes == 0:
                    unconfirmed.add(path.name)
        if as_of not in (None, last_commit(source)):
            return False
        for path in source.glob(f"{DERIVED_FOLDER}/*"):
            _copy_file(path, target / DERIVED_FOLDER)
        for path in texts:
            if path not in open_sizes:
                _copy_file(path.with_suffix(".index"), into)
            _copy_file(path, into, open_sizes.get(path))
        if counts := list(source.glob(f"{DELETED_FOLDER}/*")):
            files.make_private_folder(target / DELETED_FOLDER)
            for path in counts:
                _copy_file(path, target / DELETED_FOLDER)
            files.sync(target / DELETED_FOLDER)
    for name in SEGMENTS_FOLDER, DERIVED_FOLDER:
        files.sync(target / name)
    # Opening it takes out the text that was due to go.
    with closing(Archive(target)) as archive:
        archive.abandon_damaged(check_first=True)
        strays = archive.strays()
        for stray in strays:
            held = archive.archived().get(stray.shard, Coverage())
            reaches_further = stray.held(stray.shard).through > held.through
            if held.gaps or (reaches_further and stray.path.name not in unconfirmed):
                raise Damaged(f"its segment {stray.path.stem} is past repair")
        archive.seal()
    # The source keeps its own, and the copy is refused later if it lacks the text of any job.
    for stray in strays:
        remove_files(into, stray.info)
    return True


def count_jobs(archive: Paged) -> int:
    """Reads them all. Raises if one of them, or its feedback, is damaged or lost."""
    jobs = 0
    for shard, held in archive.archived().items():
        # By idempotency key: the index of its last lost row.
        lost = {}
        for row in _rows(archive, shard, held):
            jobs += row.is_job
            if row.is_lost:
                lost[row.key_hash[:SHARED_KEY_BYTES]] = row.index
        # A verdict that has outlived its job is of no use, and nothing could delete it.
        for row in _rows(archive, shard, held) if lost else ():
            if row.job_id and row.index <= lost.get(row.key_hash[:SHARED_KEY_BYTES], 0):
                raise StorageError(
                    f"When this node copied {row.job_id} or its feedback, no node could read it, "
                    "so a backup would lack it. The node repairs that once some node can; or "
                    "delete the job"
                )
    return jobs


def _rows(archive: Paged, shard: int, held: Coverage) -> Iterator[Row]:
    after = 0
    while after < held.whole_through:
        _, rows, after, *_ = archive.copy_page(shard, after, _PAGE_BYTES)
        yield from rows


def _copy_journal(rows: Path, folder: Path) -> int | None:
    """Returns the size that it had, or None if there is none."""
    journal, info = rows.with_suffix(".journal"), info_of(rows.stem)
    _copy_file(journal, folder)
    if info is None or not (copied := folder / journal.name).exists():
        return None
    size = text.size_of(copied)
    # The node may have been writing its last entry.
    for frame in deque(frames.scan(copied, info.mark), 1):
        text.cut(copied, frame.end if frame.kind else frame.start)
    return size


def _copy_file(path: Path, folder: Path, size: int | None = None) -> None:
    with suppress(FileNotFoundError), path.open("rb") as file:
        whole = os.fstat(file.fileno()).st_size
        files.copy_private(file, folder / path.name, whole if size is None else min(size, whole))
