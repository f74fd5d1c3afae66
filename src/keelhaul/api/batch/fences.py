"""The keys under which a batch's jobs are made, and how a feeder is kept from making more.

A feeder that was paused or cut off may act long after its batch has ended, and been erased. It
submits only under keys, so it is stopped by using up the keys that it could still use.
"""

import secrets
from dataclasses import dataclass

from keelhaul.api.batch.store import Store, each

# A feeder passes a gate before each run of this many lines, once it has submitted all earlier ones.
LINES_A_GATE = 250
# A larger burst makes a leader late, and it then refuses background jobs.
_TAKEN_AT_ONCE = 25
_FEEDER, _FENCE = "feeder", "fence"


@dataclass(frozen=True, slots=True)
class Fences:
    store: Store
    batch_id: str
    lines: int

    def key(self, *parts: object) -> str:
        """No header holds a line break, so this is no caller's key."""
        return " ".join(map(str, [f"\n{self.batch_id}\n", *parts]))

    async def pass_gate(self, line: int) -> bool:
        return await self.store.take(self.key("gate", line // LINES_A_GATE), _FEEDER)

    async def stop_lines(self) -> int:
        """Afterwards no line gets a new job. Returns how many of the first lines may have one."""
        reach = LINES_A_GATE * await self.store.take_first(self.key("gate"), _FENCE)
        last_run = range(max(reach - LINES_A_GATE, 0), min(reach, self.lines))
        for start in range(0, len(last_run), _TAKEN_AT_ONCE):
            some = last_run[start : start + _TAKEN_AT_ONCE]
            await each([self.store.take(self.key("line", line), _FENCE) for line in some])
        return reach

    async def begin_copy(self) -> int:
        """A number for one try at the output. Check afterwards that the batch has not ended."""
        return await self.store.take_first(self.key("copy"), secrets.token_hex(8))

    def file_keys(self, copy: int) -> list[str]:
        """For the writers of the errors and the output."""
        return [self.key("copy", copy, kind) for kind in ("errors", "output")]

    async def stop_copies(self, finished: int | None) -> None:
        """Call once the batch's end is committed. Afterwards no output gains a piece."""
        for copy in range(await self.store.take_first(self.key("copy"), _FENCE)):
            for key in self.file_keys(copy) if copy != finished else ():
                await self.store.take_first(key, _FENCE)
