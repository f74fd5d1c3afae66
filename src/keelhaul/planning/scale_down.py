"""Keeps a fault from telling an autoscaler to shrink.

Demand is counted from the steps that end, by the processes that run them. So the loss of a process
or of servers looks like a fall in traffic.
"""

import math
from collections.abc import Mapping, Sequence

from keelhaul.config.schema import Model
from keelhaul.planning.demand import WINDOW_S, servers_of, servers_wanted
from keelhaul.routing.interface import ModelLoad


class ScaleDownGuard:
    """Remembers the last answer that one process gave."""

    def __init__(self) -> None:
        self._answered_at = self._fault_at = -math.inf
        self._answer: dict[str, int] = {}
        # How many servers each model had when its figure was last worked out afresh.
        self._servers: dict[str, int] = {}
        self._processes: set[tuple[str, int]] = set()

    def note_fault(self, now: float) -> None:
        """Some demand is going uncounted."""
        self._fault_at = now

    def servers_wanted(
        self,
        now: float,
        models: Sequence[Model],
        demands: Mapping[tuple[str, int], Sequence[Mapping[str, float]]],
        loads: Sequence[ModelLoad],
    ) -> dict[str, int]:
        """`demands` is by machine and worker. A model whose need is unknown is left out."""
        if now - self._answered_at > WINDOW_S:
            self._answer, self._servers, self._processes = {}, {}, set()
        free = {model.name for model in models if model.cost is None}
        down = {load.name: load for load in loads if not load.slots and load.name in free}
        # Jobs that wait for one model bring no later steps to the others.
        if self._processes - demands.keys() or any(load.waiting for load in down.values()):
            self.note_fault(now)
        is_young = any(60 * len(minutes) < WINDOW_S for minutes in demands.values())
        is_partial = is_young or now - self._fault_at < WINDOW_S
        wanted = servers_wanted(models, [*demands.values()], loads)
        for name, present in servers_of(models).items():
            if is_partial:
                wanted[name] = max(wanted[name], present)
            if not present and name not in self._answer:
                del wanted[name]
            elif name in down or present < min(wanted[name], self._servers.get(name, 0)):
                # Crashed servers leave a discovered list, and the rest end too few steps to count.
                wanted[name] = max(wanted[name], self._answer.get(name, 0))
            else:
                self._servers[name] = present
        self._answered_at, self._answer, self._processes = now, wanted, set(demands)
        return wanted
