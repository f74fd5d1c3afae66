"""Steps that wait for KV memory, under seeded random faults."""

import random
from collections import Counter

import pytest
from support.memory_pool import KV_TOKENS, ROOMY, MemoryPool, check_accounts, one_model, text, warm
from support.scripted_pool import models

from keelhaul.jobs.request import StepRequest

SLOTS, ROUND_S = 8, 0.5
# How long a step may stay in the line of a server that cannot serve it, or that has nothing to do.
MOST_NEEDLESS_S = 2.0


class Storm:
    def __init__(self, seed):
        self.rng, self.pool = random.Random(seed), MemoryPool(models(3, SLOTS, contexts=ROOMY))
        self.state = warm(self.pool).router.state
        self.tasks, self.dropped = [*self.pool.completed], set()
        self.servers, self.needless, self.met = set(), {}, Counter()
        self.pool.length = lambda attempt: self.rng.choice([50, 300, 1500])
        self.texts = [""]

    def submit(self):
        rng = self.rng
        start = rng.choice(self.texts[-6:]) if rng.random() < 0.4 else ""
        added = text(rng.random(), rng.choice([50, 5000, 30_000, 60_000]))
        self.texts.append((start + added)[:320_000])
        step = StepRequest(models=rng.choice([None, ("large",), ("large",), ("small",)]))
        fields = {"tenant": rng.choice("ab"), "deadline_s": 800}
        if rng.random() < 0.1:
            fields = {"priority": "background"}
        if task := self.pool.submit(rng.randint(1, 2), self.texts[-1], step, **fields):
            self.tasks.append(task)

    def strike(self):
        rng, pool = self.rng, self.pool
        url = rng.choice(list(pool.servers))
        waiting = [step.job.task for model in self.state.models for step in model.held_back]
        fault = rng.choice(["dead", "hung", "mend", "mend", "move", "leave", "cancel", "time out"])
        self.met[fault] += bool(waiting)
        if fault in ("dead", "hung"):
            setattr(pool.servers[url], fault, True)
        elif fault == "mend":
            self.mend()
        elif fault == "move":
            held = {each: rng.choice([1, 4, SLOTS]) for each in pool.servers if rng.random() < 0.7}
            pool.router.hold(pool.now, pool.models, held)
        elif fault == "leave":
            pool.router.hold(pool.now, pool.models, {})
        elif waiting:
            # The node drops a job in both cases. A time-out takes those that have waited longest.
            oldest = sorted(waiting, key=lambda task: task.accepted_at)[:3]
            for task in [rng.choice(waiting)] if fault == "cancel" else oldest:
                self.dropped.add(task)
                pool.router.drop(pool.now, task)
        pool.perform()

    def mend(self):
        for server in self.pool.servers.values():
            server.dead = server.hung = False
        self.pool.router.hold(
            self.pool.now, self.pool.models, dict.fromkeys(self.pool.servers, SLOTS)
        )

    def run_and_check(self):
        self.pool.run(ROUND_S)
        self.servers.update(self.state.servers.values())
        lines = [(step, server) for server in self.servers for step in server.memory.line]
        held = [(step, each[1]) for m in self.state.models for step, each in m.held_back.items()]
        assert Counter(lines) == Counter(held)
        for model in self.state.models:
            check_accounts(model)
            assert model.memory_queue.places.keys() == model.held_back.keys()
        for server in self.servers:
            own = sum(run.own_tokens for run in server.runs)
            assert server.memory.own_tokens == pytest.approx(own)
        self.needless = {
            (step, server): self.needless.get((step, server), self.pool.now)
            for step, server in held
            if not server.counted_slots or (server.is_open and not server.runs)
        }
        assert self.pool.now - min(self.needless.values(), default=self.pool.now) <= MOST_NEEDLESS_S


@pytest.mark.parametrize("seed", range(6))
def test_faults_strand_no_step_that_waits_for_memory_and_leak_no_claim(seed):
    storm = Storm(seed)
    pool = storm.pool
    for _ in range(40):
        storm.submit()
    for _ in range(200):
        if storm.rng.random() < 0.5:
            storm.submit()
        if storm.rng.random() < 0.15:
            storm.strike()
        storm.run_and_check()
    assert storm.met.total() >= 5
    storm.mend()
    until = pool.now + 800
    while storm.state.backlog.jobs or storm.state.background.jobs:
        assert pool.now < until
        storm.run_and_check()
    assert set(storm.tasks) - storm.dropped == set(pool.completed)
    # The last claims lapse within a minute.
    pool.run(61)
    assert pool.is_idle()
    for server in storm.servers:
        memory = server.memory
        assert memory.wanted_tokens == memory.growth_chars == memory.passing_tokens == 0
        assert memory.used_tokens == memory.background_tokens == 0


def test_a_router_that_takes_over_knows_the_size_before_it_has_read_any_gauge():
    holder, heir = warm(MemoryPool(one_model(2))), MemoryPool(one_model(2))
    heir.router.hold(heir.now, heir.models, {})
    heir.router.absorb(heir.now, holder.router.share(holder.now))
    heir.router.hold(heir.now, heir.models, dict.fromkeys(heir.servers, 32))
    # The moved jobs all arrive before any reading can.
    heir.router.gauged = lambda *reading: None
    tasks = [heir.prompt(40_000, deadline_s=600) for _ in range(12)]
    heir.run(30)
    assert set(tasks) == set(heir.completed) and heir.most_held <= KV_TOKENS
