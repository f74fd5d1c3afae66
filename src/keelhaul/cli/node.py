"""`keelhaul node`."""

import signal
import sys
from pathlib import Path

import click

from keelhaul.config.error import ConfigError
from keelhaul.storage.errors import StorageError


@click.command("node")
@click.option("--config", required=True, type=Path, help="The cluster's TOML file.")
@click.option("--name", required=True, help="Which node of the file to run.")
@click.option(
    "--data",
    required=True,
    type=click.Path(file_okay=False, path_type=Path),
    help="This node's own folder.",
)
@click.option(
    "--vouch",
    is_flag=True,
    help="Trust this disk as current, for this start. If it is not, jobs can be lost.",
)
@click.option("--worker", default=0, hidden=True)
@click.option("--workers", type=int, hidden=True)
def command(
    config: Path, name: str, data: Path, vouch: bool, worker: int, workers: int | None
) -> None:
    """Run one node in the foreground.

    SIGHUP rereads the file. SIGTERM hands the node's work over, lets running steps finish, and
    exits within 30 s.
    """
    # Signals may come during the slow imports, before the node has handlers of its own.
    signal.signal(signal.SIGHUP, signal.SIG_IGN)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    from keelhaul.node.identity import CannotStart
    from keelhaul.node.process import Options, run_node

    try:
        run_node(Options(config, name, data, vouch, worker, workers))
    except (ConfigError, CannotStart, StorageError, OSError) as error:
        raise click.ClickException(str(error)) from error
