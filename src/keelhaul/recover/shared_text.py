"""Works out what a recovered log cannot say about shared text, from the rows that were found.

The archive may reach past the log, and jobs may have been given up or deleted again. Without this,
a part could expire before a job that needs it, or stay after the last such job was deleted.
"""

import math
from itertools import chain

from msgspec.structs import replace

from keelhaul.consensus.messages import Transfer
from keelhaul.consensus.shard import Shard
from keelhaul.jobs.facts import place_of
from keelhaul.jobs.ledger import acceptance
from keelhaul.jobs.records import Place
from keelhaul.jobs.shared_text import SharedText, owner_of, place_of_part, span_s
from keelhaul.recover.merging import rows_of
from keelhaul.storage.archive import Archive


def with_shared_text(checkpoint: Transfer, archive: Archive, shard: Shard) -> Transfer:
    """`shard` has the log that the checkpoint was made from."""
    image = checkpoint.ledger
    assert image is not None
    shared, unheld = SharedText(image.shared_text, ()), dict[str, Place]()
    deleted = {row.key_hash: row.index for row in image.rows if row.is_deletion}
    has_unread_jobs = any(
        through > shard.commit for _, through in archive.stub_ranges(shard.number)
    )
    for row in chain(rows_of(archive, shard.number), image.rows):
        if row.is_part:
            unheld[owner_of(row)] = place_of_part(row)
        elif row.index > deleted.get(row.key_hash, 0):
            unheld.pop(row.job_id, None)
        if row.index > shard.commit:
            has_unread_jobs |= row.is_lost
            if (place := place_of(row)) is not None:
                shared.hold(row.ended_s, place.began_s)
    if has_unread_jobs:
        # Each was live where the log ends, or joined a tree that was open from then on.
        open_from_s = shard.log.at(shard.commit).time_s - span_s(math.inf)
        shared.hold(image.last_ended_s, min(open_from_s, shard.ledger.shared_text.live_from_s))
    for job_id in [acceptance(history).job_id for history in image.live.values()]:
        unheld.pop(job_id, None)
    shared.to_check |= dict.fromkeys(unheld.values())
    return replace(checkpoint, ledger=replace(image, shared_text=shared.image()))
