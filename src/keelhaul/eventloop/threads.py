"""Threads for calls that cannot be cancelled, and would hold up the loop's shared pool."""

import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import TypeVar

_T = TypeVar("_T")


def on_own_thread(work: Callable[[], _T]) -> Future[_T]:
    """Runs a call that may block for long, on a thread that the exit does not wait for."""
    outcome: Future[_T] = Future()
    outcome.set_running_or_notify_cancel()

    def run() -> None:
        try:
            outcome.set_result(work())
        except Exception as error:
            outcome.set_exception(error)

    try:
        threading.Thread(target=run, daemon=True).start()
    except RuntimeError as error:
        outcome.set_exception(OSError(str(error)))
    return outcome
