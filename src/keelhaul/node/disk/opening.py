"""Opening a worker's folder: its archive, its log, and the replica that they hold."""

import logging
from dataclasses import dataclass
from pathlib import Path
from random import Random

from keelhaul.node.identity import CannotStart, Identity
from keelhaul.replication.replica import Replica
from keelhaul.storage.archive import Archive
from keelhaul.storage.errors import Damaged
from keelhaul.storage.files import make_private_folder, read_checked, set_aside
from keelhaul.storage.log import WriteAheadLog

_log = logging.getLogger(__name__)


@dataclass
class WorkerDisk:
    folder: Path
    archive: Archive
    log: WriteAheadLog
    replica: Replica
    # The router's saved state. It can be learned again, so damage only discards it.
    learned: bytes | None
    # Damaged files that were set aside, and that peers can make redundant.
    leftovers: list[Path]


def open_worker_disk(
    folder: Path, identity: Identity, lane: int, now: float, *, vouched: bool
) -> WorkerDisk:
    """Blocks while the log is replayed."""
    make_private_folder(folder)
    try:
        archive = Archive(folder / "archive")
        archived = archive.archived()
    except Damaged as error:
        if len(identity.nodes) == 1 and not vouched:
            raise CannotStart(
                f"{error}. This is the only copy: restore a backup, or start with --vouch to go "
                "on without the ended jobs"
            ) from error
        _log.error("the archive is damaged, and is set aside", extra={"cause": str(error)})
        set_aside(folder / "archive")
        archive, archived = Archive(folder / "archive"), {}
    log = WriteAheadLog(folder / "log")
    replica = Replica(
        len(identity.nodes), identity.number, archived=archived, random=Random(), lane=lane
    )
    replica.load(now, log.replay(), _clock_id())
    if log.damaged:
        _log.error("the log is damaged, so this disk counts as empty until it has caught up")
    replica.start(damaged=log.damaged, vouched=vouched)
    try:
        learned = read_checked(folder / "learned")
    except Damaged:
        learned = None
    leftovers = [*folder.parent.glob(f"{folder.name}.damaged-*"), *folder.glob("*.damaged-*")]
    leftovers += folder.glob("log/*.damaged-*")
    only_copy = vouched or len(identity.nodes) == 1
    return WorkerDisk(folder, archive, log, replica, learned, [] if only_copy else leftovers)


def _clock_id() -> str:
    """The same for two starts only if the monotonic clock ran on between them."""
    try:
        boot = Path("/proc/sys/kernel/random/boot_id").read_text()
    except OSError:
        return Random().randbytes(16).hex()
    offsets = Path("/proc/self/timens_offsets")
    return "".join((boot + (offsets.read_text() if offsets.exists() else "")).split())
