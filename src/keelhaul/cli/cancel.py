import click

from keelhaul.cli._remote import headline, print_json, remote
from keelhaul.client import AsyncClient


@click.command()
@click.argument("job_id", required=False)
@click.option("--tag", help="Cancel every unfinished job with this tag, in place of one job.")
@click.option("--tenant", help="With --tag and an operator's key: whose jobs.")
@click.option("--erase", is_flag=True, help="With --tag: also erase all its jobs, ended or not.")
@remote()
async def command(
    client: AsyncClient,
    job_id: str | None,
    tag: str | None,
    tenant: str | None,
    erase: bool,
    as_json: bool,
) -> None:
    """Cancel a job, unless it has already ended."""
    if tag is not None and job_id is None:
        count = await (client.delete_tag if erase else client.cancel_tag)(tag, tenant=tenant)
        summary = f"{'Erased' if erase else 'Cancelled'} {count:,} jobs."
        print_json({"jobs": count}) if as_json else click.echo(summary)
        return
    if job_id is None or tag is not None or tenant or erase:
        raise click.UsageError("Give either a job's id alone, or --tag.")
    job = await client.cancel(job_id)
    if as_json:
        print_json(job)
    else:
        click.echo(headline(job))
