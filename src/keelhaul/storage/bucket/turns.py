"""Many reads may wait for the bucket, but only one at a time works.

The interpreter is shared evenly by the threads that want it, so a crowd would starve the loop.
"""

import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import TypeVar

_T = TypeVar("_T")
_turn, _own = threading.Lock(), threading.local()


def in_turn(read: Callable[[], _T]) -> _T:
    with _turn:
        _own.has_turn = True
        try:
            return read()
        finally:
            _own.has_turn = False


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
