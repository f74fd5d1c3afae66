"""What all rivals share: our predictors and mechanics, and an admission limit to tune.

Rivals also see what each prefix cache really holds, as a router fed with its servers' cache events
would. Ours has to infer that.
"""

from abc import abstractmethod
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import ClassVar

from keelhaul.jobs.request import DEFAULT_DEADLINE_S
from keelhaul.routing.policy import Policy
from keelhaul.routing.pool.server import Server
from keelhaul.routing.pool.work import Choice, RoutedJob, Step
from keelhaul.routing.state import RouterState
from keelhaul.sim.world import count_tokens
from keelhaul.sim.world.prefill import block_keys
from keelhaul_bench.routing.engine import Engine

Settings = dict[str, float]


@dataclass(frozen=True)
class Knob:
    start: float
    values: tuple[float, ...]


@dataclass(frozen=True)
class Brief:
    """What a rival is told and ours is not."""

    settings: Mapping[str, float]
    # The share of the case's usual load that each model could carry alone.
    could_carry: Sequence[float]
    # The truth. Only the bound looks at more of it than the caches.
    engine: Engine


class Rival(Policy):
    knobs: ClassVar[dict[str, Knob]] = {
        # The predicted queueing at which a job is refused, as a share of its deadline.
        "patience": Knob(0.3, (0.001, 0.005, 0.02, 0.05, 0.1, 0.2, 0.3, 0.45, 0.7, 100)),
        # What a second of prefill counts for, beside a second of the step's own decoding.
        "cache_weight": Knob(8, (0.5, 1, 2, 4, 8, 16, 50)),
        # A job keeps its model if a move would cost this much more prefill.
        "stay_above_s": Knob(0.3, (0, 0.05, 0.1, 0.2, 0.3, 0.5, 0.8, 1.5, 1e6)),
    }
    # Far-apart settings that tuning tries first, because small moves get stuck.
    openings: ClassVar[Sequence[Settings]] = ({"patience": 100}, {"patience": 0.05})

    def __init__(self, state: RouterState, brief: Brief) -> None:
        super().__init__(state)
        self.brief = brief
        self.settings = {name: knob.start for name, knob in self.knobs.items()} | {**brief.settings}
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
        if moved_s - self.prefill_s(step, warm) <= self.settings.get("stay_above_s", 1e6):
            return choice
        return next((other for other in choices if other.model is warm.model), choice)

    def pick_server(self, now: float, step: Step, choice: Choice) -> Server | None:
        if not self._caches or step.history.avoided:
            return super().pick_server(now, step, choice)

        def cost(server: Server) -> float:
            prefill_s = self.settings.get("cache_weight", 8) * self.prefill_s(step, server)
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
        return self.settings["patience"] * (job.task.request.deadline_s or DEFAULT_DEADLINE_S)


def occupancy(choice: Choice) -> float:
    """Running and waiting steps for each slot."""
    return (choice.model.running + len(choice.model.waiting)) / choice.model.slots
