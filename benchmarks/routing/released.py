"""The router of an earlier commit, taken from git and made to run in today's engine."""

import dataclasses
import importlib
import io
import re
import subprocess
import sys
import tarfile
import tempfile
from functools import cache
from pathlib import Path

from keelhaul.routing import interface

RELEASE = "42d7c25"
_PACKAGE = "keelhaul_released"


@cache
def _load():
    """Imports the release's routing package under another name, beside today's."""
    archive = subprocess.run(
        ["git", "archive", f"{RELEASE}:src/keelhaul"],
        cwd=Path(__file__).parents[2],
        capture_output=True,
        check=True,
    ).stdout
    with tempfile.TemporaryDirectory() as folder, tarfile.open(fileobj=io.BytesIO(archive)) as tar:
        for member in (each for each in tar if each.name.endswith(".py")):
            path = Path(folder, _PACKAGE, member.name)
            path.parent.mkdir(parents=True, exist_ok=True)
            source = tar.extractfile(member).read().decode()
            path.write_text(re.sub(r"\b(from|import) keelhaul\b", rf"\1 {_PACKAGE}", source))
        Path(folder, _PACKAGE, "__init__.py").write_text("")
        sys.path.append(folder)
        routing = importlib.import_module(f"{_PACKAGE}.routing")
        routing.create_router(0)
        sys.path.remove(folder)
    # The engine may read fields that attempts have gained since. They keep their defaults.
    for field in dataclasses.fields(interface.Attempt):
        if not hasattr(routing.interface.Attempt, field.name):
            setattr(routing.interface.Attempt, field.name, field.default)
    return routing


class Released:
    """Today's `Router`. Tasks and completions pass through, since they have only gained fields."""

    def __init__(self, seed):
        self._old = _load().interface
        self._router = _load().create_router(seed)

    def __getattr__(self, name):
        # The release ignores events that it never knew.
        method = getattr(self._router, name, lambda *arguments: None)
        setattr(self, name, method)
        return method

    def failed(self, now, attempt, failure):
        fault = getattr(self._old.Fault, failure.fault.name, self._old.Fault.BROKEN)
        self._router.failed(now, attempt, fault, failure.message)

    def take_actions(self):
        return [
            getattr(interface, type(action).__name__)(
                *map(action.__getattribute__, action.__slots__)
            )
            for action in self._router.take_actions()
            if not isinstance(action, self._old.SpendRetry)
        ]
