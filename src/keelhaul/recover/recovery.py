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
from keelhaul.disk.unread_log import UnreadLog
from keelhaul.membership.data_folder import (
    RECOVERED_NOTE,
    RECOVERING_NOTE,
    drop_unopened_partitions,
)
from keelhaul.membership.identity import DISK_FORMAT, ClusterLayout, Identity, worker_folder
from keelhaul.peers import protocol
from keelhaul.recover import survivors as reading
from keelhaul.recover.first_entry import first_checkpoint
from keelhaul.recover.reused_keys import later_keys, without_jobs_of
from keelhaul.recover.salvage import Findings, hidden_jobs, salvaged
from keelhaul.recover.survivors import Survivor
from keelhaul.storage import files
from keelhaul.storage.backup import CONTENTS_FILE, INCOMPLETE_FILE
from keelhaul.storage.errors import StorageError, WrongFolder, noting_read_errors
from keelhaul.storage.log import WriteAheadLog, can_be_read, is_marked_damaged


class Recovery(msgspec.Struct):
    name: str
    cluster_id: bytes
    folders: list[str]
    partitions: list[Findings]
    # Each number of partitions that the cluster has had. A note of 0.6.0 leaves it out.
    generations: tuple[int, ...] | None = None


def recover(data: Path, sources: Sequence[Path] = (), *, force: bool = False) -> Recovery:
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
                checkpoints.append(
                    first_checkpoint(shard, salvage.archive, term, alone.founding, found.ended_jobs)
                )
            reused = later_keys(data, alone, partition)
            checkpoints = without_jobs_of(reused, checkpoints, salvage.archive)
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
        max(protocol.OLDEST, *reached),
        former_ids,
        generations=(note.generations or reading.generations_of(survivors))[1:],
    )
    return Identity(DISK_FORMAT, old.name, (old.name,), os.urandom(16), layout)
