"""What the commands that start processes on this machine have in common."""

import math
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import click

from keelhaul.config.error import ConfigError
from keelhaul.local.processes import StartError, interrupt_on_termination


class Number(click.FloatRange):
    """A `FloatRange` that also refuses NaN."""

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> Any:
        number = super().convert(value, param, ctx)
        if math.isnan(number):
            self.fail(f"{value!r} is not a number.", param, ctx)
        return number


POSITIVE = Number(0, 1e6, min_open=True)


@contextmanager
def supervising() -> Iterator[None]:
    """Clean up on SIGTERM as on Ctrl-C, and turn expected failures into messages."""
    interrupt_on_termination()
    try:
        yield
    except (ConfigError, StartError, OSError) as error:
        raise click.ClickException(str(error)) from error


@contextmanager
def scratch_folder(kept: Path | None) -> Iterator[Path]:
    """A temporary folder, or else the one to keep, which must be new or empty."""
    if kept is None:
        with tempfile.TemporaryDirectory(prefix="keelhaul-", ignore_cleanup_errors=True) as name:
            yield Path(name)
        return
    kept.mkdir(parents=True, exist_ok=True)
    if any(kept.iterdir()):
        raise click.ClickException(f"{kept} is not empty. Name a new folder.")
    yield kept
