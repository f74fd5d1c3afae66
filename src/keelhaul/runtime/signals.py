"""What signals do to a node's or runner's process while it has no event loop to handle them."""

import os
import signal
from collections.abc import Iterator
from contextlib import contextmanager

_HANDLED = signal.SIGHUP, signal.SIGTERM


def handle_without_loop() -> None:
    """Nothing is under way yet, or any more, and the file is read once more as the loop starts."""
    signal.signal(signal.SIGHUP, signal.SIG_IGN)
    # Python would discard a SystemExit that is raised in a callback, as follows each import.
    signal.signal(signal.SIGTERM, lambda *_: os._exit(0))
    signal.pthread_sigmask(signal.SIG_UNBLOCK, _HANDLED)


@contextmanager
def held_back() -> Iterator[None]:
    """A program that is started in here gets neither signal until it can handle them."""
    before = signal.pthread_sigmask(signal.SIG_BLOCK, _HANDLED)
    try:
        yield
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, before)
