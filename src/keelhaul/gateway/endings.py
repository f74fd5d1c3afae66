"""How long ago a job ended, which says whether its session is idle."""

import math

import msgspec

from keelhaul.consensus.status import ReplicaStatus
from keelhaul.gateway.local_jobs import LocalJobs
from keelhaul.gateway.naming import shard_of
from keelhaul.leader.sessions import IDLE_S


class Ending(msgspec.Struct, frozen=True, array_like=True):
    # At least this, on its shard's clock. It is 0 while the job runs.
    ago_s: float = 0.0
    # Whether it is known to have come before the last time that every machine was off.
    precedes_outage: bool = False


async def ending_of(key_hash: bytes, jobs: LocalJobs, replica: ReplicaStatus, now: float) -> Ending:
    """Of the key's last call, even if that is gone. The caller has taken a read index."""
    shard = replica.shards[shard_of(key_hash, len(replica.shards))]
    if jobs.live(shard.number, key_hash) is not None:
        return Ending()
    clock_s, ledger = shard.clock(now), shard.ledger
    # A job in these uploads ended too long ago to matter, so the bucket is not asked for it.
    old = None if shard.lacks_rows else ledger.uploads.last_before(clock_s - IDLE_S)
    row = await jobs.row(shard.number, key_hash, after=old.through if old else 0)
    if row is not None:
        ended_s = (row.counted or row).ended_s
    else:
        ended_s = old.last_ended_s if old else ledger.expired_through_s
        if (ended_s := min(ended_s, ledger.call_ended_by_s(key_hash))) < 0:
            # The key has never had a call here.
            ended_s = -math.inf
    return Ending(max(clock_s - ended_s, 0.0), ended_s <= shard.unbroken.stopped_after_s)
