"""A wait that has no task gives what the usual read would."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import replace
from support.lone_leader import LoneLeader

from keelhaul.eventloop.cpu_queue import CpuQueue
from keelhaul.gateway.serving.front import Front
from keelhaul.gateway.serving.parked_wait import ParkedWait
from keelhaul.gateway.unpacking import unpacked
from keelhaul.jobs.packing import pack_result
from keelhaul.jobs.problem import Problem
from keelhaul.jobs.records import Deleted, StepDone
from keelhaul.jobs.result import StepResult
from keelhaul.peers.requests import Cancel, Label, Read


class Stage(LoneLeader):
    async def begin(self):
        condition = SimpleNamespace(out_of_step=(), behind=None, is_hopelessly_behind=False)
        barrier = SimpleNamespace(catch_up=self._catch_up)
        self.front = Front(self.replica, self.jobs, None, condition, barrier)
        self.is_fresh, self.read_indexes = True, 0
        self.front.is_fresh = lambda shard: self.is_fresh
        self.job = await self.accept("Why?")
        self.read = Read(*self.job[1:], "tenant", 60.0, unpacks_itself=True)
        return self

    async def _catch_up(self, shard):
        self.read_indexes += 1

    def park(self, **fields):
        return ParkedWait.of(self.front, replace(self.read, **fields), self.front.read)

    def complete(self, *after):
        result = pack_result(StepResult("Because.", "small", None, 2, "stop", 1))
        for record in StepDone(self.read.key_hash, 0, True, result), *after:
            self.replica.propose(self.now, 0, record)
        self.settle()


@pytest.fixture
async def stage():
    stage = await Stage().begin()
    yield stage
    assert not stage.jobs.ended.waiting and not stage.jobs.changed.waiting


@pytest.mark.parametrize("fields", [{}, {"with_request": True}, {"after_version": 9}])
async def test_its_reader_unpacks_the_same_job(stage, fields):
    wait, read = stage.park(**fields), replace(stage.read, **fields)
    stage.complete()
    assert (await wait).records
    usual = await stage.front.read(replace(read, unpacks_itself=False))
    assert await unpacked(CpuQueue(), read, await wait) == usual


async def test_another_tenant_is_neither_parked_nor_sent_the_records(stage):
    assert stage.park(tenant="other") is None
    stage.complete()
    with pytest.raises(Problem) as refusal:
        await stage.front.read(replace(stage.read, tenant="other"))
    assert refusal.value.code == "not_found"


async def test_a_job_that_is_deleted_as_it_ends_is_not_found(stage):
    wait = stage.park()
    stage.complete(Deleted(stage.read.key_hash))
    with pytest.raises(Problem) as refusal:
        await wait
    assert refusal.value.code == "not_found"


async def test_feedback_is_shown(stage):
    stage.complete()
    await stage.serve_confirmed(Label(*stage.job, True))
    assert b'"correct":true' in (await stage.front.read(stage.read)).json


async def test_a_replica_that_may_be_behind_takes_a_read_index(stage):
    wait, stage.is_fresh = stage.park(), False
    stage.complete()
    assert b"Because." in (await wait).json and stage.read_indexes == 1


async def test_it_ends_with_its_time_or_a_cancellation(stage):
    brief, long = stage.park(wait_s=0.01), stage.park()
    assert not (await brief).ended
    await stage.requests.serve(Cancel(*stage.job))
    assert b"cancelled" in (await long).json


async def test_a_stopping_node_refuses_it_and_an_abandoned_one_leaves_nothing(stage):
    stage.park().cancel()
    assert not stage.jobs.ended.waiting
    wait, stage.front.closing = stage.park(), True
    stage.jobs.wake_jobs()
    with pytest.raises(Problem, match="stopping"):
        await wait


async def test_a_crowd_is_not_answered_in_one_turn(stage):
    waits = [stage.park() for _ in range(1000)]
    stage.complete()
    await asyncio.sleep(0)
    assert 0 < sum(wait.done() for wait in waits) < 200
    assert all(job.ended for job in await asyncio.gather(*waits))
