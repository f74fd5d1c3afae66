"""The `keelhaul` command."""

import importlib
import os
import pkgutil
from importlib.metadata import entry_points
from typing import cast

import click

# Our arrays are small, so a pool of BLAS threads in each of many processes would only waste CPU.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

# The package in `benchmarks/` adds these commands. It is not part of the wheel.
_BENCHMARK_COMMANDS = ("bench", "chaos")


class _Commands(click.Group):
    """Each public module here is one command, imported only when it is called."""

    def list_commands(self, ctx: click.Context) -> list[str]:
        return sorted([*_own_commands(), *entry_points(group="keelhaul.commands").names])

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name in _own_commands():
            module = importlib.import_module(f"{__name__}.{cmd_name.replace('-', '_')}")
            return cast(click.Command, module.command)
        for entry_point in entry_points(group="keelhaul.commands", name=cmd_name):
            return cast(click.Command, entry_point.load())
        if cmd_name in _BENCHMARK_COMMANDS:
            raise click.ClickException(
                f"`keelhaul {cmd_name}` comes with the source, not with the installed package. "
                "Clone the repository, run `make install` there, and use .venv/bin/keelhaul."
            )
        return None


def _own_commands() -> list[str]:
    names = [each.name for each in pkgutil.iter_modules(__path__)]
    return [name.replace("_", "-") for name in names if not name.startswith("_")]


@click.group(cls=_Commands)
@click.version_option(package_name="keelhaul")
def main() -> None:
    """Route multi-step AI jobs across unequal model servers."""
