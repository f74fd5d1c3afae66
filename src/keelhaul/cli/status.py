import click

from keelhaul.api.alerts import spoken
from keelhaul.api.shapes import ClusterStatus, NodeLoad, NodeStatus
from keelhaul.cli._remote import harmless, print_json, print_table, remote
from keelhaul.client import AsyncClient
from keelhaul.routing.interface import ModelLoad


@click.command()
@remote()
async def command(client: AsyncClient, as_json: bool) -> None:
    """Show the nodes, the models and anything that needs attention."""
    status = await client.status()
    if as_json:
        print_json(status)
        return
    print_table(
        "node, state, >in flight, >completed, >failed, >refused, >disk free, disk full in",
        [*map(_node_row, status.nodes), *(_node_row(r, is_runner=True) for r in status.runners)],
    )
    click.echo()
    print_table(
        "model, >servers up, >slots busy, >waiting, >reserved tokens, >price, quality signal",
        (_model_row(model, status) for model in status.models),
    )
    click.echo()
    for model in status.models:
        if model.budget_per_day is not None and model.spent is not None:
            amounts = f"{model.spent:,.2f} of {model.budget_per_day:,.2f}"
            click.echo(f"Model {harmless(model.name)} has spent {amounts} in the last 24 hours.")
    if waiting := sum(node.load.background_jobs_waiting for node in status.nodes if node.load):
        click.echo(f"Background jobs waiting: {waiting:,}")
    if bucket := status.bucket:
        stored, due = bucket.stored_bytes / 2**20, bucket.erasures_due
        click.echo(f"In the bucket: {stored:,.1f} MiB. Deleted jobs still to erase there: {due:,}")
    for warning in status.warnings:
        click.secho(harmless(warning), fg="yellow")
    if not status.warnings:
        click.echo("Nothing needs attention.")


def _node_row(node: NodeStatus, *, is_runner: bool = False) -> tuple[object, ...]:
    load = node.load
    if load is None:
        return node.name, node.state
    return (
        node.name,
        "runner" if is_runner else node.state,
        load.jobs_in_flight,
        load.counters.jobs_completed + load.counters.background_jobs_completed,
        sum(load.counters.jobs_failed.values()),
        load.counters.jobs_refused,
        *(() if is_runner else _disk_cells(load)),
    )


def _disk_cells(load: NodeLoad) -> tuple[str, str]:
    full_in = "not foreseen" if load.disk_full_in_s is None else spoken(load.disk_full_in_s)
    return f"{load.disk_free_bytes / 2**30:.1f} GiB", full_in


def _model_row(model: ModelLoad, status: ClusterStatus) -> tuple[object, ...]:
    states = [server.state for server in status.servers if server.model == model.name]
    return (
        model.name,
        f"{states.count('up')}/{len(states)}",
        f"{model.running}/{model.slots}",
        model.waiting,
        f"{model.reserved_tokens:,}",
        f"{model.price:.3g}",
        "scores" if model.scored else "agreement" if model.compared else "none seen",
    )
