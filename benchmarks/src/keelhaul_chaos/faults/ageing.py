"""Gives a stopped cluster the millions of ended jobs that days of traffic would leave.

The API would take hours over that, so copies of one job go straight into the archives.
"""

import os
import shutil
import time
from collections.abc import Sequence
from pathlib import Path

from msgspec.structs import replace

from keelhaul.consensus.encoding import pieces_of
from keelhaul.consensus.messages import Transfer
from keelhaul.disk.opening import WorkerDisk, open_worker_disk
from keelhaul.gateway.naming import new_job_id, random_key_hash, shard_of
from keelhaul.jobs.coverage import RowRange
from keelhaul.jobs.ledger import Ledger
from keelhaul.jobs.packing import pack_request
from keelhaul.jobs.records import Accepted, Entry, Failed, RetrySpent, StepDone
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.jobs.row import Row
from keelhaul.membership.generations import partition_of
from keelhaul.membership.identity import read_identity, worker_folder

JobRecord = Accepted | StepDone | RetrySpent | Failed
_BATCH_JOBS = 4000


def cancelled_job(packed_bytes: int) -> list[JobRecord]:
    """Its tenant is none of a chaos run's, so their lists do not show it."""
    request = JobRequest(os.urandom(packed_bytes).hex(), (StepRequest("Think."),), tenant="old")
    accepted = Accepted(b"", "", "old", 0.0, pack_request(request))
    return [accepted, Failed(b"", "cancelled", "The job was cancelled.")]


def add_ended_jobs(nodes: Sequence[Path], job: Sequence[JobRecord], count: int) -> list[str]:
    """For the folders of all nodes, which have no unfinished job. Returns some of the new ids."""
    partitions = len(list(nodes[0].glob("worker-*")))
    ids = []
    for partition in range(partitions):
        disks = [open_disk(node, partition) for node in nodes]
        first = disks[0]
        first.archive.store(first.replica.unarchived())
        copies = zip(*(disk.replica.shards for disk in disks), strict=True)
        logs = [max((s.log for s in shards), key=lambda log: log.position) for shards in copies]
        indexes = [log.last_index for log in logs]
        for start in range(0, count // partitions, _BATCH_JOBS):
            rows: list[list[Row]] = [[] for _ in logs]
            for _ in range(min(_BATCH_JOBS, count // partitions - start)):
                key_hash = next(
                    s
                    for s in iter(random_key_hash, b"")
                    if partition_of(s, partitions) == partition
                )
                shard = shard_of(key_hash, len(logs))
                indexes[shard] += 1
                rows[shard].append(_copy(job, key_hash, indexes[shard], logs[shard].last))
            for run in map(RowRange, range(len(logs)), rows, indexes):
                first.archive.store_at_length(run)
            ids.append(rows[shard][0].job_id)
        for disk in disks:
            skip_to(disk, indexes, [log.last for log in logs])
        for disk in disks[1:]:
            shutil.rmtree(disk.folder / "archive")
            shutil.copytree(first.folder / "archive", disk.folder / "archive")
    return ids


def open_disk(node: Path, partition: int) -> WorkerDisk:
    if (identity := read_identity(node)) is None:
        raise FileNotFoundError(f"{node} is not a node's folder")
    folder = worker_folder(node, partition)
    return open_worker_disk(folder, identity, partition, time.monotonic(), vouched=False)


def _copy(job: Sequence[JobRecord], key_hash: bytes, index: int, last: Entry) -> Row:
    ledger = Ledger()
    for record in job:
        if isinstance(record, Accepted):
            record = accepted = replace(
                record, key_hash=key_hash, job_id=new_job_id(key_hash), created_at=time.time()
            )
        else:
            record = replace(record, key_hash=key_hash, nonce=accepted.nonce)
        ledger.apply(index, ledger.new_entry(last.term, last.time_s, record))
    return ledger.newest_row[key_hash]


def skip_to(disk: WorkerDisk, indexes: list[int], last_entries: list[Entry]) -> None:
    """Leaves the log as if it had held the new jobs, and been trimmed since."""
    for shard, index, last in zip(disk.replica.shards, indexes, last_entries, strict=True):
        image = replace(shard.ledger.image(index), last_ended_s=last.time_s)
        place = shard.number, index, last.term, last.time_s
        shard.install(Transfer(*place, [], image, lineage=shard.lineage))
    disk.replica.compact()
    write = disk.replica.ready(0.0, may_write=True).write
    assert write is not None
    disk.log.append(write.payload)
    disk.log.roll()
    disk.log.replace_older(disk.log.segment_number, pieces_of(write.checkpoint))
    disk.log.close()
    disk.archive.close()
