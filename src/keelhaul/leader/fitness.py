"""Which executors are fit to hold slots, and which of those the dealer prefers."""

import zlib
from collections.abc import Collection

from keelhaul.leader.attached import LOCAL, Attached
from keelhaul.leader.protocol import (
    Status,
)

# While servers deny every executor, their keys take turns, which are shorter than a denied step
# lasts. If some model still works, they are long, since each move disturbs its steps.
_KEY_TURN_S, _LONG_KEY_TURN_S = 3.0, 60.0
# With this many others, an executor in the leader's own process would only hold them all up.
_EXECUTORS_THAT_FILL_A_LEADER = 5


def fittest(executors: Collection[Attached]) -> list[Attached]:
    # Servers that deny the key which all executors have are no better for another.
    keys_differ = len({executor.status.access for executor in executors}) > 1
    fitness = {e: _fitness(e.status, keys_differ=keys_differ) for e in executors}
    best = max(fitness.values(), default=None)
    return [executor for executor in fitness if fitness[executor] == best]


def key_to_try(now: float, fit: list[Attached], models: int) -> bytes | None:
    """Only a holder can find out that its key has begun to work."""
    keys = sorted({executor.status.access for executor in fit if executor.status.denied_models})
    if len(keys) < 2:
        return None
    works = fit[0].status.denied_models < models
    return keys[int(now / (_LONG_KEY_TURN_S if works else _KEY_TURN_S)) % len(keys)]


def sparing_the_logs(fit: list[Attached], partitions: int) -> list[Attached]:
    """Jobs in a process that keeps a partition delay its commits, and so every other job.

    Such a process is left out if its machine has a spare worker, or if all such together would
    add little to the others. That holds also when the others are full.
    """
    free = [e for e in fit if e.profile.is_runner or e.profile.worker >= partitions]
    machines = {executor.profile.machine for executor in free}
    rest = [executor for executor in fit if executor.profile.machine not in machines]
    is_enough = len(free) >= max(_EXECUTORS_THAT_FILL_A_LEADER, len(rest) / 2)
    return free if is_enough else free + rest


def preferred(
    fit: list[Attached], count: int, key: bytes | None, partitions: int, machines: int
) -> list[Attached]:
    """At most `count` of them, on `machines` or more. `key` is the one whose turn it is."""
    if len(fit) > _EXECUTORS_THAT_FILL_A_LEADER:
        count = min(count, len(fit) - any(executor.connection == LOCAL for executor in fit))

    def rank(executor: Attached) -> tuple[int, ...]:
        profile, is_local = executor.profile, executor.connection == LOCAL
        return (
            executor.status.access != key,
            not profile.is_runner,
            not profile.is_runner and profile.worker < partitions,
            # Under load the leader's own process is busy enough. Otherwise it saves a hop.
            is_local and count > 1,
            not executor.slots,
            not is_local,
            -profile.worker,
            zlib.crc32(profile.machine.encode()),
        )

    ranked, firsts = sorted(fit, key=rank), dict[str, Attached]()
    for executor in ranked:
        if len(firsts) < machines:
            firsts.setdefault(executor.profile.machine, executor)
    return list(dict.fromkeys([*firsts.values(), *ranked]))[:count]


def standing(status: Status) -> tuple[object, ...]:
    """What decides whether it gets any slots."""
    return status.access, status.denied_models, _fitness(status, keys_differ=False)


def _fitness(status: Status, *, keys_differ: bool) -> tuple[int, ...]:
    # A denial may pass, whereas a model that its file lacks is sure to be of no use to it.
    denied_models = status.denied_models * keys_differ
    return status.reaches_servers, -status.lacks_models, -denied_models, not status.draining
