"""`keelhaul bench routing` and `keelhaul bench tune`."""

import os
import pkgutil
import threading
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any, BinaryIO

import click
import msgspec
from rich.console import Console
from rich.progress import MofNCompleteColumn, Progress, SpinnerColumn, TimeElapsedColumn

from keelhaul.sim.world import HELD_OUT, TUNING, WORLDS
from keelhaul_bench.routing import report, stored, tables, tuning
from keelhaul_bench.routing.cases import CASES, STANDARD
from keelhaul_bench.routing.replay import LengthReplay, OutcomeReplay
from keelhaul_bench.routing.rivals import RIVALS
from keelhaul_bench.routing.runner import Runner, open_runner
from keelhaul_bench.routing.targets import targets
from keelhaul_bench.routing.trial import OURS, TUNABLE, Place, Trial, ground_of

_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)
_FOLDER = click.Path(file_okay=False, path_type=Path)


class _Names(click.ParamType[list[str]]):
    """A comma-separated list of names, and of groups that stand for several."""

    name = "names"

    def __init__(self, names: Sequence[str], groups: Mapping[str, Sequence[str]]) -> None:
        self._known = {name: [name] for name in names} | {**groups}

    def convert(self, value: str, param: Any, ctx: Any) -> list[str]:
        names: list[str] = []
        for name in filter(None, map(str.strip, value.split(","))):
            if name not in self._known and not (OURS in self._known and _is_factory(name)):
                self.fail(f"{name!r} is not one of {', '.join(self._known)}.", param, ctx)
            names += self._known.get(name, [name])
        return list(dict.fromkeys(names))


def _is_factory(name: str) -> bool:
    try:
        return ":" in name and callable(pkgutil.resolve_name(name))
    except (ImportError, AttributeError, ValueError) as error:
        raise click.BadParameter(f"{name}: {error}") from error


_WORLDS = _Names(
    [*WORLDS],
    {"tuning": [w.name for w in TUNING], "held-out": [w.name for w in HELD_OUT], "all": [*WORLDS]},
)
_CASES = _Names(
    [*CASES],
    {
        "steady": [name for name in CASES if name.startswith("steady")],
        "standard": [case.name for case in STANDARD],
        "all": [*CASES],
    },
)


def _shared_options(command: Callable[..., None]) -> Callable[..., None]:
    for option in (
        click.option("--processes", type=click.IntRange(1), default=os.cpu_count() or 1),
        click.option(
            "--tuned",
            type=_FOLDER,
            default="keelhaul-tuned",
            show_default=True,
            help="Where capacities, settings and misses are stored. Overrides the packaged ones.",
        ),
        click.option("--arrivals", type=_FILE, help="Replay this CSV's arrival_s column."),
        click.option("--lengths", type=_FILE, help="Add a world that replays this CSV's steps."),
        click.option("--outcomes", type=_FILE, help="Add a world that replays these JSON Lines."),
        click.option("--worlds", type=_WORLDS, help="Names, tuning, held-out or all [quillmark]."),
    ):
        command = option(command)
    return command


def _places(
    worlds: list[str] | None, outcomes: Path | None, lengths: Path | None, arrivals: Path | None
) -> list[Place]:
    recordings = (OutcomeReplay, outcomes), (LengthReplay, lengths)
    replays: list[Place] = [(replay, path, arrivals) for replay, path in recordings if path]
    if arrivals and not replays:
        raise click.UsageError("--arrivals needs --outcomes or --lengths.")
    return [*(worlds or ()), *replays] or ["quillmark"]


@contextmanager
def _working(
    places: list[Place], folder: Path, processes: int
) -> Iterator[tuple[Runner, dict[Place, stored.Stored], Callable[[int], None]]]:
    """A runner with a progress line, what is stored of each place, and a way to set the total."""
    try:
        kept = {place: stored.load(folder, ground_of(place).world.name) for place in places}
    except ValueError as error:
        raise click.ClickException(str(error)) from error

    def complete(place: Place) -> stored.Stored:
        if found := kept[place]:
            return found
        name = ground_of(place).world.name
        click.echo(f"Finding the capacity of {name}. Its rivals are not tuned yet.", err=True)
        found = stored.Stored(tuning.calibrate(runner, place))
        stored.save(folder, name, found)
        return found

    columns = SpinnerColumn(), "runs", MofNCompleteColumn(), TimeElapsedColumn()
    console = Console(stderr=True)
    progress = Progress(*columns, console=console, transient=True, disable=not console.is_terminal)
    with open_runner(processes) as runner, progress:
        line = progress.add_task("", total=None)
        runner.on_run = lambda: progress.advance(line)
        completed = dict(zip(places, runner.map(complete, places), strict=True))
        yield runner, completed, lambda total: progress.reset(line, total=total)


@click.command()
@_shared_options
@click.option("--cases", type=_CASES, default="steady-70", help="Names, steady, standard or all.")
@click.option(
    "--routers",
    type=_Names([OURS, report.LEADERS, *TUNABLE], {"rivals": [*RIVALS], "all": [OURS, *TUNABLE]}),
    default=OURS,
    help="ours, bound, rivals or their names, leaders (each case's best rivals), all, "
    "or module:function that makes a router from a seed.",
)
@click.option("--seeds", type=click.IntRange(1, 100), default=1, help="Run seeds 1 to this.")
@click.option("--cells", type=click.IntRange(1, 48), default=1, help="Routers that share the pool.")
@click.option("--scale", type=click.FloatRange(0.01, 10), help="Of 600 servers [cells / 12].")
@click.option("--store", is_flag=True, help="Keep the rivals' and the bound's misses in --tuned.")
@click.option("--json", "json_file", type=click.File("wb"), help="Write every figure.")
@click.option("--plots", type=_FOLDER, help="Draw into this folder.")
@click.option("--with", "earlier", type=_FILE, multiple=True, help="Add the runs of a --json file.")
def routing(
    tuned: Path,
    processes: int,
    cases: list[str],
    routers: list[str],
    seeds: int,
    cells: int,
    scale: float | None,
    store: bool,
    json_file: BinaryIO | None,
    plots: Path | None,
    earlier: Sequence[Path],
    **where: Any,
) -> None:
    """Hold the router against its rivals on a virtual clock."""
    if store and (cells > 1 or scale):
        raise click.UsageError("--store keeps only runs of one cell at the usual scale.")
    reports = [_read_report(path) for path in earlier]
    with _working(_places(**where), tuned, processes) as (runner, kept, expect):
        trials = [
            Trial.tuned(kept[place], place, case, router, seed, cells=cells, scale=scale)
            for place, case, router in report.grid(kept, cases, routers)
            for seed in range(1, seeds + 1)
        ]
        expect(len(trials))
        results = report.measure(runner, trials, kept)
    for other in reports:
        results.include(other)
    if store:
        results.store(tuned)
    console = Console(width=200, markup=False)
    for table in (*tables.details(results), tables.standings(results), targets(results)):
        if table.rows:
            console.print(table)
    if json_file:
        json_file.write(msgspec.json.encode(results))
    if plots:
        from keelhaul_bench.routing.plots import draw

        for path in draw(results, plots):
            click.echo(f"Drew {path}")


def _read_report(path: Path) -> report.Report:
    try:
        return msgspec.json.decode(path.read_bytes(), type=report.Report)
    except msgspec.DecodeError as error:
        raise click.ClickException(f"{path} was not written by --json: {error}") from error


@click.command()
@_shared_options
@click.option("--cases", type=_CASES, default="standard", help="Names, steady or standard.")
@click.option(
    "--routers", type=_Names([report.LEADERS, *TUNABLE], {"rivals": [*RIVALS]}), default="rivals"
)
@click.option("--rounds", type=click.IntRange(1), default=10, help="Of four tries each.")
def tune(
    tuned: Path, processes: int, cases: list[str], routers: list[str], rounds: int, **where: Any
) -> None:
    """Tune the rival routers for their lowest miss rates. Running it again tunes further."""
    with _working(_places(**where), tuned, processes) as (runner, kept, _):

        def tune_one(task: tuple[Place, str, str]) -> None:
            place, case, router = task
            name = ground_of(place).world.name
            for _ in tuning.tune(runner, place, kept[place], case, router, rounds):
                with saving:
                    stored.save(tuned, name, kept[place])
            click.echo(f"Tuned {router} for {name}, {case}")

        saving = threading.Lock()
        runner.map(tune_one, report.grid(kept, cases, routers))
