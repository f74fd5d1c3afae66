"""Many reads may wait for the bucket, but only one at a time works.

The interpreter is shared evenly by the threads that want it, so a crowd would starve the loop.
"""

import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from contextlib import contextmanager
from contextvars import ContextVar
from queue import SimpleQueue
from typing import Any, TypeVar

_T = TypeVar("_T")
_turn, _own = threading.Lock(), threading.local()
_idle, _calls = threading.Semaphore(0), SimpleQueue[tuple[Callable[[], Any], Future[Any]]]()
_costs_s: ContextVar[list[float]] = ContextVar("costs_s")


def on_idle_thread(work: Callable[[], _T]) -> Future[_T]:
    """As `on_own_thread`, but a thread is used again, since starting one blocks the caller."""
    outcome: Future[_T] = Future()
    outcome.set_running_or_notify_cancel()
    if not _idle.acquire(blocking=False):
        try:
            threading.Thread(target=_serve, name="bucket", daemon=True).start()
        except RuntimeError as error:
            raise OSError(str(error)) from error
    _calls.put((work, outcome))
    return outcome


def _serve() -> None:
    while True:
        work, outcome = _calls.get()
        try:
            outcome.set_result(work())
        except Exception as error:
            outcome.set_exception(error)
        del work, outcome
        _idle.release()


def metered(read: Callable[[], _T], costs_s: list[float]) -> _T:
    """As `in_turn`. Adds the CPU time of each thread that works for the read to `costs_s`."""
    token = _costs_s.set(costs_s)
    try:
        return in_turn(read)
    finally:
        _costs_s.reset(token)


def in_turn(read: Callable[[], _T]) -> _T:
    with _turn:
        _own.has_turn, began = True, time.thread_time()
        try:
            return read()
        finally:
            _own.has_turn = False
            _costs_s.get([]).append(time.thread_time() - began)


@contextmanager
def waiting() -> Iterator[None]:
    """Lets another have the turn, if this thread has it."""
    if had_turn := getattr(_own, "has_turn", False):
        _own.has_turn = False
        _turn.release()
    try:
        yield
    finally:
        if had_turn:
            _own.has_turn = _turn.acquire()
