"""How many partitions, worker processes and routers a pool and its load call for."""

import math
from collections.abc import Sequence
from statistics import fmean

from keelhaul.config.schema import Model
from keelhaul.leader.attached import Attached
from keelhaul.leader.protocol import Slots

# Of the scarcest model.
_LEAST_SLOTS_A_PARTITION = 16
# A runner was started to be used, so it gets a share that is smaller than pooling would like.
_LEAST_SLOTS_A_RUNNER = 4
# No machine should have half of the running steps, which all start again if it is lost. A holder's
# queue serves badly with few slots, so a tiny pool is not split for this.
_LEAST_MACHINES, _LEAST_SLOTS_A_MACHINE = 3, 8
# Well within what one process can keep busy. A pool gets its executors before its load comes.
_SLOTS_AN_EXECUTOR = 2048
# Fewer and busier executors cost less CPU a step. One is added when their mean utilization passes
# `_MOST_UTILIZATION`, and one goes if that would leave them under `_SAFE_UTILIZATION`.
_MOST_UTILIZATION, _SAFE_UTILIZATION = 0.8, 0.7
# An executor's weight changes only if its utilization differs from the mean by more than a factor
# of `_UNEVEN`, and then by at most a factor of `_LARGEST_STEP`.
_UNEVEN, _LARGEST_STEP = 1.15, 1.5
_LEAST_WEIGHT = 0.1
_SERVERS_A_WORKER = 50
_MOST_DEFAULT_WORKERS = 16
# A leader costs more for each job among hundreds of executors, so large pools go by the second.
_SERVERS_A_PARTITION, _SERVERS_A_PARTITION_AT_SCALE = 750, 500
# The count of executors falls only after a lull this long, and longer by the second for each second
# that the usual job would take to read its prompt again.
_KEPT_S, _KEPT_S_A_SECOND = 30.0, 60.0


def default_partitions(models: Sequence[Model], workers: int | None, ports: int) -> int:
    """For a new cluster. A small pool finishes too few jobs to keep several leaders busy."""
    servers = _servers(models)
    wanted = workers or max(
        math.ceil(servers / _SERVERS_A_PARTITION), servers // _SERVERS_A_PARTITION_AT_SCALE
    )
    scarcest = min((m.slots * len(m.servers) for m in models if m.servers), default=1)
    return max(1, min(wanted, scarcest // _LEAST_SLOTS_A_PARTITION, ports))


def default_workers(models: Sequence[Model], machines: int, cores: int) -> int:
    """Enough for a bare majority of the machines to carry the whole pool.

    Where there are several, their partitions get workers of their own beside those.
    """
    needed = round(_servers(models) / (_SERVERS_A_WORKER * (machines // 2 + 1)))
    if needed and machines > 1:
        needed += default_partitions(models, None, _MOST_DEFAULT_WORKERS)
    return max(1, min(needed, cores, _MOST_DEFAULT_WORKERS))


def executors_wanted(pool: Sequence[Slots], demand: int, runners: int) -> int:
    """As few as can do the work, since one queue serves best, but every runner if possible."""
    slots = [count for part in pool if (count := sum(part.values()))] or [1]
    needed = max(demand, math.ceil(sum(slots) / _SLOTS_AN_EXECUTOR))
    return min(max(needed, min(runners, min(slots) // _LEAST_SLOTS_A_RUNNER)), min(slots))


def machines_wanted(pool: Sequence[Slots], fit: Sequence[Attached]) -> int:
    """How many the holders should be on. Where there are runners, no node is used for this."""
    if all(len(part) < 2 for part in pool):
        # Every step depends on one machine anyway, and one router sees all of a server's memory.
        return 1
    usable = [executor for executor in fit if executor.profile.is_runner] or fit
    machines = len({executor.profile.machine for executor in usable})
    scarcest = min((count for part in pool if (count := sum(part.values()))), default=0)
    return max(1, min(_LEAST_MACHINES, machines, scarcest // _LEAST_SLOTS_A_MACHINE))


def _servers(models: Sequence[Model]) -> int:
    return sum(len(model.servers) for model in models)


class Demand:
    """How many executors the load needs, which a pool's size alone cannot tell."""

    def __init__(self, now: float, executors: int = 1) -> None:
        self.executors = executors
        # The most that were needed since the time below, when all were.
        self._lately = 1
        self._needed_at = now

    def observe(self, now: float, utilization: float, rereading_s: float = 0.0) -> None:
        """`utilization` is the sum over the executors that hold slots."""
        self._lately = max(self._lately, math.ceil(utilization / _SAFE_UTILIZATION))
        if self._lately >= self.executors:
            self.executors = max(self.executors, math.ceil(utilization / _MOST_UTILIZATION))
        elif now - self._needed_at > _KEPT_S + _KEPT_S_A_SECOND * rereading_s:
            self.executors = self._lately
        else:
            return
        self._lately, self._needed_at = 1, now


def reweighed(
    weights: Sequence[float], utilizations: Sequence[float], bearable: float = 0.0
) -> list[float]:
    """Executors' shares of the slots, evened out by their CPU once any is short of it.

    Machines differ, and so does what else a process has to do. The weights average about 1.
    Nothing changes until some utilization is too high by more than what is `bearable`.
    """
    if max(utilizations) <= _MOST_UTILIZATION + bearable:
        return list(weights)
    mean = fmean(utilizations)
    ratios = [min(max(each / mean, 1 / _LARGEST_STEP), _LARGEST_STEP) for each in utilizations]
    changed = [
        weight if 1 / _UNEVEN <= ratio <= _UNEVEN else weight / ratio
        for weight, ratio in zip(weights, ratios, strict=True)
    ]
    usual = fmean(changed)
    return [max(weight / usual, _LEAST_WEIGHT) for weight in changed]
