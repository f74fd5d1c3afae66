import click

from keelhaul.cli._remote import print_job, remote
from keelhaul.client import AsyncClient


@click.command()
@click.argument("job_id")
@click.option("--wait", is_flag=True, help="Wait for the job to end, and exit 1 if it failed.")
@remote()
async def command(client: AsyncClient, job_id: str, wait: bool, as_json: bool) -> None:
    """Show a job, and its answer if it has one."""
    job = await (client.wait(job_id) if wait else client.get(job_id))
    print_job(job, as_json)
    if wait and job.status == "failed":
        raise click.exceptions.Exit(1)
