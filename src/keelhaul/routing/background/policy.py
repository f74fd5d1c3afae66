"""The policy for background jobs: the usual one, within each model's quota."""

import math
from collections import defaultdict
from collections.abc import Sequence

from keelhaul.routing.attempts.dispatch import QUEUE_LOOKAHEAD
from keelhaul.routing.background.quota import Quota
from keelhaul.routing.model_choice.planner import Planner
from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.pool.server import Server
from keelhaul.routing.pool.work import Choice, Step
from keelhaul.routing.state import RouterState

# A step that has an output waits this long for room to make a better one.
SECOND_ATTEMPT_S = 2.0
# A step makes at most this many outputs, since no deadline or congestion price holds further
# attempts back while other jobs wait.
MOST_OUTPUTS = 2


class BackgroundPolicy(Planner):
    def __init__(self, state: RouterState) -> None:
        super().__init__(state)
        self.quotas = defaultdict[str, Quota](Quota)
        # By model: until when no request starts, because normal steps have had to wait for it.
        self.paused_until = defaultdict[str, float](lambda: -math.inf)

    def room(self, now: float, model: ModelState) -> int:
        """How many more requests may start on the model."""
        if now < self.paused_until[model.name] or not model.open:
            return 0
        return max(self.quotas[model.name].requests - model.running, 0)

    def priority(self, now: float, step: Step) -> float:
        """The oldest first, so that few jobs are half done at any time."""
        return step.job.task.accepted_at

    def choose(self, now: float, step: Step, choices: Sequence[Choice]) -> Choice:
        """The best model that has room. If none has, each keeps a short queue ready."""
        ready = [c for c in choices if self.room(now, c.model) > len(c.model.waiting)]
        longest = max(min([len(c.model.waiting) for c in choices]), QUEUE_LOOKAHEAD - 1)
        ready = ready or [c for c in choices if len(c.model.waiting) <= longest]
        choice = super().choose(now, step, ready)
        step.companions = ()
        return choice

    def is_content(self, step: Step) -> bool:
        wants_quality = step.job.task.request.prefer == "quality"
        return (len(step.drafts) >= MOST_OUTPUTS and not wants_quality) or super().is_content(step)

    def try_again(self, now: float, step: Step, choices: Sequence[Choice]) -> Choice | None:
        is_patient = now - step.drafts[-1].ended_at < SECOND_ATTEMPT_S
        ready = [
            choice
            for choice in choices
            if len((model := choice.model).waiting) < 2 * QUEUE_LOOKAHEAD
            and (self.room(now, model) or (is_patient and model.running))
        ]
        return super().try_again(now, step, ready) if ready else None

    def pick_server(self, now: float, step: Step, choice: Choice) -> Server | None:
        model = choice.model
        # A request that has fallen silent must not keep its own replacement out of the quota.
        if not self.room(now, model) and (not step.runs or now < self.paused_until[model.name]):
            return None
        quota = self.quotas[model.name]
        is_free = quota.is_idle or step.history.is_choosy
        working = [server for server in model.open if _may_use(server, tests=is_free)]
        if is_free and len(working) == len(model.open):
            return super().pick_server(now, step, choice)
        if step.history.is_choosy:
            working = [
                server for server in working if server not in step.history.avoided
            ] or working
            working = [server for server in working if server.may_host(now, step)]
        return max(working, key=apartness, default=None)


def _may_use(server: Server, *, tests: bool) -> bool:
    """By what normal jobs have seen of it. With `tests`, one that has failed them may be tried."""
    twin = server.twin
    return twin is None or (not twin.is_resting if tests else twin.healthy)


def apartness(server: Server) -> int:
    """How far the server is given over to background requests, rather than to normal ones."""
    return len(server.runs) - (len(server.twin.runs) if server.twin is not None else 0)
