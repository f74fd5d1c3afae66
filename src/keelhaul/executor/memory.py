"""Keeps the unpacked text of an executor's jobs within its share of the machine's memory.

A leader keeps a job packed until some executor has room. An executor under its limit takes a job of
any size, so that small jobs cannot keep a large one out for ever.
"""

from keelhaul.executor.run import RunningJob
from keelhaul.jobs.ledger import held_bytes
from keelhaul.leader.protocol import DEFAULT_TEXT_BYTES

# A running job takes up to four times the size of its text, and half of a machine is for the rest.
_MEMORY_FOR_EACH_BYTE = 8
# Jobs grow as they run. Past this part of the limit, they are given back between their steps.
_MOST_GROWN = 1.1


def most_text_bytes(machine_bytes: int, workers: int) -> int:
    return machine_bytes // (workers * _MEMORY_FOR_EACH_BYTE)


class TextMemory:
    def __init__(self) -> None:
        self.used_bytes, self.most_bytes = 0, DEFAULT_TEXT_BYTES

    @property
    def is_full(self) -> bool:
        return self.used_bytes >= self.most_bytes

    def enter(self, run: RunningJob) -> None:
        run.held_bytes = sum([held_bytes(entry.record) for entry in run.history])
        self.used_bytes += run.held_bytes

    def grow(self, run: RunningJob) -> None:
        """Counts the job's latest record."""
        run.held_bytes += (size := held_bytes(run.history[-1].record))
        self.used_bytes += size

    def leave(self, run: RunningJob) -> None:
        self.used_bytes -= run.held_bytes

    def should_leave(self, run: RunningJob) -> bool:
        """Never if it would be let straight back in."""
        is_over = self.used_bytes > _MOST_GROWN * self.most_bytes
        return is_over and self.used_bytes - run.held_bytes >= self.most_bytes
