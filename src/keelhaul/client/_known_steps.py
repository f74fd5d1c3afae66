"""The finished steps that a client has been sent, so that it asks only for the rest."""

import time
from typing import NamedTuple

from msgspec import UNSET

from keelhaul.jobs.kept import Kept
from keelhaul.jobs.view import Job, Step, crc_with

# A smaller job costs no more to send again than to remember.
_LEAST_BYTES = 8 << 10


class KnownSteps(NamedTuple):
    """Those before a job's first pending step. They never change."""

    steps: tuple[Step, ...] = ()
    # Of the replies that brought them.
    size: int = 0
    crc: int = 0

    def fits(self, job: Job) -> bool:
        """Whether these are the very steps that a reply left out, if it left out any."""
        return not job.from_step or (job.from_step, job.earlier_crc) == (len(self.steps), self.crc)

    def complete(self, job: Job, reply_bytes: int) -> "KnownSteps":
        """Put back the steps that a reply left out. Returns what is known with it."""
        steps, size, crc = self if job.from_step else KnownSteps()
        finished = []
        for step in job.steps:
            if step.status == "pending":
                break
            finished.append(step)
            crc = crc_with(step, crc)
        job.steps, job.from_step, job.earlier_crc = [*steps, *job.steps], UNSET, UNSET
        return KnownSteps((*steps, *finished), size + (reply_bytes if finished else 0), crc)


class KnownJobs:
    def __init__(self) -> None:
        self._kept = Kept[KnownSteps]()

    def take(self, job_id: str) -> KnownSteps:
        """A call that fails puts nothing back, so the next one reads the whole job."""
        self._kept.expire(time.monotonic())
        return self._kept.pop(job_id) or KnownSteps()

    def put(self, job: Job, known: KnownSteps) -> None:
        if job.status == "in_progress" and known.size >= _LEAST_BYTES:
            self._kept.put(time.monotonic(), job.id, known, known.size)
