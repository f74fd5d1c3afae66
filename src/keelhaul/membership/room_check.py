"""Asking every node for room until a growth can be ordered, which may outlast one request."""

import asyncio
from collections.abc import Awaitable, Callable, Collection

from keelhaul.consensus.changes import UnsafeChange
from keelhaul.membership.introductions import HANDSHAKE_S
from keelhaul.membership.port_trial import UNDECIDED

LAGGING_PARTITIONS = "every partition to catch up with the last change"
_ROUND_S = 0.2
# For so long every node has listened before a port counts as closed. Some may be distant.
_PATIENCE_S = 8.0
# The rest of the request must still fit its time limit.
_WAIT_S = 3.0
# The check is given up when nobody has asked for the growth for this long.
_UNASKED_S = _PATIENCE_S + HANDSHAKE_S + 5.0


class RoomCheck:
    def __init__(
        self,
        partitions: int,
        try_to_order: Callable[[], Awaitable[Collection[str] | None]],
        is_due: Callable[[], bool],
    ) -> None:
        """Calls `try_to_order` while `is_due`.

        That returns the answers of the nodes that are `UNDECIDED`, or None unless all answered.
        """
        self.partitions = partitions
        self._try_to_order, self._is_due = try_to_order, is_due
        self._now = asyncio.get_running_loop().time
        self._asked_at = self._now()
        # Both are of the last round, so an obstacle that has since been cleared is never told.
        self._obstacle = self._unreached = ""
        self._all_have_room = False
        self._running = asyncio.create_task(self._run())

    @property
    def has_ended(self) -> bool:
        return self._running.done() or not self._is_due()

    def cancel(self) -> None:
        self._running.cancel()

    async def waiting_for(self) -> str:
        """Empty once the check has ended. Raises `UnsafeChange`, and ends it, at an obstacle."""
        self._asked_at = self._now()
        until = self._asked_at + _WAIT_S
        while not (self.has_ended or self._obstacle) and self._now() < until:
            await asyncio.wait([self._running], timeout=_ROUND_S)
        if self._running.done() and not self._running.cancelled():
            self._running.result()
        if self._obstacle and self._is_due():
            self.cancel()
            raise UnsafeChange(self._obstacle)
        if self.has_ended:
            return ""
        if self._all_have_room:
            return LAGGING_PARTITIONS
        so_far = f" (so far, {self._unreached.removesuffix('.')})" if self._unreached else ""
        return f"every node to check its ports{so_far}"

    async def _run(self) -> None:
        all_listen_since = None
        while self._is_due() and self._now() - self._asked_at < _UNASKED_S:
            try:
                undecided, self._obstacle = await self._try_to_order(), ""
            except UnsafeChange as error:
                undecided, self._obstacle = None, str(error)
            self._all_have_room = undecided is not None and not undecided
            ways = (said.removeprefix(UNDECIDED) for said in undecided or ())
            self._unreached = " ".join(sorted(filter(None, ways)))
            if undecided is None:
                all_listen_since = None
            elif all_listen_since is None:
                all_listen_since = self._now()
            elif self._now() - all_listen_since > _PATIENCE_S:
                self._obstacle = self._unreached
            await asyncio.sleep(_ROUND_S)
        self._obstacle = ""
