"""Makes one folder the sole voter of a new cluster, with all that the given folders hold.

It first copies ended jobs in, which does the folder no harm as a member of the old cluster. Then it
saves a note, beside which no node starts, and gives each partition its first checkpoint. Every step
may be repeated, so an interrupted recovery is finished by running it again.
"""

import os
from collections.abc import Sequence
from contextlib import closing
from pathlib import Path
from random import Random

import msgspec
from msgspec.structs import replace

from keelhaul.consensus.membership import next_term
from keelhaul.consensus.replay import founding_batch
from keelhaul.disk.dating import last_entry_at
from keelhaul.disk.gaps import Sources, set_aside_beside
from keelhaul.disk.opening import open_archive
from keelhaul.disk.unread_log import UnreadLog
from keelhaul.jobs.coverage import Coverage
from keelhaul.membership.data_folder import (
    RECOVERED_NOTE,
    RECOVERING_NOTE,
    drop_unopened_partitions,
)
from keelhaul.membership.identity import DISK_FORMAT, ClusterLayout, Identity, worker_folder
from keelhaul.peers import protocol
from keelhaul.recover import survivors as reading
from keelhaul.recover.first_entry import first_checkpoint
from keelhaul.recover.merging import Merger
from keelhaul.recover.survivors import Survivor
from keelhaul.storage import files
from keelhaul.storage.archive import Archive
from keelhaul.storage.backup import CONTENTS_FILE, INCOMPLETE_FILE
from keelhaul.storage.errors import StorageError, WrongFolder
from keelhaul.storage.log import WriteAheadLog, can_be_read
from keelhaul.storage.old_formats.catalog import unconverted


class Findings(msgspec.Struct):
    """Of one partition."""

    # Where its newest logs were. Empty if no folder had an entry.
    logs: list[str]
    last_entry_at: float
    # By shard: all that is known to have ended. No folder has the gaps of it for sure.
    ended: list[Coverage]
    unreadable_jobs: list[str]
    unreadable_logs: list[str]


class Recovery(msgspec.Struct):
    name: str
    cluster_id: bytes
    folders: list[str]
    partitions: list[Findings]


def recover(data: Path, sources: Sequence[Path] = (), *, force: bool = False) -> Recovery:
    """The caller holds the lock of `data`."""
    if (data / CONTENTS_FILE).is_file():
        raise WrongFolder(
            f"{data} has a file `{CONTENTS_FILE}`, and so is a backup, which this would spoil. "
            "Restore it, and recover the restored folder"
        )
    own = reading.read_survivor(data)
    folders = list(dict.fromkeys(str(folder.resolve()) for folder in (data, *sources)))[1:]
    note = _read_note(data)
    if note is None or note.cluster_id != own.layout.id:
        survivors = [own, *(reading.read_survivor(Path(folder)) for folder in folders)]
        for other in survivors[1:]:
            reading.require_same_cluster(own, other)
        with reading.held_still(survivors[1:]):
            if note is None:
                note = _begin(survivors, force=force)
            _require_same_folders(note, folders)
            alone = _alone(own, note.cluster_id, reading.generations_of(survivors)[1:])
            for number, findings in enumerate(note.partitions):
                _restart(survivors, number, findings, alone)
            drop_unopened_partitions(data, len(note.partitions))
            alone.save(data)
    elif not set(folders) <= set(note.folders):
        raise WrongFolder(
            f"{data} has been recovered already, and can take in no other folder of the old cluster"
        )
    if (data / RECOVERING_NOTE).exists():
        (data / RECOVERING_NOTE).replace(data / RECOVERED_NOTE)
        files.sync(data)
    return note


def _read_note(data: Path) -> Recovery | None:
    saved = files.read_checked(data / RECOVERING_NOTE) or files.read_checked(data / RECOVERED_NOTE)
    return None if saved is None else msgspec.msgpack.decode(saved, type=Recovery)


def _require_same_folders(note: Recovery, folders: list[str]) -> None:
    if set(folders) != set(note.folders):
        given = " ".join(f"--from {folder}" for folder in note.folders) or "no --from"
        raise WrongFolder(f"A recovery of this folder was interrupted. Finish it, with {given}")


def _begin(survivors: list[Survivor], *, force: bool) -> Recovery:
    own = survivors[0]
    if not force and (names := reading.answering_majority(survivors)):
        raise StorageError(
            f"A majority of the old cluster still answers ({', '.join(names)}), and may have later "
            "jobs. If it has its disks, start this node as usual. Otherwise stop those nodes, or "
            "add --force, as for a rehearsal"
        )
    # Opening an archive of an earlier format upgrades it, which that release must not meet.
    replace(own.identity, format=DISK_FORMAT).save(own.folder)
    partitions = reading.generations_of(survivors)[-1]
    findings = [_gather(survivors, n, force=force) for n in range(partitions)]
    folders = [str(other.folder) for other in survivors[1:]]
    note = Recovery(own.identity.name, os.urandom(16), folders, findings)
    files.write_atomically(own.folder / RECOVERING_NOTE, msgspec.msgpack.encode(note))
    return note


def _gather(survivors: list[Survivor], partition: int, *, force: bool) -> Findings:
    by_shard = reading.logs_of(survivors, partition)
    newest = [copies[0] for copies in by_shard if copies[0].shard.log.last_index]
    folder = worker_folder(survivors[0].folder, partition) / "archive"
    with closing(_sound_archive(folder)) as archive:
        for number, held in archive.archived().items():
            if by_shard[number][0].shard.contradicts((held.term, held.through)):
                raise reading.differing(by_shard[number][0].folder, folder)
        logs = [[copy.shard for copy in copies] for copies in by_shard]
        with Sources(archive, _archives(survivors, partition)) as sources:
            merger = Merger(archive, sources)
            ended = list(map(merger.fill, logs))
            unreadable = [job_id for copies in logs for job_id in merger.mend(copies)]
            unread_logs = reading.unreadable_logs(survivors, partition)
            may_lack_jobs = unread_logs or not newest or any(held.gaps for held in ended)
            must_wait = may_lack_jobs and not force and not sources.can_be_read()
    if must_wait:
        raise StorageError(
            f"An archive of partition {partition} gives read errors, and may hold jobs that no "
            "other does. Run this again once the disk reads, or add --force to give them up"
        )
    return Findings(
        sorted({str(copy.folder) for copy in newest}),
        max(last_entry_at(copies[0], folder) for copies in logs),
        ended,
        unreadable,
        list(map(str, unread_logs)),
    )


def _restart(survivors: list[Survivor], partition: int, found: Findings, alone: Identity) -> None:
    """After an interruption, the log that this has written is itself the newest."""
    worker, by_shard = worker_folder(survivors[0].folder, partition), []
    with (
        closing(_sound_archive(worker / "archive")) as archive,
        Sources(archive, _archives(survivors, partition)) as sources,
    ):
        for copies, ended in zip(reading.logs_of(survivors, partition), found.ended, strict=True):
            shard = copies[0].shard
            sources.give_up(shard, ended.through, ended.term)
            term = next_term(max(shard.log.last.term, ended.term), alone.number, Random())
            by_shard.append(first_checkpoint(shard, archive, term, alone.founding))
    unread = UnreadLog(worker)
    if not can_be_read(worker / "log"):
        unread.take()
    with closing(WriteAheadLog(worker / "log")) as log:
        for _ in log.replay():
            pass
        log.roll()
        log.append(founding_batch(alone.shards, by_shard))
        log.drop_older(log.segment_number)
    unread.retire()
    files.remove(worker / INCOMPLETE_FILE)


def _alone(own: Survivor, cluster_id: bytes, generations: tuple[int, ...]) -> Identity:
    """It is the only founder, and begins at the newest protocol as any new cluster does."""
    old, former_ids = own.identity, (*own.layout.former_ids, own.layout.id)
    layout = ClusterLayout(
        cluster_id,
        own.layout.partitions,
        (),
        old.shards,
        protocol.NEWEST,
        former_ids,
        generations=generations,
    )
    return Identity(DISK_FORMAT, old.name, (old.name,), os.urandom(16), layout)


def _sound_archive(folder: Path) -> Archive:
    archive = open_archive(folder, dispensable=True)
    archive.abandon_damaged(check_first=True)
    archive.seal()
    return archive


def _archives(survivors: list[Survivor], partition: int) -> list[Path]:
    """All but the one that is being filled."""
    own, *others = (worker_folder(each.folder, partition) / "archive" for each in survivors)
    present = [each for folder in others for each in (folder, unconverted(folder)) if each.is_dir()]
    return [*present, *(copy for folder in (own, *others) for copy in set_aside_beside(folder))]
