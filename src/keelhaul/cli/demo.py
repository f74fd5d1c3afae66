from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any

import click
import msgspec
from rich.console import Console

from keelhaul.cli._simulation import POSITIVE, Number, scratch_folder, supervising
from keelhaul.sim.demo import run_demo, sized_demo
from keelhaul.sim.load.display import figures_table, timeline_table


@click.command()
@click.option(
    "--scale",
    type=Number(0, 10, min_open=True),
    help="1 is 12 nodes, 600 servers and 30,000 jobs a minute. Default: sized to this machine.",
)
@click.option("--duration", "duration_s", type=POSITIVE, help="Seconds for which jobs are offered.")
@click.option("--kill", type=click.IntRange(0), help="Kill this many nodes halfway through.")
@click.option("--nodes", type=click.IntRange(1, 32), help="Default: follows the scale.")
@click.option("--speed", type=POSITIVE, help="Speed up servers, deadlines and traffic alike.")
@click.option("--load", type=POSITIVE, help="Share of the pool's capacity to offer. Default: 0.7.")
@click.option("--seed", type=int, help="Chooses the jobs.")
@click.option(
    "--data",
    type=click.Path(file_okay=False, path_type=Path),
    help="Keep the config, logs and nodes' data in this new folder.",
)
@click.option("--json", "as_json", is_flag=True, help="Print the results as JSON.")
def command(scale: float | None, data: Path | None, as_json: bool, **chosen: Any) -> None:
    """Run simulated servers, a cluster and traffic, and print the results."""
    demo = replace(sized_demo(scale), **{k: v for k, v in chosen.items() if v is not None})
    if demo.kill > (spare := (demo.nodes - 1) // 2):
        message = f"a majority must stay up, so at most {spare} of {demo.nodes} nodes."
        raise click.BadParameter(message, param_hint="--kill")
    with supervising(), scratch_folder(data) as folder:
        result = run_demo(demo, folder, partial(click.echo, err=True))
    if as_json:
        click.echo(msgspec.json.encode(result))
    else:
        Console(markup=False).print(timeline_table(result.load), figures_table(result.figures()))
    if faults := result.faults():
        raise click.ClickException(f"Something went wrong: {'; '.join(faults)}.")
