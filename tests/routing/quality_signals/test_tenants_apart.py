"""What one tenant's labels and scores teach does not take the strong model from the others."""

import itertools
import random
from collections import Counter
from statistics import fmean

import pytest
from msgspec.structs import replace
from support.open_bugs import open_bug
from support.scripted_pool import ScriptedPool, models

from keelhaul.jobs.request import StepRequest
from keelhaul.routing.quality_signals.calibration import LEAST_UNAIDED
from keelhaul.routing.queueing import shedding
from keelhaul.routing.statistics.probability import chance

REVIEW = StepRequest("Review the code.", "review")


def share_on_large(pool, tenant="acme"):
    tasks = [pool.submit(text=f"def f{n}()", step=REVIEW, tenant=tenant) for n in range(12)]
    pool.run(10)
    return sum(task.results[0].model == "large" for task in tasks) / len(tasks)


def restarted(pool):
    again = ScriptedPool(pool.models)
    again.score = pool.score
    assert again.router.restore(pool.router.save())
    return again


@pytest.mark.parametrize("labels", [60, 1500])
def test_labels_reroute_only_their_own_tenant(labels):
    pool = ScriptedPool(models(1, 64))
    assert share_on_large(pool) == 1
    for _ in range(labels // 60):
        bounds = [{"min_model": "large"}, {"max_model": "small"}] * 30
        tasks = [
            pool.submit(text=f"def f{n}()", step=replace(REVIEW, **bound), tenant="zenith")
            for n, bound in enumerate(bounds)
        ]
        pool.run(3)
        for task in tasks:
            pool.router.feedback(pool.now, task, task.results[0].model == "small")
    for each in pool, restarted(pool):
        assert (share_on_large(each), share_on_large(each, "zenith")) == (1, 0)


@pytest.mark.parametrize("if_small", [0.1, 0.85], ids=["gloomy", "hopeful"])
def test_labels_neither_win_nor_lose_their_tenant_the_strong_model(if_small):
    small, large = models(1, 64)
    pool, rng = ScriptedPool([small, replace(large, slots=8)]), random.Random(1)
    lengths = {f"size{n}": round(20 * 1.5**n) for n in range(7)}
    pool.length = lambda attempt: lengths[attempt.task.request.input]
    for _ in range(150):
        seen = len(pool.completed)
        for _ in range(10):
            for tenant in rng.sample(("acme", "zenith"), 2):
                pool.submit(text=rng.choice(list(lengths)), tenant=tenant)
            pool.run(0.1)
        for task in pool.completed[seen:]:
            if task.request.tenant == "zenith":
                is_right = rng.random() < (if_small if task.results[0].model == "small" else 1)
                pool.router.feedback(pool.now, task, is_right)
    tokens = Counter()
    for task in pool.completed[-1500:]:
        if task.results[0].model == "large":
            tokens[task.request.tenant] += task.results[0].output_tokens
    assert tokens["zenith"] / tokens.total() == pytest.approx(0.5, abs=0.1)


@pytest.mark.parametrize("labels", [False, pytest.param(True, marks=open_bug("K24", "is left"))])
def test_labels_that_praise_one_model_do_not_take_it_from_another_tenant(labels):
    small, *scarce = models(1, 64, names=("small", "medium", "large"))
    pool = ScriptedPool([small, *[replace(model, slots=4) for model in scarce]])
    rng = random.Random(1)
    for _ in range(150):
        seen = len(pool.completed)
        for _ in range(10):
            for tenant in rng.sample(("acme", "zenith"), 2):
                pool.submit(text="Why?", tenant=tenant)
            pool.run(0.1)
        for task in pool.completed[seen:]:
            if labels and task.request.tenant == "zenith":
                pool.router.feedback(pool.now, task, task.results[0].model == "medium")
    tasks = [task for task in pool.completed[-1500:] if task.results[0].model == "medium"]
    share = fmean(task.request.tenant == "acme" for task in tasks)
    assert share > 0.3, f"of two like tenants, one is left {share:.0%} of the model"


def test_hopeful_labels_do_not_move_a_tenant_up_an_overloaded_queue():
    pool = ScriptedPool(models(1, 64, names=("only",)))
    pool.run(40, 10, steps=4, tenant="zenith")
    for n, task in enumerate(pool.completed):
        pool.router.feedback(pool.now, task, n % 100 < 99)
    tasks = [pool.submit(4, tenant=tenant) for tenant in ("acme", "zenith")]
    while len(tasks[-1].results) < 3:
        pool.run(0.1)
    acme, zenith = (shedding._tokens(pool.router.state.backlog.jobs[task]) for task in tasks)
    assert zenith == pytest.approx(acme, rel=0.1)


def labelled_by_zenith(label, seed):
    pool, rng, is_right = ScriptedPool(models(4, 16), seed), random.Random(seed), {}

    def score(attempt):
        right = rng.random() < {"small": 0.7, "large": 0.85}[attempt.model]
        is_right[value := chance((2.5 * (right - 0.5) + rng.gauss(0, 1)) / 2)] = right
        return value

    pool.score, pool.length = score, lambda attempt: 20
    for _ in range(40):
        seen = len(pool.completed)
        for _ in range(10):
            for tenant in ("acme", "zenith", "zenith") * 2:
                pool.submit(tenant=tenant)
            pool.run(0.1)
        for task in pool.completed[seen:]:
            if task.request.tenant == "zenith" and label is not None:
                pool.router.feedback(pool.now, task, label(task.results[0]))
    return pool, is_right


@pytest.mark.parametrize(
    "label",
    [lambda result: result.quality_score < 0.7, lambda result: result.quality_score > 0.85],
    ids=["against the scores", "harsher than the scores"],
)
def test_labels_do_not_change_how_another_tenants_scores_are_read(label):
    """Chance alone moves a run's separation by about 0.2, so the shift is a mean over seeds."""
    live_shifts, restored_shifts = [], []
    for seed in range(1, 7):
        pool, is_right = labelled_by_zenith(label, seed)
        unlabelled = labelled_by_zenith(None, seed)[0].router.state.models[-1].scale.separation
        results = [t.results[0] for t in pool.completed if t.request.tenant == "acme"][-300:]
        # With no second attempts, 85% would be right.
        assert sum(is_right[result.quality_score] for result in results) > 0.94 * len(results)
        for each, shifts in (pool, live_shifts), (restarted(pool), restored_shifts):
            each.run(1)
            separation = each.router.state.models[-1].scale.separation
            assert LEAST_UNAIDED < separation < 3.1
            shifts.append(separation - unlabelled)
        chances = [option.confidence for option in results[-1].routing[0].options]
        assert chances == pytest.approx([0.7, 0.85], abs=0.15)
    assert [fmean(live_shifts), fmean(restored_shifts)] == pytest.approx([0, 0], abs=0.25)


def test_a_weak_score_that_favours_one_tenant_does_not_condemn_the_others():
    pool = ScriptedPool([replace(model, quality="logprobs") for model in models(1, 64)])
    rng, template = random.Random(1), " ".join(f"rule{n}" for n in range(150))

    def score(attempt):
        if attempt.task.request.tenant == "zenith":
            return min(rng.gauss(0.95, 0.02), 1.0)
        return rng.gauss({"small": 0.62, "large": 0.66}[attempt.model], 0.1)

    pool.score, pool.length = score, lambda attempt: 10
    for tick in range(900):
        words = " ".join(f"name{rng.randrange(3000)}" for _ in range(30))
        pool.submit(3, words, REVIEW, tenant="acme")
        if tick > 60:
            pool.submit(3, template, StepRequest("", "fill", min_model="large"), tenant="zenith")
        pool.run(0.1)
    assert min(share_on_large(pool), share_on_large(restarted(pool))) > 0.8


class ScoredPool(ScriptedPool):
    """Scores tell right from wrong, except that zenith's are drawn from a range."""

    def __init__(self, zeniths, seed=1):
        super().__init__(models(4, 16), seed)
        self.zeniths, self.rng, self.is_right = zeniths, random.Random(seed), {}
        self.chances = {"small": 0.7, "large": 0.85}
        self.score, self.length = self._score, lambda attempt: 20

    def _score(self, attempt):
        if attempt.task.request.tenant == "zenith":
            return self.rng.uniform(*self.zeniths)
        right = self.rng.random() < self.chances[attempt.model]
        self.is_right[value := chance((2.5 * (right - 0.5) + self.rng.gauss(0, 1)) / 2)] = right
        return value

    def work(self, seconds, tenants):
        """Six jobs a tick, from the tenants in turn."""
        self.completed.clear()
        turns = itertools.cycle(tenants)
        for _ in range(10 * seconds):
            for tenant in itertools.islice(turns, 6):
                self.submit(tenant=tenant)
            self.run(0.1)

    def check_the_others(self):
        """With no second attempts 85% would be right. Alone, they take about 1.5 attempts."""
        results = [t.results[0] for t in self.completed if t.request.tenant != "zenith"][-300:]
        assert fmean(self.is_right[result.quality_score] for result in results) > 0.94
        assert fmean(result.attempts for result in results) < 2

    @property
    def apart(self):
        return list(self.router.state.predictor.groups.apart)


BESIDE_ACME = ("acme", "zenith", "zenith")


@pytest.mark.parametrize("zeniths", [(0.0, 0.1), (0.9, 1.0), (0.0, 0.0), (1.0, 1.0), (0.0, 0.3)])
def test_one_tenants_unusual_scores_do_not_change_how_anothers_are_read(zeniths):
    pool = ScoredPool(zeniths)
    pool.work(40, BESIDE_ACME)
    pool.check_the_others()


@pytest.mark.parametrize(
    "tenants",
    [BESIDE_ACME, ["acme", *["zenith"] * 19], [t for n in range(500) for t in (f"t{n}", "zenith")]],
    ids=["one large", "one small", "many small"],
)
def test_tenants_that_come_after_an_unusual_one_are_not_read_on_its_scale(tenants):
    pool = ScoredPool((0.0, 0.1))
    pool.work(40, ["zenith"])
    pool.work(20, tenants)
    pool.work(40, tenants)
    pool.check_the_others()


@pytest.mark.parametrize("source", ["its disk", "another router"])
def test_a_new_router_keeps_the_tenants_apart(source):
    first, later = ScoredPool((0.0, 0.1)), ScoredPool((0.0, 0.1), 2)
    for _ in range(30):
        first.work(1, BESIDE_ACME)
        if source == "another router":
            later.router.absorb(later.now, first.router.share(first.now))
            later.run(1)
    assert source != "its disk" or later.router.restore(first.router.save())
    assert later.apart == first.apart != []
    later.work(5, ["acme"])
    later.check_the_others()


@pytest.mark.parametrize("seed", [1, 2])
def test_a_model_that_gets_worse_sets_no_tenant_apart(seed):
    pool = ScoredPool(None, seed)
    pool.work(20, ["acme", "birch"])
    pool.chances["large"] = 0.02
    for tenants in ["cedar"], ["cedar", "dune"], ["acme"]:
        pool.work(10, tenants)
    assert not pool.apart
