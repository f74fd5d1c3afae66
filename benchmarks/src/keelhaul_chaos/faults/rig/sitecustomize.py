"""Puts a node's wall clock and file writes under the control of a fault test.

It wraps calls of `time` and `os`, so it does not reach what native libraries do on their own.
"""

import errno
import fcntl
import mmap
import os
import random
import struct
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

VARIABLE = "KEELHAUL_CHAOS_RIG"
# Seconds added to the wall clock, whether syncs hang, the error that writes get, and the mean time
# that a sync takes.
CONTROLS = struct.Struct("<d?Hd")
# An inode with an offset and a length written, or with length 0 when it was synced.
JOURNAL_ENTRY = struct.Struct("<QQQ")


def install(folder: Path) -> None:
    with (folder / "controls").open("rb") as file:
        controls = mmap.mmap(file.fileno(), CONTROLS.size, access=mmap.ACCESS_READ)
    journal = os.open(folder / "journal", os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o600)
    real_time_ns, real_fsync, real_pwritev = time.time_ns, os.fsync, os.pwritev

    def time_ns() -> int:
        return real_time_ns() + round(1e9 * float(CONTROLS.unpack(controls)[0]))

    def reach_disk() -> None:
        while CONTROLS.unpack(controls)[1]:
            time.sleep(0.02)
        if mean_s := CONTROLS.unpack(controls)[3]:
            time.sleep(mean_s * random.uniform(2, 12) / 7)
        if error := CONTROLS.unpack(controls)[2]:
            raise OSError(error, os.strerror(error))

    def fsync(descriptor: Any) -> None:
        reach_disk()
        real_fsync(descriptor)
        os.write(journal, JOURNAL_ENTRY.pack(os.fstat(descriptor).st_ino, 0, 0))

    def pwritev(descriptor: int, buffers: Sequence[Any], offset: int, flags: int = 0) -> int:
        mode = fcntl.fcntl(descriptor, fcntl.F_GETFL)
        if CONTROLS.unpack(controls)[2] == errno.ENOSPC:
            # A direct write cannot stop in mid-block.
            fcntl.fcntl(descriptor, fcntl.F_SETFL, mode & ~getattr(os, "O_DIRECT", 0))
            real_pwritev(descriptor, [buffers[0][: len(buffers[0]) // 2]], offset)
            fcntl.fcntl(descriptor, fcntl.F_SETFL, mode)
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        if mode & os.O_DSYNC:
            reach_disk()
        elif size := sum(map(len, buffers)):
            os.write(journal, JOURNAL_ENTRY.pack(os.fstat(descriptor).st_ino, offset, size))
        return real_pwritev(descriptor, buffers, offset, flags)

    vars(time).update(time_ns=time_ns, time=lambda: time_ns() / 1e9)
    vars(os).update(fsync=fsync, fdatasync=fsync, pwritev=pwritev)


if __name__ == "sitecustomize" and VARIABLE in os.environ:
    install(Path(os.environ[VARIABLE]))
