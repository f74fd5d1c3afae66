"""What process groups cost, as the operating system counts it."""

import contextlib
import os
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field

import psutil

_GONE = (ProcessLookupError, PermissionError, psutil.Error)


@dataclass
class Usage:
    cpu_s_by_program: dict[str, float] = field(default_factory=lambda: defaultdict(float))
    resident_bytes: int = 0
    processes: int = 0

    @property
    def cpu_s(self) -> float:
        return sum(self.cpu_s_by_program.values())


def usage_by_group(groups: Iterable[int]) -> dict[int, Usage]:
    """Counts the members and their descendants, and ended ones that a living one waited for."""
    usage = {group: Usage() for group in groups}
    members: dict[int, Usage] = {}
    children = defaultdict(list)
    for pid in psutil.pids():
        with contextlib.suppress(*_GONE):
            if (group := os.getpgid(pid)) in usage:
                members[pid] = usage[group]
            else:
                children[psutil.Process(pid).ppid()].append(pid)
    while members:
        pid, total = members.popitem()
        members |= dict.fromkeys(children.pop(pid, ()), total)
        with contextlib.suppress(*_GONE):
            process = psutil.Process(pid)
            with process.oneshot():
                times = process.cpu_times()
                own_s, waited_s = (
                    times.user + times.system,
                    times.children_user + times.children_system,
                )
                total.cpu_s_by_program[process.name()] += own_s + waited_s
                total.resident_bytes += process.memory_info().rss
                total.processes += 1
    return usage
