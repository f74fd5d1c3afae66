"""A turn waits for room, rather than have other conversations' prompts read again."""

import pytest
from support.memory_pool import MemoryPool, check_accounts, one_model, text

from keelhaul.jobs.messages import Message
from keelhaul.jobs.request import StepRequest
from keelhaul.routing.server_choice.memory_fit import LONGEST_WAIT_S

AGENT = StepRequest(tools=({"type": "function", "function": {"name": "act"}},))


def first_turn(pool, name, tokens, **fields):
    messages = (Message("user", text(name, tokens)),)
    return pool.submit(text="", step=AGENT, live=True, messages=messages, **fields)


def busy_server(conversations=4):
    """Its conversations have just paused, and one long output keeps it busy."""
    pool = MemoryPool(one_model(1))
    pool.length = lambda attempt: 4000 if attempt.task.request.workflow == "long" else 100
    pool.converse(conversations, 20)
    pool.prompt(10, workflow="long")
    pool.run(2)
    return pool


def was_sent(pool, task):
    return any(attempt.task is task for attempt in pool.sent)


def test_a_first_turn_waits_until_the_paused_conversations_have_had_time_to_return():
    pool = busy_server()
    task = first_turn(pool, "new", 25_000)
    pool.run(3)
    assert not was_sent(pool, task)
    (model,) = pool.router.state.models
    assert model.wanted_tokens > model.servers[0].memory.wanted_tokens + 24_000
    pool.run(LONGEST_WAIT_S)
    assert task in pool.completed and not pool.router.state.newcomers
    check_accounts(model)


def test_a_turn_that_fits_and_a_prompt_of_no_conversation_do_not_wait():
    pool = busy_server(conversations=2)
    assert was_sent(pool, first_turn(pool, "new", 25_000))
    pool = busy_server()
    assert was_sent(pool, pool.prompt(25_000, workflow="other"))


def test_no_turn_waits_for_an_idle_server():
    pool = MemoryPool(one_model(1))
    pool.converse(4, 20)
    pool.run(3)
    assert was_sent(pool, first_turn(pool, "new", 25_000))


@pytest.mark.parametrize("limit", ["deadline_s", "timeout_s"])
def test_a_turn_spends_at_most_half_of_its_time_waiting(limit):
    pool = busy_server()
    task = first_turn(pool, "new", 25_000, **{limit: 8})
    assert not was_sent(pool, task)
    pool.run(7.5)
    assert task in pool.completed


def test_a_cancelled_turn_wants_no_more_memory():
    pool = busy_server()
    task = first_turn(pool, "new", 25_000)
    assert pool.router.state.newcomers
    pool.router.drop(pool.now, task)
    pool.run(20)
    assert not pool.router.state.newcomers and not was_sent(pool, task)


def test_one_conversation_too_many_leaves_the_others_their_caches_and_still_goes_on():
    pool = MemoryPool(one_model(1))
    pool.length = lambda attempt: 300
    talks = pool.converse(9, 120, tokens=11_000)
    assert len(talks) == 9 and min(map(len, talks)) >= 8
    # If each turn went at once, they would evict each other in a ring, and a quarter be cached.
    assert pool.cached_share({task for tasks in talks for task in tasks[1:]}) > 0.65


def test_a_crowded_pool_refuses_a_large_conversation_and_admits_a_small_one():
    pool = MemoryPool(one_model(2))
    pool.converse(30, 40)
    assert first_turn(pool, "large", 60_000) is None
    assert first_turn(pool, "small", 4000) is not None
