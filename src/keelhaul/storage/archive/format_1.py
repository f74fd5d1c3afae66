"""Brings the catalog of a disk format 1 archive up to date. Its rows stay as they are."""

from keelhaul.storage.archive import catalog, extras
from keelhaul.storage.archive.database import Database

# Bounds the memory that grouping takes.
_ROWS_A_STATEMENT = 100_000


def upgrade_if_needed(database: Database) -> None:
    """All or nothing, in two passes over the catalog."""
    if not database.query(catalog.IS_FORMAT_1)[0][0]:
        return
    database.mark_format()
    with database.transaction():
        database.execute(f"{catalog.ADDED_IN_FORMAT_2}; {extras.SCHEMA}")
        after = 0
        while through := database.execute(catalog.ID_AHEAD, after, _ROWS_A_STATEMENT)[0][0]:
            database.execute(catalog.DERIVE_SPANS, after, through)
            after = through
    database.settle()
