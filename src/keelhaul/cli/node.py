"""`keelhaul node`."""

from pathlib import Path

import click

from keelhaul.cli._process import foreground, watch_option, worker_option, workers_option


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
    "--new-cluster",
    is_flag=True,
    help="Run `keelhaul init` first. Only for the first start of the file's first node: "
    "a used folder refuses it.",
)
# Lets a bare majority go on that would otherwise wait for an absent node. That gain has no figure.
# It is off because a wrong vouch loses jobs: use it only for a disk that nobody has touched. See
# journal/recover.md.
@click.option(
    "--vouch",
    is_flag=True,
    help="Trust this intact disk as current, for this start. If it is not, jobs can be lost. "
    "Older copies of it must never be started again.",
)
@watch_option
@worker_option
@workers_option
def command(
    config: Path,
    name: str,
    data: Path,
    new_cluster: bool,
    vouch: bool,
    watch_config: bool,
    worker: int,
    workers: int | None,
) -> None:
    """Run one node in the foreground.

    SIGHUP rereads the file. SIGTERM hands the node's work over, lets running steps finish, and
    exits: within 30 s, or 15 minutes for flowing streams and long steps. A second SIGTERM ends
    that wait, and so does `cluster.drain_s`.
    """
    with foreground():
        from keelhaul.runtime.node_process import NodeProcess, Removed

        try:
            NodeProcess(
                config,
                name,
                data,
                new_cluster=new_cluster,
                vouch=vouch,
                watch_config=watch_config,
                worker=worker,
                workers=workers,
            ).run()
        except Removed as notice:
            click.echo(notice, err=True)
