"""What a tenant's labels teach stays its own, reaches other routers, and outlasts an upgrade."""

import random

import msgspec
import pytest
from support.scripted_pool import ScriptedPool

from keelhaul.jobs.progress import JobProgress
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.jobs.result import Decision, StepResult
from keelhaul.routing.interface import Task
from keelhaul.routing.prediction import corrections


def job(tenant, text="A question.", kind="solve", model=None):
    request = JobRequest(text, (StepRequest("Do it.", kind),), tenant=tenant)
    decision = Decision(model, "server", "first", "committed", 0.0, 1.0)
    results = [StepResult("text", model, None, 100, "stop", 1, (decision,))] if model else []
    return Task("job", request, 0.0, JobProgress(request, results))


def praise_the_small_model(pool, tenant, labels=150, **fields):
    for model in ("small", "large") * (labels // 2):
        pool.router.feedback(pool.now, job(tenant, model=model, **fields), model == "small")


def chances(pool, tenant):
    state = pool.router.state
    prospects = state.predictor.quality.prospects(
        state.predictor.forecast(job(tenant)), 0, state.models
    )
    return [prospect.chance for prospect in prospects.values()]


def test_no_flood_of_words_kinds_or_tenants_moves_another_tenants_beliefs():
    pool, rng = ScriptedPool(), random.Random(1)
    praise_the_small_model(pool, "acme", 20)
    before = chances(pool, "acme"), chances(pool, "silent")
    for number in range(2 * corrections.MAX_NAMES):
        text = " ".join(f"w{rng.randrange(10**5)}" for _ in range(200))
        for tenant in "zenith", f"new {number}":
            praise_the_small_model(pool, tenant, 2, text=text, kind=f"kind {number}")
    assert (chances(pool, "acme"), chances(pool, "silent")) == before
    assert len(pool.router.save()) < 3 << 20


def test_each_router_counts_a_shared_label_once():
    teller, hearer = ScriptedPool(seed=1), ScriptedPool(seed=2)
    praise_the_small_model(teller, "acme")
    small, large = taught = chances(teller, "acme")
    news = teller.router.share_labels()
    for pool in teller, hearer:
        pool.router.absorb(pool.now, news)
        pool.run(1)
        assert chances(pool, "acme") == pytest.approx(taught) and small > large
        assert pool.router.share_labels() is None


def test_labels_outlast_a_change_in_the_format_of_all_else():
    old, new = ScriptedPool(), ScriptedPool()
    praise_the_small_model(old, "acme")
    saved = msgspec.msgpack.decode(old.router.save()) | {"format": 0, "quality": "changed"}
    assert not new.router.restore(msgspec.msgpack.encode(saved))
    assert chances(new, "acme") == pytest.approx(chances(old, "acme"), abs=0.001)
    assert chances(new, "acme") != pytest.approx(chances(new, "other"), abs=0.1)
