"""`keelhaul adopt-bucket`."""

import click

from keelhaul.cli._remote import print_json, remote
from keelhaul.client import AsyncClient


@click.command("adopt-bucket")
# A node gives up a lost request to the bucket after 30 s, and also waits 10 s for a rival.
@remote(patience_s=60.0)
async def command(client: AsyncClient, as_json: bool) -> None:
    """Let a recovered cluster erase and expire what the old one put in the bucket.

    Stop all the old cluster's machines first. Never run it on a rehearsal, which would then destroy
    the live cluster's jobs. It may be repeated, but not undone.
    """
    await client.adopt_bucket()
    if as_json:
        print_json({"adopted": True})
    else:
        click.echo("Done. This cluster now erases and expires all its jobs in the bucket.")
