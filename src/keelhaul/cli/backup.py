"""`keelhaul backup`: copy one node's folder, also while the node runs."""

from pathlib import Path

import click
from rich.filesize import decimal

from keelhaul.consensus.membership import Stage
from keelhaul.membership.identity import read_identity, worker_folder
from keelhaul.storage.backup import back_up
from keelhaul.storage.errors import Damaged, StorageError


@click.command()
@click.option(
    "--data",
    required=True,
    type=click.Path(exists=True, file_okay=False, path_type=Path),
    help="The node's folder.",
)
@click.option(
    "--to",
    "target",
    required=True,
    type=click.Path(file_okay=False, path_type=Path),
    help="A new or empty folder for the backup.",
)
def command(data: Path, target: Path) -> None:
    """Copy a running or stopped node's folder, checking every record."""
    try:
        _require_every_worker(data)
        contents = back_up(data, target)
    except (StorageError, OSError) as error:
        raise click.ClickException(f"{error}. No backup was made.") from error
    click.echo(
        f"Backed up {data} to {target}: {decimal(contents.total_bytes)}, "
        f"with {contents.ended_jobs:,} archived jobs and the log of newer ones."
    )


def _require_every_worker(data: Path) -> None:
    if (identity := read_identity(data)) and identity.layout:
        if identity.current.stage is not Stage.STABLE:
            # Partitions that were copied at different stages of a change of membership could not be
            # restored.
            raise StorageError("A change of membership is under way")
        for partition in range(identity.layout.partitions):
            if not (folder := worker_folder(data, partition)).is_dir():
                raise Damaged(f"{folder} is missing")
