"""Which server slots this worker holds, and what it tells its lane about them."""

import random
from collections import Counter
from collections.abc import Collection, Sequence

import msgspec

from keelhaul.config.schema import Model
from keelhaul.node.running.demand import Demand
from keelhaul.node.running.shares import Deal, Share
from keelhaul.routing.interface import Probe, Router

_NEWS_LASTS_S = 3.0
# With no sign of life from any server for this long, the fault is likelier this node's.
_BLIND_S = 4.0
_SENTINELS = 2
_OUT = ("down", "failing")


class Gossip(msgspec.Struct, array_like=True, tag=30):
    # Servers that take no work, of those that the sender holds.
    down: list[str]
    # The sender's requests, by server.
    running: dict[str, int]
    disk_trouble: str
    steps_per_s: float
    # Every node goes by the highest, so that all agree.
    cells_needed: int
    learned: bytes | None


class Holding:
    def __init__(self, now: float, router: Router, shards: int, lane: int, lanes: int) -> None:
        """Call `configure` next."""
        # The benefit of the doubt, for less time than shards take to move here.
        self.reached_at = now - _BLIND_S + 1.5
        self._router = router
        self._lane = lane
        self._lanes = lanes
        self._news: dict[int, tuple[float, Gossip]] = {}
        self._shards = shards
        self._demand = Demand()
        self._cells_needed = 1
        self._down_here: set[str] = set()
        self._dealt: Share = {}
        self._dealt_around: set[str] = set()
        self._occupied: Share | None = None
        # Whether requests from here still fill slots that another cell now holds.
        self.overstays = False

    def configure(self, models: Sequence[Model]) -> None:
        self.deal = Deal(models, self._shards, self._lane, self._lanes, self._cells_needed)
        self._models = models
        self._capacity = {url: model.slots for model in models for url in model.servers}
        self._cells: set[int] | None = None
        self._held: Share | None = None

    def blind(self, now: float) -> bool:
        return now - self.reached_at > _BLIND_S

    def disk_troubles(self) -> dict[int, str]:
        return {n: news.disk_trouble for n, (_, news) in self._news.items() if news.disk_trouble}

    def hear(self, now: float, node: int, gossip: Gossip) -> bool:
        """True if this may change what is held here."""
        _, last = self._news.get(node, (now, gossip))
        self._news[node] = now, gossip
        if gossip.learned is not None:
            self._router.absorb(now, gossip.learned)
        return (
            (gossip.down, gossip.cells_needed) != (last.down, last.cells_needed)
            or not gossip.running.keys().isdisjoint(self._dealt)
            or bool(self._occupied)
        )

    def gossip(self, now: float, disk_trouble: str, steps_committed: int) -> Gossip:
        demand = self._demand
        demand.observe(now, steps_committed, sum(g.steps_per_s for _, g in self._news.values()))
        loads = self._router.server_loads(now)
        self._down_here = {s.url for s in loads if s.state in _OUT and s.url in self._dealt}
        self.overstays = any(s.running > self._dealt.get(s.url, 0) for s in loads)
        return Gossip(
            sorted(self._down_here),
            {server.url: server.running for server in loads if server.running},
            disk_trouble,
            demand.own_steps_per_s,
            demand.cells,
            self._router.share(now),
        )

    def update(self, now: float, shards: set[int], in_reach: Collection[int]) -> bool:
        """Deal again if need be. True if slots moved, which their next holder should hear of."""
        # A slow peer's news must not lapse, or the count of cells would flicker and move shards.
        self._news = {
            node: news
            for node, news in self._news.items()
            if node in in_reach or now - news[0] < _NEWS_LASTS_S
        }
        needed = max([self._demand.cells, *(g.cells_needed for _, g in self._news.values())])
        if needed != self._cells_needed:
            self._cells_needed = needed
            self.configure(self._models)
        cells = {shard % self.deal.cells for shard in shards}
        if cells != self._cells:
            self._down_here &= self.deal.slots(cells, ()).keys()
        down = self._down()
        before = self._dealt
        if (cells, down) != (self._cells, self._dealt_around):
            self._cells, self._dealt_around = cells, down
            # A borrower that found a server failing keeps one slot, to learn when it is well.
            self._dealt = dict.fromkeys(self._down_here, 1) | self.deal.slots(cells, down)
        if self._dealt != self._held:
            self._held, self._occupied = self._dealt, None
            self._router.hold(now, self._models, self._dealt)
        if (occupied := self._still_filled(in_reach)) != self._occupied:
            self._occupied = occupied
            self._router.occupy(occupied)
        return self._dealt != before

    def sentinels(self, now: float) -> list[Probe]:
        """Servers to probe when the cell's own give no sign that this node can reach any."""
        if now - self.reached_at < _BLIND_S / 4:
            return []
        down = self._down()
        every = [Probe(model.name, url) for model in self._models for url in model.servers]
        likely = [probe for probe in every if probe.server not in down] or every
        return random.sample(likely, min(_SENTINELS, len(likely)))

    def _still_filled(self, in_reach: Collection[int]) -> Share:
        """The slots dealt here that their last holder's requests still fill."""
        elsewhere = Counter[str]()
        for node in self._news.keys() & in_reach:
            running = self._news[node][1].running
            for url in running.keys() & self._dealt.keys():
                elsewhere[url] += running[url]
        elsewhere.subtract({url: self._capacity[url] - self._dealt[url] for url in elsewhere})
        return dict(+elsewhere)

    def _down(self) -> set[str]:
        return self._down_here.union(*(gossip.down for _, gossip in self._news.values()))
