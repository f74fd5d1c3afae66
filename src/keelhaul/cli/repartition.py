"""`keelhaul repartition`: give a stopped node's folder more partitions."""

import os
from pathlib import Path

import click

from keelhaul.config.rules import MAX_WORKERS
from keelhaul.runtime.repartition import repartition
from keelhaul.storage.errors import StorageError
from keelhaul.storage.files import LOCK_NAME, lock_folder


@click.command()
@click.option(
    "--data",
    required=True,
    type=click.Path(exists=True, file_okay=False, path_type=Path),
    help="The stopped node's folder.",
)
@click.option(
    "--partitions",
    required=True,
    type=click.IntRange(1, MAX_WORKERS),
    help="A multiple of the present number.",
)
def command(data: Path, partitions: int) -> None:
    """Split a stopped node's partitions, so that more leaders can share the load.

    Do the same on every node, then start them all and restart the runners. It needs as much free
    space as the folder takes, may be interrupted and repeated, and cannot be undone.
    """
    try:
        _become_owner(data)
        lock_folder(data)
        repartition(data, partitions)
    except (StorageError, OSError) as error:
        raise click.ClickException(f"{error}.") from error
    click.echo(f"{data} has {partitions} partitions.")


def _become_owner(data: Path) -> None:
    """The node could not read the private files that root would leave."""
    # The node made the lock, but someone else may have made the folder.
    made = (lock if (lock := data / LOCK_NAME).exists() else data).stat()
    if os.geteuid() == 0 and made.st_uid != 0:
        os.setgroups([])
        os.setgid(made.st_gid)
        os.setuid(made.st_uid)
