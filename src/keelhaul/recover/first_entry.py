"""The checkpoint with which a recovered shard begins: the newest log, with its tail committed.

A backup copies the log before the archive, and a damaged log ends early, so the archive may reach
further. New entries must not reuse the indexes of those rows, and their jobs must not run again.
"""

from collections.abc import Container

from keelhaul.consensus.lineage import Lineage
from keelhaul.consensus.membership import Membership
from keelhaul.consensus.messages import Transfer
from keelhaul.consensus.shard import Shard
from keelhaul.jobs.blanking import is_blank
from keelhaul.jobs.coverage import Coverage
from keelhaul.jobs.ledger import Ledger, LedgerImage, acceptance
from keelhaul.jobs.records import (
    Accepted,
    Claimed,
    Deleted,
    Entry,
    Labelled,
    Part,
    Upload,
    ends_job,
)
from keelhaul.jobs.uploads import Uploads
from keelhaul.storage.archive import Archive


def first_checkpoint(
    shard: Shard, archive: Archive, term: int, alone: Membership, ended_jobs: Container[str] = ()
) -> Transfer:
    """The archive must be whole through the shard's commit index."""
    held = archive.archived().get(shard.number, Coverage())
    image, ended_s = _reconciled(shard, archive, held), archive.last_ended_s(shard.number)
    image.live = {
        key_hash: history
        for key_hash, history in image.live.items()
        if not (acceptance(history).job_id in ended_jobs or any(map(is_blank, history)))
    }
    if ended_s > image.last_ended_s:
        # The log does not say which release accepted the jobs that only the archive has.
        image.last_ended_s = image.earlier_ended_s = ended_s
    _add_uploads(image.uploads, archive.uploads(shard.number))
    index, time_s = max(held.through, shard.log.last_index), max(shard.log.last.time_s, ended_s)
    if image.uploads.kept:
        # A follower's stub may name an upload that reaches past all that it has itself.
        last = image.uploads.kept[-1]
        index, time_s = max(index, last.through), max(time_s, last.last_ended_s)
    # Only archives that were set aside are still judged by it, as old cursors are refused.
    lineage = Lineage((*shard.lineage.spans, (shard.committed[0], term - 1, index)), index)
    return Transfer(shard.number, index + 1, term, time_s, [], image, alone, lineage=lineage)


def _reconciled(shard: Shard, archive: Archive, held: Coverage) -> LedgerImage:
    """The ledger at the end of the log, without the jobs that have ended in the archive."""
    through, tail = held.through, list(enumerate(shard.log.after(shard.commit), shard.commit + 1))
    keys = {*shard.ledger.live, *filter(None, (_key_of(entry) for _, entry in tail))}
    newest = {k: index for k, index in archive.likely_indexes(keys).items() if index > shard.commit}
    ledger, accepted_at = Ledger(shard.ledger.image(through)), {}
    # Which jobs ended through that index is for the archive to say.
    for index, entry in tail:
        if index <= through and (not _makes_a_row(entry) or _has_ended_a_job(index, entry, newest)):
            ledger.apply(index, entry)
            if isinstance(entry.record, Accepted):
                accepted_at[entry.record.key_hash] = index
        elif isinstance(entry.record, Deleted) and newest.get(entry.record.key_hash) == index:
            ledger.uploads.note_deletion(entry.record.row)
    image = ledger.image(through)
    for key_hash, index in newest.items():
        # If the tail did not make that row, it was replaced from there on, with its acceptance.
        made_by = shard.log.at(index) if index <= shard.log.last_index else None
        is_replaced = not (made_by and _makes_a_row(made_by) and _key_of(made_by) == key_hash)
        if is_replaced or index > accepted_at.get(key_hash, shard.commit):
            image.live.pop(key_hash, None)
    ledger, may_be_replaced = Ledger(image), held.term > shard.log.last.term
    for index, entry in tail:
        # Such entries may still have been acknowledged, so only those that could harm are dropped.
        could_harm = isinstance(entry.record, Deleted) or _key_of(entry) in newest
        if index > through and not (may_be_replaced and could_harm):
            ledger.apply(index, entry)
    return ledger.image(through)


def _add_uploads(known: Uploads, named: set[Upload]) -> None:
    """Those that stubs name were committed, so they replace any rivals from the log's tail."""
    for upload in named.difference(known.kept):
        if upload.after >= known.expired:
            rivals = set(known.between(upload.after, upload.through))
            known.kept = sorted({*known.kept, upload} - rivals, key=lambda each: each.after)
            known.announced = max(known.announced, upload.through)


def _has_ended_a_job(index: int, entry: Entry, newest: dict[bytes, int]) -> bool:
    """Such a job must leave the ledger at this place, or its key's next job would be ignored."""
    key_hash = _key_of(entry)
    if entry.record is None or key_hash is None or not ends_job(entry.record):
        return False
    return key_hash in newest and newest[key_hash] >= index


def _key_of(entry: Entry) -> bytes | None:
    return getattr(entry.record, "key_hash", None)


def _makes_a_row(entry: Entry) -> bool:
    record = entry.record
    return record is not None and (
        isinstance(record, Deleted | Labelled | Claimed | Part) or ends_job(record)
    )
