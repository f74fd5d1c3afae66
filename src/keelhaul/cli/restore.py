"""`keelhaul restore`: make a node's folder from a backup."""

import os
from pathlib import Path

import click

from keelhaul.cli._copying import all_or_nothing
from keelhaul.disk.copies import check_restored
from keelhaul.disk.dating import as_of
from keelhaul.storage.backup import restore
from keelhaul.storage.files import LOCK_NAME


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
        _give_to_owner(data)
    click.echo(
        f"Restored the backup to {data}. {as_of(contents.last_entry_at)}.\n"
        "If most of the other nodes have their disks, start this one as usual and it catches up.\n"
        "Otherwise run `keelhaul recover` on it, with --from for each other folder or backup."
    )


def _give_to_owner(data: Path) -> None:
    """The node could not read the private files that root would leave in its folder."""
    if os.geteuid() == 0 and (top := data.stat()).st_uid != 0:
        # Whoever first runs the node makes it again, which shows whose the folder really is.
        (data / LOCK_NAME).unlink()
        for _, folders, files, parent in os.fwalk(data):
            for name in {*folders, *files} - {"lost+found"}:
                os.chown(name, top.st_uid, top.st_gid, dir_fd=parent, follow_symlinks=False)
