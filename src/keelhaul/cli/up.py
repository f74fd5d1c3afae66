import math
import signal
import time
from contextlib import suppress
from pathlib import Path

import click

from keelhaul.cli._process import watch_option
from keelhaul.cli._simulation import supervising
from keelhaul.config.schema import split_address
from keelhaul.config.throwaway import is_throwaway
from keelhaul.local.cluster import LocalCluster
from keelhaul.local.ports import require_free
from keelhaul.membership.data_folder import is_forming, permit_or_resume_forming, require_unused
from keelhaul.membership.identity import CannotStart
from keelhaul.membership.mark import has_fresh_mark
from keelhaul.storage.errors import StorageError


@click.command()
@click.option(
    "--config",
    required=True,
    type=click.Path(dir_okay=False, path_type=Path),
    help="The cluster's TOML file.",
)
@click.option(
    "--data",
    required=True,
    type=click.Path(file_okay=False, path_type=Path),
    help="Each node gets a folder and a log file in here.",
)
@click.option(
    "--new-cluster",
    is_flag=True,
    help="Form a new cluster, as `keelhaul init` lets. Only for the first start: "
    "a used folder refuses it.",
)
@watch_option
def command(config: Path, data: Path, new_cluster: bool, watch_config: bool) -> None:
    """Run every node of a config file on this machine, until Ctrl-C.

    SIGHUP makes them reread the file. A node that ends is reported, and not restarted. Exits 1 if
    any node ended with an error.
    """
    with (
        supervising(),
        LocalCluster(config, data, throwaway=False, watch_config=watch_config) as cluster,
    ):
        _refuse_misplaced_data(cluster)
        # Otherwise a cluster that is already running would pass for ours.
        for node in cluster.config.nodes:
            require_free(*split_address(node.api))
        if new_cluster:
            _permit_forming(cluster)
        elif not _has_cluster_or_mark(cluster):
            click.echo(
                f"{data} holds no cluster, so the nodes will wait. If it should hold one, mount "
                "its disk. To form a new one, start again with --new-cluster, or run "
                f"`keelhaul init --data {cluster.folder(cluster.names[0])}`.",
                err=True,
            )
        is_formed = _has_cluster(cluster)
        cluster.start()
        signal.signal(signal.SIGHUP, lambda *_: cluster.reload())
        with suppress(KeyboardInterrupt):
            for name, child in cluster.children.items():
                click.echo(f"{name}: {cluster.url(name)}  pid {child.pid}  log {child.log}")
            if not is_formed:
                # A cluster forms only with every node, so one that ends makes the wait pointless.
                cluster.wait_ready(timeout_s=math.inf)
            _watch(cluster)
        click.echo("Stopping.")
        # Each node bounds its own stop, by a `drain_s` that may have changed since its start.
        codes = dict(zip(cluster.children, cluster.stop(timeout_s=math.inf), strict=True))
    # SIGTERM itself ends a node that has only just been started.
    if failed := [name for name, code in codes.items() if code not in (0, -signal.SIGTERM)]:
        raise click.ClickException(f"These nodes ended with an error: {', '.join(failed)}.")


def _permit_forming(cluster: LocalCluster) -> None:
    first, *others = map(cluster.folder, cluster.names)
    try:
        for folder in () if is_forming(first) else others:
            require_unused(folder)
        permit_or_resume_forming(first, cluster.config)
    except (CannotStart, StorageError) as error:
        raise click.ClickException(str(error)) from None


def _has_cluster(cluster: LocalCluster) -> bool:
    return any(cluster.data.glob("*/worker-*"))


def _has_cluster_or_mark(cluster: LocalCluster) -> bool:
    first = cluster.folder(cluster.names[0])
    return is_throwaway() or has_fresh_mark(first) or _has_cluster(cluster)


def _refuse_misplaced_data(cluster: LocalCluster) -> None:
    """The nodes' own folders would be empty, so --new-cluster would form one beside the old."""
    if not any((cluster.folder(name) / "identity").exists() for name in cluster.names):
        for pattern in "identity", "*/identity", "*/*/identity":
            if found := min(cluster.data.glob(pattern), default=None):
                raise click.ClickException(
                    f"{found.parent} is a node's folder, but {cluster.data} has none for a node of "
                    "the file. Move it into place, or choose an empty folder."
                )


def _watch(cluster: LocalCluster) -> None:
    running, was_ready = dict(cluster.children), False
    while running:
        if not was_ready and all(map(cluster.is_ready, running)):
            was_ready = True
            click.echo("The cluster is ready. Ctrl-C stops it.")
        time.sleep(0.2)
        for name in [name for name, child in running.items() if not child.alive]:
            child = running.pop(name)
            code, last_line = child.wait(0), child.last_output().splitlines()[-1]
            click.echo(f"Node {name} ended with code {code}. Its log ends: {last_line}", err=True)
    raise click.ClickException("Every node has ended.")
