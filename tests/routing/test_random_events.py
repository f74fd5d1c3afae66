"""Whatever happens, in whatever order, the router keeps its promises and leaks nothing.

Every step has a live request, a place in a queue that moves, or a timer, and an ended job holds
nothing. `KEELHAUL_ROUTER_SEEDS=2000` runs more seeds.
"""

import gc
import math
import os
import random
import weakref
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
    FreeSlot,
    Probe,
    Send,
    Task,
)
from keelhaul.routing.pool import slow_checks

SEEDS = int(os.environ.get("KEELHAUL_ROUTER_SEEDS", "8"))


class TrackedTask(Task):
    """Unlike a `Task`, it can have weak references."""


class Storm:
    def __init__(self, seed, *, is_mixed=False, is_judged=False):
        self.is_mixed = is_mixed
        self.rng, self.router, self.now = random.Random(seed), create_router(seed), 0.0
        self.all_models = models(2, 3, ("a", "b", "c"), contexts=(600, 100_000, 20_000))
        if is_judged:
            self.all_models = [replace(model, quality="judge") for model in self.all_models]
        self.tasks, self.open, self.committing, self.probes = {}, {}, [], []
        self.ever, self.off_slot = weakref.WeakSet(), set()
        self.hold(self.all_models)

    def hold(self, chosen, slots=None):
        self.names = [model.name for model in chosen]
        self.slots = {url: slots() if slots else 3 for model in chosen for url in model.servers}
        self.router.hold(self.now, chosen, self.slots)
        self.perform()

    def perform(self):
        ended = []
        for action in self.router.take_actions():
            match action:
                case Send(attempt):
                    self.open[attempt] = None
                    self.check_request(attempt)
                case Close(attempt):
                    del self.open[attempt]
                    self.off_slot.discard(attempt)
                case FreeSlot(attempt):
                    assert attempt.is_being_judged and attempt not in self.off_slot
                    self.off_slot.add(attempt)
                case Commit(task, result):
                    assert all(task is not other for other, _ in self.committing)
                    assert [d.outcome for d in result.routing].count("committed") == 1
                    assert task.streaming is None or result.output == self.streamed
                    self.committing.append((task, result))
                case Fail(task):
                    del self.tasks[task]
                    ended.append(task)
                case Probe(_, url):
                    self.probes.append(url)
        for task in ended:
            self.check_ended(task)

    def check_request(self, attempt):
        task = attempt.task
        assert task in self.tasks
        assert attempt.max_tokens >= 1
        running = self.open.keys() - self.off_slot
        assert (
            sum(other.server == attempt.server for other in running) <= self.slots[attempt.server]
        )
        assert task.streaming is None
        step, place = task.request.steps[0], self.names.index
        assert step.min_model != "gone"
        assert step.min_model not in self.names or place(attempt.model) >= place(step.min_model)
        assert step.max_model not in self.names or place(attempt.model) <= place(step.max_model)

    def check_ended(self, task):
        assert not any(attempt.task is task for attempt in self.open)
        task.streaming = None

    def check_every_step_has_a_future(self):
        steps = {}
        router, state = self.router, self.router.state
        timed = {t.step for *_, t in router._dispatcher._postponed}
        waiting = [step for model in state.models for step in model.waiting]
        queued = {*waiting, *state.shared_queue.places, *state.stranded, *timed}
        queued.update(router._dispatcher.grading.held)
        queued.update(state.background_steps.steps, *state.slow_checks.waiting.values())
        watched = {run for group in router._watch._groups for s in group for run in s.runs}
        for task, job in (state.backlog.jobs | state.background.jobs).items():
            if (step := job.step) is not None:
                assert step in queued or step.runs
                assert all(run in watched or run in self.off_slot for run in step.runs)
                assert all(run in self.open for run in step.runs)
            steps[task] = step
        assert steps.keys() == self.tasks.keys()
        idle = {task for task, step in steps.items() if step is None}
        assert idle == {task for task, _ in self.committing if task in self.tasks}

    def submit(self):
        pick = self.rng.choice
        step = StepRequest(
            kind=str(self.rng.randrange(5)),
            max_tokens=pick([None, None, 1, 10_000_000]),
            min_model=pick([None, None, None, "b", "gone"]),
            max_model=pick([None, None, None, None, "b"]),
        )
        request = JobRequest(
            pick(["", "hello \ud800", "word " * 5000]),
            (step,) * pick([1, 1, 3, 32]),
            tenant=pick([None, "x", str(self.rng.random())]),
            deadline_s=pick([None, 5e-324, 2, 60, 2e6]),
            live=self.rng.random() < 0.3,
        )
        if self.is_mixed:
            trial = pick([None, None, Trial("t", 1, {"a": 1, "c": 2}), Trial("t", 1, {"gone": 1})])
            step = replace(step, response_format=pick([None, {"type": "json_object"}]))
            request = replace(request, steps=(step,) * len(request.steps))
            request = replace(request, priority=pick(["normal", "background"]), trial=trial)
        task = TrackedTask(f"job_{self.rng.random()}", request, self.now - pick([0, 0, 500]))
        task.crashes = ((1.0, 10, True),) * pick([0, 0, 0, 1, 3])
        self.ever.add(task)
        if self.rng.random() < 0.2 or self.router.admit(self.now, task) is None:
            self.tasks[task] = None
            self.router.advance(self.now, task)

    def failure(self):
        pick = self.rng.choice
        if (fault := pick(list(Fault))) is Fault.OVERLOADED:
            return Failure(fault, "no", retry_after_s=pick([None, None, 5]))
        if fault is not Fault.CONTEXT:
            return Failure(fault, "no")
        limits = {
            name: pick([None, 1, 500, 10**6]) for name in ("context", "most_output", "prompt")
        }
        fields = {f"{name}_tokens": limit for name, limit in limits.items()}
        return Failure(fault, "no", cache_was_full=pick([False, False, True]), **fields)

    def end(self, attempt, calm=False):
        del self.open[attempt]
        self.off_slot.discard(attempt)
        pick = self.rng.choice
        if not calm and self.rng.random() < 0.25:
            self.router.failed(self.now, attempt, self.failure())
            return
        score = pick([None, 0.0, 1.0, self.rng.random(), self.rng.random()])
        reason, tokens = pick(["stop", "stop", "length"]), pick([0, 1, 50, 10**7])
        # Most attempts at a step agree, so that side requests are made too.
        answer = f"Answer: {attempt.task.id[-4:]}{len(attempt.task.results)}"
        text = pick(["", "text", answer + pick("12"), *[answer] * 12])
        if attempt.task.streaming is attempt:
            text = self.streamed = "streamed"
        if attempt.graded is not None:
            text = pick(["Yes", "Yes", "no", ""])
        reason = pick([reason, "stop", "stop"])
        model_id = None if calm else pick([None, *["same"] * 20, "other", "a"])
        completion = Completion(text, reason, tokens, pick([None, 0, 10**6]), score, None, model_id)
        self.router.finished(self.now, attempt, completion)

    def stream(self, attempt):
        if attempt.is_being_judged:
            return
        attempt.streamed_chars += self.rng.choice([1, 100, 10**7])
        attempt.first_heard_at = attempt.first_heard_at or self.now
        attempt.last_heard_at = self.now
        attempt.is_being_judged |= self.is_mixed and self.rng.random() < 0.3
        attempt.is_being_checked = attempt.is_being_judged
        if (task := attempt.task).is_live and not attempt.is_side and task.streaming is None:
            task.streaming = attempt

    def commit(self):
        task, result = self.committing.pop(0)
        if task in self.tasks:
            task.commit(result)
            self.router.advance(self.now, task)
            if len(task.results) == len(task.request.steps):
                del self.tasks[task]
                task.streaming = None
                self.router.feedback(self.now, task, self.rng.random() < 0.5)

    def drop(self, task):
        del self.tasks[task]
        self.router.drop(self.now, task)
        self.perform()
        self.check_ended(task)

    def move(self, task):
        """It comes back as it would to another executor."""
        self.drop(task)
        self.committing = [each for each in self.committing if each[0] is not task]
        self.tasks[task] = None
        self.router.advance(self.now, task)

    def reload(self):
        rng = self.rng
        chosen = rng.sample(self.all_models, rng.randint(1, 3))
        if len(chosen) > 1 and rng.random() < 0.3:
            first, second, *_ = chosen
            chosen[0] = replace(first, servers=first.servers[1:])
            chosen[1] = replace(second, servers=(*second.servers, first.servers[0]))
        chosen[0] = replace(chosen[0], draining=chosen[0].servers[: rng.randint(0, 1)])
        chosen[-1] = replace(chosen[-1], name=rng.choice([chosen[-1].name, "renamed"]))
        self.hold(chosen, lambda: rng.randint(0, 3))
        if rng.random() < 0.5:
            self.router.vacate(self.now)

    def event(self):
        rng, draw = self.rng, self.rng.random()
        if draw < 0.06:
            self.submit()
        elif draw < 0.35 and self.open:
            self.end(rng.choice(list(self.open)))
        elif draw < 0.45 and self.open:
            self.stream(rng.choice(list(self.open)))
        elif draw < 0.7 and self.committing:
            self.commit()
        elif draw < 0.78 and self.probes:
            self.router.probed(self.now, self.probes.pop(0), rng.random() < 0.8)
        elif 0.78 < draw < 0.79 and self.tasks:
            self.drop(min(self.tasks, key=lambda task: task.id))
        elif 0.79 < draw < 0.795:
            self.reload()
        elif 0.795 < draw < 0.81 and self.is_mixed and self.tasks:
            self.move(rng.choice(list(self.tasks)))
        else:
            self.now += rng.choices([0, 0.1, 0.9, 200], [10, 80, 10, 0.3])[0]
            self.router.tick(self.now)
            self.router.absorb(self.now, self.router.share(self.now) or b"junk")
        self.perform()

    def settle(self):
        """All is well from now on, except that the requests which are open stay silent."""
        self.hold(self.all_models)
        for task in [task for task in self.tasks if task.request.steps[0].min_model == "gone"]:
            # Only its time-out ends it.
            self.drop(task)
        silent = {attempt for attempt in self.open if not attempt.is_being_judged}
        until = self.now + 10_000
        while (self.tasks or self.open) and self.now < until:
            self.now += 0.5
            self.router.tick(self.now)
            self.perform()
            while True:
                if self.probes:
                    self.router.probed(self.now, self.probes.pop(), True)
                elif self.committing:
                    self.commit()
                elif attempt := next((each for each in self.open if each not in silent), None):
                    self.end(attempt, calm=True)
                else:
                    break
                self.perform()

    def rest(self, seconds):
        for _ in range(2 * seconds):
            self.now += 0.5
            self.router.tick(self.now)
            self.perform()
            while self.probes:
                self.router.probed(self.now, self.probes.pop(), True)


@pytest.fixture
def no_collector():
    gc.disable()
    yield
    gc.enable()


@pytest.mark.parametrize(
    ("seed", "sort"),
    [*product(range(SEEDS), ["plain", "mixed", "judged"]), (108, "plain"), (195, "plain")],
)
def test_every_job_ends_and_nothing_is_left(seed, sort, no_collector, monkeypatch):
    monkeypatch.setattr(slow_checks.SlowChecks, "_limit", 1)
    storm = Storm(seed, is_mixed=sort == "mixed", is_judged=sort == "judged")
    for number in range(3000):
        storm.event()
        if number % 5 == 0:
            storm.check_every_step_has_a_future()
        if number % 20 == 0:
            loads = storm.router.server_loads(storm.now)
            assert sum(load.running for load in loads) == len(storm.open) - len(storm.off_slot)
            assert all(load.running or not load.reserved_tokens for load in loads)
            assert all(math.isfinite(load.price) for load in storm.router.model_loads(storm.now))
    storm.settle()
    assert not storm.tasks and not storm.open
    assert not storm.router.state.backlog.jobs and not storm.router.state.background.jobs
    assert not any(load.running or load.waiting for load in storm.router.model_loads(storm.now))
    assert Storm(seed).router.restore(storm.router.save())
    storm.rest(10)
    assert not storm.ever
