"""Finds the jobs with `store: false` that ended after a recovered log did.

A backup copies the log before the archive, and a damaged log ends early. Without this, those jobs
would be kept for all of `retention_s`, and would go to the bucket.
"""

from operator import attrgetter

from msgspec.structs import replace

from keelhaul.consensus.messages import Transfer
from keelhaul.jobs.facts import readable_history
from keelhaul.jobs.ledger import acceptance
from keelhaul.jobs.unstored import Unstored, UnstoredJob
from keelhaul.recover.merging import rows_of
from keelhaul.storage.archive import Archive


def with_unstored(checkpoint: Transfer, archive: Archive, commit: int) -> Transfer:
    """`commit` is the index through which the log was known to be committed."""
    image = checkpoint.ledger
    assert image is not None
    jobs = Unstored(image.unstored).jobs
    for row in rows_of(archive, checkpoint.shard, commit):
        if row.key_hash in jobs and jobs[row.key_hash].index < row.index:
            del jobs[row.key_hash]
        if (history := readable_history(row)) and acceptance(history).is_unstored:
            job = UnstoredJob(row.key_hash, row.job_id, row.index, row.ended_s)
            jobs.setdefault(row.key_hash, job)
    in_order = Unstored([tuple(sorted(jobs.values(), key=attrgetter("index")))])
    return replace(checkpoint, ledger=replace(image, unstored=in_order.image()))
