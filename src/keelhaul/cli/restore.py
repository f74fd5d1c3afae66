"""`keelhaul restore`: make a node's folder from a backup."""

from pathlib import Path

import click

from keelhaul.cli._copying import all_or_nothing, give_to_owner
from keelhaul.disk.copies import check_restored
from keelhaul.disk.dating import in_utc
from keelhaul.storage.backup import restore


@click.command()
@click.option(
    "--from",
    "backup",
    required=True,
    type=click.Path(exists=True, file_okay=False, path_type=Path),
    help="A folder made by `keelhaul backup`.",
)
@click.option(
    "--data",
    required=True,
    type=click.Path(file_okay=False, path_type=Path),
    help="A new or empty folder for the node.",
)
def command(backup: Path, data: Path) -> None:
    """Make a node's folder from that node's backup, checking every file."""
    with all_or_nothing("Nothing was restored."):
        contents = restore(backup, data, check_restored)
        give_to_owner(data, made_its_lock=True)
    at = contents.last_entry_at
    what = f"the backup of {in_utc(at)}, by its last entry," if at else "a backup with no job"
    click.echo(
        f"Restored {what} to {data}.\n"
        "If most of the other nodes have their disks, start this one as usual and it catches up.\n"
        "Otherwise run `keelhaul recover` on it, with --from for each other folder or backup."
    )
