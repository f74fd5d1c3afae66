"""Runs trials on a pool of processes, each warm-up once."""

import multiprocessing
import threading
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import contextmanager
from typing import TypeVar

from keelhaul_bench.routing.summary import Summary
from keelhaul_bench.routing.trial import Trial, learn, run

Item = TypeVar("Item")
Result = TypeVar("Result")


class Runner:
    def __init__(self, pool: ProcessPoolExecutor, processes: int) -> None:
        self._pool, self._processes = pool, processes
        self._lock = threading.Lock()
        self._learned: dict[Trial, Future[bytes]] = {}
        self.on_run: Callable[[], None] = lambda: None

    def learned(self, trial: Trial) -> Future[bytes] | None:
        warm_up = trial.warm_up()
        if warm_up is None:
            return None
        with self._lock:
            if warm_up not in self._learned:
                self._learned[warm_up] = self._pool.submit(learn, warm_up)
            return self._learned[warm_up]

    def run(self, trial: Trial) -> Summary:
        """Blocks, and may be called from many threads."""
        learned = self.learned(trial)
        summary = self._pool.submit(run, trial, learned.result() if learned else None).result()
        self.on_run()
        return summary

    def run_all(self, trials: list[Trial]) -> list[Summary]:
        for trial in trials:
            self.learned(trial)
        return self.map(self.run, trials)

    def map(self, work: Callable[[Item], Result], items: Iterable[Item]) -> list[Result]:
        """`work` may call `run`."""
        threads = ThreadPoolExecutor(8 * self._processes)
        try:
            return list(threads.map(work, items))
        finally:
            threads.shutdown(wait=False, cancel_futures=True)


@contextmanager
def open_runner(processes: int) -> Iterator[Runner]:
    pool = ProcessPoolExecutor(processes, multiprocessing.get_context("spawn"))
    try:
        yield Runner(pool, processes)
    finally:
        pool.shutdown(cancel_futures=True)
