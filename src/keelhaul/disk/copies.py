"""Checks that a copy of a node's folder is one from which a cluster can be restored."""

from pathlib import Path
from typing import NamedTuple

from keelhaul.consensus.limits import Limits
from keelhaul.consensus.messages import NO_SERIAL
from keelhaul.consensus.outbox import Outbox
from keelhaul.consensus.replay import replay
from keelhaul.consensus.shard import Shard
from keelhaul.disk.dating import earliest, last_entry_at
from keelhaul.jobs.coverage import Coverage
from keelhaul.membership.identity import Identity, read_identity, worker_folder
from keelhaul.storage.any_format import check_copy
from keelhaul.storage.errors import Damaged, StorageError, WrongFolder
from keelhaul.storage.log import read_intact
from keelhaul.storage.old_formats.database import remove_idle_files

_CHANGING = "A change of membership is under way, or this node has not caught up with one"


class _Checked(NamedTuple):
    # By partition: the version of the membership in each of its logs.
    versions: list[list[int]]
    last_entry_at: float


def require_fit_to_copy(data: Path) -> None:
    """Refuses at once what `check_backup` would refuse only after all the copying."""
    if (identity := read_identity(data)) and identity.layout:
        if identity.is_removed:
            raise WrongFolder("This node has been removed from its cluster; back up a member")
        if not identity.current.is_at_rest:
            raise StorageError(_CHANGING)
        _workers(data, identity)


def check_backup(data: Path, copy: Path) -> float:
    """Returns the time of the last entry of the partition that ends first."""
    identity, now = _joined(copy), _joined(data)
    if (now.layout, now.generations) != (identity.layout, identity.generations):
        raise StorageError(f"{data} was repartitioned or replaced meanwhile")
    checked = _check_workers(copy, identity)
    versions = {version for each in checked.versions for version in each}
    if versions != {identity.current.version} or not identity.current.is_at_rest:
        raise StorageError(_CHANGING)
    return checked.last_entry_at


def check_restored(copy: Path) -> float:
    """As `check_backup`. Earlier releases made some that are of no use, and reported success."""
    by_partition, at = _check_workers(copy, _joined(copy))
    # The first partition leads each change, and the others follow one stage behind at most.
    first = max(by_partition[0])
    if not all(first - 1 <= version <= first for each in by_partition for version in each):
        raise StorageError(
            "This backup overlapped a change of membership, so its partitions disagree on who "
            "the members are; use another"
        )
    return at


def _joined(folder: Path) -> Identity:
    identity = read_identity(folder)
    if identity is None or identity.layout is None:
        raise WrongFolder("This is not the folder of a node that has joined a cluster")
    return identity


def _workers(folder: Path, identity: Identity) -> list[Path]:
    workers = [worker_folder(folder, number) for number in range(identity.generations.opened)]
    for worker in workers:
        if not worker.is_dir():
            raise Damaged(f"{worker} is missing")
    return workers


def _check_workers(folder: Path, identity: Identity) -> _Checked:
    versions, times = [], []
    for worker in _workers(folder, identity):
        shards = _checked_shards(worker, identity)
        versions.append([shard.membership.version for shard in shards])
        times += [last_entry_at(shard, worker / "archive") for shard in shards]
        remove_idle_files(worker / "archive")
    return _Checked(versions, earliest(times))


def _checked_shards(worker: Path, identity: Identity) -> list[Shard]:
    archived, outbox = check_copy(worker / "archive"), Outbox()
    shards = [
        Shard(number, identity.founding, archived.get(number, Coverage()), outbox)
        for number in range(identity.shards)
    ]
    last = replay(read_intact(worker / "log"), shards, outbox, Limits())
    if (
        last is None
        or last.durable.serial == NO_SERIAL
        or any(shard.log.position != last.durable.position(shard.number) for shard in shards)
    ):
        raise StorageError(
            f"The node had lost the log of {worker.name} and not yet recovered, so this copy "
            "lacks jobs"
        )
    if any(shard.lacks_rows for shard in shards):
        raise StorageError(
            f"The node had yet to copy ended jobs of {worker.name} from other nodes, so this copy "
            "lacks them"
        )
    return shards
