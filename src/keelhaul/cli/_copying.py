"""What `keelhaul backup` and `keelhaul restore` have in common."""

import signal
from collections.abc import Iterator
from contextlib import contextmanager

import click

from keelhaul.storage.errors import StorageError


@contextmanager
def all_or_nothing(outcome: str) -> Iterator[None]:
    """SIGTERM counts as an interrupt, so that the folder is emptied again."""
    before = signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        yield
    except (StorageError, OSError) as error:
        raise click.ClickException(f"{error}. {outcome}") from error
    finally:
        signal.signal(signal.SIGTERM, before)
