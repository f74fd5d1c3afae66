"""What process groups cost, as the operating system counts it."""

import contextlib
import os
from collections.abc import Iterable
from dataclasses import dataclass

import psutil


@dataclass
class Usage:
    cpu_s: float = 0.0
    resident_bytes: int = 0
    processes: int = 0


def usage_by_group(groups: Iterable[int]) -> dict[int, Usage]:
    """CPU time includes that of the ended children which a living member has waited for."""
    usage = {group: Usage() for group in groups}
    for pid in psutil.pids():
        with contextlib.suppress(ProcessLookupError, PermissionError, psutil.Error):
            if (total := usage.get(os.getpgid(pid))) is not None:
                process = psutil.Process(pid)
                times = process.cpu_times()
                total.cpu_s += times.user + times.system
                total.cpu_s += times.children_user + times.children_system
                total.resident_bytes += process.memory_info().rss
                total.processes += 1
    return usage


def usable_cores() -> int:
    if hasattr(os, "sched_getaffinity"):
        return len(os.sched_getaffinity(0))
    return os.cpu_count() or 1
