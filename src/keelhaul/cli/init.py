"""`keelhaul init`."""

from pathlib import Path

import click

from keelhaul.membership.data_folder import permit_forming
from keelhaul.membership.identity import CannotStart
from keelhaul.storage.errors import StorageError


@click.command("init")
@click.option(
    "--data",
    required=True,
    type=click.Path(file_okay=False, path_type=Path),
    help="The empty or missing folder of the node that the file lists first.",
)
def command(data: Path) -> None:
    """Let a new cluster form, once. The nodes may already be running.

    They form it when all of them are in reach of each other, on empty folders. The permission
    lapses after a day. Never run this for a cluster that has existed: if its nodes ask for it,
    their disks are not mounted.
    """
    try:
        permit_forming(data)
    except (CannotStart, StorageError, OSError) as error:
        raise click.ClickException(str(error)) from None
    click.echo(f"Marked {data}. A new cluster forms once all of its nodes run, within a day.")
