"""The ended jobs that were sent with `store: false`, until their leader has deleted them."""

from collections.abc import Iterator
from itertools import takewhile

import msgspec

# A job is kept for this long after its end, so that its caller can repeat it or resume its stream.
KEPT_S = 900.0
# A checkpoint is encoded this many jobs at a time, so that it never holds up its process.
_CHUNK = 1024
_JOB_BYTES = 88


class UnstoredJob(msgspec.Struct, frozen=True, array_like=True, gc=False):
    key_hash: bytes
    job_id: str
    # Those of its row.
    index: int
    ended_s: float


UnstoredImage = list[tuple[UnstoredJob, ...]]


class Unstored:
    def __init__(self, image: UnstoredImage) -> None:
        # By key hash, in the order of their ends.
        self.jobs = {job.key_hash: job for chunk in image for job in chunk}

    @property
    def size(self) -> int:
        """The most that they take in a checkpoint."""
        return _JOB_BYTES * len(self.jobs)

    @property
    def first(self) -> UnstoredJob | None:
        return next(iter(self.jobs.values()), None)

    def image(self) -> UnstoredImage:
        jobs = tuple(self.jobs.values())
        return [jobs[at : at + _CHUNK] for at in range(0, len(jobs), _CHUNK)]

    def add(self, job: UnstoredJob) -> None:
        self.jobs.pop(job.key_hash, None)
        self.jobs[job.key_hash] = job

    def due(self, clock_s: float) -> Iterator[UnstoredJob]:
        return self._ended_by(clock_s - KEPT_S)

    def expire(self, through_s: float) -> None:
        for job in list(self._ended_by(through_s)):
            del self.jobs[job.key_hash]

    def _ended_by(self, time_s: float) -> Iterator[UnstoredJob]:
        return takewhile(lambda job: job.ended_s <= time_s, self.jobs.values())
