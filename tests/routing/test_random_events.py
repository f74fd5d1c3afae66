"""Whatever happens, in whatever order, the router keeps its promises and leaks nothing."""

import math
import random
from itertools import product

import pytest
from msgspec.structs import replace
from support.scripted_pool import models

from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.jobs.trials import Trial
from keelhaul.routing import create_router
from keelhaul.routing.interface import (
    Close,
    Commit,
    Completion,
    Fail,
    Failure,
    Fault,
    Probe,
    Send,
    Task,
)


class Storm:
    def __init__(self, seed, *, is_mixed=False):
        self.is_mixed = is_mixed
        self.rng, self.router, self.now = random.Random(seed), create_router(seed), 0.0
        self.all_models = models(2, 3, ("a", "b", "c"), contexts=(600, 100_000, 20_000))
        self.tasks, self.open, self.committing, self.probes = set(), {}, [], []
        self.hold(self.all_models)

    def hold(self, chosen, slots=None):
        self.slots = {url: slots() if slots else 3 for model in chosen for url in model.servers}
        self.router.hold(self.now, chosen, self.slots)
        self.perform()

    def perform(self):
        for action in self.router.take_actions():
            match action:
                case Send(attempt):
                    self.open[attempt] = None
                    assert attempt.task in self.tasks
                    assert attempt.max_tokens >= 1
                    assert attempt.task.request.steps[0].min_model != "gone"
                    running = sum(other.server == attempt.server for other in self.open)
                    assert running <= self.slots[attempt.server]
                case Close(attempt):
                    del self.open[attempt]
                case Commit(task, result):
                    assert all(task is not other for other, _ in self.committing)
                    assert [d.outcome for d in result.routing].count("committed") == 1
                    self.committing.append((task, result))
                case Fail(task):
                    self.tasks.remove(task)
                case Probe(_, url):
                    self.probes.append(url)

    def submit(self):
        pick = self.rng.choice
        step = StepRequest(
            kind=str(self.rng.randrange(5)),
            max_tokens=pick([None, None, 1, 10_000_000]),
            min_model=pick([None, None, None, "b", "gone"]),
        )
        request = JobRequest(
            pick(["", "hello \ud800", "word " * 5000]),
            (step,) * pick([1, 3, 32]),
            tenant=pick([None, "x", str(self.rng.random())]),
            deadline_s=pick([None, 5e-324, 2, 60, 2e6]),
        )
        if self.is_mixed:
            trial = pick([None, None, Trial("t", 1, {"a": 1, "c": 2}), Trial("t", 1, {"gone": 1})])
            request = replace(request, priority=pick(["normal", "background"]), trial=trial)
        task = Task(f"job_{self.rng.random()}", request, self.now - pick([0, 0, 500]))
        if self.rng.random() < 0.2 or self.router.admit(self.now, task) is None:
            self.tasks.add(task)
            self.router.advance(self.now, task)

    def end(self, attempt, calm=False):
        del self.open[attempt]
        pick = self.rng.choice
        if not calm and self.rng.random() < 0.25:
            self.router.failed(self.now, attempt, Failure(pick(list(Fault)), "no"))
            return
        score = pick([None, 0.0, 1.0, self.rng.random(), self.rng.random()])
        reason, tokens = pick(["stop", "stop", "length"]), pick([0, 1, 50, 10**7])
        # Most attempts at a step agree, so that side requests are made too.
        answer = f"Answer: {attempt.task.id[-4:]}{len(attempt.task.results)}"
        text = pick(["", "text", answer + pick("12"), *[answer] * 12])
        reason = pick([reason, "stop", "stop"])
        completion = Completion(text, reason, tokens, pick([None, 0, 10**6]), score)
        self.router.finished(self.now, attempt, completion)

    def commit(self):
        task, result = self.committing.pop(0)
        if task in self.tasks:
            task.results.append(result)
            self.router.advance(self.now, task)
            if len(task.results) == len(task.request.steps):
                self.tasks.remove(task)
                self.router.feedback(self.now, task, self.rng.random() < 0.5)

    def event(self):
        rng, draw = self.rng, self.rng.random()
        if draw < 0.06:
            self.submit()
        elif draw < 0.35 and self.open:
            self.end(rng.choice(list(self.open)))
        elif draw < 0.45 and self.open:
            attempt = rng.choice(list(self.open))
            attempt.streamed_chars += rng.choice([1, 100, 10**7])
            attempt.first_heard_at = attempt.first_heard_at or self.now
            attempt.last_heard_at = self.now
        elif draw < 0.7 and self.committing:
            self.commit()
        elif draw < 0.78 and self.probes:
            self.router.probed(self.now, self.probes.pop(0), rng.random() < 0.8)
        elif 0.78 < draw < 0.79 and self.tasks:
            task = min(self.tasks, key=lambda task: task.id)
            self.tasks.remove(task)
            self.router.drop(self.now, task)
        elif 0.79 < draw < 0.795:
            chosen = rng.sample(self.all_models, rng.randint(1, 3))
            chosen[0] = replace(chosen[0], draining=chosen[0].servers[: rng.randint(0, 1)])
            chosen[-1] = replace(chosen[-1], name=rng.choice([chosen[-1].name, "renamed"]))
            self.hold(chosen, lambda: rng.randint(0, 3))
        else:
            self.now += rng.choices([0, 0.1, 0.9, 200], [10, 80, 10, 0.3])[0]
            self.router.tick(self.now)
            self.router.absorb(self.now, self.router.share(self.now) or b"junk")
        self.perform()

    def settle(self):
        self.hold(self.all_models)
        for task in [task for task in self.tasks if task.request.steps[0].min_model == "gone"]:
            # Only its time-out ends it.
            self.tasks.remove(task)
            self.router.drop(self.now, task)
        for _ in range(20_000):
            if not self.tasks:
                return
            self.now += 0.5
            self.router.tick(self.now)
            self.perform()
            while self.probes or self.committing or self.open:
                if self.probes:
                    self.router.probed(self.now, self.probes.pop(), True)
                elif self.committing:
                    self.commit()
                else:
                    self.end(next(iter(self.open)), calm=True)
                self.perform()


@pytest.mark.parametrize(
    ("seed", "is_mixed"), [*product([*range(8), 108, 195], [False]), *product(range(6), [True])]
)
def test_every_job_ends_and_nothing_is_left(seed, is_mixed):
    storm = Storm(seed, is_mixed=is_mixed)
    for number in range(3000):
        storm.event()
        if number % 20 == 0:
            loads = storm.router.server_loads(storm.now)
            assert sum(load.running for load in loads) == len(storm.open)
            assert all(load.running or not load.reserved_tokens for load in loads)
            assert all(math.isfinite(load.price) for load in storm.router.model_loads(storm.now))
    storm.settle()
    assert not storm.tasks
    assert not storm.router.state.backlog.jobs
    assert not any(load.running or load.waiting for load in storm.router.model_loads(storm.now))
    assert Storm(seed).router.restore(storm.router.save())
