"""How a runner's requests move between nodes, and what it may then claim."""

import asyncio
from copy import copy
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import pytest
from support.virtual_loop import VirtualLoop

from keelhaul.eventloop.request_context import RequestContext
from keelhaul.gateway import caller
from keelhaul.gateway.caller import Caller, Lead
from keelhaul.gateway.sending import submission
from keelhaul.jobs.problem import (
    DEPOSED,
    Lag,
    Problem,
    busy,
    key_ended,
    not_found,
    not_leader,
    outcome_unknown,
    outgrown,
    unavailable,
)
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.membership.generations import Generations
from keelhaul.peers.calls import Interrupted
from keelhaul.peers.requests import Accept, Delete, Forward, Read

READ = Read(b"slot", "job_1", None)
SUBMIT = Accept(0, None, keyed=False)
SILENT, CUT_OFF, FULL = object(), unavailable("Cut off."), busy("Full.", 1)


class Nodes:
    """Each node always does the one thing that it was given. By default none of them leads."""

    def __init__(self, *habits, leader="out of reach"):
        self.links = {
            n: SimpleNamespace(closed=False, silent_s=0, n=n, habit=h) for n, h in enumerate(habits)
        }
        self.caller = Caller(self, lambda: self.links, self.links.get, "No node answers.")
        self.caller.follow(Lead(1, leader))
        self.asked = []

    def call(self, link, request):
        def answer():
            habit = link.habit(request) if callable(link.habit) else link.habit
            if isinstance(habit, Interrupted):
                self.links[link.n], link.closed = copy(link), True
            if isinstance(habit, Exception):
                reply.set_exception(habit)
            elif habit is not SILENT and not reply.done():
                reply.set_result(msgspec.Raw(msgspec.msgpack.encode(habit)))

        self.asked.append((link.n, request))
        reply = asyncio.get_running_loop().create_future()
        asyncio.get_running_loop().call_later(0.01, answer)
        return reply

    async def ask(self, request, within_s=5.0):
        try:
            async with RequestContext(within_s) as context:
                return await self.caller.call(request, object, context)
        except Problem as problem:
            return problem.code


@pytest.mark.parametrize(
    ("request_", "habits", "outcome"),
    [
        (READ, [Interrupted(), CUT_OFF, "job"], "job"),
        (READ, [Interrupted(), CUT_OFF], "unavailable"),
        (READ, [not_found(), "job"], "not_found"),
        (READ, [SILENT], "unavailable"),
        (READ, [], "unavailable"),
        (SUBMIT, [CUT_OFF, FULL], "busy"),
        (SUBMIT, [CUT_OFF, CUT_OFF], "unavailable"),
        (SUBMIT, [Interrupted(), FULL], "outcome_unknown"),
        (SUBMIT, [outcome_unknown(), CUT_OFF], "outcome_unknown"),
        (SUBMIT, [outcome_unknown(), "job"], "job"),
        (SUBMIT, [SILENT, "job"], "outcome_unknown"),
        (Delete(READ), [CUT_OFF, not_found()], "not_found"),
        (Delete(READ), [Interrupted(), not_found()], "outcome_unknown"),
    ],
)
async def test_a_reply_claims_only_what_is_sure(request_, habits, outcome):
    assert await Nodes(*habits).ask(request_, 0.1 if SILENT in habits else 5.0) == outcome


@pytest.mark.parametrize("silent_s", [0, 3.6])
def test_reads_are_hopeless_once_no_node_has_been_heard_for_9_s(silent_s):
    async def read():
        def cut(_):
            nodes.links[0].silent_s = silent_s
            loop.call_soon(nodes.links.clear)
            return Interrupted()

        nodes, loop = Nodes(cut), asyncio.get_running_loop()
        while loop.time() < 20:
            with pytest.raises(Problem) as raised:
                await nodes.caller.call(READ, object, RequestContext(20))
            if raised.value.lag is Lag.HOPELESS:
                break
            await asyncio.sleep(0.2)
        return loop.time()

    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        assert 8.5 < silent_s + runner.run(read()) < 9


def test_a_read_that_runs_out_of_time_gives_the_last_nodes_cause():
    async def read():
        async with RequestContext(5.0) as context:
            await Nodes(CUT_OFF, SILENT).caller.call(READ, object, context)

    with asyncio.Runner(loop_factory=VirtualLoop) as runner, pytest.raises(Problem) as raised:
        runner.run(read())
    assert raised.value.detail == CUT_OFF.detail


async def test_every_try_of_a_submission_follows_the_same_deletion():
    nodes = Nodes(CUT_OFF, Interrupted(), key_ended(7), "job")
    assert await nodes.ask(SUBMIT) == "outcome_unknown"
    assert [request for _, request in nodes.asked] == [Forward(SUBMIT)] * 3


async def test_a_submission_goes_straight_to_its_leader_unless_that_link_is_silent():
    nodes = Nodes("by way of 0", "straight", leader=1)
    assert await nodes.ask(SUBMIT) == "straight"
    nodes.links[1].silent_s = 2
    assert await nodes.ask(SUBMIT) == "by way of 0"
    assert nodes.asked == [(1, SUBMIT), (0, Forward(SUBMIT))]


@pytest.mark.parametrize(
    ("old", "new", "outcome"),
    [
        (SILENT, "job", "job"),
        (SILENT, FULL, "outcome_unknown"),
        (Interrupted(), "job", "job"),
        (not_leader(), FULL, "busy"),
        (not_leader(DEPOSED), FULL, "outcome_unknown"),
    ],
)
async def test_a_submission_moves_on_with_the_lead(old, new, outcome):
    nodes = Nodes(old, new, leader=0)
    asyncio.get_running_loop().call_later(0.02, nodes.caller.follow, Lead())
    asyncio.get_running_loop().call_later(0.1, nodes.caller.follow, Lead(2, 1))
    assert await nodes.ask(SUBMIT) == outcome


async def test_a_later_try_has_a_new_id_and_finds_the_job_that_an_earlier_one_created():
    def lead(accept):
        ids.append(accept.record.job_id)
        return (ids[0], 1.0) if ids[1:] else Interrupted()

    nodes, ids, request = Nodes(lead, leader=0), [], JobRequest("Why?", (StepRequest(),))
    async with RequestContext(5) as context:
        way = SimpleNamespace(generations=Generations((1,), 1), caller=lambda _: nodes.caller)
        job, created = await submission.submit(way, context, b"k", request, keyed=False)
    assert (job.id, created, len(set(ids))) == (ids[0], True, 2)


async def test_a_call_outlasts_the_loss_of_every_link():
    def lose_all(request):
        asyncio.get_running_loop().call_soon(nodes.links.clear)
        asyncio.get_running_loop().call_later(0.05, nodes.links.update, Nodes("job").links)
        return Interrupted()

    nodes = Nodes(lose_all)
    assert await nodes.ask(READ) == "job"


async def test_a_wait_that_moves_keeps_its_end():
    nodes = Nodes(Interrupted(), "job")
    await nodes.ask(Read(b"slot", "job_1", None, wait_s=30))
    assert 20 < nodes.asked[1][1].wait_s < 30


async def test_silent_and_cut_off_nodes_soon_get_nothing_and_the_rest_share():
    nodes = Nodes(SILENT, CUT_OFF, "job", "job")
    stuck = asyncio.create_task(nodes.ask(READ))
    await asyncio.sleep(0)
    assert [await nodes.ask(READ) for _ in range(6)] == ["job"] * 6
    assert [node for node, _ in nodes.asked] == [0, 1, 2, 3, 2, 3, 2, 3]
    stuck.cancel()


async def test_a_wait_outlasts_the_restart_of_every_node(monkeypatch):
    monkeypatch.setattr(caller, "_SHUNNED_S", 0.005)
    nodes = Nodes(*[Interrupted()] * 3)
    waiting = asyncio.create_task(nodes.ask(Read(b"slot", "job_1", None, wait_s=30)))
    while len(nodes.asked) < 3:
        await asyncio.sleep(0)
    nodes.links[0].habit = "job"
    assert await waiting == "job"


async def test_no_request_is_spent_on_finding_a_node_slow_or_unready(monkeypatch):
    monkeypatch.setattr(caller, "_PROBE_EVERY_S", 0.001)
    nodes = Nodes(SILENT, ["Behind."], [None], [None])
    probing = asyncio.create_task(nodes.caller.keep_probing())
    while len(nodes.asked) <= 4:
        await asyncio.sleep(0.01)
    probing.cancel()
    for _ in range(4):
        await nodes.ask(READ)
    assert [node for node, request in nodes.asked if request == READ] == [2, 3, 2, 3]


async def test_a_refusal_by_the_copy_in_this_process_is_final():
    """Asking it again would never yield to the loop."""
    nodes, serve = Nodes("job"), AsyncMock(side_effect=[CUT_OFF, "job"])
    nodes.caller.own = "own", serve
    assert await nodes.ask(READ) == "unavailable"


async def test_a_keyless_try_in_doubt_is_looked_for_after_partitions_are_added():
    def old_home(request):
        if len(old.asked) == 1:
            return Interrupted()
        way.generations = Generations((1, 2), 2)
        return outgrown() if len(old.asked) == 2 else (old.asked[0][1].record.job_id, 1.0)

    old, new = Nodes(old_home, leader=0), Nodes(FULL, leader=0)
    way = SimpleNamespace(generations=Generations((1,), 1), caller=lambda n: (old, new)[n].caller)
    async with RequestContext(5) as context:
        request = JobRequest("Hello.", (StepRequest("Go."),))
        job, created = await submission.submit(way, context, b"\0\0\0\1", request, keyed=False)
    assert (job.id, created, new.asked) == (old.asked[0][1].record.job_id, True, [])
