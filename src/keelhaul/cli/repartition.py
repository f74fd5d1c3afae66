"""`keelhaul repartition`."""

import asyncio

import click

from keelhaul.cli._remote import print_json, remote
from keelhaul.client import AsyncClient
from keelhaul.config.rules import MAX_WORKERS

_POLL_S = 0.25


@click.command()
@click.option(
    "--partitions",
    required=True,
    type=click.IntRange(1, MAX_WORKERS),
    help="A multiple of the present number.",
)
@remote(patience_s=60.0)
async def command(client: AsyncClient, as_json: bool, partitions: int) -> None:
    """Add partitions to a running cluster, so that more leaders can share the load.

    Every node must be up, with a free port after its peer port for each further partition. No job
    moves. It may be interrupted and repeated, and cannot be undone.
    """
    said = {""}
    while (growth := await client.repartition(partitions)).state != "done":
        if growth.waiting_for not in said:
            said.add(growth.waiting_for)
            click.echo(f"Waiting for {growth.waiting_for}.", err=True)
        await asyncio.sleep(_POLL_S)
    if as_json:
        print_json(growth)
    else:
        click.echo(f"Done. The cluster has {partitions} partition{'s' * (partitions > 1)}.")
