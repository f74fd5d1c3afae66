"""A process's side of the budgets: it asks for its paid requests' money, and reports their cost."""

import asyncio
import random
from collections.abc import Awaitable, Callable
from contextlib import suppress

from keelhaul.backends.billing import most_prompt_tokens
from keelhaul.backends.prompt import Prompt
from keelhaul.config.schema import Config, Model
from keelhaul.jobs.problem import Problem
from keelhaul.jobs.request import DEFAULT_TENANT
from keelhaul.money.funds import Funds
from keelhaul.money.purse import Purse, Tokens
from keelhaul.money.usage import Tally
from keelhaul.peers.requests import ReportSpending
from keelhaul.routing.interface import Attempt
from keelhaul.runtime.treasury import Receipt

_REPORT_S, _AGAIN_S = 0.5, 0.1
# Longer than an election. Requests that have waited so long are given back to their routers.
_PATIENCE_S = 2.5
# An executor keeps its slots while it is up to 5 s late, so it must get money that late too.
_MOST_PATIENCE_S = 8.0


class Spending:
    def __init__(self) -> None:
        self.funds = Funds(most_prompt_tokens)
        self._purse = Purse[Attempt](random.getrandbits(63))
        self.covers = self._purse.covers
        self.tally = Tally(random.getrandbits(63))
        self._on_verdict: dict[Attempt, Callable[[Attempt], None]] = {}
        self._has_paid_models = False
        self._is_due, self._is_answered = asyncio.Event(), asyncio.Event()
        self._is_telling_news = False

    def configure(self, config: Config) -> None:
        self._has_paid_models = any(model.cost for model in config.models)
        if self._has_paid_models:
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
        is_new = self._has_paid_models and not self.funds.balances
        with suppress(TimeoutError):
            async with asyncio.timeout(within_s):
                # The report that is under way may be from before the last of them ended.
                for _ in range(2):
                    if is_new or self._purse.has_news or self._is_telling_news:
                        await self._is_answered.wait()
                        is_new = False

    async def run(self, ask_leader: Callable[[ReportSpending], Awaitable[Receipt]]) -> None:
        loop, patience_s = asyncio.get_running_loop(), _PATIENCE_S
        while await self._is_due.wait():
            self._is_due.clear()
            self._is_telling_news, receipt = self._purse.has_news, None
            asked_at = loop.time()
            with suppress(Problem, TimeoutError):
                async with asyncio.timeout(patience_s):
                    receipt = await ask_leader(ReportSpending(self._purse.report()))
            patience_s = min(max(2 * (loop.time() - asked_at), _PATIENCE_S), _MOST_PATIENCE_S)
            self._hear(receipt)
            if receipt is None:
                await asyncio.sleep(_AGAIN_S)
            if self._purse.has_news or (self._has_paid_models and receipt is None):
                self._is_due.set()
            elif self._has_paid_models:
                timer = loop.call_later(_REPORT_S, self._is_due.set)
                await self._is_due.wait()
                timer.cancel()

    def _hear(self, receipt: Receipt | None) -> None:
        self.funds.is_in_reach, self._is_telling_news = receipt is not None, False
        if receipt is not None:
            self.funds.balances = receipt.balances
        for attempt in self._purse.hear(None if receipt is None else receipt.grants):
            # An earlier one's verdict may have led its router to close this one.
            if (on_verdict := self._on_verdict.pop(attempt, None)) is not None:
                on_verdict(attempt)
        self._is_answered.set()
        self._is_answered = asyncio.Event()
