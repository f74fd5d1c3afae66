"""One worker process: its replica, its cell, and the timers and sockets that drive them."""

import asyncio
import logging
import time
from collections.abc import Coroutine
from typing import Any

import msgspec

from keelhaul.api.service import WorkerReport
from keelhaul.config.schema import Config
from keelhaul.node import requests
from keelhaul.node.crowding import Crowding
from keelhaul.node.disk.archiver import Archiver
from keelhaul.node.disk.group_commit import GroupCommit
from keelhaul.node.disk.keeper import DiskKeeper
from keelhaul.node.disk.opening import WorkerDisk
from keelhaul.node.identity import Identity
from keelhaul.node.job_path import JobPath
from keelhaul.node.lane_peers import LanePeers
from keelhaul.node.napping import Napping
from keelhaul.node.running.holding import Gossip
from keelhaul.node.running.router_host import RouterHost
from keelhaul.node.serving.condition import Condition
from keelhaul.node.serving.strain import Strain
from keelhaul.replication import limits
from keelhaul.replication.messages import Message, Page, Transfer
from keelhaul.replication.outbox import Applied, Event, Gained, Lost, ReadPage, SendTo, StorePage
from keelhaul.routing import interface as routing
from keelhaul.telemetry.tally import Tally
from keelhaul.telemetry.vitals import VitalsRecorder

_log = logging.getLogger(__name__)
_encode = msgspec.msgpack.Encoder().encode
_REPORT_S = 1.0
_HAND_OVER_S = 4.0


class Worker:
    def __init__(
        self, identity: Identity, lane: int, config: Config, disk: WorkerDisk, tally: Tally
    ) -> None:
        lanes = identity.charter.workers if identity.charter else 1
        self._identity, self._lane, self._config, self._tally = identity, lane, config, tally
        self._learned = disk.learned
        self._now = asyncio.get_running_loop().time
        self._vitals = VitalsRecorder(tally)
        self._napping = Napping()
        self._crowding = Crowding()
        self._tasks = asyncio.TaskGroup()
        self._running = False
        self._replica = replica = disk.replica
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
        self._commits = GroupCommit(
            replica, disk.log, peers.mesh, tally, self._pump, self._propose_outputs
        )
        self._archiver = Archiver(disk.archive, replica, self._pump, peers.ask_all)
        self._keeper = DiskKeeper(disk, self._commits, self._archiver)
        self._host = host = RouterHost(
            replica, lane, lanes, self._keeper, tally, spawn=self._spawn, pump=self._pump
        )
        self._strain = Strain(host.cell.jobs)
        self.path = JobPath(
            replica,
            host.cell,
            self._archiver,
            peers,
            self.condition,
            self._strain,
            disk_trouble=self._disk_trouble,
            pump=self._pump,
        )

    def configure(self, config: Config) -> None:
        self._config = config
        self._host.configure(config)

    async def run(self) -> None:
        """Work until cancelled."""
        host, peers = self._host, self.peers
        try:
            async with self._tasks:
                self._running = True
                host.configure(self._config)
                host.restore(self._learned)
                for part in peers, self._archiver, self._keeper:
                    self._spawn(part.run())
                for timer in self._tick, self._log_state, host.keep_learning:
                    self._spawn(timer())
                await host.gossip(lambda gossip: peers.mesh.send(peers.others, _encode(gossip)))
        finally:
            self._running = False
            self.condition.stopped = True
            self.path.end_waits()
            await host.close()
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

    async def serve(self, request: requests.Request) -> Any:
        match request:
            case requests.Report():
                others = await self._peers_reports() if request.whole_lane else []
                return [self._report(), *others]
            case requests.Health():
                nodes = self.condition.nodes(self._state(), self._host.holding.disk_troubles())
                return self._unready(), nodes
            case requests.CopyRow():
                return await self._archiver.copy_row(request)
            case _:
                return await self.path.serve(request)

    def _spawn(self, work: Coroutine[Any, Any, object]) -> None:
        try:
            self._tasks.create_task(work)
        except RuntimeError:  # The worker is stopping.
            work.close()

    def _received(self, node: int, message: Message | Gossip) -> None:
        if isinstance(message, Gossip):
            self._host.hear(node, message)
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
            self._host.send_requests(now)
            self.path.review()
            self._commits.schedule(now, awaited=bool(self._host.models.outputs))
        except Exception as error:
            # The caller may be an API handler, which would answer 500 and carry on.
            report = {"message": "a worker failed", "exception": error}
            asyncio.get_running_loop().call_exception_handler(report)
        self._napping.stir(now)

    def _propose_outputs(self, now: float) -> None:
        if self._running and self._host.models.outputs:
            self._host.models.tell_outputs(now)
            self._host.send_requests(now)

    def _handle(self, now: float, event: Event) -> None:
        if not isinstance(event, Applied):
            self._perform(event)
        self._host.handle(now, event)
        self.path.handle(event)

    def _perform(self, event: Event) -> None:
        match event:
            case SendTo():
                self._send(event.node, event.message)
            case ReadPage():
                self._spawn(self._send_page(event))
            case StorePage():
                self._archiver.store_page(event.page)
            case Gained():
                _log.info("took over a shard", extra={"shard": event.shard, "cause": event.cause})
                if live := self._replica.shards[event.shard].ledger.live:
                    self._strain.expect_a_rush(len(live))
            case Lost():
                _log.info("gave up a shard", extra={"shard": event.shard, "cause": event.cause})

    def _send(self, node: int, message: Message) -> None:
        if isinstance(message, Transfer | Page):
            self._strain.expect_a_rush()
        if node in self.peers.mesh.outgoing:
            self.peers.mesh.send([node], _encode(message))
        else:
            # Otherwise the replica would wait out its patience for an answer.
            asyncio.get_running_loop().call_soon(self._disconnected, node)

    async def _send_page(self, wanted: ReadPage) -> None:
        page = await self._archiver.read_page(wanted.shard, wanted.after, wanted.max_bytes)
        if page is not None:
            self._send(wanted.node, page)

    async def _tick(self) -> None:
        replica, route_at, due_at = self._replica, 0.0, self._now()
        while True:
            now = self._now()
            self._strain.observe(limits.TICK_S, now - due_at, self._host.cell.lag(now))
            replica.able = not (self._keeper.trouble or self._host.holding.blind(now))
            replica.cells = self._host.holding.deal.cells
            replica.tick(now)
            self.path.tick()
            self._pump()
            if now >= route_at:
                route_at = now + routing.TICK_S - limits.TICK_S / 2
                self._economize(now)
                self._host.cell.tick(now, self._config.cluster.retention_s)
                self._pump()
            due_at = now + limits.TICK_S
            await asyncio.sleep(limits.TICK_S)

    def _economize(self, now: float) -> None:
        self._crowding.observe(now)
        self._napping.economize(self._crowding.level)
        self._commits.economize(self._crowding.level, strained=self._strain.is_felt)
        self._host.cell.router.economize(self._strain.is_felt)

    async def _log_state(self) -> None:
        said = ""
        while True:
            if said != (state := self._state() or "Ready."):
                _log.info(said := state)
            self._vitals.observe(self._now(), self._config)
            await asyncio.sleep(_REPORT_S)

    def _unready(self) -> str | None:
        # A node whose own disk is in trouble still accepts jobs for the shards that others lead.
        refuses = self._replica.elections.owned or self._lacks_disks()
        trouble = self._disk_trouble() if refuses else ""
        return self._commits.failure or self.condition.unready() or trouble or None

    def _lacks_disks(self) -> bool:
        roster = self._replica.roster
        return len(self._host.holding.disk_troubles()) > roster.size - roster.quorum

    def _disk_trouble(self) -> str:
        """Why no new job should be accepted here, if so."""
        too_many = "Too many disks are full or failing." if self._lacks_disks() else ""
        return self._keeper.trouble or too_many

    def _state(self) -> str:
        """What an operator should know first about this worker. Empty if all is well."""
        blind = (
            "This node reaches no model server." if self._host.holding.blind(self._now()) else ""
        )
        return self._unready() or self._disk_trouble() or blind or self.condition.shortfall()

    def _report(self) -> WorkerReport:
        now = self._now()
        return WorkerReport(
            node=self._identity.name,
            worker=self._lane,
            shards_owned=len(self._host.cell.shards),
            jobs_in_flight=len(self._host.cell.runs),
            servers=self._host.cell.router.server_loads(now),
            models=self._host.cell.router.model_loads(now),
            tally=self._tally,
            cpu_s=time.process_time(),
            disk_free_bytes=self._keeper.space.free_bytes,
            disk_full_in_s=self._keeper.space.full_in_s,
            backfill_jobs_copied=self._archiver.progress.jobs_copied,
            backfill_jobs_left=self._archiver.progress.jobs_left(self._replica.shards),
            vitals=self._vitals.report(now),
        )

    async def _peers_reports(self) -> list[WorkerReport]:
        answered = await self.peers.ask_all(requests.Report(False))
        return [msgspec.msgpack.decode(raw, type=list[WorkerReport])[0] for raw in answered]
