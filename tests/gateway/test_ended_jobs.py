"""Which archive answers while a node's own is short of jobs."""

import asyncio
import math
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import pytest
from support.archive_rows import job_row

from keelhaul.gateway.naming import deletion_name
from keelhaul.gateway.serving import ended_jobs
from keelhaul.gateway.serving.ended_jobs import EndedJobs
from keelhaul.gateway.serving.local_jobs import LocalJobs
from keelhaul.jobs.coverage import Coverage
from keelhaul.jobs.problem import Problem
from keelhaul.jobs.row import Row
from keelhaul.peers.calls import Interrupted
from keelhaul.peers.requests import ReadArchive

ROW = job_row(0, 7)


def backfilling_node(claims, call, own=None):
    """It has archived through 12, but for a gap from 3 to 9."""
    shard = SimpleNamespace(number=0, archived=Coverage(12, ((3, 9),)), missing_through=9)
    frames = {
        node: SimpleNamespace(archived=[index], backfilling=index < 9)
        for node, index in claims.items()
    }
    replica = SimpleNamespace(shards=[shard], is_stranded=False, in_reach=lambda: frames)
    mesh = SimpleNamespace(outgoing={node: node for node in claims})
    archiver = AsyncMock(**{"find.return_value": own})
    return EndedJobs(replica, archiver, mesh, SimpleNamespace(call=call))


async def test_it_asks_only_peers_that_have_every_row_and_passes_over_a_paused_one(monkeypatch):
    monkeypatch.setattr(ended_jobs, "_PEER_S", 0.01)

    async def call(node, _):
        if node == "paused":
            await asyncio.Future()
        return msgspec.msgpack.encode(ROW if node == "whole" else None)

    node = backfilling_node({"short": 8, "paused": 9, "whole": 9}, call)
    assert [await node.find(0, ROW.key_hash) for _ in range(3)] == [ROW] * 3


async def test_it_does_not_answer_a_peer_that_overrates_its_archive():
    with pytest.raises(Problem):
        await backfilling_node({}, None).serve(ReadArchive({0: 4}, ROW.key_hash))


async def test_only_a_row_that_is_newer_than_the_gap_needs_no_peer(monkeypatch):
    monkeypatch.setattr(ended_jobs, "_LAST_TRY_S", 0.01)
    newer, older = job_row(0, 10), job_row(0, 2)
    assert await backfilling_node({}, None, own=newer).find(0, newer.key_hash) == newer
    with pytest.raises(Problem, match="still copying"):
        await backfilling_node({}, None, own=older).find(0, older.key_hash)


def search_for_a_drawn_key(node):
    ledger = SimpleNamespace(live={}, newest_row={}, rows_after=12)
    jobs = LocalJobs(
        SimpleNamespace(shards=[SimpleNamespace(ledger=ledger)], has_majority=True), node
    )
    return jobs.job_or_deletion(0, ROW.key_hash, is_drawn=True)


GAP = deletion_name(Row(9, ROW.key_hash, math.inf))


async def test_a_keyless_job_does_not_wait_for_a_peer_that_has_only_part_of_the_gap():
    search = search_for_a_drawn_key(backfilling_node({"short": 8}, None))
    assert await asyncio.wait_for(search, 1) == GAP


async def test_a_keyless_job_is_not_refused_if_the_last_whole_peer_goes_meanwhile(monkeypatch):
    monkeypatch.setattr(ended_jobs, "_LAST_TRY_S", 0.01)

    async def call(*_):
        node._replica.in_reach().clear()
        raise Interrupted

    node = backfilling_node({"whole": 9}, call)
    assert await search_for_a_drawn_key(node) == GAP
