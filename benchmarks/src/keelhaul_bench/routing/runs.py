"""Runs trials, each in a process of its own, and keeps their figures on disk."""

import ast
import hashlib
import importlib
import multiprocessing
import os
import pkgutil
import sys
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import cache
from pathlib import Path

import msgspec

import keelhaul.routing
from keelhaul.sim import kv
from keelhaul.sim.world import WORLDS
from keelhaul_bench import agents
from keelhaul_bench.agents.trial import is_rule
from keelhaul_bench.routing import releases, rivals
from keelhaul_bench.routing.rows import AGENT_ROWS, ALL_ROWS, FAMILIES, ROWS, SIZES, Source
from keelhaul_bench.routing.summary import Summary
from keelhaul_bench.routing.trial import OURS, UNLABELLED, is_from_git


@dataclass(frozen=True)
class Run:
    row: str
    number: int
    # A router's name, and after each + a constant of `keelhaul.routing` that is set for it.
    router: str
    source: Source
    size: str
    seed: int

    def key(self) -> str:
        name, changes = parse(self.router)
        source = self.source
        logs = [
            _digest(path) for path in (source.outcomes, source.lengths, source.arrivals) if path
        ]
        place = self.row, self.number, self.size, self.seed, _family(source.family), logs
        router = _code(name.removesuffix(UNLABELLED)), name.endswith(UNLABELLED), changes
        edition = _agents_code() if self.row in AGENT_ROWS else ROWS[self.row].edition
        return hashlib.sha256(repr((edition, place, router)).encode()).hexdigest()[:32]

    def measure(self) -> Summary:
        """Changes the router's modules, so it needs a process of its own."""
        name, changes = parse(self.router)
        for module, constant, value in changes:
            setattr(sys.modules[module], constant, value)
        return (
            ALL_ROWS[self.row]
            .trial(self.source, self.number, SIZES[self.size], self.seed)
            .run(name)
        )


def parse(router: str) -> tuple[str, list[tuple[str, str, object]]]:
    """`ours+queueing.prices.WIDTH=0.2` is ours with that constant changed."""
    name, *texts = router.split("+")
    changes: list[tuple[str, str, object]] = []
    for text in texts:
        path, _, value = text.partition("=")
        module, _, constant = f"keelhaul.routing.{path}".rpartition(".")
        getattr(importlib.import_module(module), constant)
        changes.append((module, constant, ast.literal_eval(value)))
    return name, changes


@cache
def _digest(path: Path) -> str:
    files = sorted(path.rglob("*.py")) if path.is_dir() else [path]
    return hashlib.sha256(b"".join(file.read_bytes() for file in files)).hexdigest()


def _agents_code() -> str:
    """Any change to those rows' worlds, engine, servers or rules has them run again."""
    return _digest(Path(agents.__path__[0])) + _digest(Path(kv.__path__[0]))


def _source_of(name: str) -> str:
    return name + _digest(Path(sys.modules[pkgutil.resolve_name(name).__module__].__file__ or ""))


def _family(name: str) -> str:
    return name if name in WORLDS else _source_of(FAMILIES.get(name, name))


def _code(router: str) -> str:
    """A rule uses our predictors, but is not run again for each change to them."""
    if is_from_git(router):
        return releases.commit_of(router)
    if is_rule(router):
        return router
    if router in rivals.RULES:
        return router + _digest(Path(rivals.__path__[0]))
    ours = _digest(Path(keelhaul.routing.__path__[0]))
    return ours if router == OURS else ours + _source_of(router)


def measure(runs: Sequence[Run], folder: Path, processes: int) -> Iterator[tuple[Run, Summary]]:
    """Yields each run's figures as they come, at once if the folder has them."""
    folder.mkdir(parents=True, exist_ok=True)
    # Loaded before the fork, so that edits to the source cannot reach runs that start later.
    keelhaul.routing.create_router(0)
    missing = []
    for run, path in [(run, folder / f"{run.key()}.json") for run in runs]:
        if path.exists():
            yield run, msgspec.json.decode(path.read_bytes(), type=Summary)
            continue
        missing.append((run, path))
        if is_from_git(name := parse(run.router)[0].removesuffix(UNLABELLED)):
            releases.load(releases.commit_of(name))
    if missing:
        with multiprocessing.get_context("fork").Pool(processes, maxtasksperchild=1) as pool:
            yield from pool.imap_unordered(_measure, missing)


def _measure(task: tuple[Run, Path]) -> tuple[Run, Summary]:
    run, path = task
    summary, draft = run.measure(), path.with_suffix(f".{os.getpid()}")
    draft.write_bytes(msgspec.json.encode(summary))
    draft.replace(path)
    return run, summary
