"""Opening a worker's folder: its archive, its log, and the replica that they hold."""

import logging
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path
from random import Random

from keelhaul.consensus.limits import Limits
from keelhaul.consensus.outbox import Outbox
from keelhaul.consensus.replay import replay
from keelhaul.consensus.replica import Replica
from keelhaul.consensus.shard import Shard
from keelhaul.jobs.coverage import Coverage, RowRange
from keelhaul.membership.identity import CannotStart, Identity
from keelhaul.storage.archive import Archive
from keelhaul.storage.errors import Damaged
from keelhaul.storage.files import make_private_folder, read_checked, set_aside
from keelhaul.storage.log import WriteAheadLog

_log = logging.getLogger(__name__)
_ONLY_COPY = (
    "This is the only copy: restore a backup, or start with --vouch to go on without the ended jobs"
)


@dataclass
class WorkerDisk:
    folder: Path
    archive: Archive
    log: WriteAheadLog
    replica: Replica
    # The router's saved state. It can be learned again, so damage only discards it.
    learned: bytes | None
    # Damaged files that were set aside. They are removed once the peers have replaced their data.
    leftovers: list[Path]


def open_worker_disk(
    folder: Path, identity: Identity, partition: int, now: float, *, vouched: bool
) -> WorkerDisk:
    """Blocks while the log is replayed."""
    make_private_folder(folder)
    is_alone = identity.current.voters == {identity.number}
    archive = _open_archive(folder / "archive", dispensable=not is_alone or vouched)

    def load() -> tuple[WriteAheadLog, Replica]:
        log, archived = WriteAheadLog(folder / "log"), archive.archived()
        replica = Replica(
            identity.founding,
            identity.number,
            identity.shards,
            archived=archived,
            random=Random(),
            partition=partition,
            partitions=identity.layout.partitions if identity.layout else 1,
        )
        replica.learn(identity.current)
        replica.load(now, log.replay(), _clock_id())
        return log, replica

    log, replica = load()
    if is_alone and not all(shard.log.last_index for shard in replica.shards):
        log.close()
        _cover_lone_log(folder, identity, archive, vouched=vouched)
        log, replica = load()
    if log.damaged:
        _log.warning("the log is damaged or was restored, so it counts as empty until caught up")
    replica.start(damaged=log.damaged, vouched=vouched)
    try:
        learned = read_checked(folder / "learned")
    except Damaged:
        learned = None
    leftovers = [*folder.parent.glob(f"{folder.name}.damaged-*"), *folder.glob("*.damaged-*")]
    leftovers += folder.glob("log/*.damaged-*")
    only_copy = vouched or is_alone
    return WorkerDisk(folder, archive, log, replica, learned, [] if only_copy else leftovers)


def _open_archive(folder: Path, *, dispensable: bool) -> Archive:
    try:
        return Archive(folder)
    except Damaged as error:
        if not dispensable:
            raise CannotStart(f"{error}. {_ONLY_COPY}") from error
        _log.error("the archive is damaged, and is set aside", extra={"cause": str(error)})
        set_aside(folder)
        return Archive(folder)


def _cover_lone_log(folder: Path, identity: Identity, archive: Archive, *, vouched: bool) -> None:
    """Keeps a lone node's log when its archive lacks jobs that the log counts on.

    A replica normally drops such a log, and copies both from its peers. With no peers, that would
    lose the unfinished jobs along with the ended ones.
    """
    outbox = Outbox()
    shards = [Shard(n, identity.founding, Coverage(), outbox) for n in range(identity.shards)]
    with closing(WriteAheadLog(folder / "log")) as log:
        replay(log.replay(), shards, outbox, Limits())
    archived = archive.archived()
    if lacking := [
        RowRange(shard.number, [], shard.ledger.rows_after)
        for shard in shards
        if shard.ledger.rows_after > archived.get(shard.number, Coverage()).through
    ]:
        if not vouched:
            archive.close()
            raise CannotStart(
                f"{folder / 'archive'} is missing or older than the log. {_ONLY_COPY}"
            )
        archive.store(lacking)


def _clock_id() -> str:
    """An id that is equal for two starts only if the monotonic clock kept running between them."""
    try:
        boot = Path("/proc/sys/kernel/random/boot_id").read_text()
    except OSError:
        return Random().randbytes(16).hex()
    offsets = Path("/proc/self/timens_offsets")
    return "".join((boot + (offsets.read_text() if offsets.exists() else "")).split())
