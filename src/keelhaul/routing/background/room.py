"""The room that background requests have: where they may start, and when they must give way."""

import heapq
import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence

from keelhaul.routing.background.quota import Quota, review
from keelhaul.routing.background.waste import Waste
from keelhaul.routing.interface import BackgroundRoom, Completion
from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.pool.server import Server
from keelhaul.routing.pool.work import Choice, Run, Step
from keelhaul.routing.server_choice import memory_fit, placement
from keelhaul.routing.server_choice.fitting import MaxTokens
from keelhaul.routing.state import RouterState

# After a normal step has needed a model's slot, no background request starts there for this long.
PAUSE_S = 1.0
# Requests beyond a quota are left to end, unless there are this many times too many for this long.
# This part of them is then preempted in each tick.
EXCESS, EXCESS_S, EXCESS_A_TICK = 1.25, 2.0, 0.05
# The time for a token cannot be told from a shorter output.
TIMED_TOKENS = 32
# Quotas are no longer worked out once there has been no background job for this long.
UNUSED_S = 60.0
# A step that has an output waits this long for room to make a better one, if no more than this
# many do so already.
SECOND_ATTEMPT_S, MOST_IMPROVING = 2.0, 16
# A step makes at most this many outputs, since no deadline or congestion price holds further
# attempts back while other jobs wait.
MOST_OUTPUTS = 2
# This many of the normal steps that pass over a free slot are asked why.
PASSING_OVER = 8


class Room:
    def __init__(self, state: RouterState, preempt: Callable[[float, Run], None]) -> None:
        self._state = state
        self._preempt = preempt
        self._quotas = defaultdict[str, Quota](Quota)
        self._waste = defaultdict[ModelState, Waste](Waste)
        self._used_at = self._reviewed_at = -math.inf
        self.has_spare_cpu = True

    def is_used(self, now: float) -> bool:
        return now - self._used_at < UNUSED_S

    def open(self, now: float) -> None:
        """A background job has come."""
        if not self.is_used(now):
            self._used_at = now
            self.review(now, economizes=False)

    def free(self, now: float, model: ModelState) -> int:
        """How many more requests may start on the model."""
        quota = self._quotas[model.name]
        if now < quota.paused_until or not model.open:
            return 0
        if model.is_paid and not self._waste[model].has_room(now, quota.used_at):
            return 0
        return max(quota.requests - model.background, 0)

    def note_start(self, now: float, run: Run) -> None:
        if run.choice.model.is_paid:
            self._waste[run.choice.model].note_start(now, run, self._state.funds)

    def note_preemption(self, now: float, run: Run) -> None:
        if not run.is_unsent and (waste := self._waste.get(run.choice.model)) is not None:
            waste.note_preemption(now, run)

    def obstacle(self, now: float, models: Iterable[ModelState]) -> str:
        """Why steps that wait for these models are held back, if it is more than a lack of room."""
        for model in models:
            if (waste := self._waste.get(model)) is not None and waste.is_used_up(now):
                return (
                    f"Background steps that gave way to normal ones have cost as much of the budget"
                    f" (`budget_per_day`) of model {model.name} as they may for now."
                    " A lower `max_tokens` costs less."
                )
        return ""

    def total(self, now: float) -> BackgroundRoom:
        if not self.is_used(now):
            return BackgroundRoom()
        models = self._state.models
        free = sum([self.free(now, model) for model in models])
        return BackgroundRoom(sum([model.background for model in models]), free)

    def is_idle(self, model: ModelState) -> bool:
        """Whether no normal job has used the model lately."""
        return self._quotas[model.name].is_idle

    def admits(self, now: float, step: Step, model: ModelState) -> bool:
        if step.runs:
            # A request that has fallen silent must not keep its own replacement out of the quota.
            return bool(model.open) and now >= self._quotas[model.name].paused_until
        return self.free(now, model) > 0

    def for_second_attempt(self, now: float, step: Step, usable: MaxTokens) -> MaxTokens:
        if len(step.drafts) >= MOST_OUTPUTS and step.job.task.request.prefer != "quality":
            return {}
        return {
            model: limit
            for model, limit in usable.items()
            if self.admits(now, step, model) or self._is_worth_awaiting(now, step, model)
        }

    def _is_worth_awaiting(self, now: float, step: Step, model: ModelState) -> bool:
        """Whether a step that has an output may soon find room on the model for another."""
        if not model.background or now - step.drafts[-1].ended_at >= SECOND_ATTEMPT_S:
            return False
        queue = self._state.background_steps.queues.get(model)
        ahead = queue.front(2 * MOST_IMPROVING) if queue else []
        return sum([bool(each.drafts) for each in ahead]) < MOST_IMPROVING

    def pick_server(self, now: float, step: Step, choice: Choice) -> Server | None:
        """Beside normal jobs, background requests gather on servers of their own."""
        if not self.admits(now, step, choice.model):
            return None
        if self.is_idle(choice.model) or step.is_choosy or memory_fit.is_heavy(step, choice):
            return placement.pick(now, step, choice, self._state.rng)
        return max(choice.model.open, key=_apartness)

    def make_way(self, now: float, model: ModelState) -> int:
        """Preempt a request for each normal step that waits for the model. Returns how many."""
        if not self.is_used(now):
            return 0
        steps = len(model.waiting) + len(self._state.shared_queue.places)
        if model.open:
            # Of the steps that pass over a free slot, only those that it has failed need another.
            steps = sum([bool(step.history.avoided) for step in model.queue.front(PASSING_OVER)])
        if not steps:
            return 0
        self._quotas[model.name].paused_until = now + PAUSE_S
        if not model.background:
            return 0
        closing = sum([server.closing for server in model.servers])
        return closing + self._preempt_some(now, model, steps - closing)

    def clear(self, now: float, server: Server) -> None:
        """A normal request has been crowded out of this server."""
        self._quotas[server.model.name].paused_until = now + PAUSE_S
        for run in _preemptible(list(server.runs)):
            self._preempt(now, run)

    def vacate(self, now: float) -> None:
        """A slot's new holder cannot preempt a request from here."""
        state = self._state
        configs = [model.config for model in state.models]
        in_use = {url for config in configs for url in config.servers if url not in config.draining}
        for url, server in (state.leaving | state.servers).items():
            if url in in_use and server.background:
                kept = max(server.slots - len(server.runs) + server.background, 0)
                runs = [run for run in server.runs if run.task.is_background]
                for run in _preemptible(runs[kept:]):
                    self._preempt(now, run)

    def time_tokens(self, now: float, run: Run, completion: Completion) -> None:
        server, tokens = run.host, completion.output_tokens
        decode_s = now - (run.first_heard_at or now)
        if self.is_used(now) and tokens >= TIMED_TOKENS and decode_s > 0 and server.slots:
            fill = min(len(server.runs) / server.slots, 1.0)
            batching = self._quotas[run.choice.model.name].batching
            batching.observe(fill, tokens, decode_s, is_background=run.task.is_background)

    def review(self, now: float, *, economizes: bool) -> None:
        state = self._state
        if state.background.jobs:
            self._used_at = now
        elif not self.is_used(now):
            return
        elapsed_s, self._reviewed_at = now - self._reviewed_at, now
        state.background.tenants.update(min(elapsed_s, UNUSED_S), state.backlog.slots)
        quotas = {model: self._quotas[model.name] for model in state.models}
        review(now, elapsed_s, quotas)
        for model, quota in quotas.items():
            excess = model.background - math.ceil(EXCESS * quota.requests)
            if excess <= 0:
                quota.kept_at = now
            elif now - quota.kept_at > EXCESS_S:
                self._preempt_some(now, model, math.ceil(EXCESS_A_TICK * excess))
            if economizes or (state.backlog.jobs and not self.has_spare_cpu):
                # This process is short of CPU, and normal jobs come first for that too.
                quota.requests = min(quota.requests, max(model.background - 1, 1))
            self.make_way(now, model)

    def _preempt_some(self, now: float, model: ModelState, count: int) -> int:
        """First those that slow normal requests most, and of them the ones with least to lose."""
        if count <= 0:
            return 0
        servers = [server for server in model.servers if server.background and server.counted_slots]
        runs = _preemptible([run for server in servers for run in server.runs])
        chosen = heapq.nsmallest(count, runs, key=lambda r: (_apartness(r.host), -r.started_at))
        for run in chosen:
            self._preempt(now, run)
        return len(chosen)


def _preemptible(runs: Sequence[Run]) -> list[Run]:
    return [run for run in runs if run.task.is_background and not run.is_being_judged]


def _apartness(server: Server) -> int:
    """How far the server is given over to background requests, rather than to normal ones."""
    return 2 * server.background - len(server.runs)
