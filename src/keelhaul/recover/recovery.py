"""Makes one folder the sole voter of a new cluster, with all that the given folders hold.

It first copies ended jobs in, which does the folder no harm as a member of the old cluster. Then it
saves a note, beside which no node starts, and gives each partition its first checkpoint. Every step
may be repeated, so an interrupted recovery is finished by running it again.

If only the bucket can say whether keys were used again, the note stays for the node's first start.
"""

import os
from collections.abc import Sequence
from contextlib import closing
from pathlib import Path
from random import Random

import msgspec
from msgspec.structs import replace

from keelhaul.config.schema import ArchiveSettings
from keelhaul.consensus.membership import next_term
from keelhaul.consensus.replay import founding_batch
from keelhaul.disk.opening import open_archive
from keelhaul.disk.unread_log import UnreadLog
from keelhaul.membership.data_folder import (
    RECOVERED_NOTE,
    RECOVERING_NOTE,
    drop_unopened_partitions,
)
from keelhaul.membership.identity import (
    DISK_FORMAT,
    CannotStart,
    ClusterLayout,
    Identity,
    worker_folder,
)
from keelhaul.peers import protocol
from keelhaul.recover import survivors as reading
from keelhaul.recover.first_entry import first_checkpoint
from keelhaul.recover.reused_keys import (
    later_keys,
    uploaded_keys,
    uploads_in_doubt,
    without_jobs_of,
)
from keelhaul.recover.salvage import Findings, hidden_jobs, salvaged
from keelhaul.recover.shared_text import with_shared_text
from keelhaul.recover.survivors import Survivor
from keelhaul.recover.unstored import with_unstored
from keelhaul.storage import files
from keelhaul.storage.backup import CONTENTS_FILE, INCOMPLETE_FILE
from keelhaul.storage.bucket.client import Bucket
from keelhaul.storage.errors import (
    BucketError,
    Damaged,
    StorageError,
    WrongFolder,
    noting_read_errors,
)
from keelhaul.storage.log import WriteAheadLog, can_be_read, is_marked_damaged


class Recovery(msgspec.Struct):
    name: str
    cluster_id: bytes
    folders: list[str]
    partitions: list[Findings]
    # Each number of partitions that the cluster has had. A note of 0.6.0 leaves it out.
    generations: tuple[int, ...] | None = None
    # Whether all is done, except for what needs the bucket.
    awaits_bucket: bool = False


def recover(
    data: Path, sources: Sequence[Path] = (), *, force: bool = False, without_bucket: bool = False
) -> Recovery:
    """The caller holds the lock of `data`."""
    if (data / CONTENTS_FILE).is_file():
        raise WrongFolder(
            f"{data} has a file `{CONTENTS_FILE}`, and so is a backup, which this would spoil. "
            "Restore it, and recover the restored folder"
        )
    own = reading.read_survivor(data)
    given = list(dict.fromkeys(folder.resolve() for folder in (data, *sources)))
    set_aside = reading.set_aside_among(given)
    folders = [str(folder) for folder in given[1:] if folder not in set_aside]
    note = _read_note(data)
    if note is None or note.cluster_id != own.layout.id:
        survivors = [own, *reading.read_others(own, map(Path, folders), force=force)]
        with reading.held_still(survivors[1:]):
            if note is None:
                note = _begin(survivors, set_aside, force=force)
            _require_same_folders(note, folders)
            # The old nodes may have come back while the jobs were copied, or since the last run.
            _require_no_majority(survivors, force=force)
            alone = _alone(survivors, note)
            # A key moves only to a later partition, which is thus ready when the earlier one asks.
            for partition in reversed(range(len(note.partitions))):
                _restart(survivors, partition, note, alone, force=force)
            drop_unopened_partitions(data, len(note.partitions))
            alone.save(data)
    elif not set(folders) <= set(note.folders):
        raise WrongFolder(
            f"{data} has been recovered already, and can take in no other folder of the old cluster"
        )
    if (data / RECOVERING_NOTE).exists():
        alone, partitions = reading.read_survivor(data).identity, range(len(note.partitions))
        in_doubt = (uploads_in_doubt(data, alone, each) for each in partitions)
        if (awaits_bucket := not without_bucket and any(in_doubt)) != note.awaits_bucket:
            note.awaits_bucket = awaits_bucket
            _save_note(data, note)
        if not awaits_bucket:
            _end(data)
    return note


def finish_with_bucket(data: Path, settings: ArchiveSettings | None) -> None:
    """Deletes again the jobs whose keys' next jobs are only there. The caller holds the lock."""
    note = _read_note(data) if (data / RECOVERING_NOTE).exists() else None
    if note is None or not note.awaits_bucket:
        return
    alone = reading.read_survivor(data).identity
    try:
        if settings is None:
            raise BucketError("this node's file has no [archive]")
        for partition in range(len(note.partitions)):
            _delete_succeeded_jobs(data, alone, partition, Bucket.of(settings))
    except BucketError as error:
        raise CannotStart(
            f"The recovery of {data} must read the bucket to keep each key to one job, and cannot: "
            f"{error}. Start again once it can. If the bucket's jobs are gone for good, run "
            "`keelhaul recover --without-bucket` on the folder first"
        ) from error
    _end(data)


def _delete_succeeded_jobs(data: Path, alone: Identity, partition: int, bucket: Bucket) -> None:
    if not (uploads := uploads_in_doubt(data, alone, partition)):
        return
    worker = worker_folder(data, partition)
    with noting_read_errors() as errors:
        shards = reading.read_log(alone, worker / "log")
        if not all(shard.commit for shard in shards):
            raise Damaged(f"{worker / 'log'} is damaged. Recover from the backups again")
        checkpoints = [shard.checkpoint(shard.ledger.rows_after) for shard in shards]
        with closing(open_archive(worker / "archive", dispensable=False)) as archive:
            reused = uploaded_keys(bucket, uploads, alone, partition)
            checkpoints = without_jobs_of(reused, checkpoints, archive)
            checkpoints = [
                with_shared_text(checkpoint, archive, shard)
                for checkpoint, shard in zip(checkpoints, shards, strict=True)
            ]
    if errors:
        raise StorageError(f"{worker} gives read errors. Start again once the disk reads")
    _replace_log(worker, founding_batch(alone.shards, checkpoints))


def _end(data: Path) -> None:
    (data / RECOVERING_NOTE).replace(data / RECOVERED_NOTE)
    files.sync(data)


def _read_note(data: Path) -> Recovery | None:
    saved = files.read_checked(data / RECOVERING_NOTE) or files.read_checked(data / RECOVERED_NOTE)
    return None if saved is None else msgspec.msgpack.decode(saved, type=Recovery)


def _require_same_folders(note: Recovery, folders: list[str]) -> None:
    if set(folders) != set(note.folders):
        given = " ".join(f"--from {folder}" for folder in note.folders) or "no --from"
        raise WrongFolder(f"A recovery of this folder was interrupted. Finish it, with {given}")


def _require_no_majority(survivors: list[Survivor], *, force: bool) -> None:
    if not force and (names := reading.answering_majority(survivors)):
        raise StorageError(
            f"A majority of the old cluster still answers ({', '.join(names)}), and may have later "
            "jobs. If it has its disks, start this node as usual. Otherwise stop those nodes, or "
            "add --force, as for a rehearsal"
        )


def _begin(survivors: list[Survivor], set_aside: list[Path], *, force: bool) -> Recovery:
    own = survivors[0]
    _require_no_majority(survivors, force=force)
    # Opening an archive of an earlier format upgrades it, which that release must not meet.
    replace(own.identity, format=DISK_FORMAT).save(own.folder)
    with noting_read_errors() as errors:
        generations = reading.generations_of(survivors)
    if errors and not force:
        raise hidden_jobs("A log of partition 0")
    findings = []
    for partition in range(generations[-1]):
        for survivor in survivors:
            reading.settle_doubtful_workers(survivor, partition, set_aside, force=force)
        with salvaged(survivors, partition, force=force) as salvage:
            findings.append(salvage.findings)
    folders = [str(other.folder) for other in survivors[1:]]
    note = Recovery(own.identity.name, os.urandom(16), folders, findings, generations)
    _save_note(own.folder, note)
    return note


def _save_note(data: Path, note: Recovery) -> None:
    files.write_atomically(data / RECOVERING_NOTE, msgspec.msgpack.encode(note))


def _restart(
    survivors: list[Survivor], partition: int, note: Recovery, alone: Identity, *, force: bool
) -> None:
    """The only step that gives anything up, so it goes by what the disks say now.

    After an interruption, the log that this has written is itself the newest.
    """
    data, checkpoints = survivors[0].folder, []
    with salvaged(survivors, partition, force=force) as salvage:
        found = note.partitions[partition] = _settled(note.partitions[partition], salvage.findings)
        _save_note(data, note)
        salvage.give_up_gaps()
        with noting_read_errors() as errors:
            for shard, ended in zip(salvage.shards, salvage.findings.ended, strict=True):
                term = next_term(max(shard.log.last.term, ended.term), alone.number, Random())
                archive = salvage.archive
                first = first_checkpoint(shard, archive, term, alone.founding, found.ended_jobs)
                checkpoints.append(with_unstored(first, archive, shard.commit))
            reused = later_keys(data, alone, partition)
            checkpoints = without_jobs_of(reused, checkpoints, salvage.archive)
            checkpoints = [
                with_shared_text(checkpoint, salvage.archive, shard)
                for checkpoint, shard in zip(checkpoints, salvage.shards, strict=True)
            ]
        if errors and not force:
            raise hidden_jobs(str(data))
    _replace_log(worker_folder(data, partition), founding_batch(alone.shards, checkpoints))


def _settled(noted: Findings, found: Findings) -> Findings:
    """A run that was interrupted may have closed gaps and replaced the log."""
    if not noted.is_settled:
        return replace(found, is_settled=True)
    ended = [
        replace(now, gaps=tuple(sorted({*before.gaps, *now.gaps})))
        for before, now in zip(noted.ended, found.ended, strict=True)
    ]
    unread = sorted({*noted.unreadable_logs, *found.unreadable_logs})
    at = min(noted.last_entry_at, found.last_entry_at)
    return replace(
        noted,
        last_entry_at=at,
        ended=ended,
        unreadable_jobs=found.unreadable_jobs,
        unreadable_logs=unread,
    )


def _replace_log(worker: Path, first_batch: bytes) -> None:
    unread = UnreadLog(worker)
    if not can_be_read(worker / "log"):
        unread.take()
    with closing(WriteAheadLog(worker / "log")) as log:
        for _ in log.replay():
            pass
        log.roll()
        log.append(first_batch)
        log.drop_older(log.segment_number)
    # An append hides a failure to clear that mark, since a node's next append would try again.
    files.sync(worker / "log")
    if is_marked_damaged(worker / "log"):
        raise StorageError(f"The disk did not save {worker / 'log'}. Run this again")
    unread.retire()
    files.remove(worker / INCOMPLETE_FILE)


def _alone(survivors: list[Survivor], note: Recovery) -> Identity:
    """It is the only founder. It keeps the old cluster's protocol, so it can still roll back."""
    own = survivors[0]
    reached = [each.identity.current.protocol for each in survivors]
    reached += [found.protocol for found in note.partitions]
    old, former_ids = own.identity, (*own.layout.former_ids, own.layout.id)
    layout = ClusterLayout(
        note.cluster_id,
        own.layout.partitions,
        (),
        old.shards,
        protocol.in_force(max(reached)),
        former_ids,
        generations=(note.generations or reading.generations_of(survivors))[1:],
    )
    return Identity(DISK_FORMAT, old.name, (old.name,), os.urandom(16), layout)
