"""Unpacking jobs for their readers: in fair turns, and each record of a long job only once."""

import asyncio
from dataclasses import dataclass

from keelhaul.eventloop.cpu_queue import BYTE_S, CpuQueue, FreeKind
from keelhaul.jobs.history import JobState, unpacked_bytes
from keelhaul.jobs.kept import Kept
from keelhaul.jobs.ledger import acceptance, held_bytes
from keelhaul.jobs.packing import unpack_history
from keelhaul.jobs.records import Appended, Entry, Failed, StepDone, ends_job
from keelhaul.jobs.sizes import RECORD_OBJECT_BYTES, parsed_bytes
from keelhaul.jobs.view import Rendered
from keelhaul.peers.requests import Read

_MUCH_BYTES = 64 << 10
# A job with fewer entries is unpacked anew for each reader.
_LEAST_KEPT = 8


@dataclass(slots=True)
class _Unpacked:
    # The ledger's own list, which only grows.
    history: list[Entry]
    job: JobState
    size: int
    largest_record: int = 0


class Unpacking:
    def __init__(self, cpu: CpuQueue) -> None:
        self._cpu = cpu
        # Only live jobs, by key hash.
        self._kept = Kept[_Unpacked]()

    async def unpack(self, history: list[Entry], from_step: int = 0) -> JobState:
        """Readers share the result, and the next one may bring it up to date."""
        accepted = acceptance(history)
        known = self._known(history)
        read, largest = (known.job.entries, known.largest_record) if known else (1, 0)
        largest = max([largest, *[unpacked_bytes(entry.record) for entry in history[read:]]])
        # A skipped step is stored without the output that it shows, which may be the largest.
        records = len(history) - min(read, _first_shown(history, from_step))
        size = unpacked_bytes(accepted) + largest * records
        kept = self._kept
        kind: FreeKind = "unpacking much" if size > _MUCH_BYTES else "unpacking"
        await self._cpu.take_turn((accepted.tenant, kind), cost_s=size * BYTE_S)
        if len(history) < _LEAST_KEPT or kept is not self._kept:
            return JobState.from_history(history)
        return self._keep(history)

    def forget_ended(self, entries: list[Entry]) -> None:
        """An ended job may be erased, and its text must then be gone."""
        for entry in entries if self._kept else ():
            if isinstance(entry.record, (StepDone, Failed, Appended)) and ends_job(entry.record):
                self._kept.pop(entry.record.key_hash)

    def forget_all(self) -> None:
        self._kept = Kept()

    def _known(self, history: list[Entry]) -> _Unpacked | None:
        known = self._kept.get(acceptance(history).key_hash)
        return known if known is not None and known.history is history else None

    def _keep(self, history: list[Entry]) -> JobState:
        key_hash = acceptance(history).key_hash
        if (known := self._known(history)) is None:
            job, new = JobState.from_history(history), history
            known = _Unpacked(history, job, parsed_bytes(job.request.metadata))
        else:
            # If a record cannot be read, no later reader may find the job half done.
            self._kept.pop(key_hash)
            new = history[known.job.entries :]
            known.job.catch_up(history)
        for entry in new:
            known.size += held_bytes(entry.record) + RECORD_OBJECT_BYTES
            if entry is not history[0]:
                known.largest_record = max(known.largest_record, unpacked_bytes(entry.record))
        if not known.job.ended:
            self._kept.put(asyncio.get_running_loop().time(), key_hash, known, known.size)
        return known.job


async def unpacked(cpu: CpuQueue, read: Read, answer: Rendered) -> Rendered:
    """Finishes a read that `unpacks_itself`. Runners can be added, and a node's CPU cannot."""
    if not answer.records:
        return answer
    if cpu.is_full:
        # A crowd waits while it still holds little.
        await cpu.take_turn((read.tenant, "unpacking"))
    job = await Unpacking(cpu).unpack(unpack_history(answer.records))
    return job.render(with_request=read.with_request, from_step=read.from_step)


def _first_shown(history: list[Entry], from_step: int) -> int:
    """No entry before this place holds the output of a step from that one on."""
    for place in reversed(range(len(history) if from_step else 0)):
        record = history[place].record
        if isinstance(record, StepDone) and 0 < record.finished_steps <= from_step:
            return place + 1
    return 1
