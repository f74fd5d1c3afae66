import asyncio
import secrets
import shlex
import sys
from collections.abc import Awaitable, Callable
from typing import Any, BinaryIO

import click
from rich.console import Console
from rich.progress import MofNCompleteColumn, Progress

from keelhaul.cli._job_files import read_jobs
from keelhaul.cli._remote import headline, one_line, print_job, print_json, remote
from keelhaul.client import (
    ApiError,
    AsyncClient,
    Denied,
    Job,
    KeelhaulError,
    OutcomeUnknown,
    Unavailable,
    image,
)
from keelhaul.jobs.request import MAX_TIMEOUT_S


class _Hopeless(KeelhaulError):
    """After such an error the remaining jobs are not sent, since they would get the same."""


_HOPELESS = (Denied, Unavailable, _Hopeless)


@click.command()
@click.argument("file", type=click.File("rb"))
@click.option("--wait/--no-wait", default=True, help="Wait for the answers (the default).")
@click.option(
    "--concurrency",
    type=click.IntRange(1, 10_000),
    default=32,
    show_default=True,
    help="Jobs under way at once.",
)
@click.option(
    "--idempotency-key",
    metavar="NAME",
    help="Name this run. Running the same file under the same name repeats no job.",
)
@click.option(
    "--image",
    "images",
    type=click.Path(exists=True, dir_okay=False),
    multiple=True,
    help="Add this PNG, JPEG, GIF or WebP to each job's input. May be repeated.",
)
@click.option("--session", metavar="ID", help="Send the jobs as calls of this session.")
@click.option(
    "--session-deadline",
    type=click.FloatRange(0, MAX_TIMEOUT_S, min_open=True),
    metavar="SECONDS",
    help="For the whole session, from its first call.",
)
@remote(patience_s=60.0)
async def command(
    client: AsyncClient,
    file: BinaryIO,
    wait: bool,
    concurrency: int,
    idempotency_key: str | None,
    images: tuple[str, ...],
    session: str | None,
    session_deadline: float | None,
    as_json: bool,
) -> None:
    """Run the jobs in FILE: JSON or JSON Lines, or - for standard input.

    Prints one job's answer, or a line for each of many in the file's order. Exits 1 if a job
    fails or is refused.
    """
    parts = [image(path) for path in images]
    try:
        requests = read_jobs(file.read(), parts)
    except ValueError as error:
        raise ValueError(f"{getattr(file, 'name', '-')}: {error}") from None

    if idempotency_key is not None and not idempotency_key.strip():
        raise click.BadParameter("It must not be empty.", param_hint="--idempotency-key")
    if session is None and session_deadline is not None:
        raise click.BadParameter("It needs --session.", param_hint="--session-deadline")
    for request in requests:
        request |= {"session": session, "session_deadline_s": session_deadline}
    name = secrets.token_hex(16) if idempotency_key is None else idempotency_key

    async def run(number: int) -> Job:
        try:
            job = await client.submit(
                **requests[number - 1], idempotency_key=f"{name}:{number}", after_deletion=False
            )
        except OutcomeUnknown as error:
            advice = f"Repeat the command with --idempotency-key {shlex.quote(name)}"
            raise _Hopeless(
                f"The job may or may not have been saved. {advice} to be sure. {error.cause}"
            ) from None
        except ApiError as error:
            if error.code != "key_ended":
                raise
            advice = "To run it again, use another --idempotency-key."
            raise KeelhaulError(f"The job was run before, and then deleted. {advice}") from None
        if wait and len(requests) == 1:
            click.echo(f"Waiting for {job.id}", err=True)
        try:
            return await client.wait(job.id) if wait else job
        except KeelhaulError as error:
            kind = _Hopeless if isinstance(error, _HOPELESS) else KeelhaulError
            raise kind(f"{job.id} was accepted, but waiting for it failed. {error}") from None

    if len(requests) == 1:
        job = await run(1)
        print_job(job, as_json)
        succeeded = job.status != "failed"
    else:
        succeeded = await _Batch(run, len(requests), as_json).finish(concurrency)
    if not succeeded:
        raise click.exceptions.Exit(1)


class _Batch:
    """Runs many jobs, and prints their outcomes in order as soon as each is due."""

    def __init__(self, run: Callable[[int], Awaitable[Job]], count: int, as_json: bool) -> None:
        self._run = run
        self._count = count
        self._as_json = as_json
        self._numbers = iter(range(1, count + 1))
        self._unprinted: dict[int, Job | KeelhaulError] = {}
        self._printed = 0
        self._failures = 0
        self._hopeless = False

    async def finish(self, concurrency: int) -> bool:
        with Progress(
            *Progress.get_default_columns(),
            MofNCompleteColumn(),
            console=Console(stderr=True, soft_wrap=True),
            redirect_stdout=sys.stdout.isatty(),
            disable=not sys.stderr.isatty(),
            transient=True,
        ) as progress:
            progress.add_task("Jobs", total=self._count)
            await asyncio.gather(*(self._work(progress) for _ in range(concurrency)))
        click.echo(
            f"{self._count} jobs, of which {self._failures} failed or were refused.", err=True
        )
        return not self._failures

    async def _work(self, progress: Progress) -> None:
        for number in self._numbers:
            try:
                if self._hopeless:
                    raise KeelhaulError("Not submitted, because of the errors before it.")
                self._unprinted[number] = await self._run(number)
            except KeelhaulError as error:
                self._unprinted[number] = error
                self._hopeless |= isinstance(error, _HOPELESS)
            progress.advance(progress.task_ids[0])
            while self._printed + 1 in self._unprinted:
                self._printed += 1
                self._print(self._printed, self._unprinted.pop(self._printed))

    def _print(self, number: int, outcome: Job | KeelhaulError) -> None:
        self._failures += not isinstance(outcome, Job) or outcome.status == "failed"
        if self._as_json:
            print_json(outcome if isinstance(outcome, Job) else _error_line(outcome))
        else:
            line = headline(outcome) if isinstance(outcome, Job) else one_line(str(outcome))
            print(f"{number}: {line}", flush=True)


def _error_line(error: KeelhaulError) -> dict[str, Any]:
    return {"error": {"code": getattr(error, "code", "client_error"), "message": str(error)}}
