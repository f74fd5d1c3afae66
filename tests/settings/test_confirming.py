"""When a process gives up on confirming its keys."""

import asyncio
from contextlib import nullcontext
from types import SimpleNamespace

import pytest
from support.virtual_loop import VirtualLoop

from keelhaul.config.schema import Config, Model
from keelhaul.jobs.problem import Lag, Problem, unavailable
from keelhaul.jobs.records import Document
from keelhaul.leader.protocol import Profile
from keelhaul.runtime import cluster_settings
from keelhaul.runtime.cluster_settings import ClusterSettings
from keelhaul.settings.changes import first_settings
from keelhaul.settings.copy import News
from keelhaul.settings.schema import SETTINGS, pack
from keelhaul.settings.secrets import declared

FILE = Config((), (Model("small", ("http://127.0.0.1:1/v1",)),))
BODY = pack(first_settings(b"id", b"salt", declared(FILE, b"salt")))


class Nodes:
    def __init__(self, failures):
        self.failures = failures

    def news_at_hand(self, known):
        return None

    async def ask_first_partition(self, request):
        if self.failures:
            self.failures -= 1
            raise unavailable("No node is in reach.")
        return News({SETTINGS: Document(SETTINGS, 1, 1, BODY)}, 0.0)

    ask_other_nodes = ask_first_partition


async def confirmed(failures):
    profile = Profile("runner", 0, is_runner=True)
    settings = ClusterSettings(FILE, profile, is_exposed=False, on_change=lambda: None)
    following = asyncio.create_task(settings.follow(b"id", Nodes(failures)))
    await asyncio.sleep(0)
    try:
        await settings.confirm()
    finally:
        following.cancel()
    return settings.is_current


async def test_one_failed_question_refuses_no_request_and_two_do():
    assert await confirmed(failures=1)
    with pytest.raises(Problem):
        await confirmed(failures=2)


class LateNodes(Nodes):
    async def ask_first_partition(self, request):
        return News({SETTINGS: Document(SETTINGS, 1, 1, BODY)}, 5.5)


@pytest.mark.parametrize(("late_for_s", "wait_s", "lag"), [(0.1, 2, None), (3, 0.5, Lag.HOPELESS)])
def test_a_process_whose_news_has_long_been_late_gives_up_soon(
    monkeypatch, late_for_s, wait_s, lag
):
    loop = VirtualLoop()
    monkeypatch.setattr(cluster_settings, "time", SimpleNamespace(monotonic=loop.time))
    monkeypatch.setattr(cluster_settings, "next_tick", asyncio.sleep)

    async def refusal():
        profile = Profile("runner", 0, is_runner=True)
        settings = ClusterSettings(FILE, profile, is_exposed=False, on_change=lambda: None)
        following = asyncio.create_task(settings.follow(b"id", LateNodes(0)))
        await asyncio.sleep(late_for_s)
        with pytest.raises(Problem) as raised:
            await settings.confirm()
        assert following.cancel()
        return raised.value

    with asyncio.Runner(loop_factory=lambda: loop) as runner:
        assert runner.run(refusal()).lag is lag
    assert loop.now == pytest.approx(late_for_s + wait_s)


class ElectingNodes(Nodes):
    """The first partition has no leader until `elected_at`."""

    def __init__(self, elected_at):
        self.elected_at = elected_at

    async def ask_first_partition(self, request):
        is_led = asyncio.get_running_loop().time() >= self.elected_at
        return News({SETTINGS: Document(SETTINGS, 1, 1, BODY)}, 0.0 if is_led else 5.5)


@pytest.mark.parametrize(("elected_at", "is_current"), [(27, True), (300, False)])
def test_a_call_under_way_outwaits_a_long_election_but_not_for_ever(
    monkeypatch, elected_at, is_current
):
    loop = VirtualLoop()
    monkeypatch.setattr(cluster_settings, "time", SimpleNamespace(monotonic=loop.time))
    monkeypatch.setattr(cluster_settings, "next_tick", asyncio.sleep)

    async def outwait():
        profile = Profile("runner", 0, is_runner=True)
        settings = ClusterSettings(FILE, profile, is_exposed=False, on_change=lambda: None)
        following = asyncio.create_task(settings.follow(b"id", ElectingNodes(elected_at)))
        await asyncio.sleep(3)
        with nullcontext() if is_current else pytest.raises(Problem):
            await settings.outwait_doubt()
        assert following.cancel()
        return settings.is_current

    with asyncio.Runner(loop_factory=lambda: loop) as runner:
        assert runner.run(outwait()) is is_current
    assert loop.now == pytest.approx(min(elected_at, 60), abs=0.3)
