"""Keeps a conversation's parsed messages, so that its next turn costs only what is new in it."""

from typing import NamedTuple

from msgspec.structs import replace

from keelhaul.jobs.kept import Kept
from keelhaul.jobs.packing import (
    MOST_TURNS,
    Input,
    expanded_bytes,
    is_kept_parsed,
    join_request,
    split_request,
    unpack_head,
    unpack_request,
    unpack_turns,
    with_input,
)
from keelhaul.jobs.records import Accepted
from keelhaul.jobs.request import JobRequest

# About what Python takes for a message beside its text.
_MESSAGE_BYTES = 300


class _Turn(NamedTuple):
    job_id: str
    frames: list[bytes]
    parsed: Input


class ParsedTurns:
    def __init__(self) -> None:
        # By tenant and last frame. A leader puts the same frames before each turn's new ones.
        self._turns = Kept[_Turn]()
        self.expire = self._turns.expire

    def complete(self, job: Accepted, follows: str) -> Accepted | None:
        """For a job whose frames begin with the last of the job `follows`. None if that is gone."""
        head, frames = split_request(job.body)
        earlier = self._turns.get((job.tenant, frames[0]))
        if earlier is None or earlier.job_id != follows:
            return None
        return replace(job, body=join_request(head, earlier.frames + frames[1:]))

    def unpack(self, now: float, job: Accepted) -> JobRequest:
        if not is_kept_parsed(job.body):
            return unpack_request(job.body)
        head, frames = split_request(job.body)
        _, known_frames, earlier = self._take(job.tenant, frames) or ("", [], None)
        parsed = unpack_turns(frames[len(known_frames) :], earlier)
        size = expanded_bytes(job.body) + len(job.body) + job.object_bytes
        size += _MESSAGE_BYTES * len(parsed.messages or ())
        self._turns.put(now, (job.tenant, frames[-1]), _Turn(job.job_id, frames, parsed), size)
        return with_input(unpack_head(head), parsed)

    def _take(self, tenant: str, frames: list[bytes]) -> _Turn | None:
        """The latest earlier turn that is kept."""
        for count in range(len(frames), max(len(frames) - MOST_TURNS, 0), -1):
            kept = self._turns.get(key := (tenant, frames[count - 1]))
            if kept is not None and kept.frames == frames[:count]:
                return self._turns.pop(key)
        return None
