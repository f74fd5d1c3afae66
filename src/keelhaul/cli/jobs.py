from datetime import datetime
from typing import Any, get_args

import click

from keelhaul.api import limits
from keelhaul.cli._remote import print_json, print_table, remote
from keelhaul.client import AsyncClient
from keelhaul.jobs.view import Status


@click.command()
@click.option("--tenant", help="Only this tenant's jobs.")
@click.option("--status", type=click.Choice(get_args(Status)), help="Only jobs in this state.")
@click.option("--tag", help="Only jobs with this tag.")
@click.option("--session", help="Only this session's calls.")
@click.option("--workflow", help="Only this workflow's jobs.")
@click.option("--late/--not-late", default=None, help="Only jobs that completed late, or did not.")
@click.option("--right/--wrong", "correct", default=None, help="Only jobs with this feedback.")
@click.option("--since", type=click.DateTime(), help="Only jobs created from this local time on.")
@click.option("--before", type=click.DateTime(), help="Only jobs created before this local time.")
@click.option("--limit", type=click.IntRange(1, limits.PAGE_JOBS), default=20, show_default=True)
@click.option("--cursor", help="Continue from where an earlier page ended.")
@remote()
async def command(
    client: AsyncClient,
    since: datetime | None,
    before: datetime | None,
    as_json: bool,
    **query: Any,
) -> None:
    """List recent jobs, newest first."""
    query["created_since"] = since and since.timestamp()
    query["created_before"] = before and before.timestamp()
    page = await client.jobs(**query)
    while not page.jobs and page.next_cursor is not None:
        query["cursor"] = page.next_cursor
        page = await client.jobs(**query)
    if as_json:
        print_json(page)
        return
    print_table(
        "job, status, tenant, workflow, created",
        (
            (
                job.id,
                job.status,
                job.tenant,
                job.workflow or "",
                f"{datetime.fromtimestamp(job.created_at):%F %T}",
            )
            for job in page.jobs
        ),
    )
    if page.next_cursor is not None:
        click.echo(f"For more, add --cursor {page.next_cursor}", err=True)
