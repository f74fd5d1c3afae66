"""A thread for blocking calls that are so frequent that a thread pool's futures cost too much."""

import asyncio
import math
import threading
import time
import weakref
from collections.abc import Callable
from functools import partial
from queue import SimpleQueue
from typing import Any, TypeVar

_T = TypeVar("_T")
# It is given the call's result, or its error.
_Done = Callable[[Any, Exception | None], None]


class DiskThread:
    def __init__(self, name: str) -> None:
        self._loop = asyncio.get_running_loop()
        self._calls = SimpleQueue[tuple[Callable[[], Any], _Done] | None]()
        self._began_at = math.inf
        self._thread = threading.Thread(target=self._work, name=name, daemon=True)
        self._thread.start()

    @property
    def busy_s(self) -> float:
        """How long the present call has been running."""
        return max(0.0, time.monotonic() - self._began_at)

    def run(self, call: Callable[[], _T]) -> asyncio.Future[_T]:
        """Calls run one at a time, in order. One that is cancelled before its turn is skipped."""
        result: asyncio.Future[_T] = self._loop.create_future()
        # A strong reference from the call's frame would form a cycle with its error's traceback.
        awaited = weakref.proxy(result)
        self.start(lambda: None if awaited.cancelled() else call(), partial(_settle, result))
        return result

    def start(self, call: Callable[[], Any], done: _Done) -> None:
        """As `run`, but `done` runs in the loop, one turn sooner than a future's callback would."""
        self._calls.put((call, done))

    async def close(self) -> None:
        self._calls.put(None)
        await asyncio.to_thread(self._thread.join)

    def _work(self) -> None:
        while (item := self._calls.get()) is not None:
            call, done = item
            self._began_at = time.monotonic()
            try:
                self._loop.call_soon_threadsafe(done, call(), None)
            except Exception as error:
                self._loop.call_soon_threadsafe(done, None, error)
            # The call may hold much text, and the next may be long in coming.
            del item, call, done
            self._began_at = math.inf


def _settle(result: asyncio.Future[Any], value: object, error: Exception | None) -> None:
    if result.done():
        return
    if error is None:
        result.set_result(value)
    else:
        result.set_exception(error)
