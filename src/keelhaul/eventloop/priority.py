"""Gives a process the CPU before the others on its machine, for as long as it leads.

A leader is late by every moment that it waits for a core, and admission then refuses jobs. A
follower that waits only takes more entries at once. Followers are not lowered instead, because a
process that may not raise its priority could never take that back.
See journal/leaders-first.md.
"""

import os
from contextlib import suppress

# The kernel then weighs it as three ordinary processes. With more, it would not feel that the
# machine is full, and would admit jobs while the followers beside it fall behind.
_NICENESS_SAVED = 5
_USUAL_NICENESS = os.getpriority(os.PRIO_PROCESS, 0)
# With no more copies of partitions than this, a node's processes seldom queue for its cores.
_FEW_PARTITIONS = 4
_led: set[int] = set()


def note_lead(partition: int, partitions: int, *, leads: bool) -> None:
    """This does nothing without CAP_SYS_NICE or a limit on niceness that allows it."""
    was_raised = bool(_led)
    (_led.add if leads and partitions > _FEW_PARTITIONS else _led.discard)(partition)
    if bool(_led) == was_raised:
        return
    saved = _NICENESS_SAVED if _led else 0
    # Any thread may hold the interpreter's lock, so all need the priority.
    with suppress(OSError):
        for thread in map(int, os.listdir("/proc/self/task")):
            with suppress(ProcessLookupError):
                os.setpriority(os.PRIO_PROCESS, thread, _USUAL_NICENESS - saved)
                # A process that it starts must not inherit it.
                policy = os.sched_getscheduler(thread) | os.SCHED_RESET_ON_FORK
                os.sched_setscheduler(thread, policy, os.sched_getparam(thread))
