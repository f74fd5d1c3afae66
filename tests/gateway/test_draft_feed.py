"""Drafts reach their watchers whole and in order, whatever is lost on the way."""

import asyncio
import contextlib
import gc
import random
import weakref
from types import SimpleNamespace

import pytest
from support.scripted_partition import ScriptedPartition
from support.scripted_server import until

from keelhaul.eventloop.cpu_queue import CpuQueue
from keelhaul.gateway.leading.leader_requests import LeaderRequests
from keelhaul.gateway.sending import draft_feed
from keelhaul.gateway.sending.draft_feed import DraftFeed
from keelhaul.jobs.problem import unavailable
from keelhaul.jobs.view import Draft
from keelhaul.leader.drafts import (
    MOST_CHARS_A_PIECE,
    WATCHED_S,
    Addressee,
    Subscriber,
    Subscriptions,
)
from keelhaul.peers.requests import Read

HERE = Addressee("n", 0, "n")


class Stage:
    def __init__(self):
        self.partition = ScriptedPartition()
        self.executor = self.partition.add_executor(is_runner=False)
        self.leading = LeaderRequests(
            self.partition.replica, self.partition.leader, *[None] * 4, self.partition.pump, None
        )
        self.term = 1
        self.feed = DraftFeed(self.ask, lambda: (HERE, self.term), CpuQueue())
        self.loss, self.asked, self.draws = 0.0, 0, random.Random(1)
        self.closing = contextlib.ExitStack()

    async def ask(self, subscribe):
        self.asked += 1
        if self.draws.random() < self.loss:
            raise unavailable("Lost.")
        reply = await self.leading.serve(subscribe)
        self.deliver()
        return reply

    def deliver(self):
        while self.executor.attachments[0].drafts:
            drafts = self.executor.attachments[0].drafts.pop()
            if self.draws.random() >= self.loss:
                self.feed.receive(drafts)

    def audience(self, job):
        return self.executor.runs[job.record.key_hash].audience

    def watch(self, job, tenant="tenant"):
        watcher = self.feed.watch(Read(job.record.key_hash, job.record.job_id, tenant))
        return self.closing.enter_context(contextlib.closing(watcher))

    def write(self, job, offset, text, source=7):
        self.audience(job).add(Draft(0, 1, 0, "", source), offset, text)
        self.deliver()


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
async def test_many_watchers_share_a_few_requests_and_miss_nothing(stage, loss, monkeypatch):
    if loss:
        monkeypatch.setattr(draft_feed, "_RENEW_S", 0.1)
    stage.loss, jobs = loss, [stage.partition.submit() for _ in range(100)]
    texts = [f"{n:04}" * 10 for n in range(100)]
    reading = asyncio.gather(*(read(stage.watch(job), 40) for job in jobs * 2))
    await until(lambda: all(stage.audience(job) for job in jobs))
    for offset in range(0, 40, 2):
        for job, text in zip(jobs, texts, strict=True):
            stage.write(job, offset, text[offset : offset + 2])
        await asyncio.sleep(0.003)
    assert await reading == texts * 2
    assert stage.asked < 200


async def test_a_slow_watcher_holds_little_and_then_catches_up(stage):
    job, text = stage.partition.submit(), "".join(map(str, range(40_000)))
    watcher = stage.watch(job)
    await until(lambda: stage.audience(job))
    for offset in range(0, len(text), 10_000):
        stage.write(job, offset, text[offset : offset + 10_000])
        await asyncio.sleep(0.01)
    assert len(watcher._unread.text) < 2 * MOST_CHARS_A_PIECE
    assert await read(watcher, len(text)) == text
    assert await read(stage.watch(job), len(text)) == text


async def test_a_subscription_that_is_ahead_of_its_jobs_shard_is_soon_repeated(stage, monkeypatch):
    job, replica = stage.partition.submit(), stage.partition.replica
    with monkeypatch.context() as taking_over:
        # The leader serves the shard that subscriptions are sent to, and not yet the job's.
        taking_over.setattr(stage.leading, "_check", lambda *_: None)
        taking_over.setattr(stage.leading, "_accepted", lambda *_: None)
        taking_over.setattr(type(replica), "serves", lambda *_: False)
        stage.watch(job)
        await until(lambda: stage.asked)
    await until(lambda: stage.audience(job))


async def test_text_that_a_fail_over_lost_is_asked_for_again_in_the_new_term(stage):
    job = stage.partition.submit()
    watcher = stage.watch(job)
    await until(lambda: stage.audience(job))
    stage.loss = 1.0
    stage.write(job, 0, "Lost")
    stage.loss, stage.term = 0.0, 2
    assert await read(watcher, 4) == "Lost"


async def test_a_new_attempt_starts_afresh(stage):
    job = stage.partition.submit()
    watcher = stage.watch(job)
    await until(lambda: stage.audience(job))
    stage.write(job, 0, "The first")
    assert await read(watcher, 9) == "The first"
    stage.write(job, 0, "Another, and longer", source=8)
    assert await watcher.next() == Draft(0, 1, 0, "Another, and longer", 8)


async def test_a_shortcut_gets_only_the_text_that_comes_next_and_may_decline_it(stage):
    job, taken = stage.partition.submit(), []
    watcher = stage.watch(job)
    await until(lambda: stage.audience(job))
    stage.write(job, 0, "a")
    assert await read(watcher, 1) == "a"
    shortcut = SimpleNamespace(send=lambda text: text != "c" and not taken.append(text))
    rest = asyncio.create_task(watcher.next(shortcut))
    await asyncio.sleep(0)
    for offset, text in enumerate("bcd", 1):
        stage.write(job, offset, text)
    assert (taken, await rest) == (["b"], Draft(0, 1, 2, "cd", 7))


async def test_another_tenant_is_sent_nothing(stage):
    job = stage.partition.submit()
    stranger, operator = stage.watch(job, "stranger"), stage.watch(job, None)
    await until(lambda: stage.audience(job))
    stage.write(job, 0, "Secret")
    assert await read(operator, 6) == "Secret"
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(stranger.next(), 0.1)


async def test_text_for_a_process_that_has_restarted_reaches_none_of_its_watchers(stage):
    job = stage.partition.submit()
    stage.watch(job)
    await until(lambda: stage.audience(job))
    stage.feed = DraftFeed(stage.ask, lambda: (HERE, 1), CpuQueue())
    stranger = stage.watch(job, "stranger")
    stage.write(job, 0, "Secret")
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(stranger.next(), 0.05)


def test_watchers_that_have_left_do_not_pile_up():
    subscriptions = Subscriptions()
    for second in range(1000):
        subscriptions.renew(second, Subscriber(HERE, second))
    assert len(subscriptions.current()) == WATCHED_S + 1


async def test_a_subscription_that_is_cut_short_is_freed_without_a_collection():
    async def never_answer(_):
        asking.append(weakref.ref(asyncio.current_task()))
        async with asyncio.timeout(60) as limit:
            await asyncio.sleep(limit.when())

    asking, job = [], Read(b"key", "job", "tenant")
    feed = DraftFeed(never_answer, lambda: (HERE, 1), CpuQueue())
    gc.disable()
    try:
        with contextlib.closing(feed.watch(job)):
            await until(lambda: asking)
        with contextlib.closing(feed.watch(job)):
            await until(lambda: asking[0]() is None)
    finally:
        gc.enable()


async def test_text_from_an_executor_that_has_lost_the_job_displaces_nothing(stage):
    partition, stale = stage.partition, stage.executor
    watcher = stage.watch(job := partition.submit())
    await until(lambda: stage.audience(job))
    partition.pause(stale)
    stage.executor = successor = partition.add_executor()
    partition.run(3)
    stage.deliver()
    stage.executor = stale
    stage.write(job, 0, "Early", source=7)
    assert watcher._unread is None
    stage.executor = successor
    stage.write(job, 0, "New ", source=8)
    assert await read(watcher, 4) == "New "
    stage.executor = stale
    stage.write(job, 0, "Old", source=7)
    stage.executor = successor
    stage.write(job, 4, "text", source=8)
    draft = await watcher.next()
    assert (draft.offset, draft.text) == (4, "text")


async def test_a_subscription_to_a_lost_leader_is_given_up_when_another_leads():
    async def ask(_):
        asked.append(term)
        await asyncio.Event().wait()

    asked, term = [], 1
    with contextlib.closing(
        DraftFeed(ask, lambda: (HERE, term), CpuQueue()).watch(Read(b"", "", ""))
    ):
        await until(lambda: asked)
        term = 2
        await until(lambda: asked == [1, 2])
