"""`keelhaul bench`: the benchmarks."""

import click

from keelhaul_bench.cluster.command import command as cluster
from keelhaul_bench.routing.command import routing
from keelhaul_bench.routing.paid import paid


@click.group()
def command() -> None:
    """Measure keelhaul against its rivals."""


command.add_command(routing)
command.add_command(paid)
command.add_command(cluster)
