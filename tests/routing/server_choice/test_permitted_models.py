"""`models`, `listed_only` and adapters bind every request that a router makes."""

import random
from collections import Counter

import pytest
from msgspec.structs import replace
from support.quiz_pool import QuizPool, quiz_models
from support.scripted_pool import ScriptedPool, models

from keelhaul.config.permitted import model_list
from keelhaul.config.schema import Model
from keelhaul.jobs.request import StepRequest
from keelhaul.jobs.trials import Trial
from keelhaul.routing.interface import Fault

ADAPTERS = Model("legal", base="small"), Model("medical", model="med-lora", base="small")
PRIORITIES = pytest.mark.parametrize("priority", ["normal", "background"])


def pool_with_all_kinds(servers=2, slots=4):
    small, new, large = models(servers, slots, ("small", "new", "large"))
    return ScriptedPool([small, replace(new, listed_only=True), large, *ADAPTERS])


def hold(pool, configured):
    slots = {url: server.model.slots for url, server in pool.servers.items()}
    pool.router.hold(pool.now, configured, slots)
    pool.perform()


def on(*names, **fields):
    return StepRequest("Do it.", models=names or None, **fields)


def used(pool):
    return {attempt.model for attempt in pool.sent}


@PRIORITIES
def test_no_retry_second_attempt_or_canary_leaves_the_permitted_models(priority):
    pool, rng = pool_with_all_kinds(), random.Random(1)
    pool.router.confine(pool.now, {"acme": ("small", "medical")})
    pool.score = lambda _: rng.random()
    pool.fault = lambda _: rng.choice([None] * 8 + [Fault.BROKEN, Fault.UNUSABLE])
    trial = Trial("t", 1.0, {"new": 1.0, "legal": 1.0, "medical": 0.0})
    cases = [
        ({}, {"small", "large"}),
        ({"step": on("new", "large")}, {"new", "large"}),
        ({"step": on("legal")}, {"legal"}),
        ({"step": on("small", "new", max_model="large")}, {"small"}),
        ({"tenant": "acme"}, {"small"}),
        ({"tenant": "acme", "step": on("legal", "medical", "large")}, {"medical"}),
        ({"tenant": "acme", "trial": trial}, {"small"}),
        ({"trial": trial}, {"small", "large", "new", "legal"}),
        ({"trial": trial, "step": on(min_model="small")}, {"small", "large"}),
        ({"trial": trial, "step": on("small")}, {"small"}),
    ]
    permitted = {}
    for turn in range(600):
        fields, names = cases[turn % len(cases)]
        permitted[pool.submit(2, priority=priority, deadline_s=600, **fields)] = names
        if turn % 40 == 0:
            broken = rng.choice(["small", "new", "large", None])
            for server in pool.servers.values():
                server.fault = Fault.BROKEN if server.model.name == broken else None
        pool.run(0.4)
    assert all(attempt.model in permitted[attempt.task] for attempt in pool.sent)
    assert all(a.server.startswith(a.config.base or a.model) for a in pool.sent)
    assert len(used(pool)) == 5 and len(pool.completed) > 400
    assert {"first", "retry", "trial", "low_score"} <= {each.reason for each in pool.sent}


@pytest.mark.parametrize("by", ["step", "tenant", "listed_only"])
def test_no_audit_or_second_opinion_leaves_the_permitted_models(by):
    *others, last = quiz_models()
    names = tuple(model.name for model in others)
    pool = QuizPool([*others, replace(last, listed_only=by == "listed_only")])
    pool.router.confine(pool.now, {"default": names} if by == "tenant" else {})
    pool.work(120, step=on(*names) if by == "step" else None)
    assert used(pool) == set(names)
    assert {"audit", "agreement"} <= {attempt.reason for attempt in pool.sent}


@PRIORITIES
def test_a_changed_list_binds_waiting_steps_and_lets_running_requests_end(priority):
    pool = ScriptedPool(models(1, 4))
    pool.router.confine(pool.now, {"acme": ("small",)})
    free = [pool.submit(2, tenant="acme", priority=priority) for _ in range(8)]
    bound = pool.submit(2, step=on("small"), tenant="acme", priority=priority)
    pool.run(0.5)
    assert used(pool) == {"small"}
    pool.sent.clear()
    pool.router.confine(pool.now, {"acme": ("large",)})
    pool.run(20)
    assert used(pool) == {"large"} and set(pool.completed) == set(free) and not pool.closed
    assert pool.failures == {bound: "rejected"} and "tenant" in pool.messages[bound]


def test_a_request_that_was_held_back_does_not_start_once_it_is_ruled_out():
    pool = ScriptedPool(models(1, 1))
    pool.router.confine(pool.now, {"default": ("small",)})
    task = pool.submit()
    (held,) = pool.sent
    assert pool.router.confirm(pool.now, held)
    pool.router.confine(pool.now, {"default": ("large",)})
    assert not pool.router.confirm(pool.now, held)
    pool.run(5)
    assert pool.closed == [held] and (task.results[0].model, task.results[0].attempts) == (
        "large",
        1,
    )


def test_a_step_knows_its_models_by_what_they_were_when_it_was_accepted():
    pool = ScriptedPool(models(1, 4, ("small", "new", "large")))
    small, new, large = (replace(m, id=n) for n, m in enumerate(pool.models, 1))
    then = ((0, model_list([small, replace(new, listed_only=True), large])),)
    hold(pool, [replace(small, name="large"), new, replace(large, name="small")])
    pool.submit(3, step=on("small"), model_lists=then)
    pool.run(10)
    assert {attempt.server for attempt in pool.sent} == {"small-0"}
    pool.run(30, 6, step=on(min_model="small"), model_lists=then)
    assert {attempt.server for attempt in pool.sent} == {"small-0", "large-0"}


def test_a_listed_only_model_does_not_move_the_others_in_the_order():
    plain, mixed = ScriptedPool().router.state, pool_with_all_kinds().router.state
    margins = {model.name: model.margin for model in mixed.models}
    assert all(margins[model.name] == model.margin for model in plain.models)


def test_a_listed_only_models_steps_do_not_wait_for_the_others_slots():
    pool = pool_with_all_kinds(1, 1)
    for _ in range(20):
        pool.submit(deadline_s=600)
    task = pool.submit(step=on("new"), deadline_s=900)
    pool.run(1.5)
    assert task in pool.completed


def test_a_split_divides_steps_between_a_base_and_its_adapters():
    pool = pool_with_all_kinds(2, 16)
    pool.run(100, 10, trial=Trial("t", 1.0, {"small": 6.0, "legal": 3.0, "medical": 1.0}))
    shares = Counter(attempt.model for attempt in pool.sent)
    assert shares == pytest.approx({"small": 600, "legal": 300, "medical": 100}, abs=45)


@pytest.mark.parametrize("fault", [Fault.DENIED, Fault.WRONG_MODEL])
def test_a_missing_adapter_costs_its_base_and_the_other_adapters_nothing(fault):
    pool = pool_with_all_kinds()
    pool.fault = lambda attempt: fault if attempt.model == "legal" else None
    lost = [pool.submit(step=on("legal")) for _ in range(8)]
    either = pool.submit(step=on("legal", "medical"))
    for _ in range(60):
        pool.run(1)
        assert pool.load("small-0").state == pool.load("small-1").state == "up"
    assert set(pool.failures) == set(lost) and either.results[0].model == "medical"


def test_an_adapters_scores_teach_nothing_of_its_base():
    pool = pool_with_all_kinds()
    pool.score = lambda _: 0.01
    pool.run(20, 2, step=on("legal"))
    assert pool.completed and not pool.router.state.models[0].scale.total


def test_each_adapter_has_a_prefix_cache_of_its_own():
    pool = pool_with_all_kinds(8)
    pool.router.state.models[0].speed.prefill.saved_s = 1e-4
    pool.router.state.rng.random = lambda: 0.0
    matched = []
    for name in ["legal", "medical", "small"] * 2:
        pool.submit(text="A long shared document. " * 500, step=on(name))
        matched.append(pool.sent[-1].matched_chars > 0)
        pool.run(3)
    assert matched == [False] * 3 + [True] * 3
