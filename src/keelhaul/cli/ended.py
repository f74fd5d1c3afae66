import signal
from collections.abc import Iterator
from contextlib import contextmanager

import click

from keelhaul.cli._remote import headline, print_json, remote
from keelhaul.client import AsyncClient

_FOLLOW_WAIT_S = 15.0
# How long SIGTERM lets a page take, whose reader may have stalled.
_LAST_PAGE_S = 2


@click.command()
@click.option("--tenant", help="Only this tenant's jobs.")
@click.option("--cursor", help="Continue from where an earlier run ended.")
@click.option("--follow", is_flag=True, help="Keep waiting for more.")
@remote(patience_s=60.0)
async def command(
    client: AsyncClient, tenant: str | None, cursor: str | None, follow: bool, as_json: bool
) -> None:
    """Print every ended job that is still kept, one a line. With --json, each is whole."""
    with _Place(cursor) as place:
        while True:
            wait_s = _FOLLOW_WAIT_S if follow else 0.0
            page = await client.ended(tenant=tenant, cursor=place.cursor, wait_s=wait_s, limit=1000)
            with place.moving_to(page.cursor):
                for job in page.jobs:
                    print_json(job) if as_json else click.echo(headline(job))
            if not (page.more or follow):
                return


class _Place:
    """The cursor after the last whole page, which is printed however the command ends."""

    def __init__(self, cursor: str | None) -> None:
        self.cursor = cursor
        self._is_moving = self._must_end = False

    def __enter__(self) -> "_Place":
        self._usual_handler = signal.signal(signal.SIGTERM, self._terminated)
        return self

    def __exit__(self, *exception: object) -> None:
        signal.signal(signal.SIGTERM, self._usual_handler)
        if self.cursor is not None:
            click.echo(f"For later jobs, add --cursor {self.cursor}", err=True)

    @contextmanager
    def moving_to(self, cursor: str) -> Iterator[None]:
        self._is_moving = True
        yield
        self.cursor, self._is_moving = cursor, False
        if self._must_end:
            self._end()

    def _terminated(self, *_: object) -> None:
        if not self._is_moving:
            self._end()
        self._must_end = True
        signal.signal(signal.SIGALRM, self._end)
        signal.alarm(_LAST_PAGE_S)

    def _end(self, *_: object) -> None:
        self.__exit__()
        # An ordinary exit would wait to flush the output.
        signal.raise_signal(signal.SIGTERM)
