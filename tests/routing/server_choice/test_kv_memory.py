"""Routing on servers whose limit is KV memory: conversations, long prompts and adapters."""

import random
from collections import Counter, defaultdict

import pytest
from msgspec.structs import replace
from support.memory_pool import KV_TOKENS, ROOMY, MemoryPool, check_accounts, one_model, text, warm
from support.scripted_pool import models

from keelhaul.config.schema import Model, with_adapters_filled_in
from keelhaul.jobs.request import StepRequest
from keelhaul.planning.demand import Demand
from keelhaul.routing.interface import Commit, Failure, Fault, Gauges


@pytest.mark.parametrize("has_ids", [False, True])
def test_conversations_fill_the_strong_model_and_then_the_weak_and_stay_put(has_ids):
    pool = MemoryPool(models(2, 32, contexts=ROOMY))
    talks = pool.converse(12, 60, has_ids=has_ids)
    assert len(talks) == 12
    assert pool.cached_share({task for tasks in talks for task in tasks[1:]}) > 0.95
    assert 6 <= [tasks[-2].results[0].model for tasks in talks].count("large") <= 8


@pytest.mark.parametrize("reports", [True, False])
def test_where_servers_publish_nothing_their_cache_hits_show_their_memory(reports):
    pool = MemoryPool(models(2, 32, contexts=ROOMY), Gauges(), reports=reports)
    # Prompts of several lengths show how fast the servers read.
    for tokens in [2000, 30_000, 10_000] * 6:
        for name in "small", "large":
            pool.prompt(tokens, step=StepRequest(models=(name,)), workflow="other")
        pool.run(3)
    talks = pool.converse(8, 120, tokens=29_000)
    assert pool.cached_share({task for tasks in talks for task in tasks[-8:]}) > 0.8


def test_a_new_conversation_is_refused_while_begun_ones_need_all_the_memory():
    pool = MemoryPool(one_model(2))
    talks = pool.converse(30, 40)
    assert 8 <= len(talks) <= 14
    assert {refusal.retry_after_s for _, refusal in pool.refusals} == {10}
    assert pool.submit(text=text("short", 50), workflow="other") is not None
    pool.run(70)
    assert len(pool.converse(4, 5)) == 4


@pytest.mark.parametrize("is_published", [True, False])
def test_long_prompts_wait_in_the_scheduler_until_they_fit(is_published):
    pool = (
        MemoryPool(one_model(2))
        if is_published
        else MemoryPool(one_model(2, kv_tokens=KV_TOKENS), Gauges())
    )
    tasks = [
        warm(pool).prompt(40_000, deadline_s=600),
        *[pool.prompt(40_000, deadline_s=600) for _ in range(11)],
    ]
    (load,) = pool.router.model_loads(pool.now)
    assert (load.running, load.waiting) == (4, 8)
    pool.run(15)
    assert set(tasks) <= set(pool.completed) and pool.most_held <= KV_TOKENS


def test_slots_that_prove_to_share_one_context_get_only_what_fits_in_that():
    pool = warm(MemoryPool(one_model(1), Gauges(4 * KV_TOKENS, least_kv_tokens=KV_TOKENS)))
    assert pool.load("only-0").kv_tokens == 4 * KV_TOKENS
    pool.servers["only-0"].fault = Failure(Fault.OVERLOADED, "full", cache_was_full=True)
    pool.prompt(100)
    assert pool.load("only-0").kv_tokens == KV_TOKENS


def test_background_requests_give_up_their_memory_and_keep_no_step_from_the_strong_model():
    pool = MemoryPool(models(1, 32, contexts=ROOMY))
    warm(pool).run(70)
    pool.length = lambda attempt: 2000 if attempt.task.is_background else 100
    for _ in range(4):
        pool.prompt(42_000, priority="background", step=StepRequest(models=("large",)))
    pool.run(8)
    assert pool.load("large-0").running == 2
    task = pool.prompt(40_000, live=True)
    pool.run(5)
    assert task.results[0].model == "large" and pool.most_held <= KV_TOKENS


def test_a_server_may_pass_to_another_model_while_steps_wait_for_its_memory():
    small, large = models(2, 32, contexts=ROOMY)
    pool, step = MemoryPool([small, large]), StepRequest(models=("large",))
    pool.prompt(5000, step=step)
    tasks = [pool.prompt(60_000, step=step, deadline_s=900) for _ in range(24)]
    moved = (
        replace(small, servers=(*small.servers, "large-0")),
        replace(large, servers=("large-1",)),
    )
    pool.router.hold(pool.now, moved, dict.fromkeys(pool.servers, 32))
    for _ in range(3):
        pool.prompt(60_000, step=StepRequest(models=("small",)), deadline_s=900)
    sent = len(pool.sent)
    pool.run(120)
    assert set(tasks) <= set(pool.completed)
    assert {each.server for each in pool.sent[sent:] if each.task in tasks} == {"large-1"}


def test_a_prefix_that_requests_share_counts_once():
    pool = warm(MemoryPool(one_model(1)))
    for number in range(10):
        pool.submit(text=f"{text('shared', 60_000)} Question {number}")
    assert pool.load("only-0").running == 10


def test_short_steps_pass_a_long_one_without_starving_it():
    pool = warm(MemoryPool(one_model(1)))
    pool.length = lambda attempt: 300
    long = None
    for tick in range(200):
        # Together these always hold over half of the memory.
        if tick % 2 == 0:
            pool.prompt(4000, deadline_s=600)
        if tick == 50:
            long = pool.prompt(70_000, deadline_s=600)
            short = pool.prompt(200, deadline_s=900)
            assert [attempt.task for attempt in pool.sent[-1:]] == [short]
        pool.run(0.1)
    assert long.results[0].routing[0].queued_s < 4
    assert pool.most_held <= KV_TOKENS


@pytest.mark.parametrize("held", [2, 3, 8])
def test_long_prompts_leave_live_short_ones_a_server_however_few_this_router_holds(held):
    pool = MemoryPool(one_model(8))
    pool.router.hold(pool.now, pool.models, dict.fromkeys(list(pool.servers)[:held], 32))
    for tokens in [2000, 30_000, 10_000] * 4:
        pool.prompt(tokens)
        pool.run(3)
    pool.prompt(50, live=True)
    long = [pool.prompt(60_000, deadline_s=600) for _ in range(held)]
    short = pool.prompt(50, live=True)
    reading = {attempt.server for attempt in pool.sent if attempt.task in long}
    assert len(reading) == held - 1
    assert pool.sent[-1].task is short and pool.sent[-1].server not in reading
    pool.run(20)
    assert set(long) <= set(pool.completed)


def test_a_queue_for_memory_refuses_long_prompts_and_not_short_ones():
    pool = warm(MemoryPool(one_model(1)))
    pool.length = lambda attempt: 1000
    admitted = [pool.prompt(40_000, deadline_s=60) is not None for _ in range(100)]
    assert 4 <= sum(admitted) <= 60
    assert pool.prompt(200, deadline_s=60) is not None


def test_a_cold_pool_expects_its_memory_to_turn_over_no_faster_than_prompts_are_read():
    pool = MemoryPool(one_model(1))
    # Each takes about 3 s to read, and two fit.
    for _ in range(2):
        pool.prompt(40_000)
    pool.run(1)
    assert sum(pool.prompt(40_000) is not None for _ in range(60)) <= 12


@pytest.mark.parametrize("kv_tokens", [None, 1, 3000, 2**53])
def test_a_missing_or_absurd_gauge_keeps_no_step_from_a_server(kv_tokens):
    pool = warm(MemoryPool(one_model(1), Gauges(kv_tokens)))
    for tokens in [1500, 40_000] * 8:
        pool.prompt(tokens)
    assert pool.load("only-0").running == 16


def test_steps_that_wait_for_a_server_go_elsewhere_when_it_dies_or_is_removed():
    pool = warm(MemoryPool(one_model(3)))
    tasks = [pool.prompt(60_000, deadline_s=900) for _ in range(9)]
    pool.servers["only-0"].dead = True
    pool.router.hold(pool.now, pool.models, {"only-0": 32, "only-1": 32})
    pool.run(45)
    assert set(tasks) <= set(pool.completed)


def test_a_conversation_of_four_megabytes_stays_on_its_server():
    pool = MemoryPool(one_model(8), Gauges())
    (tasks,) = pool.converse(1, 200, tokens=1_000_000)
    assert len(tasks) > 2
    assert len({attempt.server for attempt in pool.sent if attempt.reason == "first"}) == 1


def test_chats_with_the_same_tools_share_a_server():
    pool, servers = MemoryPool(one_model(8)), defaultdict(set)
    for number in range(24):
        tool = {
            "type": "function",
            "function": {"name": "act", "description": text(number % 3, 9000)},
        }
        pool.submit(text=f"Request {number}", step=StepRequest(tools=(tool,)))
        servers[number % 3].add(pool.sent[-1].server)
        pool.run(1.5)
    assert [len(each) for each in servers.values()] == [1, 1, 1]


def test_a_hot_prefix_spreads_long_before_its_server_is_full():
    pool = MemoryPool(one_model(8))
    pool.run(20, 30, text=text("hot", 10_000))
    busiest = Counter(attempt.server for attempt in pool.sent[300:]).most_common(1)[0][1]
    assert busiest < 100


def test_an_adapter_returns_to_a_server_that_has_it_loaded():
    adapters = [Model(f"a{n}", base="only", listed_only=True) for n in range(12)]
    pool = MemoryPool(one_model(8))
    pool.router.hold(
        pool.now,
        with_adapters_filled_in((*pool.models, *adapters)),
        dict.fromkeys(pool.servers, 32),
    )
    rng = random.Random(1)
    for _ in range(150):
        pool.submit(step=StepRequest(models=(rng.choice(adapters).name,)))
        pool.run(0.1)
    assert len({(attempt.model, attempt.server) for attempt in pool.sent}) <= 14


@pytest.mark.parametrize("seed", range(4))
def test_memory_is_counted_exactly_through_forks_moves_failures_and_cancels(seed):
    rng, pool = random.Random(seed), warm(MemoryPool(models(2, 4, contexts=ROOMY)))
    state, texts, tasks = pool.router.state, [""], []
    for _ in range(250):
        start = rng.choice(texts[-8:])
        start = start[: rng.randrange(len(start) + 1)] if rng.random() < 0.4 else start
        texts.append((start + text(rng.random(), rng.choice([10, 500, 9000])))[:200_000])
        tasks.append(pool.submit(rng.randint(1, 3), texts[-1], deadline_s=900))
        if (draw := rng.random()) < 0.1 and (task := rng.choice(tasks[-5:])):
            pool.router.drop(pool.now, task)
        elif draw < 0.13:
            held = {url: 4 for url in pool.servers if rng.random() < 0.8}
            pool.router.hold(pool.now, pool.models, held)
        elif draw < 0.16 and pool.sent[-1] in pool.servers[pool.sent[-1].server].streams:
            pool.break_off(pool.sent[-1])
        pool.run(0.2)
        for model in state.models:
            check_accounts(model)
    pool.router.hold(pool.now, pool.models, dict.fromkeys(pool.servers, 4))
    pool.run(200)
    assert pool.is_idle() and not state.backlog.jobs
    for server in state.servers.values():
        assert server.memory.wanted_tokens == server.memory.growth_chars == 0


def test_a_tenant_that_floods_the_memory_leaves_another_its_share():
    pool = warm(MemoryPool(one_model(2)))
    for _ in range(80):
        pool.prompt(40_000, deadline_s=900, tenant="flood")
    pool.run(5)
    others = [pool.prompt(40_000, deadline_s=900, tenant="other") for _ in range(6)]
    pool.run(20)
    assert set(others) <= set(pool.completed) and len(pool.completed) < 50


def test_the_pool_shows_prompts_memory_and_demand_counts_it():
    pool, commits = warm(MemoryPool(one_model(1))), []
    pool.prompt(25_000)
    load = pool.load("only-0")
    assert (load.prompt_tokens, load.kv_tokens) == (pytest.approx(25_000, rel=0.01), KV_TOKENS)
    perform = pool._perform
    pool._perform = lambda action: commits.append(action) or perform(action)
    pool.run(5)
    (commit,) = [each for each in commits if isinstance(each, Commit)]
    demand, (option,) = Demand(), commit.result.routing[0].options
    demand.tick(0, {})
    demand.count([option], commit.widths)
    # It holds a quarter of a server of 32 slots.
    assert 8 <= 60 * demand.slots(60)[0]["only\0only"] / option.predicted_s < 16


@pytest.mark.parametrize("roomy", [2, 0])
def test_long_prompts_find_the_few_servers_whose_context_has_been_raised(roomy):
    pool = MemoryPool(one_model(16), Gauges())
    refusal = Failure(Fault.CONTEXT, "too long", 400, context_tokens=32_768, prompt_tokens=40_000)
    for server in list(pool.servers.values())[roomy:]:
        server.fault = refusal
    for _ in range(24):
        pool.prompt(40_000, deadline_s=600)
        pool.run(1)
    pool.run(30)
    assert (len(pool.completed), len(pool.failures)) == ((24, 0) if roomy else (0, 24))
    assert len(pool.sent) <= 16 + 24 * (1 if roomy else 4)
