"""Routes background jobs apart from normal ones, on the same slots.

They have a router of their own, so they cannot change the prices, the admission or the learning of
normal jobs. The two routers share only what each server's `twin` shows: the slots that are taken.
"""

import heapq
import math
from collections.abc import Mapping, Sequence

from keelhaul.config.schema import Model
from keelhaul.jobs.request import DEFAULT_DEADLINE_S
from keelhaul.routing.attempts import requests
from keelhaul.routing.attempts.dispatch import QUEUE_LOOKAHEAD
from keelhaul.routing.background.policy import BackgroundPolicy, apartness
from keelhaul.routing.background.quota import review
from keelhaul.routing.interface import (
    Action,
    Attempt,
    BackgroundRoom,
    Completion,
    Failure,
    Fault,
    ModelLoad,
    Probe,
    Refusal,
    ServerLoad,
    Task,
)
from keelhaul.routing.model_choice.planner import Planner
from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.pool.work import RoutedJob, Run, Step
from keelhaul.routing.router import PolicyRouter
from keelhaul.routing.state import RouterState

# After a normal step has needed a model's slot, no background request starts there for this long.
PAUSE_S = 1.0
# Requests beyond a quota are left to end, unless there are this many times too many for this long.
# This part of them is then preempted in each tick.
EXCESS, EXCESS_S, EXCESS_A_TICK = 1.25, 2.0, 0.05
# The time for a token cannot be told from a shorter output.
TIMED_TOKENS = 32
# The background router is discarded once it has had no job for this long.
UNUSED_S = 60.0


class BackgroundRouter(PolicyRouter):
    policy: BackgroundPolicy

    def __init__(self, seed: int, normal: RouterState) -> None:
        super().__init__(seed, BackgroundPolicy)
        self.used_at = self._ticked_at = -math.inf
        self.has_spare_cpu = True
        self._normal = normal
        self.use_model_ids(normal.model_ids)
        self.state.removals = normal.removals
        # These queue again at the next tick, so that the normal router's call only frees slots.
        self._preempted: list[Step] = []
        self._within_quota_at: dict[str, float] = {}

    def hold(self, now: float, models: Sequence[Model], slots: Mapping[str, int]) -> None:
        super().hold(now, models, slots)
        for url, server in self.state.servers.items():
            server.twin = twin = self._normal.servers[url]
            twin.twin, server.occupied = server, twin.occupied
            server.model.recount(server)
        self._review_quotas(now)

    def vacate(self, now: float) -> None:
        """A slot's new holder cannot preempt a request from here."""
        models = [model.config for model in self.state.models]
        in_use = {url for model in models for url in model.servers if url not in model.draining}
        for url, server in (self.state.leaving | self.state.servers).items():
            if url in in_use and server.twin is not None:
                kept = max(server.slots - len(server.twin.runs), 0)
                for run in list(server.runs)[kept:]:
                    if not run.is_being_judged:
                        self.preempt(now, run)

    def tick(self, now: float) -> None:
        if self.state.backlog.jobs:
            self.used_at = now
        self._review_quotas(now)
        for model in self._normal.models:
            self.make_way(now, model)
        preempted, self._preempted = self._preempted, []
        for step in preempted:
            is_stopped = step.ticket is None and all(run.stalled for run in step.runs)
            if step.job.step is step and is_stopped:
                (self._dispatcher.route if step.drafts else self._dispatcher.start)(now, step)
        super().tick(now)
        for action in self.state.actions[:]:
            if isinstance(action, Probe) and self._answer_probe(now, action):
                self.state.actions.remove(action)

    def make_way(self, now: float, normal: ModelState) -> int:
        """Preempt a request for each normal step that waits for the model. Returns how many."""
        steps = len(normal.waiting) + len(self._normal.shared_queue.places)
        if normal.open:
            # Of the steps that pass over a free slot, only those that it has failed need another.
            steps = sum(
                [bool(step.history.avoided) for step in normal.queue.front(QUEUE_LOOKAHEAD)]
            )
        if not steps:
            return 0
        self.policy.paused_until[normal.name] = now + PAUSE_S
        model = self.state.models[normal.rank]
        if not model.running:
            return 0
        closing = sum([server.closing for server in model.servers])
        return closing + self._preempt_some(now, model, steps - closing)

    def preempt(self, now: float, attempt: Attempt) -> None:
        """The step starts again later, as if this attempt had never been made."""
        if not isinstance(run := attempt, Run) or not run.live:
            return
        if (step := run.step).original is not None:
            self._dispatcher.sides.close(now, run)
            return
        requests.abandon(self.state, now, run)
        step.attempts -= 1
        self._preempted.append(step)

    def vouch(self, now: float, attempt: Attempt) -> None:
        """With no normal job to test a server that has failed, a background answer clears it."""
        server = self.state.servers.get(attempt.server)
        if server is None or server.twin is None or not isinstance(attempt, Run):
            return
        breaker = server.twin.breaker
        if breaker.tripped and breaker.struck_at < attempt.started_at <= server.breaker.worked_at:
            server.twin.succeed(now, attempt)

    def time_tokens(self, now: float, run: Run, completion: Completion) -> None:
        server, tokens = run.host, completion.output_tokens
        decode_s = now - (run.first_heard_at or now)
        if tokens >= TIMED_TOKENS and decode_s > 0 and server.twin and server.slots:
            fill = min((len(server.runs) + len(server.twin.runs)) / server.slots, 1.0)
            batching = self.policy.quotas[run.model].batching
            batching.observe(fill, tokens, decode_s, is_background=run.task.is_background)

    def _new_job(self, task: Task) -> RoutedJob:
        """Its time has the usual price even with no deadline, or a long job would take hours."""
        job = super()._new_job(task)
        job.deadline_s = min(job.deadline_s, DEFAULT_DEADLINE_S)
        return job

    def _review_quotas(self, now: float) -> None:
        elapsed_s, self._ticked_at = now - self._ticked_at, now
        review(now, elapsed_s, {m: self.policy.quotas[m.name] for m in self._normal.models})
        for model in self.state.models:
            quota = self.policy.quotas[model.name]
            excess = model.running - math.ceil(EXCESS * quota.requests)
            if excess <= 0:
                self._within_quota_at[model.name] = now
            elif now - self._within_quota_at.setdefault(model.name, now) > EXCESS_S:
                self._preempt_some(now, model, math.ceil(EXCESS_A_TICK * excess))
            is_in_the_way = self._normal.backlog.jobs and not self.has_spare_cpu
            if is_in_the_way or self._dispatcher.economizes:
                # This process is short of CPU, and normal jobs come first for that too.
                quota.requests = min(quota.requests, max(model.running - 1, 1))

    def _preempt_some(self, now: float, model: ModelState, count: int) -> int:
        """First those that slow normal requests most, and of them the ones with least to lose."""
        if count <= 0:
            return 0
        usable = [s for s in model.servers if s.twin is not None and s.twin.counted_slots]
        runs = (run for server in usable for run in server.runs if not run.is_being_judged)
        chosen = heapq.nsmallest(count, runs, key=lambda r: (apartness(r.host), -r.started_at))
        for run in chosen:
            self.preempt(now, run)
        return len(chosen)

    def _answer_probe(self, now: float, probe: Probe) -> bool:
        """The other router probes every server already. Only one in use here needs a fresh look."""
        server = self.state.servers.get(probe.server)
        if server is None or server.twin is None or server.runs or server.lost:
            return False
        if server.down_at is not None or server.twin.state in ("down", "unknown"):
            return False
        self.probed(now, probe.server, True)
        return True


class PriorityRouter(PolicyRouter):
    """Routes normal jobs itself, and makes a second router when background jobs come."""

    def __init__(self, seed: int) -> None:
        super().__init__(seed, Planner)
        self._background: BackgroundRouter | None = None
        self._held: tuple[Sequence[Model], Mapping[str, int]] = (), {}

    def hold(self, now: float, models: Sequence[Model], slots: Mapping[str, int]) -> None:
        self._held = models, slots
        super().hold(now, models, slots)
        if self._background is not None:
            self._background.hold(now, models, slots)

    def occupy(self, slots: Mapping[str, int]) -> None:
        super().occupy(slots)
        if self._background is not None:
            self._background.occupy(slots)

    def vacate(self, now: float) -> None:
        if self._background is not None:
            self._background.vacate(now)

    def preempt(self, now: float, attempt: Attempt) -> None:
        if self._background is not None and attempt.task.is_background:
            self._background.preempt(now, attempt)

    def admit(self, now: float, task: Task) -> Refusal | None:
        return None if task.is_background else super().admit(now, task)

    def advance(self, now: float, task: Task) -> None:
        if task.is_background:
            (self._background or self._open_background(now)).advance(now, task)
        else:
            super().advance(now, task)

    def drop(self, now: float, task: Task) -> None:
        if not task.is_background:
            super().drop(now, task)
        elif self._background is not None:
            self._background.drop(now, task)

    def finished(self, now: float, attempt: Attempt, completion: Completion) -> None:
        if (background := self._background) is not None and isinstance(attempt, Run):
            background.time_tokens(now, attempt, completion)
        if not attempt.task.is_background:
            super().finished(now, attempt, completion)
        elif background is not None:
            background.finished(now, attempt, completion)
            background.vouch(now, attempt)

    def failed(self, now: float, attempt: Attempt, failure: Failure) -> None:
        background = self._background
        if attempt.task.is_background:
            if background is not None:
                background.failed(now, attempt, failure)
            return
        is_crowded_out = failure.cache_was_full or failure.fault is Fault.OVERLOADED
        if is_crowded_out and background is not None:
            background.policy.paused_until[attempt.model] = now + PAUSE_S
            server = background.state.servers.get(attempt.server)
            for run in [run for run in (server.runs if server else ()) if not run.is_being_judged]:
                background.preempt(now, run)
        super().failed(now, attempt, failure)

    def probed(self, now: float, server: str, alive: bool) -> None:
        super().probed(now, server, alive)
        if self._background is not None:
            self._background.probed(now, server, alive)

    def feedback(self, now: float, task: Task, correct: bool) -> None:
        if not task.is_background:
            super().feedback(now, task, correct)
        elif self._background is not None:
            self._background.feedback(now, task, correct)

    def tick(self, now: float) -> None:
        if (background := self._background) is not None:
            # It goes first, so that the slots that it has given up are taken in this tick.
            background.tick(now)
            if now - background.used_at > UNUSED_S:
                self._close_background(now, background)
        super().tick(now)

    def economize(self, on: bool) -> None:
        super().economize(on)
        if self._background is not None:
            self._background.economize(on)

    def note_spare_cpu(self, has_spare: bool) -> None:
        if self._background is not None:
            self._background.has_spare_cpu = has_spare

    def take_actions(self) -> list[Action]:
        if self._background is None:
            return super().take_actions()
        return self._background.take_actions() + super().take_actions()

    def background_room(self, now: float) -> BackgroundRoom:
        if (background := self._background) is None:
            return super().background_room(now)
        models = background.state.models
        free = sum([background.policy.room(now, model) for model in models])
        return BackgroundRoom(sum([model.running for model in models]), free)

    def server_loads(self, now: float) -> list[ServerLoad]:
        loads = {load.url: load for load in super().server_loads(now)}
        for more in self._background.server_loads(now) if self._background else ():
            if (load := loads.setdefault(more.url, more)) is not more:
                load.running += more.running
                load.reserved_tokens += more.reserved_tokens if load.state != "down" else 0
                if load.state in ("up", "unknown") and more.state != "unknown":
                    load.state, load.cause = more.state, load.cause or more.cause
        return list(loads.values())

    def model_loads(self, now: float) -> list[ModelLoad]:
        loads = super().model_loads(now)
        if self._background is not None:
            for load, more in zip(loads, self._background.model_loads(now), strict=True):
                load.running += more.running
                load.reserved_tokens += more.reserved_tokens
                load.tokens_per_s = load.tokens_per_s or more.tokens_per_s
        return loads

    def _open_background(self, now: float) -> BackgroundRouter:
        """It starts from what normal jobs have taught, and what it learns stays with it."""
        self._background = background = BackgroundRouter(self.state.rng.getrandbits(32), self.state)
        background.hold(now, *self._held)
        background.restore(self.save())
        background.used_at = now
        self._dispatcher.sides.preempt_background = background.make_way
        return background

    def _close_background(self, now: float, background: BackgroundRouter) -> None:
        # Its servers may still refer to steps, which refer back to them.
        background.state.hold(now, (), {})
        self._background = self._dispatcher.sides.preempt_background = None
        for server in self.state.servers.values():
            server.twin = None
