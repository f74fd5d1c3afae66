import math
from datetime import datetime
from statistics import NormalDist
from typing import get_args

import click

from keelhaul.cli._remote import print_json, print_table, remote
from keelhaul.client import AsyncClient
from keelhaul.jobs.aggregates import Dimension, ReportRow

_Z = NormalDist().inv_cdf(0.975)


@click.command()
@click.option("--by", type=click.Choice(get_args(Dimension)), default="workflow", show_default=True)
@click.option(
    "--since",
    "since_s",
    type=click.FloatRange(0, min_open=True),
    default=3600,
    show_default=True,
    help="Seconds to look back.",
)
@click.option("--from", "start", type=click.DateTime(), help="The local time to begin at.")
@click.option("--before", type=click.DateTime(), help="The local time to end at, if not now.")
@click.option("--tenant", help="Only this tenant's jobs.")
@remote()
async def command(
    client: AsyncClient,
    by: Dimension,
    since_s: float,
    start: datetime | None,
    before: datetime | None,
    tenant: str | None,
    as_json: bool,
) -> None:
    """Show how many ended jobs were on time and right, with 95% intervals."""
    report = await client.report(
        by=by,
        since_s=since_s,
        tenant=tenant,
        created_since=start.timestamp() if start else None,
        created_before=before.timestamp() if before else None,
    )
    if as_json:
        print_json(report)
        return
    print_table(
        f"{by}, >ended, >on time, >labelled, >right, >score, >mean s, >p99 s, output tokens",
        (
            (
                *(row.name or "(none)", row.ended, _share(row.on_time, row.ended)),
                *(row.labelled, _share(row.correct, row.labelled)),
                _score(row),
                *(f"{row.mean_s:.1f}", f"{row.p99_s:.1f}"),
                ", ".join(f"{model} {tokens:,}" for model, tokens in row.tokens.items()),
            )
            for row in report.rows
        ),
    )


def interval(hits: int, trials: int) -> tuple[float, float]:
    """The Wilson score interval, which holds for small samples and for shares near 0 or 1."""
    middle = (hits + _Z**2 / 2) / (trials + _Z**2)
    half = _Z * math.sqrt(hits * (trials - hits) / trials + _Z**2 / 4) / (trials + _Z**2)
    return max(middle - half, 0.0), min(middle + half, 1.0)


def _score(row: ReportRow) -> str:
    if row.mean_score is None:
        return ""
    margin = "" if row.score_error is None else f" ± {_Z * row.score_error:.2f}"
    return f"{row.mean_score:.2f}{margin} of {row.scored:,}"


def _share(hits: int, trials: int) -> str:
    if not trials:
        return ""
    low, high = interval(hits, trials)
    return f"{hits / trials:.1%} ({low:.1%} to {high:.1%})"
