"""`keelhaul apply`."""

from pathlib import Path

import click

from keelhaul.cli._remote import print_json, remote
from keelhaul.client import AsyncClient
from keelhaul.config.error import ConfigError
from keelhaul.config.load import load_config


@click.command()
@click.option(
    "--config",
    "path",
    required=True,
    type=click.Path(dir_okay=False, path_type=Path),
    help="The TOML file.",
)
# Frees the space of older jobs. It is off because a stale or mistyped file would erase them:
# use it when you mean to keep jobs for less long. See journal/committed-settings.md.
@click.option(
    "--shorten-retention",
    is_flag=True,
    help="Allow a lower retention_s, which erases the ended jobs that are older than it.",
)
@remote(patience_s=25.0)
async def command(client: AsyncClient, path: Path, shorten_retention: bool, as_json: bool) -> None:
    """Commit a file's keys, tenants, models, workflows, trials and retention_s.

    They replace the cluster's, and every ready machine uses them within 5 s. No token, api_key or
    query of a URL is sent.
    """
    try:
        config = load_config(path)
    except ConfigError as error:
        raise click.ClickException(str(error)) from None
    version = await client.apply(config, shorten_retention=shorten_retention)
    if as_json:
        print_json({"settings_version": version})
    else:
        click.echo(f"Applied. The settings are at version {version}.")
