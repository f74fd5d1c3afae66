"""The `agents` rows: their traffic, their rival rules, and that a run repeats exactly."""

from collections import Counter
from dataclasses import replace

import msgspec
import pytest

from keelhaul.jobs.messages import Message
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.routing import create_router
from keelhaul_bench.agents import traffic
from keelhaul_bench.agents.engine import Engine, TimeOuts
from keelhaul_bench.agents.rules import CacheAware, Sticky, Tuning
from keelhaul_bench.agents.schedule import Arrival
from keelhaul_bench.agents.trial import AgentTrial
from keelhaul_bench.agents.worlds import agent_world
from keelhaul_bench.routing.arrivals import Fate

SERVERS = {"small": ["s0", "s1"], "large": ["l0", "l1"]}
ONE_MODEL = {"large": ["l0", "l1", "l2"]}


def ask(rule, *texts):
    messages = tuple(Message("user", text) for text in texts)
    return rule.open(0, JobRequest(steps=(StepRequest(),), messages=messages), texts)


def test_the_split_fills_the_strongest_model_first():
    rule = Sticky(SERVERS, [1.0, 0.5], Tuning(fill=0.8))
    assert Counter(ask(rule, f"{n}")[0] for n in range(100)) == {"large": 40, "small": 60}


def test_the_plain_rule_spreads_conversations_and_never_moves_one():
    rule = Sticky(ONE_MODEL, [1.0], Tuning())
    homes = [ask(rule, f"{n}")[1] for n in range(3)]
    assert len(set(homes)) == 3
    assert {ask(rule, "0", f"turn {n}")[1] for n in range(100)} == {homes[0]}


def test_cache_aware_follows_a_long_enough_prefix_until_the_loads_are_uneven():
    tuning = Tuning(cache_threshold=0.5, balance_abs_threshold=4, balance_rel_threshold=1.5)
    rule, shared = CacheAware(ONE_MODEL, [1.0], tuning), "x" * 100
    first = ask(rule, shared, "a")[1]
    assert [ask(rule, shared, f"{n}")[1] == first for n in range(5)] == [True] * 4 + [False]
    rule = CacheAware(ONE_MODEL, [1.0], tuning)
    assert ask(rule, shared, "a")[1] != ask(rule, shared, "b" * 101)[1]


def test_sessions_grow_to_a_megabyte_and_reasoning_to_its_limit():
    def sample(kind):
        clients = traffic.Clients(agent_world(0, 9), kind, 1)
        return [clients.next_work() for _ in range(500)]

    prompts = [size for work in sample("sessions") for size in traffic.prompt_tokens(work)]
    assert 240_000 < max(prompts) <= 250_100
    assert max(step.output_tokens for work in sample("reasoning") for step in work.steps) == 60_000


def test_no_held_out_world_is_an_open_one():
    worlds = [agent_world(n, 9, is_held_out=out) for n in range(12) for out in (False, True)]
    assert len({world.base.name for world in worlds}) == len({w.habits for w in worlds}) == 24


@pytest.mark.parametrize("router", ["ours", "sticky", "cache-aware"])
def test_a_mixed_run_settles_every_job_and_repeats_exactly(router):
    trial = AgentTrial(agent_world(1, 6), traffic.KINDS, length=0.05)
    first, second = (msgspec.structs.replace(trial.run(router), cpu_s=0) for _ in range(2))
    assert first == second and first.offered > 10 and first.cached_share > 0.3
    assert first.miss == pytest.approx(
        first.wrong + first.late + first.refused + first.failed, abs=0.001
    )


@pytest.mark.parametrize(
    ("time_outs", "fate"),
    [(TimeOuts.FROM_PROGRESS, Fate.HIT), (TimeOuts.FROM_ACCEPTANCE, Fate.FAILED)],
)
def test_only_the_earlier_time_out_fails_a_long_stream(time_outs, fate):
    world = agent_world(5, 2)
    work = traffic.Clients(world, "reasoning", 1).next_work()
    work.request = msgspec.structs.replace(work.request, deadline_s=None, timeout_s=None)
    work.steps = [traffic.Step(replace(world.turn, harm=0), 50_000, reasoning_share=0.9)]
    work.is_conversation, work.deadline_s = True, 5000
    hardware = replace(world.fleets[0].hardware, token_ms=30)
    fleet = replace(world.fleets[0], hardware=hardware, hides_reasoning=False)
    world = replace(world, fleets=(fleet,))
    arrival = Arrival("long", work, 0.0, is_measured=True)
    Engine(world, [arrival], create_router(0), time_outs).run()
    assert arrival.fate is fate


@pytest.mark.slow
def test_undated_sessions_leave_a_model_that_they_would_slow_too_much():
    world = agent_world(116, 4)
    world = replace(world, load=0.8, habits=replace(world.habits, slack=2.0, session_ids=0))
    found = AgentTrial(world, ("sessions",), length=0.5).run("ours")
    # A router that ignores what a turn costs the other streams has half of them late.
    assert found.late < 0.3
    assert found.step_shares[-1] > 0.5
