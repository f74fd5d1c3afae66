"""What a node's folder holds at its top, and whether a node may start on it."""

import logging
import os
import re
from collections import deque
from contextlib import closing, suppress
from pathlib import Path

from msgspec.structs import replace

from keelhaul.config.rules import MAX_WORKERS
from keelhaul.config.schema import Config
from keelhaul.consensus.old_formats import count_abandoned
from keelhaul.consensus.replay import added_partitions_batch, founding_batch
from keelhaul.membership.identity import (
    DISK_FORMAT,
    CannotStart,
    ClusterLayout,
    Identity,
    check_settings,
    read_identity,
    worker_folder,
)
from keelhaul.membership.mark import MARK_NAME, has_mark, put_mark
from keelhaul.storage import files
from keelhaul.storage.backup import CONTENTS_FILE
from keelhaul.storage.errors import Damaged
from keelhaul.storage.log import WriteAheadLog, is_marked_damaged, read_intact

_log = logging.getLogger(__name__)
_WORKER = re.compile(r"worker-([0-9]+)(\.damaged-[0-9]+)?")
_DRAFT = re.compile(r"split-[0-9]+")
LAST_READ_FILE = "last-read"
LAST_VOUCHED_FILE = "last-read.vouched"
# What an empty folder may hold: what file systems put there, and what a waiting node writes.
_NO_DATA = {
    *files.SYSTEM_NAMES,
    files.LOCK_NAME,
    "identity",
    "identity.new",
    LAST_READ_FILE,
    LAST_VOUCHED_FILE,
    MARK_NAME,
}
_NAMES_SHOWN = 3
_LAST_FORMAT_WITH_ABANDONMENTS = 3
# What `keelhaul recover` has found: while it is under way, and then until the node starts.
RECOVERING_NOTE, RECOVERED_NOTE = "recovering", "recovered"


def readable_identity(data: Path) -> Identity | None:
    try:
        return read_identity(data)
    except (Damaged, OSError):
        return None


def require_own_or_empty(data: Path) -> None:
    """Refuses a folder that no node has used, unless it is empty.

    The node's data may lie one level further down, and a new cluster would form beside it.
    """
    _require_same_user(data)
    _require_nothing_foreign(data)


def permit_forming(data: Path) -> None:
    """`keelhaul init`. The node may be running, so this takes no lock."""
    require_unused(data)
    put_mark(data)


def permit_or_resume_forming(data: Path, config: Config) -> None:
    """`--new-cluster`. A used folder refuses it, so it cannot be left in a service file."""
    if config.cluster.id is not None:
        raise CannotStart("cluster.id names an existing cluster, so no new one can form")
    if not is_forming(data):
        permit_forming(data)


def is_forming(data: Path) -> bool:
    """Whether this folder's node was stopped after the cluster's id was drawn, but too early."""
    return has_mark(data) and _is_used(data)


def require_unused(data: Path) -> None:
    _require_nothing_foreign(data)
    if _is_used(data):
        raise CannotStart(
            f"{data} already belongs to a cluster, and was left as it is. Start its node without "
            "`keelhaul init` or --new-cluster. A new cluster needs empty folders"
        )


def _is_used(data: Path) -> bool:
    try:
        identity = read_identity(data)
    except Damaged:
        return True
    if identity is None:
        return data.is_dir() and bool(signs_of_data(data))
    is_bound = identity.layout is not None or identity.met is not None or identity.orphaned
    return is_bound or _has_run(data)


def _has_run(data: Path) -> bool:
    return any(data.glob("worker-*/archive"))


def _require_nothing_foreign(data: Path) -> None:
    names = sorted(path.name for path in data.iterdir()) if data.is_dir() else []
    if is_unused_backup(data):
        raise CannotStart(
            f"{data} has a file `{CONTENTS_FILE}`, and so is a backup, which a node would spoil. "
            "Use `keelhaul restore`, and start on the restored folder"
        )
    if any(map(_WORKER.fullmatch, names)):
        return
    identity = readable_identity(data)
    if identity is not None and (identity.layout or identity.met):
        return
    if others := [name for name in names if name not in _NO_DATA]:
        shown = ", ".join(others[:_NAMES_SHOWN]) + " and more" * (len(others) > _NAMES_SHOWN)
        raise CannotStart(
            f"{data} is neither empty nor a node's folder: it holds {shown}. "
            "Give --data this node's own folder, or an empty one"
        )


def _require_same_user(data: Path) -> None:
    """Files that this user may not read would pass for damaged, and root would leave such files."""
    user, lock, workers = os.geteuid(), data / files.LOCK_NAME, list(data.glob("worker-*"))
    paths = [lock, data / "identity", *workers]
    for worker in workers:
        paths += [Path(at, n) for at, folders, names in os.walk(worker) for n in folders + names]
    for path in paths:
        # One that is gone or cannot be looked at is dealt with where it is opened.
        with suppress(OSError):
            if (owner := path.stat().st_uid) == user:
                continue
            if user == 0 and path == lock:
                raise CannotStart(
                    f"{data} is in another user's hands, who could not read what root writes. Run "
                    f"the node as user {owner}, or `chown -R 0` the folder to stay with root"
                )
            if not os.access(path, os.R_OK | os.W_OK, effective_ids=True):
                raise CannotStart(
                    f"{path} belongs to user {owner}. Run `chown -R {user} {data}` as root"
                )


def is_unused_backup(data: Path) -> bool:
    """An earlier release that ran there has left SQLite's log, and no backup to spoil."""
    return (data / CONTENTS_FILE).is_file() and not any(data.glob("worker-*/archive/*-wal"))


def is_a_members(data: Path) -> bool:
    identity = readable_identity(data)
    return identity is not None and identity.layout is not None


def signs_of_data(data: Path) -> set[str]:
    """What would change if a member's folder were copied in beside a node that waits to join."""
    names = {path.name for path in data.iterdir() if _WORKER.fullmatch(path.name)}
    return names | {"identity"} if is_a_members(data) else names


def open_identity(data: Path, name: str, config: Config) -> Identity:
    """The folder's identity, checked against the file; a new one if the folder is empty."""
    if (data / RECOVERING_NOTE).exists():
        raise CannotStart(f"`keelhaul recover` was interrupted on {data}. Run it again")
    saved, fault = None, ""
    try:
        saved = read_identity(data)
    except (Damaged, OSError) as error:
        fault = f"cannot be read ({error})"
    if saved is None and not fault and any(_WORKER.fullmatch(p.name) for p in data.iterdir()):
        fault = "is missing"
    if fault:
        if len(config.nodes) == 1:
            raise CannotStart(
                f"{data / 'identity'} {fault}; restore a backup, and see `keelhaul recover`"
            )
        _log.error("the identity file %s", fault)
        # Nothing is written over the file yet, since it may read again.
        return replace(Identity.blank(name, config), orphaned=True)
    if saved is None or saved.layout is None:
        return wait_as(data, name, config, saved)
    if saved.name != name:
        raise CannotStart(f"{data} belongs to node {saved.name!r}, not {name!r}")
    check_settings(saved, config)
    finish_split(data, saved.layout.partitions)
    if (data / RECOVERED_NOTE).exists():
        (data / RECOVERED_NOTE).unlink()
        files.sync(data)
    opened = replace(saved, format=DISK_FORMAT, addresses=saved.addresses | _listed(config))
    if is_marked_damaged(worker_folder(data, 0) / "log"):
        # A restored disk may have voted in partitions that it lacks, so it must found none.
        opened = replace(opened, disk_id=os.urandom(16))
    if saved.format != DISK_FORMAT:
        if saved.format <= _LAST_FORMAT_WITH_ABANDONMENTS:
            opened = replace(opened, layout=_with_abandonments(data, saved.layout))
        # A former backup would pass for an unused one again, once its archive is converted.
        (data / CONTENTS_FILE).unlink(missing_ok=True)
        # This makes an earlier release refuse the folder before it reads any more.
        opened.save(data)
    elif opened != saved:
        # A node must start on a full disk too, and the file gives these addresses again.
        with suppress(OSError):
            opened.save(data)
    return opened


def _with_abandonments(data: Path, layout: ClusterLayout) -> ClusterLayout:
    """Moves the epoch on by the jobs that were given up, to keep out a machine that has them.

    Only a cluster that had been vouched for could lack jobs, and only its logs say which.
    """
    count = 0
    for partition in range(layout.partitions) if layout.epoch else ():
        last = deque(read_intact(worker_folder(data, partition) / "log"), maxlen=1)
        count += sum(map(count_abandoned, last))
    return replace(layout, epoch=layout.epoch + count)


def wait_as(data: Path, name: str, config: Config, saved: Identity | None) -> Identity:
    """Saves and returns the identity with which a node waits for a cluster, under this file."""
    waiting = Identity.blank(name, config)
    if saved is not None:
        # Such data was copied in beside a blank file.
        has_data = saved.met is None and _has_run(data)
        is_same = (saved.name, saved.nodes) == (waiting.name, waiting.nodes)
        waiting = replace(
            waiting,
            disk_id=saved.disk_id if is_same else waiting.disk_id,
            orphaned=saved.orphaned or has_data,
            met=saved.met,
            addresses=saved.addresses,
        )
    # To the other nodes, whose files may lack the id, this says that it founds nothing.
    named = None if config.cluster.id is None else bytes.fromhex(config.cluster.id)
    addresses = waiting.addresses | _listed(config)
    waiting = replace(waiting, met=waiting.met or named, addresses=addresses)
    waiting.save(data)
    return waiting


def settle_in(data: Path, identity: Identity) -> None:
    """Gives a node that has just joined its partitions' folders, and then saves that it has."""
    assert identity.layout is not None
    partitions = identity.layout.partitions
    # A split that was cut short may have left the only copy of a partition in its draft.
    for draft in split_drafts(data):
        for path in sorted(draft.iterdir()):
            if named := _WORKER.fullmatch(path.name):
                files.set_aside(folder := worker_folder(data, int(named[1]) % partitions))
                path.rename(folder)
        files.remove(draft)
    # Its peers may not yet know of all the partitions that this folder had.
    for folder in [
        path for path in data.glob("worker-*") if path.name[len("worker-") :].isdecimal()
    ]:
        files.set_aside(folder)
    for partition in range(identity.generations.opened):
        files.make_private_folder(folder := worker_folder(data, partition))
        if partition < partitions and identity.disk_id in identity.layout.founders:
            _begin_log(folder, founding_batch(identity.shards))
    identity.save(data)


def found_partitions(data: Path, saved: Identity, identity: Identity) -> None:
    """Call before an identity with more partitions replaces the `saved` one.

    No worker opens a partition that the saved identity lacks, so this disk has never voted in them.
    From then on a log that is missing counts as lost.
    """
    for partition in range(saved.generations.opened, identity.generations.opened):
        files.make_private_folder(folder := worker_folder(data, partition))
        if (first := identity.current.to_found(partition, identity.disk_id)) is not None:
            _begin_log(folder, added_partitions_batch(identity.shards, first))
        parent = worker_folder(data, partition % saved.generations.opened)
        # Routing can be learned again, but jobs would miss their deadlines meanwhile.
        with suppress(OSError, Damaged):
            if (learned := files.read_checked(parent / "learned")) is not None:
                files.write_atomically(folder / "learned", learned)


def drop_unopened_partitions(data: Path, kept: int) -> None:
    """Removes what `found_partitions` left for an identity that was never saved."""
    for number in range(kept, MAX_WORKERS):
        if not (worker_folder(data, number) / "archive").exists():
            files.remove(worker_folder(data, number))


def _begin_log(folder: Path, batch: bytes) -> None:
    with closing(WriteAheadLog(folder / "log")) as log:
        if not (list(log.replay()) or log.damaged):
            log.append(batch)


def finish_split(data: Path, partitions: int) -> None:
    """Puts a draft's partitions in place if the identity counts on them, or else drops them."""
    for draft in split_drafts(data):
        # In rising order, so that a backup finds a folder missing until all are in place.
        for number in range(partitions) if draft.name == f"split-{partitions}" else ():
            if (new := worker_folder(draft, number)).exists():
                files.remove(worker_folder(data, number))
                new.rename(worker_folder(data, number))
                files.sync(data)
        files.remove(draft)


def split_drafts(data: Path) -> list[Path]:
    """What `keelhaul repartition` left up to 0.5.0, and no folder that merely has such a name."""
    return [
        path
        for path in data.iterdir()
        if _DRAFT.fullmatch(path.name)
        and path.is_dir()
        and all(_WORKER.fullmatch(inner.name) for inner in path.iterdir())
    ]


def _listed(config: Config) -> dict[str, str]:
    return {node.name: node.peer for node in config.nodes}
