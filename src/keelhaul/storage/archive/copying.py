"""Copying an archive that a running node may be writing."""

from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import apsw

from keelhaul.jobs.coverage import Coverage
from keelhaul.jobs.row import Row
from keelhaul.storage import files
from keelhaul.storage.archive import catalog, database
from keelhaul.storage.archive.archive import Archive
from keelhaul.storage.archive.reading import ROWS_FOLDER
from keelhaul.storage.archive.remains import Remains, open_remains
from keelhaul.storage.archive.row_files import erase, file_path, file_sizes, removal_paused
from keelhaul.storage.errors import Damaged, DamagedRow, StorageError, WrongFolder


def last_commit(folder: Path) -> int:
    return database.read_progress(folder).commits


def copy_archive(source: Path, target: Path, as_of: int | None = None) -> int | None:
    """Copies it as it stood at one moment, reads the copy back, and counts its jobs.

    None if `as_of` is given, and is no longer its `last_commit`.
    """
    files.make_private_folder(target / ROWS_FOLDER)
    with removal_paused(source / ROWS_FOLDER):
        if not database.copy_database(source, target, as_of):
            return None
        state = _read_state(target)
        if state.gaps:
            raise WrongFolder(f"{source} is still copying ended jobs from other nodes")
        for number in file_sizes(source / ROWS_FOLDER):
            if number >= state.file + bool(state.end):
                continue
            path = file_path(source / ROWS_FOLDER, number)
            with path.open("rb") as file:
                size = state.end if number == state.file else path.stat().st_size
                files.copy_private(file, file_path(target / ROWS_FOLDER, number), size)
    files.sync(target / ROWS_FOLDER)
    try:
        # Opening it takes out the text that was due to go. That would upgrade an earlier format.
        if files.format_of(target / database.PROGRESS_FILE) == files.FORMAT_VERSION:
            Archive(target).close()
        else:
            erase(target / ROWS_FOLDER, state.to_erase, file_sizes(target / ROWS_FOLDER))
        with open_remains(target, checked=True) as copy:
            jobs = sum(_count_jobs(copy, n, held.through) for n, held in copy.archived().items())
    except DamagedRow as error:
        raise Damaged(
            f"{source} is damaged, or did not copy correctly: {error}. Its node repairs that from "
            "another node's copy when its ended jobs are read, as by `keelhaul ended`"
        ) from error
    except Damaged as error:
        raise Damaged(f"{source} is damaged, or did not copy correctly: {error}") from error
    database.remove_idle_files(target)
    return jobs


def check_copy(folder: Path) -> dict[int, Coverage]:
    """Checks every page of a copy's catalog, of any disk format, and says what the copy holds."""
    try:
        with database.read_only(folder, checked=True) as (connection, damage):
            if damage:
                raise Damaged(damage)
            # This has SQLite read every page, and so check the checksums that the hashes leave out.
            connection.execute("SELECT count(*) FROM dbstat").fetchall()
            return Remains(folder, connection).archived()
    finally:
        database.remove_idle_files(folder)


def _read_state(folder: Path) -> catalog.State:
    path = folder / database.MAIN_FILE
    with (
        database.translated_errors(folder),
        closing(database.connect(path, apsw.SQLITE_OPEN_READWRITE)) as connection,
    ):
        return catalog.decode_state(connection.execute(catalog.READ_STATE).get)


def _count_jobs(copy: Remains, shard: int, archived: int) -> int:
    # By idempotency key: the index of its last lost row.
    jobs, lost = 0, {}
    for row in _rows(copy, shard, archived):
        jobs += bool(row.job_id)
        if row.is_lost:
            lost[row.key_hash[: catalog.SHARED_KEY_BYTES]] = row.index
    # A verdict that has outlived its job is of no use, and nothing could delete it.
    for row in _rows(copy, shard, archived) if lost else ():
        if row.job_id and row.index <= lost.get(row.key_hash[: catalog.SHARED_KEY_BYTES], 0):
            raise StorageError(
                f"When this node copied {row.job_id} or its feedback, no node could read it, so a "
                "backup would lack it. The node repairs that once some node can; or delete the job"
            )
    return jobs


def _rows(copy: Remains, shard: int, archived: int) -> Iterator[Row]:
    after = 0
    while after < archived:
        run = copy.page(shard, after, archived)
        yield from run.rows
        after = run.through
