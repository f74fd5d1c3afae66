"""What all rivals share: our predictors and mechanics, and a limit on queueing.

Rivals also see what each prefix cache really holds, as a router fed with its servers' cache events
would. Ours has to infer that.
"""

from abc import abstractmethod
from collections.abc import Sequence
from dataclasses import dataclass

from keelhaul.jobs.request import DEFAULT_DEADLINE_S
from keelhaul.routing.policy import Policy
from keelhaul.routing.pool.server import Server
from keelhaul.routing.pool.work import Choice, RoutedJob, Step
from keelhaul.routing.state import RouterState
from keelhaul.sim.world import count_tokens
from keelhaul.sim.world.prefill import block_keys
from keelhaul_bench.routing.engine import Engine


@dataclass(frozen=True)
class Brief:
    """What a rival is told and ours is not."""

    # The share of the case's usual load that each model could carry alone.
    could_carry: Sequence[float]
    # Of the truth, rivals look only at the caches.
    engine: Engine


class Rival(Policy):
    # The predicted queueing at which a job is refused, as a share of its deadline.
    patience = 0.5
    # What a second of prefill counts for, beside a second of the step's own decoding.
    cache_weight = 8.0
    # A job keeps its model if a move would cost this much more prefill.
    stay_above_s = 0.3

    def __init__(self, state: RouterState, brief: Brief) -> None:
        super().__init__(state)
        self.brief = brief
        self._caches = any(model.cache_tokens for model in brief.engine.ground.world.models)
        # The step that was last asked about, with its prompt's length and blocks.
        self._prompt: tuple[Step | None, int, list[int]] = None, 0, []

    @abstractmethod
    def rule(self, now: float, step: Step, choices: Sequence[Choice]) -> Choice:
        """The model that this rival would take if caches did not matter."""

    def choose(self, now: float, step: Step, choices: Sequence[Choice]) -> Choice:
        choice, warm = self.rule(now, step, choices), step.job.last_server
        if not self._caches or warm is None or warm.model is choice.model or not warm.is_open:
            return choice
        moved_s = min(self.prefill_s(step, server) for server in choice.model.servers)
        if moved_s - self.prefill_s(step, warm) <= self.stay_above_s:
            return choice
        return next((other for other in choices if other.model is warm.model), choice)

    def pick_server(self, now: float, step: Step, choice: Choice) -> Server | None:
        if not self._caches or step.history.avoided:
            return super().pick_server(now, step, choice)

        def cost(server: Server) -> float:
            prefill_s = self.cache_weight * self.prefill_s(step, server)
            decoding_s = choice.seconds * (1 + len(server.runs) / server.slots)
            return (prefill_s + decoding_s) * max(1.0, server.slowness)

        return min(choice.model.open, key=cost, default=None)

    def prefill_s(self, step: Step, server: Server) -> float:
        """The time that the server would spend on the part of the prompt that it lacks."""
        engine = self.brief.engine
        if self._prompt[0] is not step:
            prompt = engine.arrivals[step.job.task.id].prompt(step.index)
            self._prompt = step, count_tokens(prompt), block_keys(prompt) if self._caches else []
        (_, tokens, keys), real = self._prompt, engine.servers[server.url]
        return (tokens - real.prefill.cache.cached_tokens(keys)) / real.model.prefill_tokens_per_s

    def patience_s(self, job: RoutedJob, service_s: float) -> float:
        return self.patience * (job.task.request.deadline_s or DEFAULT_DEADLINE_S)


def occupancy(choice: Choice) -> float:
    """Running and waiting steps for each slot."""
    return (choice.model.running + len(choice.model.waiting)) / choice.model.slots
