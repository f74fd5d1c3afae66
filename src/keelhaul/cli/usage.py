import csv
import datetime
import sys

import click
import msgspec

from keelhaul.cli._remote import print_json, print_table, remote
from keelhaul.client import AsyncClient
from keelhaul.money.usage import UsageRow

_DAY = click.DateTime(["%Y-%m-%d"])
# A spreadsheet runs a cell that begins with one of these as a formula.
_FORMULA_STARTS = "=", "+", "-", "@"


@click.command()
@click.option("--from", "first", type=_DAY, help="The first day, in UTC. Default: 30 days ago.")
@click.option("--to", "last", type=_DAY, help="The last day. Default: today.")
@click.option("--tenant", help="Only this tenant's usage.")
@click.option("--csv", "as_csv", is_flag=True, help="Print every column, as CSV.")
@remote()
async def command(
    client: AsyncClient,
    first: datetime.datetime | None,
    last: datetime.datetime | None,
    tenant: str | None,
    as_csv: bool,
    as_json: bool,
) -> None:
    """Show each day's tokens and money, by tenant and model."""
    if as_csv and as_json:
        raise click.UsageError("Give only one of --csv and --json.")
    days = [moment.date() if moment else None for moment in (first, last)]
    usage = await client.usage(first_day=days[0], last_day=days[1], tenant=tenant)
    if as_json:
        print_json(usage)
    elif as_csv:
        writer = csv.writer(sys.stdout)
        writer.writerow(UsageRow.__struct_fields__)
        writer.writerows(map(_cell, msgspec.structs.astuple(row)) for row in usage.rows)
    else:
        columns = (
            ">prompt, >cached, >output, >discarded output, >cost, >discarded cost, >worst case"
        )
        print_table(f"day, tenant, model, {columns}", map(_line, usage.rows))


def _line(row: UsageRow) -> list[str]:
    counts = row.prompt_tokens, row.cached_tokens, row.output_tokens, row.discarded_output_tokens
    tokens = [f"{count:,}" for count in counts]
    money = [f"{amount:,.4f}" for amount in (row.cost, row.discarded_cost, row.worst_case_cost)]
    return [row.day, row.tenant, row.model, *tokens, *money]


def _cell(value: object) -> object:
    if isinstance(value, str) and value.lstrip().startswith(_FORMULA_STARTS):
        return f"'{value}"
    return f"{value:.9f}" if isinstance(value, float) else value
