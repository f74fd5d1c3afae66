"""What a read of the bucket costs, and whom it may hold up."""

import time
from types import SimpleNamespace
from unittest.mock import AsyncMock

from support.lone_leader import LoneLeader

from keelhaul.disk.bucket_link import BucketLink
from keelhaul.eventloop.cpu_queue import CpuQueue
from keelhaul.gateway.front import Front
from keelhaul.jobs.problem import unavailable
from keelhaul.jobs.records import Upload
from keelhaul.peers.requests import Read
from keelhaul.storage.archive.stub import together


async def test_a_tenant_pays_for_every_thread_of_its_read(monkeypatch):
    monkeypatch.setattr("keelhaul.disk.bucket_link.READ_S", 200)
    link, cpu, payer = BucketLink(SimpleNamespace(shards=[])), CpuQueue(), ("acme", "lists")
    link._bucket = object()

    def query():
        until = time.thread_time() + 0.02
        while time.thread_time() < until:
            pass
        return []

    calls = [(lambda: query(), False) for _ in range(3)]
    await cpu.measure(link.run(lambda: together(calls)), lambda: payer)
    assert cpu._accounts[payer].spent_s >= 0.06


async def test_a_follower_catches_up_before_it_asks_the_bucket_for_a_new_job():
    node = LoneLeader()
    read = Read(*(await node.accept("Why?"))[1:], "tenant", 0.0)
    ledger = node.replica.shards[0].ledger
    ledger.uploads.kept.append(Upload((b"id", 0, 0), b"key", 0, 1))
    node.jobs.row = AsyncMock(side_effect=unavailable("The bucket is down."))
    unapplied = ledger.live.pop(read.key_hash)

    async def catch_up(shard):
        ledger.live[read.key_hash] = unapplied

    condition = SimpleNamespace(out_of_step=(), behind=None, is_hopelessly_behind=False)
    front = Front(node.replica, node.jobs, None, condition, SimpleNamespace(catch_up=catch_up))
    front._is_fresh = lambda shard: True
    assert (await front.read(read)).id == read.job_id
