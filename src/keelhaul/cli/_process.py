"""What `keelhaul node` and `keelhaul runner` have in common."""

import signal
import sys
from collections.abc import Iterator
from contextlib import contextmanager

import click

from keelhaul.config.error import ConfigError
from keelhaul.storage.errors import StorageError

worker_option = click.option("--worker", default=0, hidden=True)
workers_option = click.option("--workers", type=int, hidden=True)


@contextmanager
def foreground() -> Iterator[None]:
    # Signals may come during the slow imports, before the process has handlers of its own.
    signal.signal(signal.SIGHUP, signal.SIG_IGN)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    from keelhaul.membership.identity import CannotStart

    try:
        yield
    except (ConfigError, CannotStart, StorageError, OSError) as error:
        raise click.ClickException(str(error)) from error
