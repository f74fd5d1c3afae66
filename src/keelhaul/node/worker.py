"""One worker process: its replica, its cell, and the timers and sockets that drive them."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Coroutine
from typing import Any, cast

import msgspec

from keelhaul.api.service import WorkerReport
from keelhaul.config.schema import Config
from keelhaul.jobs.request import JobRequest
from keelhaul.node import requests
from keelhaul.node.disk.archiver import Archiver
from keelhaul.node.disk.group_commit import GroupCommit
from keelhaul.node.disk.keeper import DiskKeeper
from keelhaul.node.disk.opening import WorkerDisk
from keelhaul.node.identity import Identity
from keelhaul.node.lane_peers import LanePeers
from keelhaul.node.napping import Napping
from keelhaul.node.running.cell import Cell
from keelhaul.node.running.holding import Gossip, Holding
from keelhaul.node.running.model_calls import ModelCalls
from keelhaul.node.running.router_guard import RouterGuard
from keelhaul.node.serving.condition import Condition
from keelhaul.node.serving.confirmations import Confirmations
from keelhaul.node.serving.ended_jobs import EndedJobs
from keelhaul.node.serving.front import Front
from keelhaul.node.serving.listing import list_jobs
from keelhaul.node.serving.local_jobs import LocalJobs
from keelhaul.node.serving.owner import Owner
from keelhaul.node.serving.owner_calls import OwnerCalls
from keelhaul.node.serving.strain import Strain
from keelhaul.replication import limits
from keelhaul.replication.messages import Message
from keelhaul.replication.outbox import Applied, Event, Gained, Lost, ReadPage, SendTo, StorePage
from keelhaul.routing import create_router
from keelhaul.routing import interface as routing
from keelhaul.telemetry.tally import Tally

_log = logging.getLogger(__name__)
_encode = msgspec.msgpack.Encoder().encode
_GOSSIP_S = 1.0
_SAVE_LEARNING_S = 30.0
_HAND_OVER_S = 4.0
_ROUTER_PAUSE_S = 0.5


class Worker:
    def __init__(
        self, identity: Identity, lane: int, config: Config, disk: WorkerDisk, tally: Tally
    ) -> None:
        lanes = identity.charter.workers if identity.charter else 1
        self._identity, self._lane, self._config, self._tally = identity, lane, config, tally
        self._learned = disk.learned
        self._now = asyncio.get_running_loop().time
        self._has_news = asyncio.Event()
        self._napping = Napping()
        self._tasks = asyncio.TaskGroup()
        self._running = False
        self._replica = replica = disk.replica
        self._guard = RouterGuard(create_router, lambda t: self._spawn(self._replace_router(t)))
        self._router = router = cast(routing.Router, self._guard)
        self.peers = peers = LanePeers(
            identity,
            lane,
            lanes,
            lambda: self._config,
            in_reach=replica.roster.in_reach,
            serve=self.serve,
            on_message=self._received,
            on_disconnect=self._disconnected,
        )
        self.condition = Condition(replica, identity.nodes, peers.mesh.refusals)
        self._commits = GroupCommit(replica, disk.log, peers.mesh, tally, self._pump)
        self._archiver = Archiver(disk.archive, replica, self._pump, peers.ask_all)
        self._keeper = DiskKeeper(disk, self._commits, self._archiver)
        self._cell = Cell(replica, router, tally)
        self._holding = Holding(self._now(), router, len(identity.nodes), lane, lanes)
        self._models = ModelCalls(router, self._holding, tally, self._spawn, self._pump)
        self._archived = EndedJobs(replica, self._archiver, peers.mesh, peers.calls)
        self._jobs = jobs = LocalJobs(replica, self._archived)
        self._strain = strain = Strain(self._cell.jobs)
        unusable = self.condition.unusable
        self._confirmations = confirmations = Confirmations(replica, unusable, self._pump)
        self._owner = Owner(
            replica, self._cell, router, jobs, confirmations, strain, self._disk_trouble, self._pump
        )
        self._owners = OwnerCalls(replica, self._owner, peers.mesh, peers.calls, unusable)
        self.front = Front(replica, jobs, self._owners, self.condition, confirmations)

    def configure(self, config: Config) -> None:
        self._config = config
        self._models.configure(config)
        self._holding.configure(config.models)
        self._deal(self._cell.shards)

    async def run(self) -> None:
        """Work until cancelled."""
        try:
            async with self._tasks:
                self._running = True
                self._start_router()
                for part in self.peers, self._archiver, self._keeper:
                    self._spawn(part.run())
                for timer in self._tick, self._gossip, self._keep_learning:
                    self._spawn(timer())
                await asyncio.Future()
        finally:
            self._running = False
            self.condition.stopped = True
            self.end_waits()
            await self._models.client.aclose()
            await self._save_learning()
            await self._keeper.close()

    async def hand_over(self) -> None:
        replica = self._replica
        replica.leaving = True
        until = self._now() + _HAND_OVER_S
        # An heir needs this node's vote too, so stay until every shard has an owner again.
        while replica.has_majority and self._now() < until:
            settled = not replica.elections.owned and all(replica.elections.following)
            if settled or not any(frame.fit for frame in replica.roster.voters().values()):
                break
            await asyncio.sleep(limits.TICK_S)

    def show_life(self) -> None:
        self._commits.show_life(self._now())

    def end_waits(self) -> None:
        self.front.closing = True
        self._jobs.wake_jobs()

    async def serve(self, request: requests.OwnerRequest | requests.LaneRequest) -> Any:
        match request:
            case requests.Read():
                return await self.front.read(request)
            case requests.Submit():
                job = msgspec.json.decode(request.json, type=JobRequest)
                return await self.front.submit(request.slot, job, keyed=request.keyed)
            case requests.Stop():
                return await self.front.cancel(request.job)
            case requests.Delete():
                return await self.front.delete(request.job)
            case requests.Feedback():
                return await self.front.feedback(request)
            case requests.ListJobs():
                return await list_jobs(request, self._replica, self._archived, self._confirmations)
            case requests.Report():
                others = await self._peers_reports() if request.whole_lane else []
                return [self._report(), *others]
            case requests.Health():
                nodes = self.condition.nodes(self._state(), self._holding.disk_troubles())
                return self._unready(), nodes
            case requests.CopyRow():
                return await self._archiver.copy_row(request)
            case requests.ReadArchive():
                return await self._archived.serve(request)
            case _:
                return await self._owner.serve(request)

    def _spawn(self, work: Coroutine[Any, Any, object]) -> None:
        try:
            self._tasks.create_task(work)
        except RuntimeError:  # The worker is stopping.
            work.close()

    def _received(self, node: int, message: Message | Gossip) -> None:
        if isinstance(message, Gossip):
            if self._holding.hear(self._now(), node, message):
                self._deal(self._cell.shards)
        else:
            self._replica.receive(self._now(), node, message)
        self._pump()

    def _disconnected(self, node: int) -> None:
        self._replica.disconnected(self._now(), node)
        self._pump()

    def _pump(self) -> None:
        """Carry out whatever the replica and the router now want."""
        if not self._running:
            return
        now = self._now()
        try:
            for event in self._replica.take_events():
                self._handle(now, event)
            for request in self._cell.take_requests(now):
                self._models.perform(request)
            self._owners.notice_new_owners()
            self._confirmations.review()
            self._commits.schedule(now)
        except Exception as error:
            # The caller may be an API handler, which would answer 500 and carry on.
            report = {"message": "a worker failed", "exception": error}
            asyncio.get_running_loop().call_exception_handler(report)
        self._napping.stir(now)

    def _handle(self, now: float, event: Event) -> None:
        if isinstance(event, Applied):
            pass
        elif isinstance(event, SendTo):
            self._send(event.node, event.message)
        elif isinstance(event, ReadPage):
            self._spawn(self._send_page(event))
        elif isinstance(event, StorePage):
            self._spawn(self._archiver.store_page(event.page))
        elif isinstance(event, Gained):
            _log.info("took over a shard", extra={"shard": event.shard, "cause": event.cause})
            self._deal(self._cell.shards | {event.shard})
            if self._replica.shards[event.shard].ledger.live:
                self._strain.expect_a_rush()
        self._cell.handle(now, event)
        self._jobs.handle(event)
        if isinstance(event, Lost):
            _log.info("gave up a shard", extra={"shard": event.shard, "cause": event.cause})
            self._deal(self._cell.shards)

    def _deal(self, shards: set[int]) -> None:
        if self._holding.update(self._now(), shards, self._replica.roster.in_reach()):
            self._has_news.set()

    def _start_router(self) -> None:
        self.configure(self._config)
        # Only once, in case these bytes are what breaks it.
        learned, self._learned = self._learned, None
        if learned:
            self._router.restore(learned)

    async def _save_learning(self) -> None:
        if learned := self._router.save():
            self._learned = learned
            await self._keeper.save_learned(learned)

    async def _replace_router(self, culprit: routing.Task | None) -> None:
        self._models.client.close_all()
        # The pause keeps a fault that recurs from flooding the servers with restarted steps.
        await asyncio.sleep(_ROUTER_PAUSE_S)
        self._guard.replace()
        self._start_router()
        self._cell.brief_new_router(self._now(), culprit)
        self._pump()

    def _send(self, node: int, message: Message) -> None:
        if node in self.peers.mesh.outgoing:
            self.peers.mesh.send([node], _encode(message))
        else:
            # Otherwise the replica would wait out its patience for an answer.
            asyncio.get_running_loop().call_soon(self._disconnected, node)

    async def _send_page(self, wanted: ReadPage) -> None:
        if (page := await self._archiver.read_page(wanted.shard, wanted.after)) is not None:
            self._send(wanted.node, page)

    async def _tick(self) -> None:
        replica, route_at, due_at = self._replica, 0.0, self._now()
        while True:
            now = self._now()
            self._strain.observe(limits.TICK_S, now - due_at)
            replica.able = not (self._keeper.trouble or self._holding.blind(now))
            replica.cells = self._holding.deal.cells
            replica.tick(now)
            if self.condition.tick():
                self._jobs.wake_jobs()
            self._pump()
            if now >= route_at:
                route_at = now + routing.TICK_S - limits.TICK_S / 2
                self._router.economize(self._strain.is_felt)
                self._cell.tick(now, self._config.cluster.retention_s)
                self._pump()
            due_at = now + limits.TICK_S
            await asyncio.sleep(limits.TICK_S)

    async def _gossip(self) -> None:
        said = ""
        while True:
            now = self._now()
            self._models.probe_sentinels(now)
            steps = sum(self._tally.steps_committed.values())
            gossip = self._holding.gossip(now, self._keeper.trouble, steps)
            self._deal(self._cell.shards)
            self.peers.mesh.send(self.peers.others, _encode(gossip))
            self._pump()
            if said != (state := self._state() or "Ready."):
                _log.info(said := state)
            wait_s = _GOSSIP_S / 4 if self._holding.overstays else _GOSSIP_S
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._has_news.wait(), wait_s)
            self._has_news.clear()

    async def _keep_learning(self) -> None:
        while True:
            await asyncio.sleep(_SAVE_LEARNING_S)
            await self._save_learning()

    def _unready(self) -> str | None:
        return self._commits.failure or self.condition.unready()

    def _disk_trouble(self) -> str:
        """Why no new job should be accepted here, if so."""
        roster = self._replica.roster
        too_many = len(self._holding.disk_troubles()) > roster.size - roster.quorum
        return self._keeper.trouble or ("Too many disks are full or failing." if too_many else "")

    def _state(self) -> str:
        """What an operator should know first about this worker. Empty if all is well."""
        blind = "This node reaches no model server." if self._holding.blind(self._now()) else ""
        return self._unready() or self._disk_trouble() or blind or self.condition.shortfall()

    def _report(self) -> WorkerReport:
        now = self._now()
        return WorkerReport(
            node=self._identity.name,
            worker=self._lane,
            shards_owned=len(self._cell.shards),
            jobs_in_flight=len(self._cell.runs),
            servers=self._router.server_loads(now),
            models=self._router.model_loads(now),
            tally=self._tally,
            cpu_s=time.process_time(),
            disk_free_bytes=self._keeper.space.free_bytes,
            disk_full_in_s=self._keeper.space.full_in_s,
        )

    async def _peers_reports(self) -> list[WorkerReport]:
        answered = await self.peers.ask_all(requests.Report(False))
        return [msgspec.msgpack.decode(raw, type=list[WorkerReport])[0] for raw in answered]
