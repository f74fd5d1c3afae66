"""A model or a server that gets worse is named, and a sound one is not."""

import random

import numpy as np
import pytest
from support.quiz_pool import QuizPool, quiz_models

from keelhaul.routing.statistics.history import MOST_PERIODS, History


def steps_on(model, tasks):
    return sum(task.results[0].model == model for task in tasks) / len(tasks)


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("model", ["small", "medium", "large"])
def test_a_model_that_gets_worse_is_named_within_two_minutes(model, seed):
    # Beside the other two, the small model gets almost no work by which to judge it.
    pool = QuizPool(quiz_models()[:: 2 if model == "small" else 1], seed)
    pool.work(150)
    assert pool.degraded() == []
    pool.chances[model] = 0.3
    assert any(pool.work(10) and pool.degraded() for _ in range(12))
    assert pool.degraded() == [model]


def test_a_degraded_model_loses_its_steps_until_it_recovers():
    pool = QuizPool()
    before = steps_on("medium", pool.work(150)[0])
    pool.chances["medium"] = 0.3
    pool.work(120)
    assert steps_on("medium", pool.work(60)[0]) < before / 3
    pool.chances["medium"] = 0.8
    assert any(pool.work(30) and not pool.degraded() for _ in range(30))
    assert not any(pool.work(20) and pool.degraded() for _ in range(6))
    assert steps_on("medium", pool.work(60)[0]) > before / 2


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize(
    "chances",
    [{"small": 0.45, "medium": 0.58, "large": 0.85}, {"small": 0.95}],
    ids=["harder jobs", "a better model"],
)
def test_other_changes_blame_no_model(chances, seed):
    pool = QuizPool(seed=seed)
    pool.work(150)
    pool.chances |= chances
    assert not any(pool.work(5) and pool.degraded() for _ in range(24))


def test_routers_pool_their_evidence_and_keep_it_over_a_restart():
    """A router stops gathering once it is convinced, which may be just too soon for another."""
    sources, idle = [QuizPool(seed=seed) for seed in (1, 2)], QuizPool()
    for busy in sources:
        busy.work(150)
        busy.router.share(busy.now)
        busy.chances["medium"] = 0.3
    assert idle.router.restore(sources[0].router.save())
    for _ in range(120):
        idle.run(1)
        for busy in sources:
            busy.work(1)
            if shared := busy.router.share(busy.now):
                idle.router.absorb(idle.now, shared)
    assert idle.degraded() == ["medium"]


@pytest.mark.parametrize(
    ("models", "bad"), [(quiz_models(), "medium-1"), (quiz_models()[::2], "small-2")]
)
def test_a_server_with_worse_answers_than_its_peers_loses_its_traffic(models, bad):
    def out_of_service():
        return {url: state for url in pool.servers if (state := pool.load(url).state) != "up"}

    pool = QuizPool(models)
    pool.work(100)
    pool.chances[bad] = 0.15
    assert any(pool.work(10) and out_of_service() for _ in range(30))
    assert out_of_service() == {bad: "degraded"} and pool.degraded() == []
    assert bad not in {request.server for request in pool.work(60)[1]}
    del pool.chances[bad]
    pool.work(250)
    assert out_of_service() == {}


class ProsePool(QuizPool):
    """Its outputs have no final answers. Their words follow the model's habits and the prompt."""

    def __init__(self):
        super().__init__()
        self.habits = {model.name: model.name for model in self.models}
        self.text = self._prose

    def _prose(self, attempt):
        habit, topic = self.habits[attempt.model], attempt.task.request.input.split()[0]
        words = [f"{stem}{n}x" for stem in (habit, topic) for n in range(20)]
        return " ".join(self.rng.sample(words, 20))

    def changed(self):
        return [load.name for load in self.router.model_loads(self.now) if load.changed]


def test_a_model_that_writes_differently_is_named_for_a_while_but_not_called_worse():
    pool = ProsePool()
    pool.work(120, text="law")
    pool.habits["medium"] = "other"
    assert any(pool.work(10, text="law") and pool.changed() for _ in range(6))
    assert pool.changed() == ["medium"] and pool.degraded() == []
    pool.run(900)
    assert pool.changed() == []


def test_new_prompts_for_one_model_or_new_habits_in_all_name_none():
    pool = ProsePool()
    pool.work(120, text="law")
    pool.habits = {name: f"new{name}" for name in pool.habits}
    assert not any(pool.work(5, text="law") and pool.changed() for _ in range(16))
    lone = ProsePool()
    lone.run(150, 1.5, text="law and order in the court")
    text = "physics of waves and light"
    assert not any(lone.run(5, 1.5, text=text) or lone.changed() for _ in range(30))


def test_a_history_keeps_exact_sums_at_a_resolution_in_proportion_to_age():
    history, rng, values = History(2, 1), random.Random(1), []
    for second in range(1, 3001):
        values.append(rng.random())
        history.add(("key", second % 3), (1, values[-1]))
        assert history.advance(second)
    starts, sums = history.stretches()
    assert len(starts) <= MOST_PERIODS and starts[0] == 2999
    counts = sums[..., 0].sum(axis=1).astype(int)
    assert (counts[1:] <= 2 * counts[:-1] + 1).all() and counts[-1] == 3000
    assert sums[..., 1].sum(axis=1) == pytest.approx([sum(values[-n:]) for n in counts])
    with pytest.raises(ValueError, match="damaged"):
        history.absorb(([("key", 0)], np.array([1, np.nan], "<f4").tobytes()))
