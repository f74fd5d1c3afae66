"""Servers that do not state their KV memory. A wrong guess must not leave one idle."""

import math

import pytest
from support.memory_pool import KV_TOKENS, ROOMY, MemoryPool, one_model, warm
from support.scripted_pool import models

from keelhaul.jobs.request import StepRequest
from keelhaul.routing.interface import Gauges
from keelhaul.routing.pool.capacity import Capacity

LARGE = StepRequest(models=("large",))


class QueueingPool(MemoryPool):
    """Its servers leave a request unread until it fits."""

    def _stream(self, server, attempt, stream):
        held = 0
        for each in server.streams.values():
            held += each.prompt_tokens
            if each is stream:
                break
        if held <= KV_TOKENS:
            super()._stream(server, attempt, stream)


def guess(pool, tokens):
    pool.router.state.models[-1].speed.prefill.capacity = Capacity(tokens, tokens)
    pool.run(1)


def set_pace(pool, tokens_per_s):
    for url in "large-0", "large-1":
        pool.servers[url].tokens_per_s = tokens_per_s


@pytest.mark.parametrize(("pace_after", "is_used"), [(100, True), (2, False)])
def test_a_model_that_a_flood_slowed_is_used_again_unless_it_stays_slow(pace_after, is_used):
    pool = MemoryPool(models(2, 32, contexts=ROOMY), Gauges())
    pool.prompt(5000, step=LARGE)
    pool.run(3)
    set_pace(pool, 2)
    for _ in range(40):
        pool.prompt(5000, step=LARGE, deadline_s=800)
    pool.run(60)
    assert pool.is_idle()
    set_pace(pool, pace_after)
    tasks = []
    for _ in range(200):
        tasks.append(pool.prompt(5000, deadline_s=20))
        pool.run(2)
    sent = [each.model for each in pool.sent if each.task in tasks[-50:] and each.reason == "first"]
    assert sent.count("large") == (50 if is_used else 0)


def test_a_guess_that_is_far_too_small_keeps_no_step_from_an_idle_model():
    pool = warm(MemoryPool(models(2, 32, contexts=ROOMY), Gauges()))
    pool.run(70)
    guess(pool, 20_000)
    task = pool.prompt(60_000, deadline_s=600)
    pool.run(10)
    assert task.results[0].model == "large"


def test_a_guess_keeps_no_server_clear_while_long_prompts_wait():
    pool = warm(MemoryPool(one_model(4), Gauges()))
    for tokens in [2000, 30_000, 10_000] * 4:
        pool.prompt(tokens)
        pool.run(3)
    guess(pool, KV_TOKENS)
    pool.prompt(50, live=True)
    for _ in range(8):
        pool.prompt(80_000, deadline_s=600)
        assert pool.router.model_loads(pool.now)[0].waiting == 0


def test_a_guess_refuses_no_conversation_while_a_server_is_idle():
    pool = warm(MemoryPool(one_model(2), Gauges()))
    guess(pool, 20_000)
    (model,) = pool.router.state.models
    model.reading_share, model.wanted_tokens = 0.5, 2 * model.memory_tokens
    step = StepRequest(tools=({"type": "function", "function": {"name": "act"}},))
    admitted = [pool.prompt(30_000, step=step, workflow="agent") is not None for _ in range(3)]
    assert admitted == [True, True, False]


def test_requests_that_a_server_leaves_unread_show_its_size():
    pool = warm(QueueingPool(one_model(1), Gauges(), reports=False))
    memory = pool.router.state.servers["only-0"].memory
    pool.length = lambda attempt: 3000
    for _ in range(4):
        pool.prompt(22_000, deadline_s=800)
    pool.run(15)
    assert memory.tokens == math.inf
    pool.run(30)
    for _ in range(6):
        pool.prompt(22_000, deadline_s=800)
    pool.run(30)
    assert memory.tokens == pytest.approx(KV_TOKENS, rel=0.15)


@pytest.mark.parametrize("sign", ["later requests stream", "usage shows reasoning"])
def test_unseen_reasoning_is_not_taken_for_a_full_memory(sign):
    pool = warm(MemoryPool(one_model(1), Gauges()))
    server = pool.router.state.servers["only-0"]
    pool.length = lambda attempt: 6000
    pool.prompt(40_000, deadline_s=800)
    thinker, stream = pool.prompt(20_000, deadline_s=800), pool._stream
    pool._stream = lambda host, attempt, each: (
        attempt.task is thinker or stream(host, attempt, each)
    )
    pool.run(20, jobs_per_s=1 if sign == "later requests stream" else 0, deadline_s=800)
    if sign == "usage shows reasoning":
        assert server.memory.tokens < KV_TOKENS
        server.model.speed.unseen_tokens = 50
        pool.run(5)
    assert server.memory.tokens == math.inf


def test_one_misjudged_hit_hardly_raises_the_guess():
    capacity = Capacity(KV_TOKENS, KV_TOKENS)
    capacity.observe(3 * KV_TOKENS, 20_000, 1.0)
    assert KV_TOKENS < capacity.tokens < 1.1 * KV_TOKENS
