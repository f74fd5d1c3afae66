"""The router of another commit, taken from git and made to run in today's engine."""

import importlib
import io
import re
import subprocess
import sys
import tarfile
import tempfile
from collections.abc import Mapping, Sequence
from functools import cache
from pathlib import Path
from typing import Any

from keelhaul.config.schema import Model
from keelhaul.jobs.request import JobRequest
from keelhaul.routing import interface
from keelhaul.routing.interface import Task

RELEASES = {"0.3.0": "42d7c25", "0.4.0": "ecd6cc0", "0.5.0": "bb4a049", "0.7.0": "15370c3d"}


def _git(*arguments: str) -> bytes:
    done = subprocess.run(["git", *arguments], cwd=Path(__file__).parents[4], capture_output=True)
    if done.returncode:
        raise ValueError(f"git {' '.join(arguments)}: {done.stderr.decode().strip()}")
    return done.stdout


@cache
def commit_of(name: str) -> str:
    """`name` is a release, or @ and anything that git takes for a commit."""
    revision = RELEASES.get(name) or name.removeprefix("@")
    return _git("rev-parse", "--verify", "--end-of-options", revision).decode().strip()


@cache
def load(commit: str) -> Any:
    """Imports the commit's package under another name, beside today's."""
    package, archive = f"keelhaul_{commit}", _git("archive", f"{commit}:src/keelhaul")
    with tempfile.TemporaryDirectory() as folder:
        with tarfile.open(fileobj=io.BytesIO(archive)) as tar:
            tar.extractall(Path(folder, package), filter="data")
        for path in Path(folder).rglob("*.py"):
            path.write_text(
                re.sub(r"\b(from|import) keelhaul\b", rf"\1 {package}", path.read_text())
            )
        Path(folder, package, "__init__.py").write_text("")
        sys.path.append(folder)
        importlib.import_module(f"{package}.routing").create_router(0)
        sys.path.remove(folder)
    return sys.modules[package]


class Released:
    """Today's `Router`. The old one gets a twin of each task, made of its own types."""

    def __init__(self, commit: str, seed: int) -> None:
        self._old = load(commit)
        self._router = self._old.routing.create_router(seed)
        self._twins: dict[Task, Any] = {}
        self._tasks: dict[str, Task] = {}

    def __getattr__(self, name: str) -> Any:
        return getattr(self._router, name)

    def hold(self, now: float, models: Sequence[Model], slots: Mapping[str, int]) -> None:
        fields = "name", "servers", "slots", "context_tokens"
        make = self._old.config.schema.Model
        self._router.hold(now, [make(**_fields(model, fields)) for model in models], slots)

    def admit(self, now: float, task: Task) -> Any:
        request = self._request(task.request)
        self._twins[task] = self._old.routing.interface.Task(task.id, request, task.accepted_at)
        self._tasks[task.id] = task
        return self._router.admit(now, self._twins[task])

    def _request(self, asked: JobRequest) -> Any:
        types = self._old.jobs.request
        steps = tuple(types.StepRequest(step.instruction, step.kind) for step in asked.steps)
        fields = _fields(asked, ("input", "workflow", "tenant", "deadline_s", "prefer"))
        if asked.prefer == "balanced":
            del fields["prefer"]  # 0.3.0 has no other.
        if asked.messages:
            fields["messages"] = tuple(types.Message(m.role, m.content) for m in asked.messages)
        if asked.live:
            fields["live"] = True
        return types.JobRequest(steps=steps, **fields)

    def advance(self, now: float, task: Task) -> None:
        twin = self._twins[task]
        for result in task.results[len(twin.results) :]:
            # Until 0.5.0 a task had only a list.
            (twin.commit if hasattr(twin, "commit") else twin.results.append)(result)
        self._router.advance(now, twin)

    def drop(self, now: float, task: Task) -> None:
        self._router.drop(now, self._twins[task])

    def feedback(self, now: float, task: Task, correct: bool) -> None:
        self._router.feedback(now, self._twins[task], correct)

    def finished(self, now: float, attempt: Any, completion: interface.Completion) -> None:
        make = self._old.routing.interface.Completion
        self._router.finished(now, attempt, make(**_fields(completion, make.__struct_fields__)))

    def failed(self, now: float, attempt: Any, failure: interface.Failure) -> None:
        old = self._old.routing.interface
        fault = old.Fault[failure.fault.name]
        if hasattr(old, "Failure"):
            self._router.failed(now, attempt, old.Failure(fault, failure.message))
        else:
            self._router.failed(now, attempt, fault, failure.message)

    def take_actions(self) -> list[interface.Action]:
        actions: list[interface.Action] = []
        for action in self._router.take_actions():
            match type(action).__name__:
                case "Send":
                    actions.append(interface.Send(action.attempt))
                case "Close":
                    actions.append(interface.Close(action.attempt))
                case "Commit":
                    actions.append(interface.Commit(self._tasks[action.task.id], action.result))
                case "Fail":
                    task = self._tasks[action.task.id]
                    actions.append(interface.Fail(task, action.code, action.message))
                case "Probe":
                    actions.append(interface.Probe(action.model, action.server))
                case "ReadGauges":
                    actions.append(interface.ReadGauges(action.model, action.server))
        return actions


class Recent(Released):
    """A router that knows sessions and tools, and is given every field that it has."""

    def hold(self, now: float, models: Sequence[Model], slots: Mapping[str, int]) -> None:
        make = self._old.config.schema.Model
        self._router.hold(now, [make(**_fields(m, make.__struct_fields__)) for m in models], slots)

    def _request(self, asked: JobRequest) -> Any:
        # Its messages are today's own, since copying them for each turn would take most of a run.
        types = self._old.jobs.request
        names = types.StepRequest.__struct_fields__
        steps = tuple(types.StepRequest(**_fields(step, names)) for step in asked.steps)
        fields = _fields(asked, types.JobRequest.__struct_fields__)
        return types.JobRequest(**fields | {"steps": steps})


def has_fixed_time_outs(commit: str) -> bool:
    """Whether its nodes counted the default time-out from acceptance, and not from progress."""
    return not hasattr(load(commit).jobs.request.JobRequest, "longest_s")


def released(commit: str, seed: int) -> Released:
    has_sessions = "session" in load(commit).jobs.request.JobRequest.__struct_fields__
    return (Recent if has_sessions else Released)(commit, seed)


def _fields(source: object, names: Sequence[str]) -> dict[str, Any]:
    # A field that has been removed since then keeps its default.
    return {name: getattr(source, name) for name in names if hasattr(source, name)}
