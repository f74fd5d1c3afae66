"""Which server slots this worker holds, and what it tells its lane about them."""

import random
from collections.abc import Sequence

import msgspec

from keelhaul.config.schema import Config, Model
from keelhaul.node.running.demand import Demand
from keelhaul.node.running.shares import Deal, Share
from keelhaul.routing.interface import Probe, Router

_NEWS_LASTS_S = 3.0
# With no sign of life from any server for this long, the fault is likelier this node's.
_BLIND_S = 4.0
_SENTINELS = 2


class Gossip(msgspec.Struct, array_like=True, tag=30):
    # Of the servers whose home is the sender.
    down: list[str]
    disk_trouble: str
    steps_per_s: float
    # Every node goes by the highest, so that all agree.
    cells_needed: int
    learned: bytes | None


class Holding:
    def __init__(self, now: float, router: Router, config: Config, lane: int, lanes: int) -> None:
        self.held: Share = {}
        # The benefit of the doubt, for less time than shards take to move here.
        self.reached_at = now - _BLIND_S + 1.5
        self._router = router
        self._lane = lane
        self._lanes = lanes
        self._news: dict[int, tuple[float, Gossip]] = {}
        self._shards = len(config.nodes)
        self._demand = Demand()
        self._cells_needed = 1
        self.configure(config.models)

    def configure(self, models: Sequence[Model]) -> None:
        self.deal = Deal(models, self._shards, self._lane, self._lanes, self._cells_needed)
        self._models = models
        self._home: set[str] = set()
        self._dealt_for: tuple[set[int], set[str]] | None = None

    def blind(self, now: float) -> bool:
        return now - self.reached_at > _BLIND_S

    def disk_troubles(self) -> dict[int, str]:
        return {n: news.disk_trouble for n, (_, news) in self._news.items() if news.disk_trouble}

    def hear(self, now: float, node: int, gossip: Gossip) -> None:
        self._news[node] = now, gossip
        if gossip.learned is not None:
            self._router.absorb(now, gossip.learned)

    def gossip(self, now: float, disk_trouble: str, steps_committed: int) -> Gossip:
        demand = self._demand
        demand.observe(now, steps_committed, sum(g.steps_per_s for _, g in self._news.values()))
        down, learned = sorted(self._down_at_home()), self._router.share(now)
        return Gossip(down, disk_trouble, demand.own_steps_per_s, demand.cells, learned)

    def update(self, now: float, shards: set[int]) -> None:
        """Deal again if the load, the shards owned here or the servers that are down changed."""
        self._news = {n: news for n, news in self._news.items() if now - news[0] < _NEWS_LASTS_S}
        needed = max([self._demand.cells, *(g.cells_needed for _, g in self._news.values())])
        if needed != self._cells_needed:
            self._cells_needed = needed
            self.configure(self._models)
        cells = {shard % self.deal.cells for shard in shards}
        if self._dealt_for is None or cells != self._dealt_for[0]:
            self._home = self.deal.home(cells)
        down = self._down()
        if (cells, down) != self._dealt_for:
            self._dealt_for = cells, down
            self.held = self.deal.slots(cells, down)
            self._router.hold(now, self._models, self.held)

    def sentinels(self, now: float) -> list[Probe]:
        """Servers to probe when the cell's own give no sign that this node can reach any."""
        if now - self.reached_at < _BLIND_S / 4:
            return []
        down = self._down()
        every = [Probe(model.name, url) for model in self._models for url in model.servers]
        likely = [probe for probe in every if probe.server not in down] or every
        return random.sample(likely, min(_SENTINELS, len(likely)))

    def _down_at_home(self) -> set[str]:
        return self._home & self._router.down_servers()

    def _down(self) -> set[str]:
        return self._down_at_home().union(*(gossip.down for _, gossip in self._news.values()))
