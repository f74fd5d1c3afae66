"""`keelhaul mend-bucket`."""

import click

from keelhaul.cli._remote import print_json, remote
from keelhaul.client import AsyncClient


@click.command("mend-bucket")
@click.argument("name")
# Lets a cluster go on without a lost upload. It is off because its jobs are then gone for good:
# use it only once no copy can be put back. See journal/remaking-uploads.md.
@click.option("--give-up", is_flag=True, help="Do without the jobs that have no copy, for good.")
@remote(patience_s=25.0)
async def command(client: AsyncClient, as_json: bool, name: str, give_up: bool) -> None:
    """Write a lost or damaged upload again, from what is left of it and from the nodes' disks.

    NAME is the upload or object that the alert names. Its start, such as the cluster's id, stands
    for all the incomplete uploads that begin so. Exits 1 if some jobs have no copy.
    """
    mended = await client.mend_bucket(name, give_up=give_up)
    if give_up and mended.remade:
        # This comes first, since a later upload's failure brings none of them back.
        click.echo(
            f"Dropped every job that had no copy from {mended.remade} of the uploads. "
            "Any such job is gone for good, and answers 404.",
            err=True,
        )
    if mended.failure:
        raise click.ClickException(f"The bucket cannot be mended now: {mended.failure}.")
    if not mended.checked:
        raise click.ClickException("The cluster keeps no upload of that name.")
    if as_json:
        print_json(mended)
    else:
        click.echo(f"Wrote {mended.remade} of {mended.checked} uploads again.")
        for lost in mended.lost:
            click.echo(f"No node in reach has a copy of {lost}.")
    if mended.lost:
        raise click.ClickException("Put their objects back, or repeat this with --give-up.")
