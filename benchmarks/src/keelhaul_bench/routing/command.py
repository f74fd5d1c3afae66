"""`keelhaul bench routing`."""

import os
import re
from pathlib import Path
from typing import Any

import click
from rich.console import Console
from rich.progress import track

from keelhaul_bench.routing import tables
from keelhaul_bench.routing.results import Results
from keelhaul_bench.routing.rivals import RULES
from keelhaul_bench.routing.rows import AGENT_ROWS, ALL_ROWS, ROWS, SIZES, TUNING, Source
from keelhaul_bench.routing.runs import Run, measure
from keelhaul_bench.routing.trial import OURS

_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)


def _rows(context: click.Context, parameter: click.Parameter, text: str | None) -> list[str]:
    names = text.split(",") if text else []
    names = [row for name in names for row in (AGENT_ROWS if name == "agents" else [name])]
    if unknown := {*names} - ALL_ROWS.keys():
        raise click.BadParameter(f"{min(unknown)!r} is not one of {', '.join(ALL_ROWS)}.")
    return names


def _numbers(context: click.Context, parameter: click.Parameter, text: str | None) -> list[int]:
    numbers: list[int] = []
    for part in text.split(",") if text else ():
        if not (span := re.fullmatch(r"(\d+)(?:-(\d+))?", part)):
            raise click.BadParameter(f"{part!r} is not a number, or a range such as 0-9.")
        numbers += range(int(span[1]), int(span[2] or span[1]) + 1)
    return numbers


@click.command(
    epilog=f"The rules are {', '.join(RULES)}. Those of `agents` are sticky and cache-aware."
)
@click.argument("routers", nargs=-1)
@click.option(
    "--rows",
    callback=_rows,
    help=f"Some of {','.join(ALL_ROWS)}. `agents` stands for the last four [all the others].",
)
@click.option("--worlds", callback=_numbers, help="Numbers, such as 0-9,14 [each row's own].")
@click.option("--size", type=click.Choice([*SIZES]), default="small", show_default=True)
@click.option("--seed", type=click.IntRange(0), default=1, help="Other jobs in the same worlds.")
@click.option("--family", default=TUNING, help="tuning, held-out, a world, or module:function.")
@click.option("--alone", is_flag=True, help="Leave the rivals out. Ratios are to the first router.")
@click.option("--each", is_flag=True, help="Print each world's figures too.")
@click.option(
    "--data",
    type=click.Path(exists=True, file_okay=False, path_type=Path),
    envvar="KEELHAUL_BENCH_DATA",
    help="The folder of answers/ and traces/, which the row `text` needs.",
)
@click.option("--outcomes", type=_FILE, help="Replay these JSON Lines, in the family's place.")
@click.option("--lengths", type=_FILE, help="Replay this CSV's steps, in the family's place.")
@click.option("--arrivals", type=_FILE, help="With either, replay this CSV's arrival_s column.")
@click.option(
    "--cache",
    type=click.Path(file_okay=False, path_type=Path),
    envvar="KEELHAUL_BENCH_CACHE",
    default="results/routing",
    show_default=True,
    help="Where each run's figures are kept.",
)
@click.option("--processes", type=click.IntRange(1), default=os.cpu_count() or 1)
def routing(
    routers: tuple[str, ...],
    rows: list[str],
    worlds: list[int],
    size: str,
    seed: int,
    alone: bool,
    each: bool,
    cache: Path,
    processes: int,
    **where: Any,
) -> None:
    """Hold ROUTERS against the targets and their rivals, on a virtual clock.

    A router is `ours` (the default), a rule, a release such as 0.3.0, @COMMIT, or module:function
    that makes one from a seed. `ours+queueing.prices.WIDTH=0.2` changes a constant.
    """
    source, routers = Source(**where), routers or (OURS,)
    if source.arrivals and not (source.outcomes or source.lengths):
        raise click.UsageError("--arrivals needs --outcomes or --lengths.")
    if "text" in rows and not source.data:
        raise click.UsageError("The row `text` needs --data.")
    rows = rows or [name for name in ROWS if name != "text" or source.data]
    plans = {
        row.name: (
            worlds or [*range(row.worlds)],
            [*dict.fromkeys(routers if alone else (*row.rivals, *routers))],
        )
        for row in ALL_ROWS.values()
        if row.name in rows
    }
    runs = [
        Run(row, number, name, source, size, seed)
        for row, (numbers, names) in plans.items()
        for name in names
        for number in numbers
    ]
    try:
        source.ground(0)
        for run in runs:
            run.key()
    except (ValueError, SyntaxError, ImportError, AttributeError) as error:
        raise click.ClickException(str(error)) from error
    console = Console(stderr=True)
    progress = track(
        measure(runs, cache, processes),
        total=len(runs),
        console=console,
        transient=True,
        auto_refresh=False,
        disable=not console.is_terminal,
    )
    found = {(run.row, run.router, run.number): summary for run, summary in progress}
    all_results = [
        Results(row, numbers, {name: [found[row, name, n] for n in numbers] for name in names})
        for row, (numbers, names) in plans.items()
    ]
    for results in all_results:
        if each:
            click.echo(tables.by_world(results))
        click.echo(tables.standings(results, next(iter(results.runs))))
    for router in () if alone else routers:
        click.echo(tables.targets(all_results, router))
