"""Just enough of an asyncio loop to run a node's coroutines on the timeline, repeatably."""

import asyncio
from collections import deque
from contextlib import contextmanager
from contextvars import copy_context
from itertools import count

from keelhaul.jobs.problem import Problem

# These are run side by side for a request, which is then refused if one of them is.
_GATHERED = {"ReadBarrier.catch_up", "LocalJobs.correct", "LocalJobs.part"}


class _Future(asyncio.Future):
    """Hashes by age and not by address, so that a set of them is walked in one order."""

    def __hash__(self):
        return self.number


class _Handle:
    def __init__(self, callback, arguments, context):
        self.call = (context or copy_context()), callback, arguments

    def cancel(self):
        self.call = None


class EventLoop(asyncio.AbstractEventLoop):
    """It stands still while its process is paused, and ends with it."""

    def __init__(self, process):
        self._process = process
        self._timeline = process.cluster.timeline
        self._ready = deque()
        self._tasks = {}
        self._numbers = count()

    @contextmanager
    def running(self):
        outer = asyncio._get_running_loop()
        asyncio._set_running_loop(self)
        try:
            yield
        finally:
            asyncio._set_running_loop(outer)

    def time(self):
        return self._process.now

    def get_debug(self):
        return False

    def call_soon(self, callback, *arguments, context=None):
        handle = _Handle(callback, arguments, context)
        self._enqueue(handle)
        return handle

    def call_later(self, delay, callback, *arguments, context=None):
        handle = _Handle(callback, arguments, context)
        # A hair late, so that rounding cannot show a timer's time as not yet come.
        self._timeline.after(max(delay, 0) + 1e-9, self._enqueue, handle)
        return handle

    def call_at(self, when, callback, *arguments, context=None):
        return self.call_later(when - self.time(), callback, *arguments, context=context)

    def create_future(self):
        future = _Future(loop=self)
        future.number = next(self._numbers)
        return future

    def create_task(self, coroutine, **options):
        task = asyncio.Task(coroutine, loop=self, **options)
        self._tasks[task] = None
        task.add_done_callback(self._ended)
        return task

    def call_exception_handler(self, context):
        """Told only of futures that nobody awaited. `_ended` raises a task's failure."""

    def close(self):
        while self._tasks:
            for task in list(self._tasks):
                task.cancel()
            self._run_ready()

    def _ended(self, task):
        del self._tasks[task]
        is_gathered = task.get_coro().__qualname__ in _GATHERED
        if task.cancelled() or (is_gathered and isinstance(task.exception(), Problem)):
            return
        if self._process.alive:
            task.result()

    def _enqueue(self, handle):
        if not self._ready:
            self._timeline.after(0, self._wake)
        self._ready.append(handle)

    def _wake(self):
        if self._process.may_run(self._wake):
            self._run_ready()

    def _run_ready(self):
        with self.running():
            while self._ready:
                if (call := self._ready.popleft().call) is not None:
                    call[0].run(call[1], *call[2])
