"""Greeting the nodes that a change adds, for longer than one request may take."""

import asyncio
from collections.abc import Callable

from keelhaul.config.schema import Config
from keelhaul.membership.identity import Identity
from keelhaul.membership.introductions import Introductions

# A node that has not begun to answer by then is absent.
_GREET_S = 4.0
# The rest of the request must still fit its time limit.
_WAIT_S = _GREET_S + 0.5
# An absence is believed for this long. Answers are kept until the request's next round.
_FRESH_S = 5.0


class RollCall:
    def __init__(self, own: Identity, config: Callable[[], Config], peers: dict[str, str]) -> None:
        """Begins to dial the `peers`, which are addresses by name."""
        self.introductions = Introductions(lambda: own, config, lambda: peers, once=True)
        self._peers = peers
        self._now = asyncio.get_running_loop().time
        self._calling = asyncio.create_task(self._call())

    def answers_for(self, peers: dict[str, str]) -> bool:
        is_stale = self._calling.done() and self._now() - self._calling.result() > _FRESH_S
        return peers == self._peers and not (is_stale and self.introductions.unanswered)

    async def ends_soon(self) -> bool:
        if (await asyncio.wait([self._calling], timeout=_WAIT_S))[0]:
            self._calling.result()
        return self._calling.done()

    async def _call(self) -> float:
        """Returns the time at which it ended."""
        await self.introductions.gather(_GREET_S)
        return self._now()
