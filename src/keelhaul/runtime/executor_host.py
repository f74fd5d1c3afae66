"""Drives a process's executor: gives it time, model servers and ways to its leaders."""

import asyncio
import logging
import math
import time
from collections.abc import Callable, Coroutine, Iterable
from functools import partial
from random import Random
from typing import Any

from msgspec.structs import replace

from keelhaul.admission.load import LoadSignal
from keelhaul.backends.billing import NOTHING
from keelhaul.backends.client import ModelClient
from keelhaul.backends.redaction import for_log
from keelhaul.config.schema import Config, Model
from keelhaul.eventloop.starts import Starts
from keelhaul.eventloop.ticks import IDLE_TICK_S, next_tick
from keelhaul.executor.attachment import DEALER
from keelhaul.executor.audience import Audience
from keelhaul.executor.drafting import Follow
from keelhaul.executor.executor import Executor
from keelhaul.executor.requests import Request, will_be_watched
from keelhaul.executor.usage import Usage
from keelhaul.leader.drafts import Drafts
from keelhaul.leader.protocol import Notice, Order, Profile
from keelhaul.leader.roster import Roster
from keelhaul.routing import create_router
from keelhaul.routing.interface import (
    TICK_S,
    Attempt,
    Close,
    Completion,
    Failure,
    Probe,
    ReadGauges,
    Send,
    ServerLoad,
)
from keelhaul.routing.model_ids import ModelIds
from keelhaul.runtime import tracing
from keelhaul.runtime.bugs import log_job_bug, stop_process
from keelhaul.runtime.long_steps import LongSteps
from keelhaul.runtime.output_batching import OutputBatching
from keelhaul.runtime.spending import Spending
from keelhaul.settings.secrets import usable
from keelhaul.telemetry.counters import Counters, add

_log = logging.getLogger(__name__)
_FIRST_PROBE_S = 0.3
# For this long after its last job, the executor is ticked at the full rate.
_BUSY_S = 5.0
# No scorer is waited for past this part of a job's `timeout_s`.
_SCORED_PART = 0.8


class ExecutorHost:
    def __init__(
        self,
        profile: Profile,
        config: Config,
        counters: Counters,
        load: LoadSignal,
        on_busy: Callable[[float], None],
        model_ids: ModelIds,
        spending: Spending,
    ) -> None:
        """`on_busy` is called with the time whenever there was work to do."""
        self._loop = asyncio.get_running_loop()
        self._now = self._loop.time
        self.core = Executor(
            self._now(),
            profile,
            create_router,
            Random(),
            on_bug=log_job_bug,
            model_ids=model_ids,
        )
        # By partition.
        self._channels: dict[int, Channel] = {}
        # Set for a stop. That time may move, so it is asked at each tick.
        self.grades_end_at: Callable[[], float] | None = None
        self.load = load
        self.usage = Usage(counters, spending.tally)
        self.core.bill = self.usage.bill
        create_client = spans.model_client if (spans := tracing.spans()) else ModelClient
        self._client = create_client(self._finished, self._failed)
        self._client.check_models(lambda: self.core.assignment.models)
        self._client.may_send, self._client.may_score = self._may_send, self.core.router.allows
        self._client.will_be_watched, self._client.load = will_be_watched, load
        self._client.spare_s = self._spare_s
        self.long_steps = LongSteps(self.core, self._client, profile.machine, self._pump)
        self._outputs = OutputBatching(load, self._deliver, self._pump)
        self.hear_cycle, self._client.cycle = self._outputs.hear_cycle, self._outputs
        self._starts = Starts(lambda: self.core.start_next(self._now()), self._pump)
        self._spending = spending
        self.funds = spending.funds
        self.core.use_funds(spending.funds)
        # Requests that wait for money, and whether each is followed.
        self._held_back: dict[Attempt, bool] = {}
        self._counters = counters
        self._on_busy = on_busy
        self._model_of_server: dict[str, Model] = {}
        self._tasks = asyncio.TaskGroup()
        self._is_running = self._will_send = False
        # Each node's latest invitation or its end, until this process has the cluster's settings.
        self._early: dict[tuple[int, str], Iterable[Order]] | None = {}
        self._follows_at = math.inf
        # When it last had a job or a request.
        self.worked_at = self._now()
        self._idle_tick: asyncio.Future[None] | None = None
        self.configure(config, is_committed=False)

    def configure(self, config: Config, *, is_committed: bool) -> None:
        """No server is called until the settings are the cluster's, and not the file's."""
        models = tuple(map(usable, config.models))
        if is_committed:
            self._follows_at = min(self._follows_at, self._now() + _FIRST_PROBE_S)
        elif self._early is not None:
            models = tuple(replace(model, servers=()) for model in models)
        self._model_of_server = {url: model for model in models for url in model.servers}
        self.core.confine(self._now(), config.tenant_models)
        self.core.configure(self._now(), models)
        self.core.weigh(config.weights)
        self.usage.price(config.models)
        self.usage.meter(each.name for each in config.tenants if each.tokens_per_minute)
        if is_committed and self._early is not None:
            self.core.tick(self._now())
            self._pump()

    def channel(self, partition: int) -> "Channel":
        if partition not in self._channels:
            self._channels[partition] = Channel(self, partition)
            self.core.attachments[partition].drafts.wake = self._send_soon
        return self._channels[partition]

    def receive(self, partition: int, node: str, orders: Iterable[Order]) -> None:
        if self._early is not None:
            self._early[partition, node] = orders
            return
        self.core.receive(self._now(), node, orders, partition)
        if self._idle_tick is not None and self.core.has_work:
            self.worked_at, tick, self._idle_tick = self._now(), self._idle_tick, None
            if not tick.done():
                tick.set_result(None)
        self._pump()

    def disconnected(self, partition: int, node: str) -> None:
        if self._early is not None:
            self._early.pop((partition, node), None)
        self.core.disconnected(self._now(), node, partition)
        self._pump()

    def give_up(self, key_hash: bytes) -> None:
        self.core.give_up(self._now(), key_hash)
        self._pump()

    def hear_roster(self, roster: Roster) -> None:
        self.core.hear_roster(self._now(), roster)
        self._pump()

    def server_loads(self, now: float) -> list[ServerLoad]:
        """A request that waits for money is not on its server yet."""
        return self.core.router.server_loads(now, self._held_back)

    def drain(self) -> None:
        self.core.drain(self._now())
        self._pump()

    async def run(self) -> None:
        """Work until cancelled."""
        try:
            async with self._tasks:
                self._is_running = True
                now, cpu_s = self._now(), time.process_time()
                while True:
                    then, now, cpu_before_s, cpu_s = now, self._now(), cpu_s, time.process_time()
                    self.core.note_load(self.load, (cpu_s - cpu_before_s) / max(now - then, TICK_S))
                    self._outputs.is_refusing = self.core.refusing_share > 0
                    if self.grades_end_at is not None:
                        self.core.router.end_grades_by(self.grades_end_at())
                    self.core.tick(now)
                    self._pump()
                    self._log_changes()
                    self._follow_if_ready(now)
                    await self._next_tick(now)
        finally:
            self._is_running = False
            await self._client.aclose()

    def _next_tick(self, now: float) -> asyncio.Future[None]:
        if self.core.has_work:
            self.worked_at = now
        is_starting = self._early is not None or self.core.assignment.is_waking
        if is_starting or now - self.worked_at < _BUSY_S:
            return next_tick(TICK_S)
        self._idle_tick = next_tick(IDLE_TICK_S)
        return self._idle_tick

    def _follow_if_ready(self, now: float) -> None:
        """The dealer gives its slots to the executors that say they reach a server."""
        if self._early is None:
            return
        if now >= self._follows_at or self.core.assignment.reaches_servers(now):
            early, self._early = self._early, None
            for (partition, node), orders in early.items():
                self.receive(partition, node, orders)

    def _pump(self) -> None:
        """Carry out whatever the executor now wants."""
        if not self._is_running:
            return
        now, core = self._now(), self.core
        try:
            while requests := core.take_requests(now):
                for request in requests:
                    self._perform(now, request)
        except Exception as error:
            stop_process(error)
        if core.ready:
            self._starts.wake()
        if any(leader.outbox or leader.drafts for leader in core.attachments.values()):
            self._send_soon()
        self._on_busy(now)

    def _send_soon(self) -> None:
        """All that one turn of the loop yields goes in one message."""
        if not self._will_send:
            self._will_send = True
            self._loop.call_soon(self._send)

    def _log_changes(self) -> None:
        changes = self.core.assignment.changes
        for server in changes:
            facts = {"server": server.url, "model": server.model, "cause": for_log(server.cause)}
            level = logging.INFO if server.state in ("up", "draining") else logging.WARNING
            _log.log(level, "a server is %s", server.state, extra=facts)
        changes.clear()

    def _send(self) -> None:
        self._will_send = False
        for partition, channel in self._channels.items():
            leader = channel.attachment
            while leader.drafts:
                channel.send_drafts(leader.drafts.pop())
            if (notices := self.core.take_notices(partition)) and leader.node in channel.senders:
                channel.senders[leader.node](notices)

    def _perform(self, now: float, request: Request) -> None:
        if isinstance(request, Send):
            self._start(now, request.attempt)
        elif isinstance(request, Close):
            # One whose output waits for delivery has ended already.
            if not self._outputs.discard(request.attempt):
                self._end(request.attempt)
        elif isinstance(request, Follow) and request.attempt in self._held_back:
            self._held_back[request.attempt] = True
        elif isinstance(request, Follow):
            self._client.watch(request.attempt, partial(self._drafted, request.attempt))
        elif isinstance(request, ReadGauges):
            self._spawn(self._read_gauges(request.server))
        else:
            self._spawn(self._probe(request))

    def _start(self, now: float, attempt: Attempt) -> None:
        try:
            model = _model_of(attempt)
            if model.cost is None or self._spending.covers(attempt):
                self._client.send(attempt, model)
            elif self._may_send(attempt):
                # An adapter is paid for as the model whose servers it runs on.
                self._spending.ask(attempt, self._model_of_server[attempt.server], self._funded)
                self._held_back[attempt], self._client.bills[attempt] = False, NOTHING
        except Exception as error:
            self.core.raised(now, attempt, error)

    def _may_send(self, attempt: Attempt) -> bool:
        """The settings may have changed while it waited for money or a connection."""
        if self.core.router.confirm(self._now(), attempt):
            return True
        if attempt in self._client.bills:
            self._client.bills[attempt] = NOTHING
        self._loop.call_soon(self._pump)
        return False

    def _end(self, attempt: Attempt, completion: Completion | None = None) -> None:
        """Frees all that it holds. Its server has answered or failed, or its router closed it."""
        self._client.close(attempt)
        self._held_back.pop(attempt, None)
        if attempt in self._client.bills:
            self._spending.end(attempt, self._client.bills.pop(attempt))
        self.usage.count(attempt, completion)

    def _funded(self, attempt: Attempt) -> None:
        """The ledger has answered, either way."""
        if self._spending.covers(attempt):
            self._start_held_back(attempt)
        else:
            self._preempt(attempt)

    def _preempt(self, attempt: Attempt) -> None:
        attempt.is_unsent = attempt in self._held_back
        self.core.router.preempt(self._now(), attempt)
        self._pump()

    def _start_held_back(self, attempt: Attempt) -> None:
        if self._is_running and (is_followed := self._held_back.pop(attempt, None)) is not None:
            self._start(now := self._now(), attempt)
            if is_followed:
                self._perform(now, Follow(attempt))
            self._pump()

    def _spawn(self, work: Coroutine[Any, Any, None]) -> None:
        try:
            self._tasks.create_task(work)
        except RuntimeError:  # The process is stopping.
            work.close()

    async def _probe(self, probe: Probe) -> None:
        """A probe carries a key, so its model is the one that the server was listed with."""
        if (model := self._model_of_server.get(probe.server)) is None:
            # A server that was removed is watched until its last request ends.
            model = next((a.config for a in self.core.attempts if a.server == probe.server), None)
        if model is None:
            return
        alive = await self._client.probe(probe.server, model)
        self.core.probed(self._now(), probe, alive)
        self._follow_if_ready(self._now())
        self._pump()

    async def _read_gauges(self, server: str) -> None:
        model = self._model_of_server.get(server)
        if model is not None and (gauges := await self._client.gauges(server, model)) is not None:
            self.core.router.gauged(self._now(), server, gauges)
            self._pump()

    def _spare_s(self, attempt: Attempt) -> float:
        task = attempt.task
        return task.accepted_at + _SCORED_PART * task.request.longest_s - self._now()

    def _drafted(self, attempt: Attempt, offset: int, text: str) -> Audience | None:
        return self.core.drafted(attempt, offset, text)

    def _finished(self, attempt: Attempt, completion: Completion) -> None:
        self._end(attempt, completion)
        self._outputs.add(attempt, completion)

    def _deliver(self, attempt: Attempt, completion: Completion) -> None:
        self.core.finished(self._now(), attempt, completion)

    def _failed(self, attempt: Attempt, failure: Failure) -> None:
        self._end(attempt)
        add(self._counters.attempts_failed, failure.fault.value)
        self.core.failed(self._now(), attempt, failure)
        self._pump()


class Channel:
    """The process's executor, as one partition's links and leader see it."""

    def __init__(self, host: ExecutorHost, partition: int) -> None:
        self.core, self.load, self.hear_cycle = host.core, host.load, host.hear_cycle
        self.attachment = host.core.attachments[partition]
        # By node: how to send to it.
        self.senders: dict[str, Callable[[list[Notice]], None]] = {}
        self.send_drafts: Callable[[Drafts], None] = lambda drafts: None
        self.receive = partial(host.receive, partition)
        self.disconnected = partial(host.disconnected, partition)
        self._host, self._is_dealers = host, partition == DEALER

    def works_for(self, node: str, within_s: float) -> bool:
        """Whether that node is a leader that must notice at once if this process is lost."""
        idle_s = asyncio.get_running_loop().time() - self._host.worked_at
        return self.attachment.node == node and (self._is_dealers or idle_s < within_s)


def _model_of(attempt: Attempt) -> Model:
    assert attempt.config is not None
    return attempt.config
