"""`keelhaul bench`: the benchmarks."""

import click

from keelhaul.bench.routing.command import routing, tune
from keelhaul.cli import _bench_cluster


@click.group()
def command() -> None:
    """Measure keelhaul against its rivals."""


command.add_command(routing)
command.add_command(tune)
command.add_command(_bench_cluster.command)
