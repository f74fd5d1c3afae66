"""`keelhaul finalize`."""

import asyncio

import click

from keelhaul.cli._remote import print_json, remote
from keelhaul.client import AsyncClient

_POLL_S = 0.25


@click.command()
@remote(patience_s=25.0)
async def command(client: AsyncClient, as_json: bool) -> None:
    """End an upgrade, once every node and runner runs the new release.

    The cluster then uses the new release's records, and refuses machines of the old one, so there
    is no going back. Every node must be up. It may be repeated.
    """
    while (upgrade := await client.finalize()).state != "done":
        await asyncio.sleep(_POLL_S)
    if as_json:
        print_json(upgrade)
    else:
        click.echo(f"Done. The cluster is finalized at protocol {upgrade.protocol}.")
