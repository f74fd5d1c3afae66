"""What one worker process does: the partitions that it keeps, and the executor that it runs.

A node keeps a copy of every partition. Its workers take the partitions in turn, so their number is
free. Every worker runs one executor, which takes jobs from every partition's leader.
"""

import asyncio
import logging
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Collection, Coroutine
from functools import partial
from pathlib import Path
from typing import Any, TypeVar, cast

import msgspec
from msgspec.structs import replace

from keelhaul.admission.load import LOAD_TICK_S, LoadSignal
from keelhaul.api.service import WorkerReport
from keelhaul.config.schema import Config
from keelhaul.consensus.changes import Progress
from keelhaul.consensus.membership import Membership
from keelhaul.disk.monitor import Reopen
from keelhaul.disk.opening import open_once_there_is_room
from keelhaul.eventloop.cores import usable_memory_bytes
from keelhaul.eventloop.cpu_queue import CpuQueue
from keelhaul.eventloop.request_context import RELAY_S, in_time
from keelhaul.eventloop.ticks import IDLE_TICK_S, next_tick, stagger, until_tick_s
from keelhaul.executor.memory import most_text_bytes
from keelhaul.executor.settings_gate import KnownSettings
from keelhaul.gateway.caller import Caller
from keelhaul.gateway.paced_calls import serve_own
from keelhaul.gateway.sending.budget_check import BudgetObstacles
from keelhaul.gateway.sending.draft_feed import DraftFeed
from keelhaul.gateway.sending.text_copies import keep_copies
from keelhaul.jobs.problem import Problem, unavailable
from keelhaul.leader.protocol import Profile
from keelhaul.leader.roster import ROSTER, Roster
from keelhaul.membership.address_book import AddressBook
from keelhaul.membership.generations import Generations
from keelhaul.membership.identity import ClusterLayout, worker_folder
from keelhaul.membership.own_identity import OwnIdentity
from keelhaul.peers.requests import (
    ForLeader,
    Health,
    LeaderRequest,
    LearnMembership,
    Read,
    Request,
    Stop,
)
from keelhaul.routing.model_ids import ModelIds
from keelhaul.runtime.cluster_settings import ClusterSettings
from keelhaul.runtime.document_log import Odd
from keelhaul.runtime.executor_host import ExecutorHost
from keelhaul.runtime.guests import Guest
from keelhaul.runtime.learning import share_labels
from keelhaul.runtime.metering import Metering
from keelhaul.runtime.partition import Partition
from keelhaul.runtime.server_ids import ServerIds
from keelhaul.runtime.spending import Spending
from keelhaul.runtime.standby import Standby
from keelhaul.runtime.treasury import Receipt
from keelhaul.runtime.unplaced import waiting_loads
from keelhaul.runtime.uplink import Uplink
from keelhaul.settings.copy import News
from keelhaul.telemetry.alerts import Alert
from keelhaul.telemetry.bucket import bucket_total
from keelhaul.telemetry.counters import Counters
from keelhaul.telemetry.vitals import RECENT_S, VitalsRecorder

_log = logging.getLogger(__name__)
_T = TypeVar("_T")
# A process is idle if it has used less CPU than this since the last tick, and is less late.
_IDLE_S = 0.008
_POLL_S = 0.02
_CATCH_UP_S = 0.3
# A stop waits this long at most for the last of its usage to be committed.
_LAST_USAGE_S = 1.5
# With neither a leader nor a majority in reach for this long, no output will be committed soon.
_STRANDED_S = 1.5


class Worker:
    def __init__(
        self,
        profile: Profile,
        workers: int,
        layout: ClusterLayout,
        generations: Generations,
        config: Callable[[], Config],
        settings: ClusterSettings,
        counters: Counters,
        vitals: VitalsRecorder,
    ) -> None:
        self.layout, self.generations = layout, generations
        # Trouble that only this process knows of, which its reports pass on.
        self.alerts: list[Alert] = []
        # Those that are open.
        self.partitions: dict[int, Partition] = {}
        self._workers = workers
        self.profile = profile
        self._config, self._settings = config, settings
        self._counters = counters
        self._now = asyncio.get_running_loop().time
        self._vitals = vitals
        self._is_stopping = False
        self.load = load = LoadSignal()
        self.cpu = CpuQueue(lambda: load.late_s)
        self.model_ids = ModelIds()
        self._server_ids = ServerIds(self.model_ids, settings, config)
        self._metering = Metering(settings)
        self._spending = Spending()
        self.funds = self._spending.funds
        self._obstacles = BudgetObstacles(self.funds)
        self.executor = ExecutorHost(
            profile, config(), counters, load, self.stir, self.model_ids, self._spending
        )
        self.executor.core.memory.most_bytes = most_text_bytes(usable_memory_bytes(), workers)
        self.executor.core.demand = vitals.demand
        self.executor.core.settings_gate.known = self._known_settings
        if settings.are_usable:
            self.executor.configure(config(), is_committed=True)
        settings.on_documents = self._read_documents
        self._reports_through = profile.worker % generations.partitions
        self.uplinks: dict[int, Uplink] = {}
        # The partitions whose tasks have yet to be started.
        self._added = asyncio.Queue[int]()
        self._add_partitions()
        self.uplinks[0].on_generations = self._recount
        self.uplinks[0].needs_others = lambda: self.uplinks[0].is_adrift or settings.needs_others()

    def configure(self) -> None:
        # An executor has them before it gets its first slot.
        self._server_ids.take_committed()
        self._metering.hear()
        self._spending.configure(self._config())
        self.executor.configure(self._config(), is_committed=self._settings.are_usable)
        for partition in self.partitions.values():
            partition.configure()

    async def wait_for_balances(self, within_s: float) -> None:
        await self._spending.wait_for_balances(within_s)

    def stir(self, now: float) -> None:
        """Call whenever there was work to do. In a flood, no timer may run for a long while."""
        for partition in self.partitions.values():
            partition.show_life(now)

    async def run(
        self,
        keep: Callable[[int], Coroutine[Any, Any, None]] | None = None,
        tokens_file: Path | None = None,
    ) -> None:
        """Run the executor until cancelled, and `keep` for each partition that is kept here."""
        if tokens_file is not None:
            await asyncio.to_thread(self._metering.inherit, tokens_file)
            self._metering.hear()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._measure_load())
            tasks.create_task(self._settings.follow(self.layout.id, self))
            tell_dealer = partial(self.ask_any_node, 0, result=object)
            tasks.create_task(self._server_ids.run(self._is_dealer, tell_dealer))
            tasks.create_task(self._record_vitals())
            tasks.create_task(Standby(self.uplinks, self.profile).run())
            tasks.create_task(self._spending.keep_counting(self._tokens_used))
            tasks.create_task(self._spending.run(partial(self.ask_any_node, 0, result=Receipt)))
            if self.profile.worker == 0:
                tasks.create_task(self.uplinks[0].mesh.keep_probing())
            tasks.create_task(self.executor.run())
            tasks.create_task(share_labels(self.executor.core, partial(self.ask, 0, result=object)))
            while True:
                uplink = self.uplinks[number := await self._added.get()]
                if keep is not None and number in self.kept:
                    tasks.create_task(keep(number))
                tasks.create_task(uplink.mesh.dial())
                if self.profile.is_runner:
                    tasks.create_task(uplink.to_others.keep_probing())

    async def keep(self, data: Path, own: OwnIdentity, vouched_for: range, number: int) -> None:
        """Keep this node's copy of a partition until cancelled."""
        folder, executor = worker_folder(data, number), self.executor.channel(number)
        caller = self.uplinks[number].to_own_node
        vouched = number in vouched_for
        await own.wait_for_partition(number)
        while number >= self.generations.partitions and self.uplinks[0].own is None:
            await asyncio.sleep(_POLL_S)
        told = self.uplinks[0].own
        is_new = told is not None and own.identity.current.was_added_under(number, told.token)
        # A current disk that lacked this partition at the start has had no earlier start in it.
        is_new |= bool(vouched_for) and not vouched
        suspects: frozenset[str] | None = None
        while True:
            disk = await open_once_there_is_room(
                folder, own.identity, number, vouched=vouched, suspects=suspects
            )
            if is_new:
                # It can have forgotten nothing, so a bare majority can begin the log.
                disk.replica.start(damaged=disk.log.damaged, vouched=True)
            # The partition asks every other that the identity has, which may be news here.
            self._recount(own.identity.generations)
            self.partitions[number] = partition = Partition(
                own,
                self.layout,
                number,
                self._config,
                disk,
                self._counters,
                settings=self._settings,
                metering=self._metering,
                obstacles=self._obstacles,
                executor=executor,
                caller=caller,
                cpu=self.cpu,
                report=partial(self.report, number),
                ask=self.ask,
                tell_partitions=self._tell_partitions,
            )
            partition.recount(self.generations)
            partition.note_ids = self.model_ids.add
            partition.leader.billing.count = self._spending.tally.count_answer
            partition.guests.tell_own_process = partial(
                self.uplinks[number].hear, own.identity.name
            )
            partition.guests.take_own_drafts = self.uplinks[number].take_drafts
            partition.guests.keep_copies = lambda drafts: keep_copies(self.drafts(number), drafts)
            self.uplinks[number].to_own_guest = partition.guests.pass_drafts
            partition.peers.first_partition = lambda: self.uplinks[0].own
            partition.path.pass_on = partial(_pass_on, self.uplinks[number].to_others)
            caller.own = own.identity.name, partition.serve
            try:
                await partition.run()
            except* Reopen:
                _log.info("opening a partition afresh", extra={"partition": number})
            del self.partitions[number]
            caller.own = None
            vouched = is_new = False
            suspects = disk.archive.suspects

    def caller(self, number: int) -> Caller:
        if number in self.kept and number not in self.partitions:
            raise unavailable("This node is starting, and waits for its disk.")
        uplink = self.uplinks[number]
        return uplink.to_others if self.profile.is_runner else uplink.to_own_node

    def drafts(self, number: int) -> DraftFeed:
        uplink = self.uplinks[number]
        if uplink.feed is None:
            subscribe = partial(self.ask, number, result=object)
            uplink.feed = DraftFeed(subscribe, uplink.way_for_drafts, self.cpu)
        return uplink.feed

    async def ask(self, number: int, request: Request, result: type[_T], wait_s: float = 0.0) -> _T:
        """Have a partition serve a request, in whichever process keeps it."""
        if not (wait_s or isinstance(request, LeaderRequest | Stop)):
            return await self._ask_as_usual(number, request, result, wait_s)
        uplink, until = self.uplinks[number], self._now() + wait_s
        if not uplink.is_removed:
            try:
                return await self._ask_as_usual(number, request, result, wait_s)
            except Problem as problem:
                if problem.code != "unavailable" or not uplink.is_removed:
                    raise
        # A removed node hears of no more commits, so it sees its waits and chats to their end as
        # a runner would.
        wait_s = max(until - self._now(), 0.0)
        if isinstance(request, Read):
            request = replace(request, wait_s=wait_s)
        return await _pass_on(uplink.to_others, request, result, wait_s)

    async def ask_any_node(self, number: int, request: Request, result: type[_T]) -> _T:
        """For this process's own work, which goes on while its node can serve no client."""
        if (uplink := self.uplinks[number]).is_adrift:
            others = uplink.to_trusted if isinstance(request, LearnMembership) else uplink.to_others
            return await _pass_on(others, request, result, 0.0)
        return await self.ask(number, request, result)

    async def _ask_as_usual(
        self, number: int, request: Request, result: type[_T], wait_s: float
    ) -> _T:
        if (partition := self.partitions.get(number)) and not isinstance(request, ForLeader):
            return cast(_T, await serve_own(self.cpu, partition.serve, request))
        if self.profile.is_runner and isinstance(request, Health):
            return msgspec.msgpack.decode(await self.uplinks[number].health(), type=result)
        return await _pass_on(self.caller(number), request, result, wait_s)

    def news_at_hand(self, known: dict[str, int]) -> News | None:
        first = self.partitions.get(0)
        return None if first is None else first.documents.news(known)

    async def ask_first_partition(self, request: Request) -> News:
        return await self.ask(0, request, News)

    async def ask_other_nodes(self, request: Request) -> News:
        return await _pass_on(self.uplinks[0].to_others, request, News, 0.0)

    async def compare_files(self, digests: dict[str, bytes], salt: bytes) -> Odd | None:
        if (first := self.partitions.get(0)) is None:
            return None
        return await first.documents.compare_files(self.profile.machine, digests, salt)

    async def hand_over(self, grades_end_at: Callable[[], float]) -> None:
        """Give up leadership, slots and waiting jobs, as far as others can take them."""
        self._is_stopping = True
        self.executor.grades_end_at = grades_end_at
        self.executor.drain()
        self._spending.hurry()
        await asyncio.gather(*(partition.hand_over() for partition in self.partitions.values()))

    async def finish_steps(self, until: Callable[[], float]) -> None:
        """Start no more steps, and wait for the running ones to be committed."""
        (core := self.executor.core).stop_starting()
        in_touch_at = self._now()
        while not core.is_idle and self._now() < until():
            # If an election never ends, the executor drops its jobs and so becomes idle.
            if any(
                leader.node is not None or self.uplinks[number].reaches_majority
                for number, leader in core.attachments.items()
                if leader.counts.normal or leader.counts.background or leader.failures
            ):
                in_touch_at = self._now()
            elif self._now() - in_touch_at > _STRANDED_S:
                break
            await asyncio.sleep(_POLL_S)
        self.executor.long_steps.hand_over_the_rest()
        await self._spending.catch_up(_CATCH_UP_S)

    async def report_last_usage(self, until: float) -> None:
        """Call once the node's other processes have finished their steps, which it may count."""
        until = max(min(until, self._now() + _LAST_USAGE_S), self._now() + _CATCH_UP_S)
        billings = [partition.leader.billing for partition in self.partitions.values()]
        # Half of the time is kept for the report, in case their entries' fate stays unknown.
        settled_by = (self._now() + until) / 2
        while self._now() < settled_by and not all(each.is_settled for each in billings):
            await asyncio.sleep(_POLL_S)
        await self._spending.report_last_usage(until - self._now())

    async def report(self, partition: int) -> list[WorkerReport]:
        """Every partition is asked, so a process answers through only one."""
        if partition != self._reports_through:
            return []
        await self._spending.catch_up(_CATCH_UP_S)
        now, kept = self._now(), self.partitions.values()
        full_in = [p.space.full_in_s for p in kept if p.space.full_in_s is not None]
        vitals = self._vitals.report(now)
        unplaced = [job for each in kept for job in each.leader.unplaced_jobs()]
        report = WorkerReport(
            node=self.profile.machine,
            worker=self.profile.worker,
            shards_led=sum(len(p.leader.shards) for p in kept),
            jobs_in_flight=len(self.executor.core.runs),
            servers=self.executor.server_loads(now),
            models=list(self.executor.core.router.model_loads(now)),
            counters=self._counters,
            cpu_s=time.process_time(),
            disk_free_bytes=min((p.space.free_bytes for p in kept), default=0),
            disk_full_in_s=min(full_in, default=None),
            backfill_jobs_copied=sum(p.backfill.jobs_copied for p in kept),
            backfill_jobs_left=sum(p.backfill.jobs_left(p.replica.shards) for p in kept),
            background_jobs_waiting=sum(p.leader.background_jobs_waiting for p in kept),
            is_runner=self.profile.is_runner,
            bucket=bucket_total(p.offloader.load() for p in kept),
            balances=self.funds.balances,
            vitals=vitals,
            jobs_overdue=sum(p.leader.count_overdue(now, RECENT_S) for p in kept),
            is_stopping=self._is_stopping,
            committed={n: p.tally.recent(now, vitals.recent_s) for n, p in self.partitions.items()},
            alerts=[*self.alerts, *self.uplinks[0].alerts()],
        )
        report.jobs_in_flight += len(unplaced)
        report.models += waiting_loads(unplaced, self._config())
        for each in kept:
            report.alerts += each.offloader.alerts(report.node)
        return [report]

    async def _tell_partitions(self, membership: Membership) -> list[Progress] | None:
        self._recount(known := Generations.of(self.layout.partitions, membership))
        news, others = LearnMembership(membership), range(1, known.opened)
        try:
            return await asyncio.gather(*(self.ask_any_node(n, news, Progress) for n in others))
        except Problem:
            return None

    def _recount(self, known: Generations) -> None:
        if known > self.generations:
            self.generations = known
            self._add_partitions()
            for partition in self.partitions.values():
                partition.recount(known)

    def _add_partitions(self) -> None:
        profile, count = self.profile, self.generations.opened
        stagger(profile.worker, count)
        self.kept = range(profile.worker, 0 if profile.is_runner else count, self._workers)
        for number in range(len(self.uplinks), count):
            self.uplinks[number] = self._uplink(number)
            self._added.put_nowait(number)

    def give_up(self, key_hash: bytes) -> None:
        self.executor.give_up(key_hash)

    def quota_refusal(self, tenant: str) -> Problem | None:
        return self._metering.refusal(tenant)

    def count_forwarded(self, tenant: str, model: str, tokens: int) -> None:
        self.executor.usage.count_forwarded(tenant, model, tokens)

    def _is_dealer(self) -> bool:
        return 0 in self.partitions and self.partitions[0].replica.serves(0)

    def _read_documents(self) -> None:
        self._metering.hear()
        self.executor.hear_roster(Roster.of(self._settings.documents.get(ROSTER)))

    def _known_settings(self) -> KnownSettings:
        return KnownSettings(self._settings.version, self._settings.current_at)

    async def _record_vitals(self) -> None:
        while True:
            steps_left = [self.executor.core.router.steps_left()]
            self._vitals.observe(self._now(), self._config(), steps_left)
            await next_tick(1.0)

    def _tokens_used(self, tenants: Collection[str]) -> Counter[str]:
        return +self.executor.usage.of(tenants, self.executor.core.attempts)

    async def _measure_load(self) -> None:
        cpu_s = 0.0
        while True:
            # Waking is most of what an idle process costs, so its timers all share one period.
            cpu_before_s, cpu_s = cpu_s, time.process_time()
            is_idle = max(cpu_s - cpu_before_s, self.load.late_s) < _IDLE_S
            due_at = self._now() + (wait_s := until_tick_s(IDLE_TICK_S if is_idle else LOAD_TICK_S))
            await asyncio.sleep(wait_s)
            now = self._now()
            self.load.observe(now - due_at, self.executor.core.ready.lag(now))
            self.cpu.pauses.tick()

    def _uplink(self, number: int) -> Uplink:
        profile, executor = self.profile, self.executor.channel(number)
        guest = Guest(profile, number, True, self.layout, number == self._reports_through)
        report: Callable[[], Awaitable[object]] = partial(self.report, number)
        uplink = Uplink(guest, self._config, executor, report, is_kept_here=number in self.kept)
        uplink.best_book, uplink.needs_others = self._best_book, lambda: uplink.is_adrift
        uplink.trusted_by_first = lambda: self.uplinks[0].trusted_addresses()
        return uplink

    def _best_book(self) -> AddressBook:
        return max((each.book for each in self.uplinks.values()), key=lambda book: book.version)


async def _pass_on(caller: Caller, request: Request, result: type[_T], wait_s: float) -> _T:
    async with in_time(wait_s + RELAY_S) as context:
        return await caller.call(request, result, context)
