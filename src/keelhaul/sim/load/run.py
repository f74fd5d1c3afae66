"""Running a plan in processes of its own."""

import math
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Self

import msgspec

from keelhaul.local.processes import PYTHON_MODULE, Child, StartError
from keelhaul.sim.load import worker
from keelhaul.sim.load.ledger import Ledger, Notes, Rows, read_notes, read_rows
from keelhaul.sim.load.plan import LoadPlan
from keelhaul.sim.load.report import Report, Summary, build_report, summarize

__all__ = ["LoadPlan", "LoadRun", "run_load"]

_START_TIMEOUT_S = 60.0
_LEAD_S = 0.1


class LoadRun:
    """The load begins as the `with` block does, and is cut short if that ends first."""

    def __init__(self, plan: LoadPlan) -> None:
        self.plan = plan
        self.children: list[Child] = []

    def __enter__(self) -> Self:
        with ExitStack() as stack:
            folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="keelhaul-load-")))
            (folder / worker.PLAN_FILE).write_bytes(msgspec.json.encode(self.plan))
            for index in range(self.plan.process_count()):
                argv = [*PYTHON_MODULE, worker.__name__, str(folder), str(index)]
                self.children.append(Child(argv, log=folder / f"{index}.log"))
                stack.callback(self.children[-1].kill)
            deadline = time.monotonic() + _START_TIMEOUT_S
            for index, child in enumerate(self.children):
                child.wait_until(Ledger(folder, index).exists, "A load process", deadline)
            self._started_at = time.monotonic() + _LEAD_S
            (folder / "draft").write_text(repr(self._started_at))
            (folder / "draft").rename(folder / worker.START_FILE)
            self._folder, self._stack = folder, stack.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        self._stack.close()

    @property
    def elapsed_s(self) -> float:
        return time.monotonic() - self._started_at

    def running(self) -> bool:
        for child in self.children:
            if child.exit_code:
                raise StartError(f"A load process failed.{child.last_output()}")
        return any(child.alive for child in self.children)

    def wait_until(self, elapsed_s: float) -> None:
        """Waits until that time, or until the run has ended."""
        while (left := elapsed_s - self.elapsed_s) > 0 and self.running():
            time.sleep(min(left, 0.1))

    def ticks(self, every_s: float, until_s: float = math.inf) -> Iterator[float]:
        """The time elapsed, at intervals, until then or until the run has ended."""
        while self.running() and self.elapsed_s < until_s:
            self.wait_until(min(until_s, (self.elapsed_s // every_s + 1) * every_s))
            yield self.elapsed_s

    def rows(self) -> Rows:
        return read_rows(self._folder)

    def notes(self) -> Notes:
        return read_notes(self._folder)

    def so_far(self) -> Summary:
        return summarize(self.rows())

    def report(self) -> Report:
        """Waits for the end."""
        self.wait_until(math.inf)
        return build_report(self.plan, self.rows(), self.notes())


def run_load(plan: LoadPlan) -> Report:
    with LoadRun(plan) as run:
        return run.report()
