"""Keeps a follower from taking in jobs that its disk has no room for.

A write that fails holds up all later ones, so the node could not even save that a peer has started,
which that peer needs in order to recover. To the protocol, what is refused here is only lost.
"""

import asyncio
from collections.abc import Callable, Iterable

from msgspec.structs import replace

from keelhaul.consensus.messages import Heartbeat, Message, Transfer
from keelhaul.consensus.shard import Shard
from keelhaul.jobs.records import Entry, sizes_of

# The next offer may be smaller, but each costs its sender a checkpoint.
_PAUSE_S = 30.0


class Intake:
    def __init__(self, shards: list[Shard], has_room: Callable[[int, int, bool], bool]) -> None:
        """`has_room` is told what comes, what that replaces, and whether the node is needed."""
        self._shards = shards
        self._has_room = has_room
        self._now = asyncio.get_running_loop().time
        self._refused, self._refused_until = (0, 0), 0.0

    @property
    def is_refusing(self) -> bool:
        return self._now() < self._refused_until

    def admit(self, message: Message, is_needed: Callable[[], bool]) -> Message | None:
        """What is left of the message."""
        if not self._refused_until and type(message) is Heartbeat and self._plainly_fits(message):
            return message

        def fits(size: int, replaced: int = 0) -> bool:
            if not size or self._has_room(size, replaced, False):
                return True
            return is_needed() and self._has_room(size, replaced, True)

        if self.is_refusing and fits(*self._refused):
            self._refused_until = 0.0
        if not isinstance(message, Heartbeat | Transfer):
            return message
        if not self.is_refusing:
            if self._plainly_fits(message) or fits(*(offered := self._sizes(message))):
                return message
            self._refused, self._refused_until = offered, self._now() + _PAUSE_S
        return replace(message, appends=[]) if isinstance(message, Heartbeat) else None

    def _plainly_fits(self, message: Heartbeat | Transfer) -> bool:
        """Without a look at each entry. None counts for more than twice its encoding."""
        if isinstance(message, Transfer):
            return False
        size = 0
        for append in message.appends:
            size += append.has_entries and len(append.packed)
        return not size or self._has_room(2 * size, 0, False)

    def _sizes(self, message: Heartbeat | Transfer) -> tuple[int, int]:
        if isinstance(message, Heartbeat):
            return sum([_job_bytes(append.unpack()) for append in message.appends]), 0
        if (ledger := message.ledger) is None:
            return _job_bytes(message.entries), 0
        size = sum(map(_job_bytes, (message.entries, *ledger.live.values())))
        size += sum([len(row.records) for row in ledger.rows])
        return size, self._shards[message.shard].ledger.live_bytes


def _job_bytes(entries: Iterable[Entry]) -> int:
    """Those that cancel, delete or expire jobs are always taken, since they make room."""
    return sum(sizes_of([entry for entry in entries if getattr(entry.record, "body", None)]))
