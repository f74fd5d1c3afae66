"""Keeps a conversation's parsed messages, so that its next turn costs only what is new in it."""

from keelhaul.jobs.kept import Kept
from keelhaul.jobs.packing import (
    MOST_TURNS,
    Input,
    expanded_bytes,
    has_turns,
    split_request,
    unpack_head,
    unpack_request,
    unpack_turns,
    with_input,
)
from keelhaul.jobs.records import Accepted
from keelhaul.jobs.request import JobRequest

# A shorter request is parsed in under 0.1 ms.
_LEAST_BYTES = 64 << 10
# About what Python takes for a message beside its text.
_MESSAGE_BYTES = 300


class ParsedTurns:
    def __init__(self) -> None:
        # By tenant and last frame. A leader puts the same frames before each turn's new ones.
        self._turns = Kept[tuple[list[bytes], Input]]()
        self.expire = self._turns.expire

    def unpack(self, now: float, job: Accepted) -> JobRequest:
        if (size := expanded_bytes(job.body)) < _LEAST_BYTES or not has_turns(job.body):
            return unpack_request(job.body)
        head, frames = split_request(job.body)
        known_frames, earlier = self._take(job.tenant, frames) or ([], None)
        parsed = unpack_turns(frames[len(known_frames) :], earlier)
        size += len(job.body) + job.object_bytes + _MESSAGE_BYTES * len(parsed.messages or ())
        self._turns.put(now, (job.tenant, frames[-1]), (frames, parsed), size)
        return with_input(unpack_head(head), parsed)

    def _take(self, tenant: str, frames: list[bytes]) -> tuple[list[bytes], Input] | None:
        """The latest earlier turn that is kept."""
        for count in range(len(frames), max(len(frames) - MOST_TURNS, 0), -1):
            kept = self._turns.get(key := (tenant, frames[count - 1]))
            if kept is not None and kept[0] == frames[:count]:
                return self._turns.pop(key)
        return None
