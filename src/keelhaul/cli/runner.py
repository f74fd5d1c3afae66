"""`keelhaul runner`."""

from pathlib import Path

import click

from keelhaul.cli._process import foreground, watch_option, worker_option, workers_option


@click.command("runner")
@click.option("--config", required=True, type=Path, help="The cluster's TOML file.")
@click.option("--api", required=True, metavar="HOST:PORT", help="Where to serve the API.")
@click.option(
    "--peer",
    required=True,
    metavar="HOST:PORT",
    help="This machine's address among the nodes. Its host stands in for a wildcard in --api.",
)
@watch_option
@worker_option
@workers_option
def command(
    config: Path, api: str, peer: str, watch_config: bool, worker: int, workers: int | None
) -> None:
    """Add capacity to a running cluster.

    A runner answers the API and runs jobs, but is not in the file, stores nothing and has no vote.
    Start or stop any number at any time. SIGHUP and SIGTERM act as they do on a node.
    """
    with foreground():
        from keelhaul.runtime.runner_process import RunnerProcess

        RunnerProcess(config, api, peer, worker, workers, watch_config=watch_config).run()
