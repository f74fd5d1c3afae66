"""What `keelhaul backup` and `keelhaul restore` have in common."""

import signal
from collections.abc import Iterator
from contextlib import contextmanager

import click

from keelhaul.storage.errors import StorageError


@contextmanager
def all_or_nothing(outcome: str) -> Iterator[None]:
    """SIGTERM and SIGHUP count as interrupts, so that the folder is emptied again."""
    # Under `nohup` the second is ignored, and stays so.
    before = {
        number: signal.signal(number, signal.default_int_handler)
        for number in (signal.SIGTERM, signal.SIGHUP)
        if signal.getsignal(number) != signal.SIG_IGN
    }
    try:
        yield
    except (StorageError, OSError) as error:
        raise click.ClickException(f"{error}. {outcome}") from error
    finally:
        for number, handler in before.items():
            signal.signal(number, handler)
