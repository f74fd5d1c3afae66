"""A discrete-event driver for routers: it plays the node, the clients and the model servers."""

import heapq
import math
import random
from collections.abc import Callable, Sequence
from itertools import count
from typing import Any

from keelhaul.backends.grading import QUESTION, RUBRIC
from keelhaul.config.schema import Model
from keelhaul.jobs.result import SKIPPED
from keelhaul.routing.interface import (
    TICK_S,
    Attempt,
    Close,
    Commit,
    Completion,
    Fail,
    Failure,
    Fault,
    Probe,
    Router,
    Send,
    Task,
)
from keelhaul.sim.world import CHARS_PER_TOKEN, count_tokens
from keelhaul.sim.world.prefill import block_keys
from keelhaul.sim.world.skipping import verdict
from keelhaul.sim.world.text import write_filler
from keelhaul.sim.world.truth import Outcome
from keelhaul_bench.routing import cases
from keelhaul_bench.routing.arrivals import Arrival, Fate
from keelhaul_bench.routing.cases import Case
from keelhaul_bench.routing.ground import Ground
from keelhaul_bench.routing.server import Request, Server

COMMIT_S = 0.005
NETWORK_S = 0.001
_TICKS_PER_SHARE = round(1 / TICK_S)


class Engine:
    def __init__(
        self, ground: Ground, case: Case, arrivals: list[Arrival], server_counts: Sequence[int]
    ) -> None:
        self.ground, self.case, self.now = ground, case, 0.0
        self.arrivals = {arrival.task.id: arrival for arrival in arrivals}
        self.models = [
            [Server(f"http://{model.name}-{n}.invalid/v1", model, index) for n in range(servers)]
            for index, (model, servers) in enumerate(
                zip(ground.world.models, server_counts, strict=True)
            )
        ]
        self.servers = {server.url: server for model in self.models for server in model}
        self.skill_drops = [0.0] * len(self.models)
        self.routers: Sequence[Router] = ()
        # Called after every tick, by whoever wants to sample the run.
        self.watch: Callable[[], None] | None = None
        self.attempts = 0
        # Requests for a step that is committed, or that has another request open.
        self.side_requests = 0
        # Of the requests that were answered.
        self.prompt_tokens = self.cached_tokens = 0
        # As up to 0.7.0, where progress did not put off the default time-out.
        self.has_fixed_time_outs = False
        # By job: when a request of its own last ended.
        self._answered_at: dict[str, float] = {}
        self._labels = 0
        self._rng = random.Random(0)
        self._events: list[tuple[float, int, Callable[..., None], tuple[Any, ...]]] = []
        self._order = count()
        self._open: dict[Attempt, Request] = {}
        self._unsettled = sum(map(self.is_measured, arrivals))

    def is_measured(self, arrival: Arrival) -> bool:
        return 0 <= arrival.at_s < self.case.measured_s

    def assign(self, routers: Sequence[Router], *, shared: bool = False) -> None:
        """Give each router an equal run of each model's slots, or with `shared` all of them."""
        self.routers = routers
        models = [
            Model(
                name=servers[0].model.name,
                servers=tuple(server.url for server in servers),
                slots=servers[0].model.slots,
                context_tokens=servers[0].model.context_tokens,
                quality="judge" if self.case.judge else "field",
            )
            for servers in self.models
        ]
        for cell, router in enumerate(routers):
            held = {}
            for model in models:
                total = len(model.servers) * model.slots
                low, high = (total * edge // len(routers) for edge in (cell, cell + 1))
                for n, url in enumerate(model.servers):
                    overlap = min(high, (n + 1) * model.slots) - max(low, n * model.slots)
                    if shared or overlap > 0:
                        held[url] = model.slots if shared else overlap
            router.hold(self.now, models, held)

    def run(self, until: float = math.inf) -> None:
        """Until every measured job has ended, been refused or timed out."""
        for arrival in self.arrivals.values():
            arrival.cell = self._rng.randrange(len(self.routers))
            self.at(arrival.task.accepted_at, self._arrive, arrival)
        self.at(TICK_S, self._tick, 1)
        self.at(self.case.lead_in_s + self.case.trouble_at_s, self._make_trouble)
        while self._unsettled and self.now < until:
            self.now, _, handle, arguments = heapq.heappop(self._events)
            handle(*arguments)

    def at(self, when: float, handle: Callable[..., None], *arguments: Any) -> None:
        heapq.heappush(self._events, (when, next(self._order), handle, arguments))

    def _perform(self, router: Router) -> None:
        for action in router.take_actions():
            if isinstance(action, Send):
                self._send(action.attempt)
            elif isinstance(action, Commit):
                self.at(self.now + COMMIT_S, self._commit, action)
            elif isinstance(action, Close):
                self._remove(action.attempt)
            elif isinstance(action, Probe):
                self.at(self.now + NETWORK_S, self._probe, router, action.server)
            elif isinstance(action, Fail):
                self._end(self.arrivals[action.task.id], Fate.FAILED)

    # Jobs

    def _arrival_of(self, task: Task) -> Arrival:
        return self.arrivals[task.id]

    def _arrive(self, arrival: Arrival) -> None:
        router = self.routers[arrival.cell]
        if router.admit(self.now, arrival.task):
            self._end(arrival, Fate.REFUSED)
        else:
            self.at(self.now + COMMIT_S, self._advance, arrival)
            self.at(self.now + arrival.task.request.time_limits_s[0], self._time_out, arrival)
        self._perform(router)

    def _advance(self, arrival: Arrival) -> None:
        router, task = self.routers[arrival.cell], arrival.task
        may_skip = task.has_local_steps and len(task.results) < len(task.request.steps)
        if may_skip and (skipped := task.inputs.local_result()):
            self.at(self.now + COMMIT_S, self._commit, Commit(task, skipped))
            return
        router.advance(self.now, task)
        self._perform(router)

    def _commit(self, commit: Commit) -> None:
        task, arrival = commit.task, self.arrivals[commit.task.id]
        if arrival.fate:
            return
        if commit.result.finish_reason == SKIPPED:
            arrival.history.append(arrival.lives)
        else:
            # A KeyError means that the router committed a text that no attempt at this step gave.
            arrival.history.append(arrival.drafts[commit.result.output].lives)
        arrival.drafts.clear()
        task.commit(commit.result)
        self._advance(arrival)
        if len(task.results) == len(task.request.steps):
            self._complete(arrival)

    def _complete(self, arrival: Arrival) -> None:
        task = arrival.task
        arrival.took_s = self.now - task.accepted_at
        late = arrival.took_s > (task.request.deadline_s or 0)
        self._end(arrival, Fate.LATE if late else Fate.HIT if arrival.lives else Fate.WRONG)
        if self._rng.random() < self.case.labelled_share and self._labels < self.case.most_labels:
            self._labels += 1
            self.at(self.now + cases.LABEL_DELAY_S, self._label, arrival)

    def _label(self, arrival: Arrival) -> None:
        router = self.routers[arrival.cell]
        router.feedback(self.now, arrival.task, arrival.lives > 0)
        self._perform(router)

    def _time_out(self, arrival: Arrival) -> None:
        """Fails the job if its time is up, or else looks again when it will be."""
        if arrival.fate:
            return
        task = arrival.task
        own = [each for each in self._open if each.task.id == task.id and not each.is_side]
        heard = [each.last_heard_at or 0.0 for each in own]
        due_at = max([self._answered_at.get(task.id, 0.0), *heard]) + task.request.time_limits_s[0]
        due_at = min(due_at, task.accepted_at + task.request.longest_s)
        if self.now < due_at and not self.has_fixed_time_outs:
            self.at(due_at, self._time_out, arrival)
            return
        router = self.routers[arrival.cell]
        router.drop(self.now, task)
        self._perform(router)
        self._end(arrival, Fate.FAILED)

    def _end(self, arrival: Arrival, fate: Fate) -> None:
        arrival.fate = fate
        self._unsettled -= self.is_measured(arrival)

    # Requests

    def _send(self, attempt: Attempt) -> None:
        server, arrival = self.servers[attempt.server], self._arrival_of(attempt.task)
        current, model = len(arrival.task.results), server.model_index
        # An attempt at a step that is already committed names that step.
        named: int | None = getattr(attempt, "step_index", None)
        step = current if named is None else named
        prompt = arrival.prompt(step)
        if (judge := self.case.judge) and (graded := attempt.graded):
            prompt, author = f"{RUBRIC}{prompt}{graded.text}{QUESTION}", arrival.author
            decoy = Outcome(graded.output_tokens, "stop", False, 0, None)
            seed, output = arrival.job.truth.seed, arrival.drafts.get(graded.text, decoy)
            outcome = judge.reply(seed, step, author, output, is_own=author == model)
        else:
            outcome = self.ground.attempt(
                arrival.job,
                step,
                model,
                self.skill_drops[model] + server.skill_drop,
                arrival.history[step],
                arrival.tried.count((step, model)),
                attempt.max_tokens,
            )
            arrival.tried.append((step, model))
        self.attempts += 1
        server.requests += 1
        self.side_requests += step < current or step in arrival.open_steps
        arrival.open_steps.append(step)
        keys = block_keys(prompt) if server.model.cache_tokens else ()
        request = Request(arrival, attempt, step, outcome, count_tokens(prompt), keys)
        self._open[attempt] = request
        if server.dead:
            self.at(self.now + NETWORK_S, self.fail, request, Fault.UNREACHABLE)
        elif request.prompt_tokens + attempt.max_tokens > server.model.context_tokens:
            self.at(self.now + NETWORK_S, self.fail, request, Fault.CONTEXT)
        else:
            server.advance(self.now)
            server.waiting.append(request)
            self._settle(server)

    def _settle(self, server: Server) -> None:
        if finish := server.settle(self.now):
            self.at(finish[0], self._finish, server, server.version, finish[1])

    def _remove(self, attempt: Attempt) -> None:
        if request := self._open.pop(attempt, None):
            request.arrival.open_steps.remove(request.step)
            server = self.servers[attempt.server]
            server.advance(self.now)
            if request in server.running:
                server.running.remove(request)
            elif request in server.waiting:
                server.waiting.remove(request)
            self._settle(server)

    def _finish(self, server: Server, version: int, request: Request) -> None:
        if version != server.version:
            return
        attempt, outcome, arrival = request.attempt, request.outcome, request.arrival
        self._remove(attempt)
        text = self._filler(outcome.tokens) if outcome.text is None else outcome.text
        if arrival.task.has_local_steps:
            instruction = arrival.task.request.steps[request.step].instruction
            is_sound = outcome.lives == self.ground.world.lives
            text = (
                verdict(instruction, arrival.job.truth.seed, request.step, is_sound=is_sound) + text
            )
        is_grade = bool(self.case.judge and attempt.graded)
        if request.step == len(arrival.task.results) and not is_grade:
            arrival.drafts[text], arrival.author = outcome, server.model_index
            self._answered_at[arrival.task.id] = self.now
        self.prompt_tokens += request.prompt_tokens
        self.cached_tokens += request.cached_tokens
        attempt.streamed_chars, attempt.last_heard_at = len(text), self.now
        if attempt.first_heard_at is None:
            attempt.first_heard_at = min(self.now, request.first_token_at)
        completion = Completion(
            text,
            outcome.finish_reason,
            outcome.tokens,
            request.prompt_tokens,
            outcome.score if self.case.has_scores or is_grade else None,
            cached_tokens=request.cached_tokens,
        )
        router = self.routers[arrival.cell]
        router.finished(self.now, attempt, completion)
        self._perform(router)

    def _filler(self, tokens: int) -> str:
        """Text that no other output has."""
        serial = next(self._order)
        label = f"{serial:x}"
        return label + write_filler(0, max(0, tokens * CHARS_PER_TOKEN - len(label)), 7919 * serial)

    def fail(self, request: Request, fault: Fault) -> None:
        if request.attempt in self._open:
            self._remove(request.attempt)
            router = self.routers[request.arrival.cell]
            router.failed(self.now, request.attempt, Failure(fault, f"simulated: {fault.value}"))
            self._perform(router)

    def _probe(self, router: Router, url: str) -> None:
        router.probed(self.now, url, not self.servers[url].dead)
        self._perform(router)

    # Time

    def _tick(self, number: int) -> None:
        for server in self.servers.values():
            if server.running:
                server.stream(self.now)
        for router in self.routers:
            router.tick(self.now)
            self._perform(router)
        if number % _TICKS_PER_SHARE == 0:
            self._share()
        if self.watch:
            self.watch()
        self.at((number + 1) * TICK_S, self._tick, number + 1)

    def _share(self) -> None:
        for teller in self.routers:
            # Earlier releases shared labels with the rest.
            labels = getattr(teller, "share_labels", bytes)()
            for shared in filter(None, (teller.share(self.now), labels)):
                for router in self.routers:
                    if router is not teller:
                        router.absorb(self.now, shared)
        for router in self.routers:
            self._perform(router)

    def _make_trouble(self) -> None:
        for server in list(self.servers.values())[::5]:
            server.advance(self.now)
            server.slowdown = self.case.slowdown
            self._settle(server)
        above_first = [
            t.skill - self.ground.world.models[0].skill for t in self.ground.world.models
        ]
        if self.case.second_model_worsens:
            self.skill_drops[1] = above_first[1] + 0.5
        if self.case.large_server_worsens:
            self.models[-1][0].skill_drop = above_first[-1] + 0.5
        if self.case.large_servers_die:
            for server in self.models[-1][1::3]:
                self.kill(server)

    def kill(self, server: Server) -> None:
        server.dead = True
        for request in [*server.waiting, *server.running]:
            self.fail(request, Fault.BROKEN)
