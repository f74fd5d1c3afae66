"""What a read of the bucket costs, and whom it may hold up."""

import asyncio
import threading
import time
from functools import partial
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from support.lone_leader import LoneLeader

from keelhaul.disk.bucket_link import BucketLink
from keelhaul.eventloop.cpu_queue import CpuQueue
from keelhaul.gateway.serving.front import Front
from keelhaul.jobs.problem import Problem, unavailable
from keelhaul.jobs.records import Upload
from keelhaul.peers.requests import Read
from keelhaul.storage.archive.stub import together
from keelhaul.storage.bucket.client import Bucket
from keelhaul.storage.bucket.turns import in_turn, on_idle_thread
from keelhaul.storage.errors import BucketError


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
    front.is_fresh = lambda shard: True
    assert (await front.read(read)).id == read.job_id


def link_to(monkeypatch, get_ranges):
    monkeypatch.setattr("keelhaul.disk.bucket_link.READ_S", 1.5)
    link = BucketLink(SimpleNamespace(shards=[]))
    link._bucket = bucket = Bucket(lambda: SimpleNamespace(get_ranges=get_ranges))
    return link, partial(bucket.ranges, "object", [(0, 1)])


async def failures(link, read, count):
    return await asyncio.gather(*(link.run(read) for _ in range(count)), return_exceptions=True)


@pytest.mark.parametrize("waits_first", [False, True])
async def test_reads_that_wait_for_their_turn_do_not_blame_the_bucket(monkeypatch, waits_first):
    is_free = threading.Event()

    def take_the_turn(*_, **__):
        on_idle_thread(partial(in_turn, is_free.wait))
        time.sleep(0.05)
        return [b"x"]

    link, fetch = link_to(monkeypatch, take_the_turn)
    try:
        if waits_first:
            take_the_turn()
        refused = await failures(link, fetch, 40)
        only_one = asyncio.create_task(link.run(fetch))
        await asyncio.sleep(0)
        refused += await failures(link, fetch, 1)
    finally:
        is_free.set()
    assert all(isinstance(each, Problem) and "bucket" not in each.detail for each in refused)
    assert not link.read_failure[0]
    assert await only_one == [b"x"] and await failures(link, fetch, 3) == [[b"x"]] * 3


@pytest.mark.parametrize("request_s", [0.7, 60])
async def test_a_slow_or_hung_bucket_is_blamed(monkeypatch, request_s):
    is_over = threading.Event()
    link, fetch = link_to(monkeypatch, lambda *_, **__: [b"x" * is_over.wait(request_s)])
    try:
        refused = await failures(link, lambda: [fetch() for _ in range(6)], 40)
    finally:
        is_over.set()
    assert all(isinstance(each, BucketError) for each in refused)
    assert link.read_failure[0] == "it does not answer in time"
