"""Runs a workload through the real router on a virtual clock, playing the node and the servers."""

import dataclasses
import heapq
import math
from collections import Counter
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from itertools import count
from random import Random
from statistics import NormalDist
from typing import Any

from keelhaul.config.schema import Model
from keelhaul.jobs.step_ids import item_of
from keelhaul.planning import rightness
from keelhaul.planning.workload import Template, Workload
from keelhaul.planning.worth import Worth
from keelhaul.routing import create_router
from keelhaul.routing.interface import (
    TICK_S,
    Attempt,
    Close,
    Commit,
    Completion,
    Fail,
    Probe,
    Send,
    Task,
)

_CHARS_PER_TOKEN = 4
# For each model. A replay has too few steps to fill more slots, and larger servers will do.
_MOST_SLOTS, _MOST_SERVERS = 8192, 32
_TICKS_PER_PRICE = 5
# Ticks would take a third of the CPU, and with slow steps the router needs fewer.
_LONGEST_TICK_S, _TICKS_PER_STEP = 0.3, 8
# The standard deviation of the log lengths of a step's attempts. Wrong ones tend to run long.
_LENGTH_SPREAD, _RIGHT_STRETCH, _WRONG_STRETCH = 0.15, 0.98, 1.06
# The shares of a score's noise that stay with the job, and with one model's attempts at a step.
_SCORE_NOISES = 0.15, 0.35, 0.5
_MARGIN_NOISES = (
    *(rightness.JOB_NOISE, rightness.STEP_NOISE),
    *(rightness.MODEL_NOISE, rightness.FRESH_NOISE),
)
_PROSE = "This stands for an output in prose, which has no final answer to be compared"
_WRONG_ANSWERS = 4
_rng, _cdf = Random(0), NormalDist().cdf
_NORMALS = [_rng.gauss() for _ in range(16_381)]


@dataclass(slots=True)
class Tally:
    """Of the jobs that arrived in the measured time."""

    admitted: int = 0
    # By template's number.
    refused: Counter[int] = field(default_factory=Counter)
    # Those of either sort that found every slot taken.
    crowded: int = 0
    on_time: float = 0.0
    # The expected number of those that are also right.
    hits: float = 0.0
    durations: list[float] = field(default_factory=list)
    # What a sample would have shown, which lacks the ends of the jobs that still ran.
    seen_durations: list[float] = field(default_factory=list)
    # The late ones whose deadlines had yet to pass at the time of the sample.
    undecided_late: int = 0
    worth: Worth = field(default_factory=Worth)

    @property
    def full_share(self) -> float:
        return self.crowded / max(self.admitted + self.refused.total(), 1)


@dataclass(slots=True, eq=False)
class _Job:
    template: Template
    seed: int
    is_measured: bool
    tasks: list[Task]
    sound: float = 1.0
    # By step and model.
    tries: Counter[tuple[int, str]] = field(default_factory=Counter)


@dataclass(slots=True, eq=False)
class _Server:
    """All its requests advance at one rate, so each is a span on a clock that counts tokens."""

    slots: int
    token_s: float
    crowding_s: float
    tokens: float = 0.0
    at: float = 0.0
    # It rises with each change, which makes void the end that was expected before.
    version: int = 0
    running: dict[Attempt, tuple[float, float, Completion]] = field(default_factory=dict)

    def pace_s(self) -> float:
        return max(self.token_s + self.crowding_s * len(self.running) / self.slots, 1e-6)

    def advance(self, now: float) -> None:
        self.tokens += (now - self.at) / self.pace_s()
        self.at = now


class Replay:
    def __init__(self, workload: Workload, slots: Mapping[str, int]) -> None:
        self._workload, self._router = workload, create_router(0)
        self._now, self._order, self._tally = 0.0, count(), Tally()
        self._events: list[tuple[float, int, Callable[..., None], tuple[Any, ...]]] = []
        self._jobs: dict[str, _Job] = {}
        self._servers: dict[str, _Server] = {}
        self._ranks = {model.name: rank for rank, model in enumerate(workload.models)}
        self._unsettled = 0
        self._tick_s = min(max(workload.step_s / _TICKS_PER_STEP, TICK_S), _LONGEST_TICK_S)
        models = []
        for model in workload.models:
            total, speed = min(slots[model.name], _MOST_SLOTS), workload.speeds[model.name]
            size = max(model.slots, math.ceil(total / _MOST_SERVERS))
            urls = [f"{model.name}/{n}" for n in range(math.ceil(total / size))]
            for n, url in enumerate(urls):
                own = (total + n) // len(urls)
                self._servers[url] = _Server(own, speed.token_s, speed.crowding_s)
            models.append(
                Model(
                    name=model.name,
                    servers=tuple(urls),
                    slots=size,
                    context_tokens=1 << 20,
                    listed_only=model.listed_only,
                )
            )
        self._router.hold(0.0, models, {url: each.slots for url, each in self._servers.items()})

    def run(self, load: float, from_s: float, to_s: float, end_s: float) -> Tally:
        """Jobs arrive until `end_s`, and those between the other two times are measured."""
        for at_s, template, seed in self._workload.arrivals(load, end_s):
            job = _Job(template, seed, from_s <= at_s < to_s, [])
            self._unsettled += job.is_measured
            self._at(at_s, self._arrive, job)
        self._at(0.0, self._tick, 0, from_s, to_s)
        while self._unsettled:
            self._now, _, handle, arguments = heapq.heappop(self._events)
            handle(*arguments)
            self._perform()
        return self._tally

    def _at(self, when: float, handle: Callable[..., None], *arguments: Any) -> None:
        heapq.heappush(self._events, (when, next(self._order), handle, arguments))

    def _perform(self) -> None:
        for action in self._router.take_actions():
            if isinstance(action, Send):
                self._send(action.attempt)
            elif isinstance(action, Commit):
                self._at(self._now, self._commit, action)
            elif isinstance(action, Close):
                self._remove(action.attempt)
            elif isinstance(action, Probe):
                self._at(self._now, self._router.probed, self._now, action.server, True)
            elif isinstance(action, Fail):
                self._at(self._now, self._end, self._jobs[action.task.id])

    def _tick(self, number: int, from_s: float, to_s: float) -> None:
        now = self._now
        for server in self._servers.values():
            server.advance(now)
            for attempt, (start, _, _) in server.running.items():
                if server.tokens > start + 1:
                    attempt.streamed_chars = int(server.tokens - start) * _CHARS_PER_TOKEN
                    self._hear(attempt, server, start)
        self._router.tick(now)
        if number % _TICKS_PER_PRICE == 0 and from_s <= now < to_s:
            self._tally.worth.note_prices(self._router.model_loads(now))
        self._at((number + 1) * self._tick_s, self._tick, number + 1, from_s, to_s)

    def _hear(self, attempt: Attempt, server: _Server, start: float) -> None:
        attempt.last_heard_at = self._now
        if attempt.first_heard_at is None:
            began_at = self._now - (server.tokens - start) * server.pace_s()
            attempt.first_heard_at = max(began_at, attempt.started_at)

    def _arrive(self, job: _Job) -> None:
        job.tasks.append(task := Task(str(job.seed), job.template.request, self._now))
        is_full = all(len(each.running) >= each.slots for each in self._servers.values())
        self._tally.crowded += job.is_measured and is_full
        if self._router.admit(self._now, task) is not None:
            self._tally.refused[job.seed % len(self._workload.templates)] += job.is_measured
            self._end(job)
            return
        self._jobs[task.id] = job
        self._tally.admitted += job.is_measured
        self._tally.undecided_late += job.is_measured and self._is_undecided(job)
        self._start(job, task, task.progress.ready()[1:])
        self._at(self._now + job.template.trace.timeout_s, self._end, job)

    def _is_undecided(self, job: _Job) -> bool:
        return job.template.trace.due_at > self._workload.sampled_at

    def _start(self, job: _Job, task: Task, other_steps: list[int]) -> None:
        others = [dataclasses.replace(task, step=step) for step in other_steps]
        job.tasks += others
        for each in task, *others:
            pause_s = job.template.trace.steps[each.index].pause_s if each.step >= 0 else 0.0
            self._at(self._now + pause_s, self._advance, job, each)

    def _advance(self, job: _Job, task: Task) -> None:
        if job.tasks:
            self._router.advance(self._now, task)

    def _commit(self, commit: Commit) -> None:
        task, job, tally = commit.task, self._jobs[commit.task.id], self._tally
        if not job.tasks:
            return
        is_right = commit.result.output.endswith(" ")
        job.sound = self._workload.rightness.stakes.after_step(job.sound, is_right)
        if job.is_measured:
            margins = job.template.margins[task.index][item_of(task.step) or 0]
            chances = {model: _cdf(margin) for model, margin in margins.items()}
            tally.worth.note_step(commit.result.routing[0].options, chances)
        other_steps = task.commit(commit.result)
        if not task.progress.is_complete:
            self._start(job, task, other_steps)
            return
        self._router.advance(self._now, task)
        self._end(job, but=task)
        if job.is_measured:
            seconds = self._now - task.accepted_at
            is_on_time = seconds <= task.request.time_limits_s[1]
            tally.durations.append(seconds)
            if job.template.trace.created_at + seconds <= self._workload.sampled_at:
                tally.seen_durations.append(seconds)
            tally.undecided_late -= is_on_time and self._is_undecided(job)
            tally.on_time += is_on_time
            tally.hits += is_on_time * job.sound

    def _end(self, job: _Job, but: Task | None = None) -> None:
        self._unsettled -= job.is_measured and bool(job.tasks)
        while job.tasks:
            if (task := job.tasks.pop()) is not but:
                self._router.drop(self._now, task)

    def _send(self, attempt: Attempt) -> None:
        task, server, model = attempt.task, self._servers[attempt.server], attempt.model
        job, workload = self._jobs[task.id], self._workload
        step, item = job.template.trace.steps[task.index], item_of(task.step) or 0
        part, margins = step.parts[item], job.template.margins[task.index][item]
        job.tries[task.step, model] += 1
        key = job.seed, task.step, self._ranks[model], job.tries[task.step, model]
        noise = _noise(_MARGIN_NOISES, (key[:1], key[:2], key[:3], key), 0)
        is_right = margins[model] > noise
        tokens = part.output_tokens * math.exp(_LENGTH_SPREAD * _noise((1,), (key,), 1))
        tokens *= _RIGHT_STRETCH if is_right else _WRONG_STRETCH
        if part.outputs and model in part.options:
            served = part.options[part.outputs[part.committed].model]
            tokens *= (part.options[model].tokens + 1) / (served.tokens + 1)
        score, text = None, _PROSE
        if step.kind in workload.scored_kinds and model not in workload.unscored_models:
            noise = _noise(_SCORE_NOISES, (key[:1], key[:3], key), 2)
            score = 1 / (1 + math.exp(-workload.rightness.separation * (is_right - 0.5) - noise))
        if step.kind in workload.compared_kinds:
            answer = hash(key[:2]) % 1000 + (0 if is_right else 1 + hash(key) % _WRONG_ANSWERS)
            text = f"Answer: {answer}"
        # The router passes over the space, by which a committed output is known to be right.
        completion = Completion(text + " " * is_right, "stop", max(round(tokens), 1), None, score)
        server.advance(self._now)
        start = server.tokens + workload.speeds[model].prefill_s(part) / server.pace_s()
        server.running[attempt] = start, start + tokens, completion
        self._expect_end(server)

    def _expect_end(self, server: _Server) -> None:
        server.version += 1
        if running := server.running:
            first = min(running, key=lambda attempt: running[attempt][1])
            left_s = max(running[first][1] - server.tokens, 0.0) * server.pace_s()
            self._at(self._now + left_s, self._finish, server, server.version, first)

    def _remove(self, attempt: Attempt) -> None:
        server = self._servers[attempt.server]
        server.advance(self._now)
        server.running.pop(attempt, None)
        self._expect_end(server)

    def _finish(self, server: _Server, version: int, attempt: Attempt) -> None:
        if version == server.version:
            start, _, completion = server.running[attempt]
            self._remove(attempt)
            attempt.streamed_chars = completion.output_tokens * _CHARS_PER_TOKEN
            self._hear(attempt, server, start)
            self._router.finished(self._now, attempt, completion)


def _noise(variances: tuple[float, ...], keys: tuple[tuple[int, ...], ...], sort: int) -> float:
    """A sum of normals, each of which follows from its key alone."""
    return sum(
        [
            math.sqrt(variance) * _NORMALS[hash((sort, *key)) % len(_NORMALS)]
            for variance, key in zip(variances, keys, strict=True)
        ]
    )
