"""`keelhaul node`."""

from pathlib import Path

import click

from keelhaul.cli._process import foreground, worker_option, workers_option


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
# Lets a cluster go on that would otherwise wait for disks that are gone. That gain has no figure.
# It is off because a wrong vouch loses jobs: use it only when the missing disks cannot return. See
# journal/membership.md.
@click.option(
    "--vouch",
    is_flag=True,
    help="Trust this disk as current, for this start. If it is not, jobs can be lost. "
    "Older copies of it must never be started again.",
)
# Ends the 503s for whatever may be among the missing jobs. It is off because it gives them up: use
# it only when no disk that holds them can return. See journal/bug-L10-missing-jobs-given-up.md.
@click.option(
    "--abandon-missing-jobs",
    "abandon",
    is_flag=True,
    help="Go on without the ended jobs that this node lacks and no node in reach has. "
    "They are lost, and so are any deletions among them.",
)
@worker_option
@workers_option
def command(
    config: Path,
    name: str,
    data: Path,
    new_cluster: bool,
    vouch: bool,
    abandon: bool,
    worker: int,
    workers: int | None,
) -> None:
    """Run one node in the foreground.

    SIGHUP rereads the file. SIGTERM hands the node's work over, lets running steps finish, and
    exits within 30 s.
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
                abandon=abandon,
                worker=worker,
                workers=workers,
            ).run()
        except Removed as notice:
            click.echo(notice, err=True)
