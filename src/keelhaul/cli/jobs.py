from datetime import datetime
from typing import get_args

import click

from keelhaul.api import limits
from keelhaul.cli._remote import print_json, print_table, remote
from keelhaul.client import AsyncClient
from keelhaul.jobs.view import Status


@click.command()
@click.option("--tenant", help="Only this tenant's jobs.")
@click.option("--status", type=click.Choice(get_args(Status)), help="Only jobs in this state.")
@click.option("--tag", help="Only jobs with this tag.")
@click.option("--limit", type=click.IntRange(1, limits.PAGE_JOBS), default=20, show_default=True)
@click.option("--cursor", help="Continue from where an earlier page ended.")
@remote()
async def command(
    client: AsyncClient,
    tenant: str | None,
    status: Status | None,
    tag: str | None,
    limit: int,
    cursor: str | None,
    as_json: bool,
) -> None:
    """List recent jobs, newest first."""
    page = await client.jobs(tenant=tenant, status=status, tag=tag, limit=limit, cursor=cursor)
    if as_json:
        print_json(page)
        return
    print_table(
        "job, status, tenant, created",
        (
            (job.id, job.status, job.tenant, f"{datetime.fromtimestamp(job.created_at):%F %T}")
            for job in page.jobs
        ),
    )
    if page.next_cursor is not None:
        click.echo(f"For more, add --cursor {page.next_cursor}", err=True)
