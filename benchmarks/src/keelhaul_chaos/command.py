"""`keelhaul chaos`."""

import asyncio
import dataclasses
import random
import shutil
import tempfile
import time
from pathlib import Path
from typing import Any

import click
import msgspec
import uvloop

from keelhaul.config.load import ConfigError, load_config
from keelhaul.local.processes import StartError, interrupt_on_termination, raise_open_file_limit
from keelhaul.sim.world import QUILLMARK
from keelhaul_chaos import report
from keelhaul_chaos.clients.process import Plan
from keelhaul_chaos.clients.recording import Recording
from keelhaul_chaos.faults.schedule import DRAWS, possible
from keelhaul_chaos.run import run
from keelhaul_chaos.scenarios import SCENARIOS
from keelhaul_chaos.stories.command import stories

_POSITIVE = click.FloatRange(0, 1e6, min_open=True)
_FOLDER = click.Path(file_okay=False, path_type=Path)
_SCENARIO_LIST = "\b\nScenarios:\n" + "\n".join(f"  {n:22}{s.about}" for n, s in SCENARIOS.items())

_scenario = click.option(
    "--scenario",
    "name",
    type=click.Choice(list(SCENARIOS)),
    default="mixed",
    metavar="NAME",
    help="Default: mixed.",
)
_seed = click.option(
    "--seed", type=int, default=lambda: random.randrange(1_000_000), help="Default: a new one."
)
_json = click.option("--json", "as_json", is_flag=True, help="Print the whole report as JSON.")


@click.group(invoke_without_command=True, epilog=_SCENARIO_LIST)
@_scenario
@_seed
@click.option("--nodes", type=click.IntRange(1, 32), help="Nodes in the cluster.")
@click.option("--workers", type=click.IntRange(1, 16), help="Processes on each node.")
@click.option("--servers", type=click.IntRange(3, 6000), help="Simulated model servers.")
@click.option("--speed", type=_POSITIVE, help="How many times faster the servers run.")
@click.option("--load", type=_POSITIVE, help="Offered load, where 1 is the pool's capacity.")
@click.option("--retention", "retention_s", type=_POSITIVE, help="Seconds to keep ended jobs.")
@click.option(
    "--fault", "faults", type=click.Choice(list(DRAWS)), multiple=True, help="Draw only these."
)
@click.option("--duration", "duration_s", type=_POSITIVE, help="Default: each fault once.")
@click.option("--out", type=_FOLDER, help="A new folder in which to keep the record and the logs.")
@_json
@click.pass_context
def command(
    context: click.Context, /, name: str, seed: int, out: Path | None, as_json: bool, **sizes: Any
) -> None:
    """Break a cluster under load on this machine, and check every promise.

    Exits 1 if one was broken, and then keeps the record and the nodes' logs.
    """
    interrupt_on_termination()
    if context.invoked_subcommand:
        return
    scenario = SCENARIOS[name]
    if scenario.script and (sizes["faults"] or sizes["duration_s"]):
        raise click.UsageError(f"The scenario {name} has its own faults and duration.")
    scenario = dataclasses.replace(scenario, **{k: v for k, v in sizes.items() if v})
    if scenario.script and scenario.nodes < 3:
        raise click.UsageError(f"The scenario {name} needs at least 3 nodes.")
    if impossible := [fault for fault in sizes["faults"] if not possible(fault, scenario.nodes)]:
        raise click.UsageError(f"{scenario.nodes} nodes cannot have {', '.join(impossible)}.")
    folder = _new_folder(out) if out else Path(tempfile.mkdtemp(prefix="keelhaul-chaos-"))
    began = time.monotonic()

    def say(text: str) -> None:
        click.echo(f"{time.monotonic() - began:6.1f} s  {text}", err=True)

    say(f"{name} with seed {seed}, in {folder}")
    try:
        uvloop.run(run(scenario, seed, folder, say))
    except StartError as error:
        raise click.ClickException(str(error)) from None
    verdict = report.judge([folder / "record"], scenario.expected)
    if not out and not verdict.broken:
        shutil.rmtree(folder)
    _conclude(verdict, as_json)


@command.command()
@click.option("--config", "config_path", type=click.Path(path_type=Path), required=True)
@click.option("--rate", type=_POSITIVE, required=True, help="Jobs a second.")
@click.option("--duration", "duration_s", type=_POSITIVE, required=True, help="Seconds of load.")
@click.option("--speed", type=_POSITIVE, default=1.0, help="As given to the simulated servers.")
@_seed
@click.option("--out", type=_FOLDER, required=True, help="A new folder for the record.")
def record(
    config_path: Path, rate: float, duration_s: float, speed: float, seed: int, out: Path
) -> None:
    """Load a running cluster of simulated servers, and record what its clients see."""
    try:
        config = load_config(config_path)
    except ConfigError as error:
        raise click.ClickException(str(error)) from None
    raise_open_file_limit()
    world, folder = QUILLMARK.faster(speed), _new_folder(out)

    async def load() -> None:
        async with Recording(
            Plan(config=config, world=world, jobs_per_s=rate, seed=seed, folder=folder)
        ):
            click.echo(f"Recording with seed {seed}.", err=True)
            await asyncio.sleep(duration_s)

    uvloop.run(load())


@command.command()
@click.argument(
    "folders", nargs=-1, required=True, type=click.Path(True, file_okay=False, path_type=Path)
)
@_scenario
@_json
def check(folders: tuple[Path, ...], name: str, as_json: bool) -> None:
    """Check the records of one run's clients, servers and faults, found in FOLDERS."""
    try:
        verdict = report.judge(folders, SCENARIOS[name].expected)
    except ValueError as error:
        raise click.ClickException(str(error)) from None
    _conclude(verdict, as_json)


command.add_command(stories)


def _new_folder(path: Path) -> Path:
    if path.exists() and any(path.iterdir()):
        raise click.UsageError(f"{path} is not empty.")
    path.mkdir(parents=True, exist_ok=True)
    return path.resolve()


def _conclude(verdict: report.Report, as_json: bool) -> None:
    click.echo(msgspec.json.encode(verdict) if as_json else "\n".join(report.lines(verdict)))
    raise SystemExit(1 if verdict.broken else 0)
