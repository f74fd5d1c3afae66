import asyncio
import signal
import sys

import click

from keelhaul.cli._remote import headline, print_json, remote
from keelhaul.client import AsyncClient

_FOLLOW_WAIT_S = 15.0


@click.command()
@click.option("--tenant", help="Only this tenant's jobs.")
@click.option("--cursor", help="Continue from where an earlier run ended.")
@click.option("--follow", is_flag=True, help="Keep waiting for more.")
@remote(patience_s=60.0)
async def command(
    client: AsyncClient, tenant: str | None, cursor: str | None, follow: bool, as_json: bool
) -> None:
    """Print every ended job that is still kept, one a line. With --json, each is whole."""
    # The cursor is printed after SIGTERM too. A signal is seen only between two pages.
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, sys.exit, 128 + signal.SIGTERM)
    try:
        while True:
            wait_s = _FOLLOW_WAIT_S if follow else 0.0
            page = await client.ended(tenant=tenant, cursor=cursor, wait_s=wait_s, limit=1000)
            for job in page.jobs:
                print_json(job) if as_json else click.echo(headline(job))
            cursor = page.cursor
            if not (page.more or follow):
                return
    finally:
        if cursor is not None:
            click.echo(f"For later jobs, add --cursor {cursor}", err=True)
