"""Tenants' quotas: each process reports the tokens that it uses, and hears of everyone's."""

import asyncio
import math
import random
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Collection
from contextlib import suppress
from pathlib import Path

from keelhaul.config.schema import Config
from keelhaul.eventloop.ticks import next_tick
from keelhaul.jobs.problem import Problem
from keelhaul.peers.requests import ReportUsage
from keelhaul.runtime.saved_tokens import SavedTokens
from keelhaul.telemetry.token_window import LeadersWindow, Meter, UsageNews

_REPORT_S, _PATIENCE_S = 1.0, 5.0


class Metering:
    def __init__(self) -> None:
        self._quotas: dict[str, int] = {}
        self._meter = Meter(random.getrandbits(63))
        # All that each tenant which has had a quota had used here at the last reading.
        self._totals = Counter[str]()
        self._has_read = asyncio.Event()
        # Only one process of each node saves its copy.
        self._saved: SavedTokens | None = None
        # The term in which this process last led the first partition, and what it added up then.
        self._led: tuple[int, LeadersWindow] | None = None

    def configure(self, config: Config) -> None:
        self._quotas = {t.name: t.tokens_per_minute for t in config.tenants if t.tokens_per_minute}
        self._totals.update(dict.fromkeys(self._quotas, 0))

    def refusal(self, tenant: str) -> Problem | None:
        if (quota := self._quotas.get(tenant)) is None:
            return None
        if not (wait_s := self._meter.copy.wait_s(time.monotonic(), tenant, quota)):
            return None
        detail = f"This tenant has used its {quota:,} tokens a minute. Nothing was saved."
        return Problem(429, "quota_exceeded", detail, math.ceil(wait_s))

    def add_up(self, report: ReportUsage, term: int) -> UsageNews:
        """For the first partition's leader."""
        now = time.monotonic()
        if self._led is None or self._led[0] != term:
            self._led = term, LeadersWindow(now, random.getrandbits(62), self._meter.copy)
        return self._led[1].hear(now, report.known, report.readings)

    async def run(
        self,
        count: Callable[[Collection[str]], Counter[str]],
        ask_leader: Callable[[ReportUsage], Awaitable[UsageNews]],
        file: Path | None,
        *,
        saves: bool,
    ) -> None:
        """`count` gives all that these tenants have used here, with what is still streaming."""
        async with asyncio.TaskGroup() as tasks:
            if file is not None:
                # Every process reads it, since any of them may admit jobs before it has had news.
                saved = SavedTokens(file, self._meter.copy)
                await saved.load()
                if saves:
                    self._saved = saved
                    tasks.create_task(saved.keep_saved())
            tasks.create_task(self._report(ask_leader))
            while True:
                due_at = time.monotonic() + _REPORT_S
                await next_tick(_REPORT_S)
                if self._totals:
                    # After a pause, the tokens were used before it.
                    self._read(min(due_at, time.monotonic()), count(self._totals))

    def _read(self, used_at: float, totals: Counter[str]) -> None:
        # An estimate that proved too high is made up for by later readings.
        used = totals - self._totals
        self._totals.update(used)
        if self._quotas:
            self._meter.note(used_at, {name: used[name] for name in used if name in self._quotas})
            self._has_read.set()

    async def _report(self, ask_leader: Callable[[ReportUsage], Awaitable[UsageNews]]) -> None:
        while await self._has_read.wait():
            self._has_read.clear()
            sent, known = self._meter.report(time.monotonic()), self._meter.copy.position
            with suppress(Problem, TimeoutError):
                async with asyncio.timeout(_PATIENCE_S):
                    news = await ask_leader(ReportUsage(known, sent))
                self._meter.hear(time.monotonic(), sent, news)
                if self._saved is not None and news.batches:
                    self._saved.note_change()
                if news.position[0] != known[0]:
                    # A new leader has only now said what it lacks.
                    self._has_read.set()
