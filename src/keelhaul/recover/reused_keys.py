"""Keeps a key to one job, though the partitions' logs end at different times.

After partitions were added, a key's next job may be in another partition than its last. A key is
used again only once its job is gone. So if a later partition has any trace of the key, a job in an
earlier one had been deleted, and its deletion is made again.

A stub has only short hashes of its keys, and a false match would delete a sound job. So those keys
are read from the bucket, at the node's first start, since only its file says where that is.
"""

from collections.abc import Collection, Iterable, Iterator, Sequence
from contextlib import closing, suppress
from pathlib import Path

from msgspec.structs import replace

from keelhaul.consensus.messages import Transfer
from keelhaul.gateway.naming import shard_of, verdict_key_hash
from keelhaul.jobs.ledger import Ledger
from keelhaul.jobs.records import Deleted, Entry, Upload
from keelhaul.jobs.row import Row
from keelhaul.membership.identity import Identity, worker_folder
from keelhaul.recover.survivors import read_log
from keelhaul.storage.archive import Archive
from keelhaul.storage.archive.reader import Reader
from keelhaul.storage.bucket.client import Bucket
from keelhaul.storage.bucket.remnant import Remnant
from keelhaul.storage.bucket.upload import keys_of
from keelhaul.storage.errors import BucketError, Changed, DamagedRow, InBucket, Missing


def later_keys(data: Path, alone: Identity, partition: int) -> Iterator[set[bytes]]:
    """In batches: the key hashes that have left this partition, and were used in a later one.

    Those partitions must have been recovered already.
    """
    for later in _later_partitions(alone, partition):
        for keys in _keys_in(worker_folder(data, later), alone):
            yield _once_in(partition, alone, keys)


def uploads_in_doubt(data: Path, alone: Identity, partition: int) -> set[Upload]:
    """Those of later partitions that may hold a key for which this one has a job."""
    if not (partitions := _later_partitions(alone, partition)):
        return set()
    worker, found = worker_folder(data, partition), set[Upload]()
    with closing(Reader(worker / "archive")) as own:
        # Its stubs share the hashes of tags and tenants with any other, so they rule nothing out.
        has_stubs = any(map(own.uploads, range(alone.shards)))
    for later in partitions:
        with closing(Reader(worker_folder(data, later) / "archive")) as reader:
            uploads = {each for shard in range(alone.shards) for each in reader.uploads(shard)}
            if has_stubs or not uploads:
                found |= uploads
                continue
            for keys in _keys_in(worker, alone):
                found |= reader.uploads_with(_once_in(later, alone, keys))
    return found


def uploaded_keys(
    bucket: Bucket, uploads: Iterable[Upload], alone: Identity, partition: int
) -> Iterator[set[bytes]]:
    """As `later_keys`, for those that are in the bucket."""
    for upload in uploads:
        try:
            keys = [key for key, _ in keys_of(bucket, upload)]
        except (Missing, Changed):
            # An upload of which nothing is left has expired, unless this is the wrong bucket.
            if not any(bucket.names(upload.origin[0].hex())):
                raise
            keys = _keys_in_parts(Remnant(bucket, upload))
        yield _once_in(partition, alone, keys)


def _keys_in_parts(remnant: Remnant) -> list[bytes]:
    keys = [row.key_hash for part in remnant.parts for row in remnant.salvage(part)[0]]
    for name, cause in remnant.doubts.items():
        raise BucketError(f"{name} cannot be read: {cause}")
    return keys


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


def _later_partitions(alone: Identity, partition: int) -> range:
    counts = alone.generations.counts
    first = next(count for count in counts if partition < count)
    return range(partition + first, counts[-1], first)


def _once_in(partition: int, alone: Identity, keys: Iterable[bytes]) -> set[bytes]:
    generations = alone.generations
    return {key for key in keys if partition in generations.homes(key)}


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
