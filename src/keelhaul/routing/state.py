"""Everything that one router knows. A policy reads it; the mechanics change it."""

import bisect
import math
from collections import deque
from collections.abc import Mapping, Sequence
from random import Random
from weakref import WeakValueDictionary

from keelhaul.config.schema import Model
from keelhaul.money.funds import NO_FUNDS
from keelhaul.routing.backlog import Backlog
from keelhaul.routing.interface import Action, ReadGauges, Task
from keelhaul.routing.model_ids import ModelIds
from keelhaul.routing.pool import rests
from keelhaul.routing.pool.background_steps import BackgroundSteps
from keelhaul.routing.pool.claims import Claims
from keelhaul.routing.pool.copy_budget import CopyBudget
from keelhaul.routing.pool.footprint import Footprint
from keelhaul.routing.pool.gauges import REFRESH_S
from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.pool.permits import Permits
from keelhaul.routing.pool.server import Server
from keelhaul.routing.pool.slow_checks import SlowChecks
from keelhaul.routing.pool.step_queue import StepQueue
from keelhaul.routing.pool.work import Step
from keelhaul.routing.prediction.quality import ordered_margin
from keelhaul.routing.predictor import Predictor

# A paid model is never explored, so its place in the order earns it only this much.
PAID_EDGE = 0.2
# An accepted step waits this long for a model that was removed.
REMOVED_MODEL_S = 300.0


class RouterState:
    def __init__(self, seed: int) -> None:
        self.rng = Random(seed)
        # Weakest first.
        self.models: list[ModelState] = []
        self.permits = Permits()
        self.paid: list[ModelState] = []
        self.funds = NO_FUNDS
        self.has_judges = False
        # Whether the size of any server's KV memory has been known.
        self.has_known_memory = False
        self.servers: dict[str, Server] = {}
        # Servers whose slots this router no longer holds, but that still run some of its requests.
        self.leaving: dict[str, Server] = {}
        self.model_ids = ModelIds()
        # The models whose first gauges are awaited, each with until when.
        self.unmeasured: dict[ModelState, float] = {}
        # When a model was last removed, and the most context of those that have gone lately.
        self.removed_at, self.removed_context_tokens = -math.inf, 0
        # The same time, not counting the change from a file's models to the cluster's at a start.
        self.saw_removal_at = -math.inf
        self.rests = rests.Rests()
        self.claims = Claims()
        self.predictor = Predictor(self.models)
        # Steps that wait for any model, while every slot is taken.
        self.shared_queue = StepQueue()
        self.backlog = Backlog(self.models, self.shared_queue, self.predictor)
        # Background jobs are counted apart, so that they hold up no normal job's admission.
        self.background = Backlog(self.models, StepQueue(), self.predictor)
        self.background_steps = BackgroundSteps()
        # Steps that no healthy server may run.
        self.stranded: dict[Step, None] = {}
        # The first turns that wait for room beside other conversations, each with its model.
        self.newcomers: dict[Step, ModelState] = {}
        # By a job's id and time of acceptance, for as long as any of its steps is known here.
        self.footprints = WeakValueDictionary[tuple[str, float], Footprint]()
        self.copy_budget = CopyBudget()
        self.slow_checks = SlowChecks(self.models)
        self.closing: deque[tuple[float, Server]] = deque()
        self.actions: list[Action] = []

    def backlog_of(self, task: Task) -> Backlog:
        return self.background if task.is_background else self.backlog

    def rest_slot(self, server: Server, until: float) -> None:
        """Leave one of the server's slots empty for a moment."""
        server.closing += 1
        bisect.insort(self.closing, (until, server), key=lambda each: each[0])
        server.model.recount(server)

    def read_gauges(self, now: float, server: Server, older_than_s: float = REFRESH_S) -> None:
        """Has the server's gauges read, unless they are recent. A paid provider has none."""
        if not server.model.is_paid and server.gauges.ask(now, older_than_s):
            self.actions.append(ReadGauges(server.model.name, server.url))

    def _note_removal(self, now: float, context_tokens: int) -> None:
        earlier = self.removed_context_tokens if now - self.removed_at < REMOVED_MODEL_S else 0
        self.removed_at, self.removed_context_tokens = now, max(earlier, context_tokens)

    def hold(self, now: float, models: Sequence[Model], slots: Mapping[str, int]) -> None:
        old_models = {model.name: model for model in self.models}
        kept = {config.id or config.name for config in models}
        if gone := [m for m in self.permits.models if (m.id or m.name) not in kept]:
            self._note_removal(now, max(config.context_tokens for config in gone))
            if any(model.servers for model in self.permits.models):
                self.saw_removal_at = now
        # A process that did not see a removal cannot tell that it was long ago.
        if (lost := _lost_context_tokens(models)) > _lost_context_tokens(self.permits.models):
            self._note_removal(now, lost)
        old_servers = self.leaving | self.servers
        self.models.clear()
        self.servers = {}
        self.permits.configure(models)
        order = [config.name for config in models if config.is_ordered and not config.cost]
        # An adapter's steps wait and run as its base's, so the two cannot exceed their slots.
        for rank, config in enumerate(config for config in models if config.base is None):
            model = old_models.get(config.name) or ModelState(
                config, self.predictor.position(config.name)
            )
            if model.config is not config:
                # The servers may have been given other limits.
                model.profiles.clear()
                model.small_servers.clear()
                model.most_accepted_tokens = model.most_accepted_chars = 0
            model.config, model.rank, model.servers = config, rank, []
            model.margin = model.ordered_margin = _margin_by_place(config, models)
            model.is_paid = config.cost is not None
            self.models.append(model)
            for url in config.servers:
                if url not in slots:
                    continue
                server = old_servers.pop(url, None)
                if server is None:
                    server = Server(url, model, now, joined_at=now)
                    self.rests.resume(now, server)
                elif server.model is not model:
                    # It moves with its requests, which still take up its slots.
                    server.slots = 0
                    server.model.recount(server)
                    server.model = model
                server.draining = url in config.draining
                server.slots = 0 if server.draining else slots[url]
                self.servers[url] = server
                model.servers.append(server)
                model.recount(server)
        self.copy_budget.resize(len(self.servers))
        self.paid = [model for model in self.models if model.is_paid]
        self.backlog.set_apart(self.paid)
        by_name = {model.name: model for model in self.models if not model.is_paid}
        for model in self.models:
            judge = model.config.quality_model or (order[-1] if order else model.name)
            model.judge = by_name.get(judge) if model.config.quality == "judge" else None
        self.has_judges = any(model.judge for model in self.models)
        self.predictor.groups.regroup()
        self.rests.hear(now, rests.news(now, old_servers.values()))
        for server in old_servers.values():
            server.slots = 0
            server.model.recount(server)
            if not server.runs:
                server.lost.clear()
                server.memory.clear()
                server.model.adapters.forget(server)
        self.leaving = {url: server for url, server in old_servers.items() if server.runs}


def _margin_by_place(config: Model, models: Sequence[Model]) -> float:
    """Adding a paid model changes no belief about the free ones."""
    if not config.is_ordered:
        return ordered_margin(0, 1)
    ordered = [model for model in models if model.is_ordered]
    free = [model.name for model in ordered if model.cost is None] or [m.name for m in ordered]
    if config.name in free:
        return ordered_margin(free.index(config.name), len(free))
    names = [model.name for model in ordered]
    place = names.index(config.name)
    nearest = max(sum(name in free for name in names[:place]) - 1, 0)
    return ordered_margin(nearest, len(free)) + PAID_EDGE * (place - names.index(free[nearest]))


def _lost_context_tokens(models: Sequence[Model]) -> int:
    return max((model.lost_context_tokens for model in models), default=0)
