"""Everything that one router knows. A policy reads it; the mechanics change it."""

from collections import deque
from collections.abc import Mapping, Sequence
from random import Random

from keelhaul.config.schema import Model
from keelhaul.routing.backlog import Backlog
from keelhaul.routing.interface import Action
from keelhaul.routing.learning.predictor import Predictor
from keelhaul.routing.learning.quality import ordered_margin
from keelhaul.routing.pool.line import Line
from keelhaul.routing.pool.server import Server
from keelhaul.routing.pool.tier import Tier
from keelhaul.routing.pool.work import Step

FIRST_PROBES_S = 2.0


class Cell:
    def __init__(self, seed: int) -> None:
        self.rng = Random(seed)
        # Weakest first.
        self.tiers: list[Tier] = []
        self.servers: dict[str, Server] = {}
        # Servers that are no longer held but still run something from here.
        self.leaving: dict[str, Server] = {}
        self.predictor = Predictor(self.tiers)
        # Steps that wait for any model, while every slot is taken.
        self.lobby = Line()
        self.backlog = Backlog(self.tiers, self.lobby, self.predictor)
        # Steps that no healthy server may run.
        self.stranded: dict[Step, None] = {}
        self.closing: deque[tuple[float, Server]] = deque()
        self.actions: list[Action] = []

    def hold(self, now: float, models: Sequence[Model], slots: Mapping[str, int]) -> None:
        old_tiers = {tier.name: tier for tier in self.tiers}
        old_servers = self.leaving | self.servers
        self.tiers.clear()
        self.servers = {}
        for rank, model in enumerate(models):
            tier = old_tiers.get(model.name) or Tier(model, self.predictor.position(model.name))
            if tier.model is not model:
                # A reload is how the operator says that servers have changed.
                tier.profiles.clear()
                tier.most_accepted_tokens = tier.most_accepted_chars = 0
            tier.model, tier.rank, tier.servers = model, rank, []
            tier.margin = ordered_margin(rank, len(models))
            self.tiers.append(tier)
            for url in model.servers:
                if url not in slots:
                    continue
                server = old_servers.pop(url, None)
                if server is None:
                    server = Server(url, tier, now + self.rng.uniform(0, FIRST_PROBES_S))
                elif server.tier is not tier:
                    # It moves with its requests, which still take up its slots.
                    server.slots = 0
                    server.tier.recount(server)
                    server.tier = tier
                server.draining = url in model.draining
                server.slots = 0 if server.draining else slots[url]
                self.servers[url] = server
                tier.servers.append(server)
                tier.recount(server)
        for server in old_servers.values():
            server.slots = 0
            server.tier.recount(server)
        self.leaving = {url: server for url, server in old_servers.items() if server.runs}
