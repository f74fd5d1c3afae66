import click

from keelhaul.cli._remote import print_json, print_table, remote
from keelhaul.client import AsyncClient
from keelhaul.planning.plan import Forecast, Plan, PlanError, check_load, parse_servers


def _servers(context: click.Context, option: click.Parameter, given: tuple[str, ...]) -> object:
    try:
        return parse_servers(",".join(given))
    except PlanError as error:
        raise click.BadParameter(str(error)) from None


def _load(context: click.Context, option: click.Parameter, load: float) -> float:
    try:
        return check_load(load)
    except PlanError as error:
        raise click.BadParameter(str(error)) from None


@click.command()
@click.option(
    "--servers",
    multiple=True,
    callback=_servers,
    metavar="MODEL=COUNT,...",
    help="The models whose numbers of servers would differ.",
)
@click.option("--load", default=1.0, callback=_load, help="A multiple of the recent traffic.")
@remote()
async def command(client: AsyncClient, servers: dict[str, int], load: float, as_json: bool) -> None:
    """Forecast the recent traffic on another pool, or at another load."""
    plan = await client.plan(servers=servers, load=load)
    if as_json:
        print_json(plan)
        return
    print_table(
        "pool, >jobs/s, >missed, >wrong, >late, >refused, >failed, >mean s",
        [("now", *_cells(plan, plan.now)), ("planned", *_cells(plan, plan.planned))],
    )
    click.echo()
    print_table(
        "model, >servers now, >planned, >misses an hour that one more saves",
        (
            (name, plan.now.servers[name], plan.planned.servers[name], f"{saved:,.0f}")
            for name, saved in plan.next_server.items()
        ),
    )
    click.echo(
        f"\nFrom {plan.sampled:,} jobs in {plan.traffic_s:.0f} s of traffic, "
        f"of which {plan.labelled:,} have feedback."
    )
    if plan.rightness_is_estimate:
        click.echo(
            "Rightness is an estimate. To measure it, send feedback on a fair share of jobs."
        )
    for warning in plan.warnings:
        click.echo(f"Warning: {warning}")


def _cells(plan: Plan, forecast: Forecast) -> list[str]:
    shares = (
        *(forecast.miss_rate, forecast.wrong_share, forecast.late_share),
        *(forecast.refused_share, forecast.failed_share),
    )
    cells = [f"{share:.1%}" for share in shares]
    if plan.rightness_is_guess:
        cells[:2] = f"at least {sum(shares[2:]):.1%}", "unknown"
    return [f"{forecast.jobs_per_s:,.1f}", *cells, f"{forecast.mean_s:.1f}"]
