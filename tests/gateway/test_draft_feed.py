"""Drafts reach their watchers whole and in order, whatever is lost between them and the leader."""

import asyncio
import contextlib
import random

import pytest
from support.scripted_partition import ScriptedPartition
from support.scripted_server import until

from keelhaul.admission.load import LoadSignal
from keelhaul.admission.turns import Turns
from keelhaul.gateway import draft_feed
from keelhaul.gateway.draft_feed import DraftFeed
from keelhaul.gateway.leader_drafts import LeaderDrafts
from keelhaul.jobs.problem import unavailable
from keelhaul.jobs.view import Draft
from keelhaul.leader.drafts import MOST_CHARS_A_PIECE, WATCHED_S, Feed, LatestDraft
from keelhaul.peers.requests import Read, Subscribe


class Stage:
    def __init__(self):
        self.partition = ScriptedPartition()
        self.leading = LeaderDrafts(self.partition.leader, lambda: None)
        self.feed = DraftFeed(self.ask, Turns(LoadSignal()))
        self.term, self.loss, self.asked, self.draws = 1, 0.0, 0, random.Random(1)
        self.closing = contextlib.ExitStack()

    async def ask(self, passed_on):
        self.asked += 1
        self.lose_by_chance()
        if isinstance(request := passed_on, Subscribe):
            answer = self.leading.subscribe(request, self.term)
        else:
            answer = await self.leading.poll(request, self.term)
        self.lose_by_chance()
        return answer

    def lose_by_chance(self):
        if self.draws.random() < self.loss:
            raise unavailable("Lost.")

    def watch(self, job, tenant="tenant"):
        watcher = self.feed.watch(Read(job.record.key_hash, job.record.job_id, tenant))
        return self.closing.enter_context(contextlib.closing(watcher))

    def write(self, job, offset, text, source=7):
        job.drafting.add(Draft(0, 1, offset, text, source))
        self.partition.leader.has_new_text = True
        self.leading.review()


@pytest.fixture
async def stage(monkeypatch):
    monkeypatch.setattr(draft_feed, "_RENEW_S", 3600)
    monkeypatch.setattr(draft_feed, "_RETRY_S", 0.001)
    stage, before = Stage(), asyncio.all_tasks()
    with stage.closing:
        yield stage
    await until(lambda: len(asyncio.all_tasks()) <= len(before))


async def read(watcher, chars):
    text = ""
    async with asyncio.timeout(60):
        while len(text) < chars:
            draft = await watcher.next()
            assert draft.offset == len(text)
            text += draft.text
    return text


@pytest.mark.parametrize("loss", [0.0, 0.3])
async def test_many_watchers_share_a_few_requests_and_miss_nothing(stage, loss):
    stage.loss, jobs = loss, [stage.partition.submit() for _ in range(100)]
    texts = [f"{n:04}" * 10 for n in range(100)]
    reading = asyncio.gather(*(read(stage.watch(job), 40) for job in jobs * 2))
    await until(lambda: all(job.drafting for job in jobs))
    for offset in range(0, 40, 2):
        for job, text in zip(jobs, texts, strict=True):
            stage.write(job, offset, text[offset : offset + 2])
        stage.term += offset == 20
        await asyncio.sleep(0.003)
    assert await reading == texts * 2
    assert stage.asked < 200


async def test_a_slow_watcher_holds_little_and_then_catches_up(stage):
    job, text = stage.partition.submit(), "".join(map(str, range(40_000)))
    watcher = stage.watch(job)
    await until(lambda: job.drafting)
    for offset in range(0, len(text), 10_000):
        stage.write(job, offset, text[offset : offset + 10_000])
        await asyncio.sleep(0.01)
    assert len(watcher._unread.text) < 2 * MOST_CHARS_A_PIECE
    assert await read(watcher, len(text)) == text
    assert await read(stage.watch(job), len(text)) == text


async def test_a_new_attempt_starts_afresh(stage):
    job = stage.partition.submit()
    watcher = stage.watch(job)
    await until(lambda: job.drafting)
    stage.write(job, 0, "The first")
    assert await read(watcher, 9) == "The first"
    stage.write(job, 0, "Another, and longer", source=8)
    assert await watcher.next() == Draft(0, 1, 0, "Another, and longer", 8)


async def test_another_tenant_is_sent_nothing(stage):
    job = stage.partition.submit()
    stranger, operator = stage.watch(job, "stranger"), stage.watch(job, None)
    await until(lambda: job.drafting)
    stage.write(job, 0, "Secret")
    assert await read(operator, 6) == "Secret"
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(stranger.next(), 0.1)


def test_watchers_that_have_left_do_not_pile_up():
    drafting, feed = LatestDraft(0.0), Feed(0.0)
    for second in range(1000):
        drafting.subscribe(second, feed, second, 0, 0)
    assert len(drafting.subscriptions) == WATCHED_S + 1
