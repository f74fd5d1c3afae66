"""Keeps a cell's router going: deals it slots, shares and saves its learning, and replaces it."""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Coroutine
from typing import Any, cast

from keelhaul.config.schema import Config
from keelhaul.node.disk.keeper import DiskKeeper
from keelhaul.node.running.cell import Cell
from keelhaul.node.running.holding import Gossip, Holding
from keelhaul.node.running.model_calls import ModelCalls
from keelhaul.node.running.router_guard import RouterGuard
from keelhaul.node.running.starts import Starts
from keelhaul.replication.outbox import Event, Gained, Lost
from keelhaul.replication.replica import Replica
from keelhaul.routing import create_router
from keelhaul.routing.interface import Router, Task
from keelhaul.telemetry.tally import Tally

_log = logging.getLogger(__name__)

_GOSSIP_S = 1.0
_SAVE_LEARNING_S = 30.0
_ROUTER_PAUSE_S = 0.5


class RouterHost:
    def __init__(
        self,
        replica: Replica,
        lane: int,
        lanes: int,
        keeper: DiskKeeper,
        tally: Tally,
        *,
        spawn: Callable[[Coroutine[Any, Any, object]], None],
        pump: Callable[[], None],
    ) -> None:
        """Call `configure` next."""
        self._now = asyncio.get_running_loop().time
        self._guard = RouterGuard(create_router, lambda task: spawn(self._replace_router(task)))
        self._router = router = cast(Router, self._guard)
        self.cell = Cell(replica, router, tally)
        self.holding = Holding(self._now(), router, len(replica.shards), lane, lanes)
        self.models = ModelCalls(router, self.holding, tally, spawn, pump)
        self._starts = Starts(lambda: self.cell.start_next(self._now()), pump)
        self._replica = replica
        self._keeper = keeper
        self._tally = tally
        self._pump = pump
        self._learned: bytes | None = None
        self._has_news = asyncio.Event()

    def configure(self, config: Config) -> None:
        self._config = config
        self.models.configure(config)
        self.holding.configure(config.models)
        self._deal(self.cell.shards)

    def restore(self, learned: bytes | None) -> None:
        if learned and not self._router.restore(learned):
            _log.info("the router's saved learning cannot be read, so it will learn afresh")

    def handle(self, now: float, event: Event) -> None:
        # Slots come before their shard's jobs, and leave after them.
        if isinstance(event, Gained):
            self._deal(self.cell.shards | {event.shard})
        self.cell.handle(now, event)
        if isinstance(event, Lost):
            self._deal(self.cell.shards)

    def send_requests(self, now: float) -> None:
        for request in self.cell.take_requests(now):
            self.models.perform(request)
        if self.cell.ready:
            self._starts.wake()

    def hear(self, node: int, gossip: Gossip) -> None:
        if self.holding.hear(self._now(), node, gossip):
            self._deal(self.cell.shards)

    async def gossip(self, tell_lane: Callable[[Gossip], None]) -> None:
        while True:
            now = self._now()
            self.models.probe_sentinels(now)
            steps = sum(self._tally.steps_committed.values())
            gossip = self.holding.gossip(now, self._keeper.trouble, steps)
            self._deal(self.cell.shards)
            tell_lane(gossip)
            self._pump()
            wait_s = _GOSSIP_S / 4 if self.holding.overstays else _GOSSIP_S
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(wait_s):
                    await self._has_news.wait()
            self._has_news.clear()

    async def keep_learning(self) -> None:
        while True:
            await asyncio.sleep(_SAVE_LEARNING_S)
            await self._save_learning()

    async def close(self) -> None:
        await self.models.client.aclose()
        await self._save_learning()

    def _deal(self, shards: set[int]) -> None:
        if self.holding.update(self._now(), shards, self._replica.roster.in_reach()):
            self._has_news.set()

    async def _save_learning(self) -> None:
        if learned := self._router.save():
            self._learned = learned
            await self._keeper.save_learned(learned)

    async def _replace_router(self, culprit: Task | None) -> None:
        self.models.close_all()
        # The pause keeps a fault that recurs from flooding the servers with restarted steps.
        await asyncio.sleep(_ROUTER_PAUSE_S)
        self._guard.replace()
        self.configure(self._config)
        # Only once, in case these bytes are what breaks it.
        learned, self._learned = self._learned, None
        self.restore(learned)
        self.cell.brief_new_router(self._now(), culprit)
        self._pump()
