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


def give_to_owner(data: Path, *, made_its_lock: bool) -> None:
    """The node could not read the private files that root would leave in its folder."""
    # The node made any earlier lock, but someone else may have made the folder.
    made = (data if made_its_lock else data / LOCK_NAME).stat()
    if os.geteuid() == 0 and made.st_uid != 0:
        if made_its_lock:
            # Whoever first runs the node makes it again, which shows whose the folder really is.
            (data / LOCK_NAME).unlink()
        for _, folders, files, parent in os.fwalk(data):
            for name in {*folders, *files} - {"lost+found"}:
                os.chown(name, made.st_uid, made.st_gid, dir_fd=parent, follow_symlinks=False)
