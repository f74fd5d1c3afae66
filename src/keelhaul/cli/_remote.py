"""What the commands that talk to a cluster share: their options, errors and printing."""

import asyncio
import functools
import io
import re
import ssl
import sys
from collections.abc import Awaitable, Callable, Iterable
from typing import Any

import click
import msgspec
from rich import box
from rich.console import Console
from rich.table import Column, Table
from rich.text import Text

from keelhaul.client import AsyncClient, Denied, Job, KeelhaulError

# The last ranges change the direction of the text after them, and so could disguise a line.
_CONTROLS = re.compile(r"[\x00-\x08\x0b-\x1f\x7f-\x9f\u202a-\u202e\u2066-\u2069]")


def remote(
    patience_s: float = 3.0,
) -> Callable[[Callable[..., Awaitable[None]]], Callable[..., None]]:
    """Give a command the connection options and `--json`, and call it with a client."""

    def decorate(action: Callable[..., Awaitable[None]]) -> Callable[..., None]:
        @click.option(
            "--url",
            help="Nodes, separated by commas. Default: $KEELHAUL_URL or http://127.0.0.1:7400.",
        )
        @click.option("--key", help="Default: $KEELHAUL_KEY, which other users cannot see.")
        @click.option(
            "--ca",
            type=click.Path(exists=True, dir_okay=False),
            help="The certificate of the authority that signed the nodes' own.",
        )
        @click.option(
            "--patience",
            type=click.FloatRange(min=0),
            default=patience_s,
            show_default=True,
            help="Seconds to keep trying while the cluster is busy or out of reach.",
        )
        @click.option("--json", "as_json", is_flag=True, help="Print JSON.")
        @functools.wraps(action)
        def run(
            url: str | None, key: str | None, ca: str | None, patience: float, **rest: Any
        ) -> None:
            async def connected() -> None:
                tls = ssl.create_default_context(cafile=ca) if ca else None
                async with AsyncClient(url, key=key, patience_s=patience, tls=tls) as client:
                    await action(client, **rest)

            if isinstance(sys.stdout, io.TextIOWrapper):
                sys.stdout.reconfigure(encoding="utf-8")
            try:
                asyncio.run(connected())
            except Denied as error:
                hint = "Give the key in $KEELHAUL_KEY, or with --key."
                raise click.ClickException(f"{harmless(str(error))} {hint}") from None
            except (KeelhaulError, ValueError, ssl.SSLError) as error:
                raise click.ClickException(harmless(str(error))) from None

        return run

    return decorate


def harmless(text: str) -> str:
    """Users' and models' text must not steer the terminal."""
    return _CONTROLS.sub("\N{REPLACEMENT CHARACTER}", text.replace("\r\n", "\n"))


def one_line(text: str) -> str:
    """A label or a message must not pass for further lines of ours."""
    return harmless(text).replace("\n", " ").replace("\t", " ")


def print_json(value: object) -> None:
    # JSON itself escapes only the controls below the space.
    text = _CONTROLS.sub(lambda c: f"\\u{ord(c[0]):04x}", msgspec.json.encode(value).decode())
    # Not click.echo, which would write underneath a progress bar.
    print(text, flush=True)


def print_table(headings: str, rows: Iterable[Iterable[object]]) -> None:
    """Headings are separated by commas. One that starts with > is set to the right."""
    columns = [
        Column(name.lstrip(">"), justify="right" if name[0] == ">" else "left", overflow="fold")
        for name in headings.split(", ")
    ]
    table = Table(*columns, box=box.SIMPLE_HEAD, show_edge=False, pad_edge=False)
    for row in rows:
        table.add_row(*(Text("" if cell is None else one_line(str(cell))) for cell in row))
    # A pipe has no width, and what reads it wants each row on one line.
    Console(width=None if sys.stdout.isatty() else 1000).print(table)


def headline(job: Job) -> str:
    done = sum(step.status != "pending" for step in job.steps)
    line = f"{job.id} {job.status}, {done} of {len(job.steps)} steps"
    if job.duration_s is not None:
        line += f", {job.duration_s:.1f} s" + (" (late)" if isinstance(job.late_s, float) else "")
    if calls := job.steps and getattr(job.steps[job.output_index], "tool_calls", None):
        line += f", calling {', '.join(call.function.name for call in calls)}"
    if job.tool_calls:
        names = ", ".join(dict.fromkeys(call.function.name for call in job.tool_calls))
        line += f", waiting for the results of {names}"
    elif job.waiting:
        line += ", waiting for more"
    if job.truncated:
        line += ", truncated at a step's max_tokens"
    if job.error is not None:
        line += f": {job.error.message} ({job.error.code})"
    return one_line(line)


def print_job(job: Job, as_json: bool) -> None:
    """Only the answer goes to standard output, so that it can be piped."""
    if as_json:
        print_json(job)
        return
    click.echo(headline(job), err=job.output is not None)
    if job.output is not None:
        click.echo(harmless(job.output))
