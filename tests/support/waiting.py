"""Waiting for a cluster, and keeping it busy meanwhile."""

import threading
import time
from contextlib import contextmanager


def within(seconds, check):
    """The first true value of `check()`, or the last false one."""
    deadline = time.monotonic() + seconds
    while not (value := check()) and time.monotonic() < deadline:
        time.sleep(0.05)
    return value


@contextmanager
def repeating(act, threads=1, pause_s=0.0):
    """Calls `act` over and over. Yields a growing list of (start, end, result)."""
    results, stop = [], threading.Event()

    def work():
        while not stop.is_set():
            began, result = time.monotonic(), act()
            results.append((began, time.monotonic(), result))
            stop.wait(pause_s)

    workers = [threading.Thread(target=work, daemon=True) for _ in range(threads)]
    for worker in workers:
        worker.start()
    try:
        yield results
    finally:
        stop.set()
        for worker in workers:
            worker.join()
