"""Copying such an archive as it is, so that a backup from before an upgrade is a way back."""

from contextlib import closing
from pathlib import Path

from keelhaul.jobs.coverage import Coverage
from keelhaul.storage import files
from keelhaul.storage.archive.contents import removal_paused
from keelhaul.storage.old_formats import database
from keelhaul.storage.old_formats.catalog import Catalog
from keelhaul.storage.old_formats.row_files import ROWS_FOLDER, erase, file_path, file_sizes


def last_commit(folder: Path) -> int:
    return database.read_progress(folder).commits


def copy(source: Path, target: Path, as_of: int | None) -> bool:
    """False if `as_of` is given, and is no longer its `last_commit`."""
    files.make_private_folder(target / ROWS_FOLDER)
    with removal_paused(source / ROWS_FOLDER):
        if not database.copy_database(source, target, as_of):
            return False
        with closing(Catalog(target)) as catalog:
            catalog.require_sound()
            state = catalog.state
        for number in file_sizes(source / ROWS_FOLDER):
            if number >= state.file + bool(state.end):
                continue
            path = file_path(source / ROWS_FOLDER, number)
            with path.open("rb") as file:
                size = state.end if number == state.file else path.stat().st_size
                files.copy_private(file, file_path(target / ROWS_FOLDER, number), size)
    files.sync(target / ROWS_FOLDER)
    erase(target / ROWS_FOLDER, state.to_erase)
    return True


def check(folder: Path) -> dict[int, Coverage]:
    try:
        with closing(Catalog(folder)) as catalog:
            catalog.require_sound()
            return catalog.archived()
    finally:
        database.remove_idle_files(folder)
