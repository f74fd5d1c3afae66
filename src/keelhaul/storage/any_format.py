"""Reading and copying an archive of any disk format, without converting it."""

from contextlib import ExitStack, closing, suppress
from pathlib import Path

from keelhaul.jobs.coverage import Coverage
from keelhaul.storage.archive import copying
from keelhaul.storage.archive.reader import Reader
from keelhaul.storage.archive.remains import IsUnwanted, Paged, PagedRemains, Remains
from keelhaul.storage.errors import Damaged, DamagedRow, WrongFolder, is_damage
from keelhaul.storage.old_formats import copying as old_copying
from keelhaul.storage.old_formats.catalog import Catalog, is_old, unconverted
from keelhaul.storage.old_formats.database import remove_idle_files
from keelhaul.storage.old_formats.loose_pages import LoosePages


def read_only(folder: Path) -> closing[Paged]:
    """Nothing is checked before it is read."""
    return closing(Catalog(folder) if is_old(folder) else Reader(folder))


def remains_of(
    folder: Path, opened: ExitStack, is_unwanted: IsUnwanted | None = None
) -> list[Remains]:
    """Each way of finding its rows."""
    if not is_old(folder):
        reader = opened.enter_context(closing(Reader(folder)))
        reader.leave_out_damaged()
        return [PagedRemains(reader, is_unwanted), *reader.strays()]
    try:
        catalog, is_trusted = opened.enter_context(closing(Catalog(folder))), False
        with suppress(Damaged):
            catalog.check()
            is_trusted = True
        return [
            PagedRemains(catalog, is_unwanted, is_trusted=is_trusted),
            LoosePages(folder, catalog),
        ]
    except (OSError, Damaged) as error:
        if not is_damage(error):
            raise
        return [LoosePages(folder, None)]


def has_stubs(folder: Path) -> bool:
    if is_old(folder):
        return False
    with closing(Reader(folder)) as reader:
        return any(map(reader.uploads, reader.archived()))


def last_commit(folder: Path) -> int:
    return old_copying.last_commit(folder) if is_old(folder) else copying.last_commit(folder)


def copy_archive(source: Path, target: Path, as_of: int | None = None) -> int | None:
    """Copies it as it stood at one moment, reads the copy back, and counts its jobs.

    None if `as_of` is given, and is no longer its `last_commit`.
    """
    if unconverted(source).exists():
        raise WrongFolder(
            f"{source} is still being converted from an earlier disk format; let its node finish, "
            "or back up another"
        )
    try:
        if not (old_copying.copy if is_old(source) else copying.copy)(source, target, as_of):
            return None
        with read_only(target) as copy:
            if any(held.gaps for held in copy.archived().values()):
                raise WrongFolder(f"{source} lacks ended jobs, or is still copying them")
            jobs = copying.count_jobs(copy)
    except DamagedRow as error:
        raise Damaged(
            f"{source} is damaged, or did not copy correctly: {error}. Its node repairs that from "
            "another node's copy when its ended jobs are read, as by `keelhaul ended`"
        ) from error
    except Damaged as error:
        raise Damaged(f"{source} is damaged, or did not copy correctly: {error}") from error
    remove_idle_files(target)
    return jobs


def check_copy(folder: Path) -> dict[int, Coverage]:
    """Checks all of a copy but its text, and says what the copy holds."""
    if is_old(folder):
        return old_copying.check(folder)
    with closing(Reader(folder)) as reader:
        reader.leave_out_damaged()
        if strays := reader.strays():
            raise Damaged(f"the index of {strays[0].path} is damaged")
        return reader.archived()
