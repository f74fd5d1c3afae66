import click

from keelhaul.cli._remote import headline, print_json, remote
from keelhaul.client import AsyncClient


@click.command()
@click.argument("job_id")
@remote()
async def command(client: AsyncClient, job_id: str, as_json: bool) -> None:
    """Cancel a job, unless it has already ended."""
    job = await client.cancel(job_id)
    if as_json:
        print_json(job)
    else:
        click.echo(headline(job))
