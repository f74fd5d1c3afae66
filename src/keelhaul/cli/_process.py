"""What `keelhaul node` and `keelhaul runner` have in common."""

from collections.abc import Iterator
from contextlib import contextmanager

import click

from keelhaul.config.error import ConfigError
from keelhaul.runtime import signals
from keelhaul.storage.errors import StorageError

worker_option = click.option("--worker", default=0, hidden=True)
workers_option = click.option("--workers", type=int, hidden=True)


@contextmanager
def foreground() -> Iterator[None]:
    # Signals may come during the slow imports.
    signals.handle_without_loop()
    from keelhaul.membership.identity import CannotStart

    try:
        yield
    except (ConfigError, CannotStart, StorageError, OSError) as error:
        raise click.ClickException(str(error)) from error
