"""How many partitions, worker processes and routers a pool and its load call for."""

import math
from collections.abc import Sequence

from keelhaul.config.schema import Model
from keelhaul.leader.protocol import Slots

# With fewer slots of a model than this, a router queues steps while its neighbours stand idle.
_POOLING_SLOTS = 16
# A runner was started to be used, so it gets a share that is smaller than pooling would like.
_LEAST_SLOTS_A_RUNNER = 4
# Each is about half of what one process can run. Fewer and busier executors cost less CPU a step.
_SLOTS_AN_EXECUTOR = 2048
_STEPS_A_SECOND_AN_EXECUTOR = 400
_SERVERS_A_WORKER = 50
_MOST_DEFAULT_WORKERS = 8
# These keep a leader about a third busy.
_SERVERS_A_PARTITION = 750
_AVERAGE_OVER_S = 2.0
# The count of executors falls only after a lull this long.
_KEPT_S = 120.0


def default_partitions(models: Sequence[Model], workers: int | None, ports: int) -> int:
    """For a new cluster. The pool is split among partitions, so a small pool gets one."""
    wanted = workers or math.ceil(_servers(models) / _SERVERS_A_PARTITION)
    scarcest = min((m.slots * len(m.servers) for m in models if m.servers), default=1)
    return max(1, min(wanted, scarcest // _POOLING_SLOTS, ports))


def default_workers(models: Sequence[Model], machines: int, cores: int) -> int:
    """Enough for a bare majority of the machines to carry the whole pool."""
    needed = round(_servers(models) / (_SERVERS_A_WORKER * (machines // 2 + 1)))
    return max(1, min(needed, cores, _MOST_DEFAULT_WORKERS))


def executors_wanted(pool: Sequence[Slots], demand: int, runners: int) -> int:
    """As few as can do the work, since one queue serves best, but every runner if possible."""
    slots = [count for part in pool if (count := sum(part.values()))] or [1]
    needed = max(demand, math.ceil(sum(slots) / _SLOTS_AN_EXECUTOR))
    return min(max(needed, min(runners, min(slots) // _LEAST_SLOTS_A_RUNNER)), min(slots))


def _servers(models: Sequence[Model]) -> int:
    return sum(len(model.servers) for model in models)


class Demand:
    """How many executors the load needs, which a pool's size alone cannot tell."""

    def __init__(self, now: float, executors: int = 1) -> None:
        self.executors = executors
        # Committed since the last measurement. The leader adds to it.
        self.steps = 0
        self._measured_at = self._needed_at = now

    def observe(self, now: float, at_least: int) -> None:
        if (elapsed_s := now - self._measured_at) < _AVERAGE_OVER_S:
            return
        needed = max(at_least, math.ceil(self.steps / elapsed_s / _STEPS_A_SECOND_AN_EXECUTOR))
        self.steps, self._measured_at = 0, now
        if needed >= self.executors or now - self._needed_at > _KEPT_S:
            self.executors, self._needed_at = needed, now
