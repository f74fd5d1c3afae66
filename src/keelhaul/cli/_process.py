"""What `keelhaul node` and `keelhaul runner` have in common."""

from collections.abc import Iterator
from contextlib import contextmanager

import click

from keelhaul.config.error import ConfigError
from keelhaul.runtime import signals
from keelhaul.storage.errors import StorageError

# It saves the SIGHUP, which has no figure. It is off because a file may be saved before it is
# meant. Turn it on where files are deployed whole, as a ConfigMap is. See
# journal/committed-settings.md.
watch_option = click.option(
    "--watch-config",
    is_flag=True,
    help="Reload within 10 s when the file, or a secret or certificate that it names, changes.",
)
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
