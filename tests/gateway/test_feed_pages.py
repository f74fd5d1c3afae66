"""One partition's page of the feed, while the log changes under it."""

import asyncio
from random import Random
from unittest.mock import AsyncMock, Mock

from support.scripted_partition import ScriptedPartition

from keelhaul.consensus.membership import next_term
from keelhaul.gateway.serving.local_jobs import LocalJobs
from keelhaul.gateway.serving.results import PAGE_BYTES, Results
from keelhaul.jobs.records import Entry, Failed
from keelhaul.peers.requests import ReadFeed


async def test_a_page_that_waits_its_turn_through_an_election_repeats_no_job():
    def end_a_job(term):
        job = partition.record()
        records = job, Failed(job.key_hash, "cancelled", "", job.nonce)
        shard.splice(shard.log.last_index, [Entry(term, 1.0, record) for record in records])
        shard.commit_through(shard.log.last_index)
        return job.job_id

    partition, archive = ScriptedPartition(), Mock(**{"may_hold.return_value": False})
    replica, shard = partition.replica, partition.replica.shards[0]
    results = Results(replica, LocalJobs(replica, archive), archive, AsyncMock())
    jobs = [end_a_job(shard.term)]
    async with results._pages.holding("another", 2 * PAGE_BYTES):
        reading = asyncio.create_task(results.feed(ReadFeed(None, [], 100, None, [])))
        await asyncio.sleep(0.01)
        jobs.append(end_a_job(next_term(shard.term, 0, Random(0))))
    first = await reading
    second = await results.feed(ReadFeed(None, first.positions, 100, None, first.terms))
    assert [job.id for job in first.jobs + second.jobs] == jobs
