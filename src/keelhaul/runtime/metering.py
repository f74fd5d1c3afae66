"""Tenants' quotas: each process reports the tokens that it uses, and hears of everyone's."""

import asyncio
import math
import random
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Collection
from contextlib import suppress

from keelhaul.config.schema import Config
from keelhaul.eventloop.ticks import next_tick
from keelhaul.jobs.problem import Problem
from keelhaul.peers.requests import ReportUsage
from keelhaul.telemetry.token_window import Reported, TokenWindow, UsageNews

_REPORT_S, _PATIENCE_S = 1.0, 5.0


class Metering:
    def __init__(self) -> None:
        self._quotas: dict[str, int] = {}
        self._window = TokenWindow()
        # The term in which this process last led the first partition, and what it added up then.
        self._led: tuple[int, TokenWindow] | None = None

    def configure(self, config: Config) -> None:
        self._quotas = {t.name: t.tokens_per_minute for t in config.tenants if t.tokens_per_minute}

    def refusal(self, tenant: str) -> Problem | None:
        if (quota := self._quotas.get(tenant)) is None:
            return None
        if not (wait_s := self._window.wait_s(time.monotonic(), tenant, quota)):
            return None
        detail = f"This tenant has used its {quota:,} tokens a minute. Nothing was saved."
        return Problem(429, "quota_exceeded", detail, math.ceil(wait_s))

    def add_up(self, report: ReportUsage, term: int) -> UsageNews:
        """For the first partition's leader."""
        now = time.monotonic()
        if self._led is None or self._led[0] != term:
            self._led = term, self._window.fork(now, random.getrandbits(63))
        window = self._led[1]
        window.add(now, report.used)
        return window.news(now, report.known)

    async def run(
        self,
        count: Callable[[Collection[str]], Counter[str]],
        ask_leader: Callable[[ReportUsage], Awaitable[UsageNews]],
    ) -> None:
        """`count` gives all that these tenants have used here, with what is still streaming."""
        reported = Reported()
        while True:
            await next_tick(_REPORT_S)
            if not self._quotas:
                continue
            # An estimate that proved too high is made up for by later reports.
            used = count(self._quotas) - reported.totals
            # A report with no answer is sent again, so it may count twice but is never lost.
            with suppress(Problem, TimeoutError):
                async with asyncio.timeout(_PATIENCE_S):
                    news = await ask_leader(ReportUsage(dict(used), self._window.position))
                reported.note(time.monotonic(), used, news)
                self._window.take(time.monotonic(), news)
