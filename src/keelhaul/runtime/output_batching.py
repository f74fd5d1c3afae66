"""Hands finished outputs to an executor in batches, which grow as its process runs short of CPU.

Between single outputs the processor's caches lose the router's code and data. A batch also shares
one message to the leader and one commit, after which its next steps start together.
"""

import asyncio
from collections.abc import Callable

from keelhaul.admission.load import AIM_S, LoadSignal
from keelhaul.routing.interface import Attempt, Completion

# A waiting output keeps its slot idle, so only a process at its limit waits nearly this long.
LONGEST_WAIT_S = 0.05
# A larger batch saves little more, and would make a long turn of the loop.
LARGEST_BATCH = 32


class OutputBatching:
    def __init__(
        self,
        load: LoadSignal,
        deliver: Callable[[Attempt, Completion], None],
        pump: Callable[[], None],
    ) -> None:
        """`pump` follows each batch."""
        self._load = load
        self._deliver = deliver
        self._pump = pump
        self._call_later = asyncio.get_running_loop().call_later
        self._outputs: dict[Attempt, Completion] = {}
        self._timer: asyncio.TimerHandle | None = None

    def add(self, attempt: Attempt, completion: Completion) -> None:
        self._outputs[attempt] = completion
        if self._timer is None:
            wait_s = LONGEST_WAIT_S * min(self._load.late_s / AIM_S, 1.0) ** 2
            self._timer = self._call_later(wait_s, self._flush)
        elif len(self._outputs) >= LARGEST_BATCH:
            self._timer.cancel()
            self._flush()

    def discard(self, attempt: Attempt) -> bool:
        """True if the attempt's output is in the batch that is gathering or being delivered."""
        return self._outputs.pop(attempt, None) is not None

    def _flush(self) -> None:
        self._timer = None
        for attempt, completion in self._outputs.items():
            self._deliver(attempt, completion)
        self._pump()
        self._outputs.clear()
