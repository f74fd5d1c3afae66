"""Ends a node whose `--data` has come to lead to another folder, as when a disk is mounted late.

Files are opened, renamed and removed by their paths, so it would write over that disk's jobs.
"""

import logging
import os
import sys
import threading
from pathlib import Path

from keelhaul.storage.files import LOCK_NAME

_log = logging.getLogger(__name__)
_LOOK_S = 0.1
# Python's audit events that act on a path, which is the first argument of each.
_EVENTS = frozenset(
    ("open", "os.mkdir", "os.remove", "os.rename", "os.rmdir", "os.truncate", "os.utime")
)


def guard_folder(data: Path, *, is_first_worker: bool = True) -> None:
    """Call once the folder is locked. It lasts as long as the process."""
    lock = data / LOCK_NAME
    locked, inside = lock.stat(), str(lock).removesuffix(LOCK_NAME)

    def look() -> None:
        try:
            if os.path.samestat(lock.stat(), locked):
                return
        except (FileNotFoundError, NotADirectoryError):
            pass
        except OSError:
            # A failing disk is still the same disk.
            return
        _log.critical(
            "%s has changed since this node started: a disk was mounted or unmounted there, or "
            "its lock was removed. Start the node again once the right folder is in place",
            data,
        )
        # An orderly stop would write. To the other nodes this is a crash, which loses nothing.
        os._exit(1)

    def look_first(event: str, arguments: tuple[object, ...]) -> None:
        if event in _EVENTS and str(arguments[0]).startswith(inside):
            look()

    def keep_looking() -> None:
        # Unlike `time.sleep`, this works where a library fakes the clock.
        never = threading.Event()
        while not never.wait(_LOOK_S):
            look()

    sys.addaudithook(look_first)
    # An idle node opens no file, and must not go on saving to a folder that nobody can see.
    # The other workers end with the first.
    if is_first_worker:
        threading.Thread(target=keep_looking, daemon=True).start()
