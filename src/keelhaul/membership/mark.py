"""The operator's permission to form a new cluster, which `keelhaul init` leaves in a folder.

Empty folders alone prove nothing, since a boot without the data disks has those too. The mark is on
the data disk, so such a boot lacks it. It permits nothing beside an identity that has met a
cluster, so its removal need not be durable.
"""

import os
import time
from contextlib import suppress
from pathlib import Path

from keelhaul.storage import files

MARK_NAME = "new-cluster"
# A mark that was left under a mount point by mistake must not wait there for a boot without the
# disk.
_LAPSES_S = 24 * 3600.0


def put_mark(data: Path) -> None:
    files.make_private_folder(data)
    with files.opened(data / MARK_NAME, os.O_WRONLY | os.O_CREAT | os.O_NOFOLLOW) as mark:
        if os.geteuid() == 0:
            # The node runs as the folder's owner.
            os.fchown(mark, data.stat().st_uid, data.stat().st_gid)
        # The time is written down because a copy of the file may have a new date.
        os.write(mark, b"%020d\n" % time.time())
        os.fsync(mark)
    files.sync(data)


def has_fresh_mark(data: Path) -> bool:
    mark = data / MARK_NAME
    try:
        dates = float(mark.read_bytes()), mark.stat().st_mtime
    except (OSError, ValueError):
        return False
    # A clock that was reset must not keep it alive.
    return all(abs(time.time() - date) < _LAPSES_S for date in dates)


def has_mark(data: Path) -> bool:
    """In a used folder, this means that the node has yet to meet a majority of its founders."""
    return (data / MARK_NAME).exists()


def use_up_mark(data: Path) -> None:
    with suppress(OSError):
        (data / MARK_NAME).unlink()
