"""What the commands that work on a node's folder have in common."""

import os
import signal
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import click

from keelhaul.storage.errors import StorageError
from keelhaul.storage.files import LOCK_NAME


@contextmanager
def all_or_nothing(outcome: str) -> Iterator[None]:
    """SIGTERM and SIGHUP count as interrupts, so that the command tidies up."""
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


def become_owner(data: Path) -> None:
    """The node could not read the private files that root would leave."""
    # The node made the lock, but someone else may have made the folder.
    made = (lock if (lock := data / LOCK_NAME).exists() else data).stat()
    if os.geteuid() == 0 and made.st_uid != 0:
        os.setgroups([])
        os.setgid(made.st_gid)
        os.setuid(made.st_uid)
