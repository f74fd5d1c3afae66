import click

from keelhaul.cli._remote import headline, one_line, print_json, print_table, remote
from keelhaul.client import AsyncClient, CompletedStep
from keelhaul.jobs.result import Decision


@click.command()
@click.argument("job_id")
@remote()
async def command(client: AsyncClient, job_id: str, as_json: bool) -> None:
    """Show why each step of a job ran where it did."""
    job = await client.get(job_id)
    if as_json:
        print_json(job)
        return
    click.echo(headline(job))
    for number, step in enumerate(job.steps, 1):
        title = f"\nStep {number}, {one_line(step.kind)}"
        if not isinstance(step, CompletedStep):
            click.echo(f"{title}: not committed")
            continue
        click.secho(f"{title}: {step.output_tokens} tokens from {step.model}", bold=True)
        for decision in step.routing:
            _print_decision(decision)


def _print_decision(decision: Decision) -> None:
    score = "" if decision.quality_score is None else f", scored {decision.quality_score:.2f}"
    score += f", with answer {decision.answer}" if decision.answer else ""
    if decision.queued_s:
        click.echo(f"It waited {decision.queued_s:.2f} s for a slot.")
    click.echo(
        f"{decision.started_s:.2f} to {decision.ended_s:.2f} s on {decision.model} at "
        f"{decision.server} ({decision.reason}): {decision.outcome}{score}"
    )
    if decision.options:
        click.echo(f"The job was expected to write {decision.job_remaining_tokens} more tokens.")
        print_table(
            "model, >confidence, >tokens, >seconds, >price",
            (
                (
                    option.model + (" *" if option.model == decision.model else ""),
                    f"{option.confidence:.2f}",
                    option.predicted_tokens,
                    f"{option.predicted_s:.1f}",
                    f"{option.price:.3g}",
                )
                for option in decision.options
            ),
        )
