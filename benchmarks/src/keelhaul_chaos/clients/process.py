"""One process's share of the load: offer jobs until told to stop, drain, then read them again."""

import asyncio
import gc
import math
import multiprocessing
import os
import random
import time
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property
from itertools import cycle
from multiprocessing.synchronize import Event
from pathlib import Path

import uvloop
from msgspec.structs import replace

from keelhaul.config.addresses import api_url
from keelhaul.config.schema import Config
from keelhaul.jobs.request import DEFAULT_TIMEOUT_S, MAX_STEPS, JobRequest
from keelhaul.sim import world as worlds
from keelhaul.sim.servers.record import digest
from keelhaul.sim.world.skipping import with_skips
from keelhaul_chaos.clients.caller import Bookmark, Caller, Request
from keelhaul_chaos.clients.fleet import Fleet
from keelhaul_chaos.clients.user import User, is_definite
from keelhaul_chaos.record import Grade, Lag, Offer, Role, Writer

_JOBS_PER_S_A_PROCESS = 75
_SAMPLE_EVERY_S = 0.4
_REVISITS_PER_S = 40
_MOST_REMEMBERED = 4000
_LIST_EVERY_S = 0.25
_AUDITORS = 16
_SLOWEST_AUDITS_PER_S = 200
_SKIPPABLE_STEPS = worlds.steps_of(("solve", "check", "revise", "check", "revise", "explain"))
# Up to half the jobs, and this many a second, have a role other than waiting.
_SPECIAL_PER_S = 25.0
_SPECIAL_ROLES: dict[Role, int] = {
    "poll": 3,
    "stream": 3,
    "repeat": 4,
    "reuse": 2,
    "snoop": 1,
    "cancel": 3,
    "delete": 2,
    "time_out": 1,
    "once": 3,
    "keyless": 4,
    "append": 4,
    "skip": 4,
}
# These come on top, in a stream of their own, and are short.
_EXTRA_ROLES: tuple[Role, ...] = ("background", "background", "label", "tag")
_MOST_EXTRA_PER_S, _EXTRA_SHARE, _EXTRA_TOKENS = 3.0, 0.2, 50


@dataclass(frozen=True, kw_only=True)
class Plan:
    config: Config
    world: worlds.World
    jobs_per_s: float
    seed: int
    folder: Path
    # How long jobs get after the load ends, before their clients cancel them.
    drain_s: float = 60.0
    warm_s: float = 0.0
    # Extra jobs offered within the second after the warm-up.
    burst: int = 0
    # Random metadata on the first jobs, which makes a large archive quickly.
    ballast_bytes: int = 0
    ballast_s: float = 0.0
    # Cuts off the tail of long steps, for runs that must end soon.
    max_tokens: int | None = None

    @property
    def processes(self) -> int:
        return math.ceil((self.jobs_per_s + self.burst / 4) / _JOBS_PER_S_A_PROCESS)

    @cached_property
    def urls(self) -> dict[str, str]:
        return {node.name: api_url(self.config, node) for node in self.config.nodes}

    @cached_property
    def operator_token(self) -> str:
        return next((key.token for key in self.config.keys if not key.tenant), "none")

    @cached_property
    def tenant_tokens(self) -> dict[str, str]:
        return {key.tenant: key.token for key in self.config.keys if key.tenant}

    @property
    def operator_headers(self) -> dict[str, str]:
        return {"Authorization": f"Bearer {self.operator_token}"}

    def record_of(self, process: int) -> Path:
        return self.folder / f"clients-{process}.jsonl"


def main(plan: Plan, index: int, stop: Event) -> None:
    # A full collection takes up to a second here, which would pass for a slow node.
    gc.set_threshold(5000, 10, 1 << 30)
    uvloop.run(_Load(plan, index, stop).run())


class _Load:
    def __init__(self, plan: Plan, index: int, stop: Event) -> None:
        self._plan = plan
        self._index = index
        self._stop = stop
        self._rng = random.Random(f"{plan.seed} {index}")
        self._traffic = worlds.Traffic(plan.world, self._rng.getrandbits(64))
        self._writer = Writer(plan.record_of(index))
        # Every tenant counts from 1, so that the same key is in use by several tenants.
        self._keys_used: Counter[str] = Counter()
        self._audits: list[Request] = []
        # Clients of ended jobs, of all ages.
        self._remembered: list[User] = []
        self._worst_lag_s = 0.0

    async def run(self) -> None:
        caller = Caller(self._plan.urls, self._writer)
        fleet = Fleet(caller, list(self._plan.urls), random.Random(self._rng.random()))
        try:
            async with asyncio.TaskGroup() as group:
                watchers = [fleet.watch_readiness(node) for node in fleet.nodes]
                watchers += self._watch_self(), self._revisit(fleet)
                if self._index == 0:
                    watchers += self._sample_pool(fleet), self._walk_lists(fleet)
                    watchers.append(self._follow_feed(fleet))
                watching = [group.create_task(watcher) for watcher in watchers]
                await self._offer_jobs(fleet)
                await fleet.finish_calls()
                fleet.give_up_at = time.time() + 60 + len(self._audits) / _SLOWEST_AUDITS_PER_S
                audits = iter(self._audits)
                await asyncio.gather(*(self._audit(fleet, audits) for _ in range(_AUDITORS)))
                for task in watching:
                    task.cancel()
            await fleet.finish_calls()
        finally:
            self._writer.write(Lag(self._worst_lag_s))
            self._writer.close()
            await caller.close()

    async def _offer_jobs(self, fleet: Fleet) -> None:
        plan = self._plan
        due = start = time.time()
        async with asyncio.TaskGroup() as users:
            if self._index == 0:
                users.create_task(self._offer_extra_jobs(fleet, users))
            while not self._stop.is_set():
                bursting = 0 <= due - start - plan.warm_s < 1
                rate = plan.jobs_per_s + plan.burst * bursting
                due += self._rng.expovariate(rate / plan.processes)
                # A job counts from when it was due, so that a slow client hides no delay.
                if (early_s := due - time.time()) > 0:
                    await asyncio.sleep(early_s)
                offer, request = self._next_job(min(due, time.time()))
                if offer.role == "wait" and due - start < plan.ballast_s:
                    request = replace(request, metadata={"": os.urandom(plan.ballast_bytes).hex()})
                users.create_task(self._use(fleet, offer, request))
            fleet.give_up_at = time.time() + self._plan.drain_s

    async def _offer_extra_jobs(self, fleet: Fleet, users: asyncio.TaskGroup) -> None:
        """Background, labelled and tagged jobs, of the tenant whose feed is followed."""
        plan, rng = self._plan, random.Random(f"{self._plan.seed} extra")
        traffic, tenant = worlds.Traffic(plan.world, rng.getrandbits(64)), plan.world.tenants[-1]
        while not self._stop.is_set():
            request, role = traffic.next_job(tenant=tenant).request, rng.choice(_EXTRA_ROLES)
            marker = digest(request.input)
            request = replace(
                request,
                steps=tuple(replace(step, max_tokens=_EXTRA_TOKENS) for step in request.steps),
                priority="background" if role == "background" or rng.random() < 0.5 else "normal",
                tags=(marker,),
            )
            timeout_s, deadline_s = request.time_limits_s
            limits = len(request.steps), deadline_s, timeout_s
            offer = Offer(marker, role, tenant.name, time.time(), *limits)
            users.create_task(self._use(fleet, offer, request))
            await asyncio.sleep(1 / min(_MOST_EXTRA_PER_S, _EXTRA_SHARE * plan.jobs_per_s))

    def _next_job(self, due: float) -> tuple[Offer, JobRequest]:
        request = self._traffic.next_job().request
        role: Role = "wait"
        if self._rng.random() < min(0.5, _SPECIAL_PER_S / self._plan.jobs_per_s):
            [role] = self._rng.choices(list(_SPECIAL_ROLES), list(_SPECIAL_ROLES.values()))
        if role == "skip":
            request = with_skips(replace(request, steps=_SKIPPABLE_STEPS))
        # Nobody may learn a keyless job's id, so it must end by itself before the run does.
        if most := 50 if role == "keyless" else self._plan.max_tokens:
            capped = tuple(replace(step, max_tokens=most) for step in request.steps)
            request = replace(request, steps=capped)
        deadline_s, timeout_s = request.deadline_s or 0.0, request.timeout_s or DEFAULT_TIMEOUT_S
        if role == "time_out":
            # Long enough to be still running if its time-out were late.
            steps = (request.steps * MAX_STEPS)[:MAX_STEPS]
            timeout_s = round(self._rng.uniform(1, 5), 2)
            request = replace(request, steps=steps, timeout_s=timeout_s)
        marker, tenant = digest(request.input), request.tenant or ""
        skippable = sum(step.skip_if is not None for step in request.steps)
        limits = len(request.steps), deadline_s, timeout_s, skippable
        return Offer(marker, role, tenant, due, *limits), request

    async def _use(self, fleet: Fleet, offer: Offer, request: JobRequest) -> None:
        plan = self._plan
        self._writer.write(offer)
        self._keys_used[offer.tenant] += 1
        key = f"{plan.seed}-{self._index}-{self._keys_used[offer.tenant]}"
        own = plan.tenant_tokens.get(offer.tenant, plan.operator_token)
        foreign = next((token for token in plan.tenant_tokens.values() if token != own), None)
        user = User(fleet, offer, request, key, (own, foreign))
        job = await user.run()
        if job and job["status"] == "completed":
            outputs, models = ([step.get(f) for step in job["steps"]] for f in ("output", "model"))
            grade = worlds.grade(plan.world, request, outputs, models)
            self._writer.write(Grade(offer.marker, grade.right, grade.violation or ""))
        if audit := user.audit_request():
            self._audits.append(audit)
        if not job or request.metadata:
            return
        if len(self._remembered) < _MOST_REMEMBERED:
            self._remembered.append(user)
        elif fleet.rng.random() < 0.1:
            self._remembered[fleet.rng.randrange(_MOST_REMEMBERED)] = user

    async def _revisit(self, fleet: Fleet) -> None:
        while not self._stop.is_set():
            await asyncio.sleep(self._plan.processes / _REVISITS_PER_S)
            if self._remembered:
                user = fleet.rng.choice(self._remembered)
                fleet.begin(user.revisit(self._plan.config.cluster.retention_s))

    async def _walk_lists(self, fleet: Fleet) -> None:
        """Page through each tenant's jobs again and again, with each page from another node."""
        plan = self._plan
        bookmarks: dict[str, Bookmark] = {}

        async def turn_page(tenant: str) -> None:
            token = plan.tenant_tokens.get(tenant, plan.operator_token)
            headers, at = {"Authorization": f"Bearer {token}"}, bookmarks.get(tenant, Bookmark())
            node = fleet.rng.choice(fleet.nodes)
            bookmarks[tenant] = await fleet.caller.list_page(node, tenant, headers, at)

        for tenant in cycle(plan.world.tenants):
            fleet.begin(turn_page(tenant.name))
            await asyncio.sleep(_LIST_EVERY_S)

    async def _follow_feed(self, fleet: Fleet) -> None:
        """One tenant's, with each page from another node."""
        plan, cursor = self._plan, ""
        tenant = plan.world.tenants[-1].name
        headers = {"Authorization": f"Bearer {plan.tenant_tokens.get(tenant, plan.operator_token)}"}
        for node in cycle(fleet.nodes):
            cursor, has_more = await fleet.caller.feed_page(node, tenant, headers, cursor)
            await asyncio.sleep(0 if has_more else _LIST_EVERY_S)

    async def _audit(self, fleet: Fleet, audits: Iterator[Request]) -> None:
        for request in audits:
            await fleet.insist(request, is_definite)

    async def _sample_pool(self, fleet: Fleet) -> None:
        for node in cycle(fleet.nodes):
            fleet.begin(fleet.caller.sample_pool(node, self._plan.operator_headers))
            fleet.begin(fleet.caller.sample_cluster(node, self._plan.operator_headers))
            await asyncio.sleep(_SAMPLE_EVERY_S)

    async def _watch_self(self) -> None:
        parent = multiprocessing.parent_process()
        while parent is None or parent.is_alive():
            before = time.monotonic()
            await asyncio.sleep(0.1)
            self._worst_lag_s = max(self._worst_lag_s, time.monotonic() - before - 0.1)
        raise SystemExit(1)
