"""`keelhaul bench cluster`."""

import shlex
import tempfile
from collections import defaultdict
from dataclasses import replace
from pathlib import Path
from typing import Any

import click
import msgspec

from keelhaul.cli._simulation import POSITIVE, Number, supervising
from keelhaul.local.processes import KEELHAUL
from keelhaul_bench.agents.traffic import KINDS
from keelhaul_bench.agents.trial import is_rule
from keelhaul_bench.cluster.breakdown import measure_breakdown
from keelhaul_bench.cluster.figures import Figures, WrongResult
from keelhaul_bench.cluster.scenarios import SCENARIOS
from keelhaul_bench.cluster.setup import System
from keelhaul_bench.cluster.steady import measure_steady

_LISTING = "\b\nScenarios:\n" + "\n".join(f"  {n:13} {s.about}" for n, s in SCENARIOS.items())


@click.command("cluster", epilog=_LISTING)
@click.argument("scenarios", nargs=-1, type=click.Choice(list(SCENARIOS)), metavar="[SCENARIO]...")
@click.option(
    "--system",
    "versions",
    multiple=True,
    metavar="NAME=COMMAND",
    help="Another checkout's keelhaul command, to run in turn with this one.",
)
@click.option(
    "--peer",
    "peers",
    multiple=True,
    metavar="NAME=COMMAND",
    help="Another engine behind the same job API, as in benchmarks/peers.",
)
@click.option(
    "--rule",
    "rules",
    multiple=True,
    help="For agents: sticky or cache-aware, followed with no scheduler. Add /fill=0.5 to tune it.",
)
@click.option("--peer-processes", type=click.IntRange(1, 32), default=18, show_default=True)
@click.option("--without-self", is_flag=True, help="Run only the other systems and peers.")
@click.option("--repeats", type=click.IntRange(1), default=1, show_default=True)
@click.option(
    "--scale", type=Number(0, 10, min_open=True), default=1.0, help="Of servers and jobs."
)
@click.option("--nodes", type=click.IntRange(1, 32))
@click.option("--workers", type=click.IntRange(1, 16))
@click.option("--partitions", type=click.IntRange(1, 16))
@click.option(
    "--node-cores", type=click.IntRange(1), help="Cores that the nodes get to themselves."
)
@click.option("--kill", "killed", type=click.IntRange(0), help="Nodes to kill after the warm-up.")
@click.option("--rate", type=POSITIVE, help="Jobs a second. For cpu-overload, the known peak.")
@click.option("--speed", type=POSITIVE, help="Speed up servers, deadlines and traffic alike.")
@click.option("--warmup", "warmup_s", type=POSITIVE, help="Seconds. Default: 40.")
@click.option("--measure", "measure_s", type=POSITIVE, help="Seconds. Default: mostly 30.")
@click.option(
    "--drain", "drain_s", type=POSITIVE, help="Longest wait for jobs. Default: mostly 300."
)
@click.option("--retained", type=click.IntRange(2), help="Jobs to keep. Default: 200,000.")
@click.option("--world", type=click.IntRange(0), help="For agents: its number. Default: 0.")
@click.option("--held-out", is_flag=True, help="For agents: take it from the held-out worlds.")
@click.option(
    "--traffic", type=click.Choice(KINDS), multiple=True, help="For agents. Default: all."
)
@click.option(
    "--scratch",
    type=click.Path(exists=True, file_okay=False),
    help="A folder on the disk to test. Default: the temporary folder.",
)
@click.option("--json", "as_json", is_flag=True, help="Print a JSON line for each run.")
@click.option("--breakdown", is_flag=True, help="Print where the time goes instead. Needs Linux.")
def command(
    scenarios: tuple[str, ...],
    versions: tuple[str, ...],
    peers: tuple[str, ...],
    rules: tuple[str, ...],
    peer_processes: int,
    without_self: bool,
    repeats: int,
    scale: float,
    scratch: str | None,
    as_json: bool,
    breakdown: bool,
    **chosen: Any,
) -> None:
    """Measure real clusters on this machine through the HTTP API. The default is `real`.

    At full scale this wants 32 cores.
    """
    if breakdown and (as_json or peers):
        raise click.UsageError("--breakdown does not go with --json or --peer.")
    if breakdown and any(SCENARIOS[name].measure is not measure_steady for name in scenarios):
        raise click.UsageError("--breakdown needs a scenario with a steady load, such as real.")
    systems = [] if without_self else [System("keelhaul", KEELHAUL)]
    systems += [_system(text, None) for text in versions]
    systems += [_system(text, peer_processes) for text in peers]
    systems += [System(name, (), rule=name) for name in rules]
    if rules and (scenarios != ("agents",) or not all(map(is_rule, rules))):
        raise click.UsageError("--rule takes sticky or cache-aware, and only for agents.")
    changes = {name: value for name, value in chosen.items() if value not in (None, ())}
    for name in scenarios or ["real"]:
        scenario = SCENARIOS[name]
        setup = replace(scenario.setup, servers=round(scenario.setup.servers * scale), **changes)
        runs = defaultdict(list)
        for seed in range(1, repeats + 1):
            for system in systems:
                click.echo(f"{name}: {system.name}, run {seed} of {repeats}", err=True)
                with supervising(), tempfile.TemporaryDirectory(dir=scratch) as folder:
                    arguments = replace(setup, seed=seed), system, Path(folder)
                    try:
                        if breakdown:
                            click.echo(measure_breakdown(*arguments))
                            continue
                        figures = scenario.measure(*arguments)
                    except WrongResult as error:
                        raise click.ClickException(f"{system.name}: {error}") from error
                runs[system.name].append(figures)
                if as_json:
                    rounded = {key: value and round(value, 4) for key, value in figures.items()}
                    click.echo(
                        msgspec.json.encode({"scenario": name, "system": system.name} | rounded)
                    )
        for system_name, results in () if as_json else runs.items():
            _print_runs(f"{name} ({scenario.about}): {system_name}", results)


def _system(text: str, peer_processes: int | None) -> System:
    name, _, command_line = text.partition("=")
    try:
        words = shlex.split(command_line)
    except ValueError:
        words = []
    if not name or not words:
        raise click.UsageError(f"Write NAME=COMMAND, not {text!r}.")
    return System(name, words, peer_processes)


def _print_runs(title: str, runs: list[Figures]) -> None:
    click.secho(title, bold=True)
    for key in dict.fromkeys(key for run in runs for key in run):
        cells = "".join(f"{_number(run.get(key)):>11}" for run in runs)
        click.echo(f"  {key.replace('_', ' '):36}{cells}")


def _number(value: float | None) -> str:
    if value is None:
        return "-"
    return f"{value:,.0f}" if abs(value) >= 100 else f"{value:.3g}"
