"""How long ago a job ended, which says whether its session is idle."""

import msgspec

from keelhaul.consensus.status import ReplicaStatus
from keelhaul.gateway.local_jobs import LocalJobs
from keelhaul.gateway.naming import shard_of


class Ending(msgspec.Struct, frozen=True, array_like=True):
    # At least this, on its shard's clock. It is 0 while the job runs.
    ago_s: float = 0.0
    # Whether it is known to have come before the last time that every machine was off.
    precedes_outage: bool = False


async def ending_of(key_hash: bytes, jobs: LocalJobs, replica: ReplicaStatus, now: float) -> Ending:
    """Of the key's last job, even if that is gone. The caller has taken a read index."""
    shard = replica.shards[shard_of(key_hash, len(replica.shards))]
    if jobs.live(shard.number, key_hash) is not None:
        return Ending()
    row = await jobs.row(shard.number, key_hash)
    ended_s = shard.ledger.expired_through_s if row is None else (row.counted or row).ended_s
    return Ending(max(shard.clock(now) - ended_s, 0.0), ended_s <= shard.unbroken.stopped_after_s)
