"""A process's side of the ledger: it asks for paid requests' money, and reports what it uses."""

import asyncio
import datetime
import random
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Collection
from contextlib import suppress

from keelhaul.backends.billing import most_prompt_tokens
from keelhaul.backends.prompt import Prompt
from keelhaul.config.schema import Config, Model
from keelhaul.eventloop.ticks import next_tick
from keelhaul.jobs.problem import Problem
from keelhaul.jobs.request import DEFAULT_TENANT
from keelhaul.money.amounts import Balance
from keelhaul.money.funds import Funds
from keelhaul.money.purse import Purse, Tokens
from keelhaul.money.quotas import Meter
from keelhaul.money.usage import Tally
from keelhaul.peers.requests import ReportSpending
from keelhaul.routing.interface import Attempt
from keelhaul.runtime.metering import quotas_of
from keelhaul.runtime.treasury import Receipt

_COUNT_S, _REPORT_S, _AGAIN_S = 1.0, 0.5, 0.1
# Longer than an election. Requests that have waited so long are given back to their routers.
_PATIENCE_S = 2.5
# An executor keeps its slots while it is up to 5 s late, so it must get money that late too.
_MOST_PATIENCE_S = 8.0


class Spending:
    def __init__(self) -> None:
        self.funds = Funds(most_prompt_tokens)
        self._purse = Purse[Attempt](process := 1 + random.getrandbits(62))
        self.covers = self._purse.covers
        self.tally = Tally(process)
        self._meter, self._metered = Meter(), set[str]()
        self._on_verdict: dict[Attempt, Callable[[Attempt], None]] = {}
        self._paid: list[Model] = []
        self._balances: dict[int, Balance] = {}
        # Whether the next report has the tokens too. Those for money may be far more frequent.
        self._has_counted = False
        self._is_due, self._is_answered = asyncio.Event(), asyncio.Event()
        self._is_telling_news = False

    def configure(self, config: Config) -> None:
        self._paid = [model for model in config.models if model.cost and not model.base]
        self._metered = set(quotas_of(config.tenants))
        self._meter.totals.update(dict.fromkeys(self._metered, 0))
        self._name_balances()
        if self._paid or self._metered:
            self.hurry()

    def hurry(self) -> None:
        self._has_counted = True
        self._is_due.set()

    def ask(self, attempt: Attempt, base: Model, on_verdict: Callable[[Attempt], None]) -> None:
        """By the time of the verdict, `covers` says whether the request may be sent."""
        inputs = Prompt.of(attempt).as_control().inputs if attempt.is_control else attempt.inputs
        most = Tokens(most_prompt_tokens(inputs, base), attempt.max_tokens)
        self._purse.ask(attempt, base, most, attempt.inputs.request.tenant or DEFAULT_TENANT)
        self._on_verdict[attempt] = on_verdict
        self._is_due.set()

    def end(self, attempt: Attempt, billed: Tokens | None) -> None:
        if spent := self._purse.end(attempt, billed):
            sums = self.tally.of(attempt.inputs.request.tenant or DEFAULT_TENANT, attempt.model)
            if billed is None:
                sums.worst_case_cost += spent
            else:
                sums.all_cost += spent
        self._on_verdict.pop(attempt, None)
        if self._purse.has_news:
            self._is_due.set()

    async def wait_for_balances(self, within_s: float) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(within_s):
                while not self.funds.balances:
                    await self._is_answered.wait()

    async def catch_up(self, within_s: float) -> None:
        """Waits until the balances hold every request that has ended here."""
        is_new = bool(self._paid) and not self.funds.balances
        with suppress(TimeoutError):
            async with asyncio.timeout(within_s):
                # The report that is under way may be from before the last of them ended.
                for _ in range(2):
                    if is_new or self._purse.has_news or self._is_telling_news:
                        await self._is_answered.wait()
                        is_new = False

    async def report_last_usage(self, within_s: float) -> None:
        """For a stop, so that nothing is left uncounted."""
        with suppress(TimeoutError):
            async with asyncio.timeout(within_s):
                while not self.tally.is_empty:
                    self.hurry()
                    await self._is_answered.wait()
                    await asyncio.sleep(_AGAIN_S)

    async def keep_counting(self, count: Callable[[Collection[str]], Counter[str]]) -> None:
        """`count` gives all that these tenants have used here, with what is still streaming."""
        while True:
            due_at = time.monotonic() + _COUNT_S
            await next_tick(_COUNT_S)
            if self._meter.totals:
                # After a pause, the tokens were used before it.
                used_at = min(due_at, time.monotonic())
                self._meter.read(used_at, count(self._meter.totals), self._metered)
            if self._metered or not self.tally.is_empty:
                self.hurry()

    async def run(self, ask_leader: Callable[[ReportSpending], Awaitable[Receipt]]) -> None:
        loop, patience_s = asyncio.get_running_loop(), _PATIENCE_S
        while await self._is_due.wait():
            self._is_due.clear()
            self._is_telling_news, receipt = self._purse.has_news, None
            asked_at, report = loop.time(), self._next_report()
            with suppress(Problem, TimeoutError):
                async with asyncio.timeout(patience_s):
                    receipt = await ask_leader(report)
            patience_s = min(max(2 * (loop.time() - asked_at), _PATIENCE_S), _MOST_PATIENCE_S)
            if receipt is not None and report.batch and report.batch.number <= receipt.batch:
                self.tally.note_committed()
            self._hear(receipt)
            if receipt is None:
                await asyncio.sleep(_AGAIN_S)
            if self._purse.has_news or (self._paid and receipt is None):
                self._is_due.set()
            elif self._paid:
                timer = loop.call_later(_REPORT_S, self._is_due.set)
                await self._is_due.wait()
                timer.cancel()

    def _next_report(self) -> ReportSpending:
        has_counted, self._has_counted = self._has_counted, False
        if not has_counted:
            return ReportSpending(self._purse.report())
        readings = self._meter.unconfirmed(time.monotonic()) if self._metered else None
        today = datetime.datetime.now(datetime.UTC).date().isoformat()
        return ReportSpending(self._purse.report(), readings, self.tally.next_batch(today))

    def _name_balances(self) -> None:
        """A model keeps its balance through a change of its name, or of its id."""
        named = self.funds.balances
        found = {m.name: self._balances.get(m.id) or named.get(m.name) for m in self._paid}
        self.funds.balances = {name: each for name, each in found.items() if each is not None}

    def _hear(self, receipt: Receipt | None) -> None:
        self.funds.is_in_reach, self._is_telling_news = receipt is not None, False
        if receipt is not None:
            self._balances = receipt.balances
            self._name_balances()
            self._meter.note_committed(receipt.reading)
        for attempt in self._purse.hear(None if receipt is None else receipt.grants):
            # An earlier one's verdict may have led its router to close this one.
            if (on_verdict := self._on_verdict.pop(attempt, None)) is not None:
                on_verdict(attempt)
        self._is_answered.set()
        self._is_answered = asyncio.Event()
