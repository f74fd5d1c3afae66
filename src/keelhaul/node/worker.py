"""One worker process: its replica, its cell, and the timers and sockets that drive them."""

import asyncio
import contextlib
import logging
import shutil
import time
from collections.abc import Coroutine
from typing import Any, cast

import msgspec

from keelhaul.api.service import NodeState, WorkerReport
from keelhaul.config.schema import Config
from keelhaul.node import requests
from keelhaul.node.archiver import Archiver
from keelhaul.node.cell import Cell
from keelhaul.node.condition import Condition
from keelhaul.node.disk_space import DiskSpace
from keelhaul.node.front import Front
from keelhaul.node.group_commit import GroupCommit
from keelhaul.node.holding import Gossip, Holding
from keelhaul.node.identity import Identity
from keelhaul.node.lane_peers import LanePeers
from keelhaul.node.listing import list_jobs
from keelhaul.node.local_jobs import LocalJobs
from keelhaul.node.model_calls import ModelCalls
from keelhaul.node.owner import Owner
from keelhaul.node.owner_calls import OwnerCalls
from keelhaul.node.router_guard import RouterGuard
from keelhaul.node.worker_disk import WorkerDisk
from keelhaul.replication import limits
from keelhaul.replication.messages import Message
from keelhaul.replication.outbox import Applied, Event, Gained, Lost, ReadPage, SendTo, StorePage
from keelhaul.routing import create_router
from keelhaul.routing import interface as routing
from keelhaul.storage.files import write_atomically
from keelhaul.telemetry.tally import Tally

_log = logging.getLogger(__name__)
_encode = msgspec.msgpack.Encoder().encode
_GOSSIP_S = 1.0
_SAVE_LEARNING_S = 30.0
_HAND_OVER_S = 4.0
_REPORT_S = 1.0
_ROUTER_PAUSE_S = 0.5


class ArchiveDamaged(Exception):
    """The worker has stopped so that its archive can be copied again from the peers."""


class Worker:
    def __init__(
        self, identity: Identity, lane: int, config: Config, disk: WorkerDisk, tally: Tally
    ) -> None:
        lanes = identity.charter.workers if identity.charter else 1
        self._identity, self._lane, self._config, self._tally = identity, lane, config, tally
        self._disk = disk
        self._now = asyncio.get_running_loop().time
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
            serve=self.serve,
            on_message=self._received,
            on_disconnect=self._disconnected,
        )
        self.condition = Condition(replica, identity.nodes, peers.mesh.refusals)
        self._space = DiskSpace(disk.folder)
        self._commits = GroupCommit(replica, disk.log, peers.mesh, tally, self._pump)
        self._archiver = Archiver(disk.archive, replica, self._pump, self._ask_lane)
        self._cell = Cell(replica, router, tally)
        self._holding = Holding(self._now(), router, config, lane, lanes)
        self._models = ModelCalls(router, self._holding, tally, self._spawn, self._pump)
        self._jobs = jobs = LocalJobs(replica, self._archiver)
        self._owner = Owner(replica, self._cell, router, jobs, self._disk_trouble, self._pump)
        self._owners = OwnerCalls(
            replica, self._owner, jobs, peers.mesh, peers.calls, self.condition.unusable
        )
        self.front = Front(replica, jobs, self._owners, self.condition)

    def configure(self, config: Config) -> None:
        self._config = config
        self._models.configure(config)
        self._holding.configure(config)
        self._replica.cells = self._holding.deal.cells
        self._holding.update(self._now(), self._cell.shards)

    async def run(self) -> None:
        """Work until cancelled."""
        try:
            async with self._tasks:
                self._running = True
                self.configure(self._config)
                if self._disk.learned:
                    self._router.restore(self._disk.learned)
                for loop in self.peers.run, self._archiver.run, self._tick, self._keep_house:
                    self._spawn(loop())
                await asyncio.Future()
        finally:
            self._running = False
            self.condition.stopped = True
            self.end_waits()
            await self._models.client.aclose()
            await self._save_learning()
            await self._commits.close()
            await self._archiver.close()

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

    def end_waits(self) -> None:
        self.front.closing = True
        self._jobs.wake_jobs()

    async def serve(self, request: requests.OwnerRequest | requests.LaneRequest) -> Any:
        match request:
            case requests.Read():
                return await self.front.read(request)
            case requests.Submit():
                return await self.front.submit(request, None)
            case requests.Stop():
                return await self.front.cancel(request.job)
            case requests.Delete():
                return await self.front.delete(request.job)
            case requests.Feedback():
                return await self.front.feedback(request)
            case requests.ListJobs():
                return await list_jobs(request, self._replica, self._archiver, self._owners)
            case requests.Report():
                return [self._report(), *(await self._reports() if request.whole_lane else ())]
            case requests.Health():
                return self._unready(), self._nodes()
            case requests.CopyRow():
                return await self._archiver.copy_row(request)
            case _:
                return await self._owner.serve(request)

    def _spawn(self, work: Coroutine[Any, Any, object]) -> None:
        try:
            self._tasks.create_task(work)
        except RuntimeError:  # The worker is stopping.
            work.close()

    def _received(self, node: int, message: Message | Gossip) -> None:
        if isinstance(message, Gossip):
            self._holding.hear(self._now(), node, message)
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
        for event in self._replica.take_events():
            self._handle(now, event)
        for request in self._cell.take_requests(now):
            self._models.perform(request)
        self._owners.notice_new_owners()
        self._commits.schedule(now)

    def _handle(self, now: float, event: Event) -> None:
        if isinstance(event, Applied):
            pass
        elif isinstance(event, SendTo):
            self.peers.mesh.send([event.node], _encode(event.message))
        elif isinstance(event, ReadPage):
            self._spawn(self._send_page(event))
        elif isinstance(event, StorePage):
            self._spawn(self._archiver.store_page(event.page))
        elif isinstance(event, Gained):
            _log.info("took over a shard", extra={"shard": event.shard})
            self._holding.update(now, self._cell.shards | {event.shard})
        self._cell.handle(now, event)
        self._jobs.handle(event)
        if isinstance(event, Lost):
            _log.info("gave up a shard", extra={"shard": event.shard})
            self._holding.update(now, self._cell.shards)

    async def _replace_router(self, culprit: routing.Task | None) -> None:
        self._models.close_all()
        # The pause keeps a fault that recurs from flooding the servers with restarted steps.
        await asyncio.sleep(_ROUTER_PAUSE_S)
        self._guard.replace()
        self.configure(self._config)
        self._cell.brief_new_router(self._now(), culprit)
        self._pump()

    async def _send_page(self, wanted: ReadPage) -> None:
        if (page := await self._archiver.read_page(wanted.shard, wanted.after)) is not None:
            self.peers.mesh.send([wanted.node], _encode(page))

    async def _tick(self) -> None:
        replica, route_at = self._replica, 0.0
        while True:
            now = self._now()
            troubled = self._space.low or self._commits.slow(now) or self._archiver.failure
            replica.able = not (troubled or self._holding.blind(now))
            replica.tick(now)
            if self.condition.tick():
                self._jobs.wake_jobs()
            self._pump()
            if now >= route_at:
                route_at = now + routing.TICK_S - limits.TICK_S / 2
                self._cell.tick(now, self._config.cluster.retention_s)
                self._pump()
            await asyncio.sleep(limits.TICK_S)

    async def _keep_house(self) -> None:
        replica, archive = self._replica, self._disk.archive
        save_at, said = self._now() + _SAVE_LEARNING_S, ""
        while True:
            now = self._now()
            self._models.probe_sentinels(now)
            self._holding.update(now, self._cell.shards)
            gossip = self._holding.gossip(now, self._own_disk_trouble())
            self.peers.mesh.send(self.peers.others, _encode(gossip))
            self._commits.compact_if_due(now, short_of_space=self._space.low)
            self._pump()
            if said != (state := self._unready() or self._trouble() or "Ready."):
                _log.info(said := state)
            # Only while the others are a majority without it, since it then counts for nothing.
            if self._archiver.damaged and len(replica.roster.voters()) >= replica.roster.quorum:
                raise ArchiveDamaged
            for path in self._disk.take_leftovers(short_of_space=self._space.low):
                await asyncio.to_thread(shutil.rmtree, path, ignore_errors=True)
            if now >= save_at:
                save_at = now + _SAVE_LEARNING_S
                self._spawn(self._save_learning())
            self._space.measure(now, archive.used_bytes, archive.reusable_bytes)
            await asyncio.sleep(_GOSSIP_S)

    async def _save_learning(self) -> None:
        with contextlib.suppress(OSError):
            path = self._disk.folder / "learned"
            await asyncio.to_thread(write_atomically, path, self._router.save())

    def _unready(self) -> str | None:
        return self._commits.failure or self.condition.unready()

    def _own_disk_trouble(self) -> str:
        nearly_full = "A node's disk is nearly full." if self._space.low else ""
        return self._commits.failure or self._archiver.failure or nearly_full

    def _disk_trouble(self) -> str:
        """Why no new job should be accepted here, if so."""
        roster = self._replica.roster
        too_many = len(self._holding.disk_troubles()) > roster.size - roster.quorum
        return self._own_disk_trouble() or (
            "Too many disks are full or failing." if too_many else ""
        )

    def _trouble(self) -> str:
        blind = self._holding.blind(self._now())
        return self._disk_trouble() or ("This node reaches no model server." if blind else "")

    def _nodes(self) -> list[NodeState]:
        return self.condition.nodes(
            self._unready() or self._trouble(), self._holding.disk_troubles()
        )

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
            disk_free_bytes=self._space.free_bytes,
            disk_full_in_s=self._space.full_in_s,
        )

    async def _reports(self) -> list[WorkerReport]:
        answered = await self._ask_lane(requests.Report(False))
        return [msgspec.msgpack.decode(raw, type=list[WorkerReport])[0] for raw in answered]

    async def _ask_lane(self, request: requests.LaneRequest) -> list[msgspec.Raw]:
        """From this lane's other workers, leaving out those that are slow to answer."""
        links = [self.peers.mesh.outgoing.get(node) for node in self._replica.roster.in_reach()]
        replies = [self.peers.calls.call(link, request) for link in links if link]
        if not replies:
            return []
        try:
            done, _ = await asyncio.wait(replies, timeout=_REPORT_S)
        finally:
            for reply in replies:
                reply.cancel()
        return [reply.result() for reply in done if reply.exception() is None]
