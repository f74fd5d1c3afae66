"""`keelhaul keys`."""

import click

from keelhaul.cli._remote import print_json, print_table, remote
from keelhaul.client import AsyncClient


@click.group()
def command() -> None:
    """Issue, list and delete tenants' keys, with an operator's key."""


@command.command("create")
@click.argument("tenant")
@remote()
async def create(client: AsyncClient, tenant: str, as_json: bool) -> None:
    """Issue a key for TENANT and print its token, which is never shown again."""
    key = await client.create_key(tenant)
    if as_json:
        print_json(key)
    else:
        click.echo(f"Issued {key.id}. Its token is shown only now.", err=True)
        click.echo(key.token)


@command.command("list")
@remote()
async def list_issued(client: AsyncClient, as_json: bool) -> None:
    """List the issued keys, oldest first. Those in the config file are not among them."""
    keys = await client.list_keys()
    if as_json:
        print_json({"keys": keys})
    else:
        rows = ((key.id, key.tenant, "suspended" if key.suspended else "valid") for key in keys)
        print_table("id, tenant, state", rows)


@command.command("delete")
@click.argument("key_id", metavar="ID")
@remote()
async def delete(client: AsyncClient, key_id: str, as_json: bool) -> None:
    """Delete an issued key. Every machine refuses it within 5 s."""
    await client.delete_key(key_id)
    if as_json:
        print_json({"deleted": key_id})
    else:
        click.echo("Deleted.")
