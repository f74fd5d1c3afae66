"""How many cores and how much memory this process may really use."""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path

import psutil


def usable_cores(root: Path = Path("/")) -> int:
    """A container sees all of its host's cores, and is stopped whenever it passes its quota."""
    seen = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count()
    return max(1, min([seen or 1, *map(round, _quotas(root))]))


def usable_memory_bytes(root: Path = Path("/")) -> int:
    limits = [psutil.virtual_memory().total]
    for folder, is_version_1 in _groups(root):
        file = folder / ("memory.limit_in_bytes" if is_version_1 else "memory.max")
        with contextlib.suppress(OSError, ValueError):
            limits.append(int(file.read_text()))
    return min(limits)


def _quotas(root: Path) -> Iterator[float]:
    """In cores."""
    for folder, is_version_1 in _groups(root):
        names = ("cpu.cfs_quota_us", "cpu.cfs_period_us") if is_version_1 else ("cpu.max",)
        # With no limit, the quota is "max" or -1.
        with contextlib.suppress(OSError, ValueError):
            quota, period = map(int, " ".join((folder / n).read_text() for n in names).split())
            if quota > 0:
                yield quota / period


def _groups(root: Path) -> Iterator[tuple[Path, bool]]:
    """The folders of this process's control groups and of those above, and if each is version 1."""
    try:
        lines = (root / "proc/self/cgroup").read_text().splitlines()
    except OSError:
        return
    for _, controllers, path in (line.split(":", 2) for line in lines):
        group = Path(path.lstrip("/"))
        for each in group, *group.parents:
            # Only version 1 names its controllers.
            yield root / "sys/fs/cgroup" / controllers / each, bool(controllers)
