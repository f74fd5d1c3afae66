"""Keeps a key to one job, though the partitions' logs end at different times.

After partitions were added, a key's next job may be in another partition than its last. A key is
used again only once its job is gone. So if a later partition has any trace of the key, a job in an
earlier one had been deleted, and its deletion is made again.
"""

from collections.abc import Collection, Iterator, Sequence
from contextlib import closing, suppress
from pathlib import Path

from msgspec.structs import replace

from keelhaul.consensus.messages import Transfer
from keelhaul.gateway.naming import shard_of, verdict_key_hash
from keelhaul.jobs.ledger import Ledger
from keelhaul.jobs.records import Deleted, Entry
from keelhaul.jobs.row import Row
from keelhaul.membership.identity import Identity, worker_folder
from keelhaul.recover.survivors import read_log
from keelhaul.storage.archive import Archive
from keelhaul.storage.archive.reader import Reader
from keelhaul.storage.errors import DamagedRow, InBucket


def later_keys(data: Path, alone: Identity, partition: int) -> Iterator[set[bytes]]:
    """In batches: the key hashes that have left this partition, and were used in a later one.

    Those partitions must have been recovered already.
    """
    counts = alone.generations.counts
    first = next(count for count in counts if partition < count)
    for later in range(partition + first, counts[-1], first):
        for keys in _keys_in(worker_folder(data, later), alone):
            yield {key for key in keys if partition in alone.generations.homes(key)}


def without_jobs_of(
    batches: Iterator[set[bytes]], checkpoints: Sequence[Transfer], archive: Archive
) -> list[Transfer]:
    """Takes and returns one checkpoint for each shard."""
    ledgers = [Ledger(checkpoint.ledger) for checkpoint in checkpoints]
    deletions = [dict[bytes, Deleted]() for _ in checkpoints]
    for keys in batches:
        archived = archive.likely_indexes(keys)
        for key in keys:
            shard = shard_of(key, len(ledgers))
            for deletion in _deletions(key, ledgers[shard], archive, archived):
                deletions[shard][deletion.key_hash] = deletion
    return [
        _after(each, list(own.values())) for each, own in zip(checkpoints, deletions, strict=True)
    ]


def _keys_in(worker: Path, alone: Identity) -> Iterator[Collection[bytes]]:
    for shard in read_log(alone, worker / "log"):
        yield {*shard.ledger.live, *shard.ledger.newest_row}
    with closing(Reader(worker / "archive")) as reader:
        yield from reader.key_hashes()


def _deletions(
    key: bytes, ledger: Ledger, archive: Archive, archived: Collection[bytes]
) -> list[Deleted]:
    """For the key's job and its verdict. The leader finds and erases a row that is not named."""
    if key in ledger.live:
        return [Deleted(key)]
    if key not in ledger.newest_row and key not in archived:
        return []
    try:
        job = _newest(key, ledger, archive)
    except InBucket:
        return [Deleted(key)]
    if job is None or not job.job_id:
        return []
    deletions = [Deleted(key, job.index)]
    with suppress(InBucket):
        verdict = _newest(verdict_key_hash(key, job.job_id), ledger, archive)
        if verdict is not None and not verdict.is_deletion:
            deletions.append(Deleted(verdict.key_hash, verdict.index))
    return deletions


def _newest(key: bytes, ledger: Ledger, archive: Archive) -> Row | None:
    try:
        return ledger.newest_row.get(key) or archive.find(key)
    except DamagedRow as damage:
        return archive.stand_in(damage.shard, damage.index)


def _after(checkpoint: Transfer, deletions: list[Deleted]) -> Transfer:
    image, keys = checkpoint.ledger, {deletion.key_hash for deletion in deletions}
    assert image is not None
    live = {key: history for key, history in image.live.items() if key not in keys}
    ledger = Ledger(replace(image, live=live))
    for index, deletion in enumerate(deletions, checkpoint.index + 1):
        ledger.apply(index, Entry(checkpoint.index_term, checkpoint.index_time_s, deletion))
    last = checkpoint.index + len(deletions)
    return replace(checkpoint, index=last, ledger=ledger.image(image.rows_after))
