"""`keelhaul bench paid`: how many misses a day's budget saves, by how it is spent.

Each world gains a paid model that is as good as its strongest or better. A day of its traffic, with
a quiet night, a busy afternoon and three surges, is shortened to about 3,000 jobs, and the ledger's
clock runs faster to match. The day begins at a random hour.
"""

import gc
import math
import multiprocessing
import os
from collections.abc import Sequence
from dataclasses import replace
from itertools import count, islice
from random import Random
from statistics import median
from typing import NamedTuple

import click
import msgspec
import numpy as np

from keelhaul.backends.billing import most_prompt_tokens
from keelhaul.config.schema import Cost
from keelhaul.money import ledger
from keelhaul.money.amounts import UNITS, cost_of
from keelhaul.money.funds import Funds
from keelhaul.money.purse import Purse, Tokens
from keelhaul.routing.interface import Attempt
from keelhaul.routing.model_choice.paid import PaidModels
from keelhaul.routing.model_choice.planner import Planner
from keelhaul.routing.pool.step_history import DEFAULT_MAX_TOKENS
from keelhaul.routing.pool.work import Choice, RoutedJob, Step
from keelhaul.routing.router import PolicyRouter
from keelhaul.routing.server_choice.fitting import MaxTokens
from keelhaul.sim.world import count_tokens
from keelhaul_bench.routing.arrivals import Arrival, schedule
from keelhaul_bench.routing.cases import Case, Surge
from keelhaul_bench.routing.engine import Engine
from keelhaul_bench.routing.ground import Ground
from keelhaul_bench.routing.results import mean
from keelhaul_bench.routing.rows import Source
from keelhaul_bench.routing.server import Request, Server
from keelhaul_bench.routing.summary import run_and_summarise
from keelhaul_bench.routing.trial import Pool

COST = Cost(3.0, 15.0)
# A paid request waits this long for its money to be committed.
_COMMIT_S = 0.03
_SCALE = 1 / 100
_JOBS_AT_CAPACITY = 3500
NONE, FIRST_COME, OURS = "no paid model", "first come", "ours"


class FirstCome(PaidModels):
    """Any step that finds no free slot goes to a paid model, while there is money."""

    def narrow(self, now: float, step: Step, wanted: MaxTokens) -> MaxTokens:
        free = {model: limit for model, limit in wanted.items() if not model.is_paid}
        if step.drafts or any(model.open and not model.waiting for model in free):
            return free
        paid = {model: limit for model, limit in wanted.items() if model.is_paid and model.open}
        return self._affordable(step, paid, is_paced=False) or free

    def charge(self, step: Step, choices: Sequence[Choice]) -> None:
        pass

    def admits(self, now: float, job: RoutedJob) -> bool:
        (model,) = self._state.paid
        funds = self._state.funds
        most = funds.most_prompt_tokens(job.task.inputs, model.config), DEFAULT_MAX_TOKENS
        is_covered = cost_of(COST, *most) < funds.of(model.config).free
        return is_covered and bool(model.open)


class PayingEngine(Engine):
    """The last model is paid for, through a real purse and ledger."""

    def charge(self, router: PolicyRouter, budget: float | None) -> None:
        """With no budget, the router is not told of that model at all."""
        self.assign([router])
        *free, last = router.state.permits.models
        self._paid = msgspec.structs.replace(last, cost=COST, budget_per_day=budget, id=1)
        models = free if budget is None else [*free, self._paid]
        router.hold(0.0, models, {url: model.slots for model in models for url in model.servers})
        self._purse, self._funds, self._body = Purse[Attempt](1), Funds(most_prompt_tokens), b""
        self.billed = 0.0
        router.use_funds(self._funds)
        self._reported_at = -math.inf
        self.watch = lambda: self._report() if self.now - self._reported_at > 0.45 else None

    def _report(self) -> None:
        self._reported_at, clock_s = (
            self.now,
            ledger.DAY_S * min(self.now / self.case.measured_s, 1),
        )
        book = ledger.Ledger(self._body, clock_s, [self._paid])
        grants, router = book.take(self._purse.report()), self.routers[0]
        self._body, self._funds.is_in_reach = book.pack(), True
        self._funds.balances = {self._paid.name: book.balances({1})[self._paid.id]}
        for attempt in self._purse.hear(grants):
            if self._purse.covers(attempt):
                super()._send(attempt)
            else:
                router.preempt(self.now, attempt)
        self._perform(router)

    def _send(self, attempt: Attempt) -> None:
        if attempt.model != self._paid.name:
            super()._send(attempt)
            return
        most = Tokens(most_prompt_tokens(attempt.task.inputs, self._paid), attempt.max_tokens)
        self._purse.ask(attempt, self._paid, most)
        self.at(self.now + _COMMIT_S, self._report)

    def _finish(self, server: Server, version: int, request: Request) -> None:
        if version == server.version and self._purse.covers(request.attempt):
            tokens = Tokens(request.prompt_tokens, request.outcome.tokens)
            self._purse.end(request.attempt, tokens)
        super()._finish(server, version, request)

    def _remove(self, attempt: Attempt) -> None:
        if attempt.model == self._paid.name and (request := self._open.get(attempt)):
            self.billed += cost_of(COST, request.prompt_tokens, request.outcome.tokens) / UNITS
        self._purse.end(attempt, None)
        super()._remove(attempt)


class Day(NamedTuple):
    world: int
    # The budget, as a share of what all jobs would cost on the paid model.
    share: float
    rule: str
    is_quiet: bool = False


_ROWS = [
    Day(0, 0.0, NONE),
    *(Day(0, share, rule) for share in (0.01, 0.04, 0.16) for rule in (FIRST_COME, OURS)),
    Day(0, 0.0, NONE, is_quiet=True),
    Day(0, 1.0, OURS, is_quiet=True),
]


class Figures(NamedTuple):
    miss: float
    # As shares of the budget, and of all steps.
    spent: float
    paid_steps: float


def _case(rng: Random, day_s: float, *, is_quiet: bool) -> Case:
    case = Case(measured_s=day_s, load=0.3, has_scores=rng.random() < 0.75)
    peak, noon, hour_s, surges = rng.uniform(0.5, 1.2), rng.random(), day_s / 24, []
    for hour in range(0, 24, 2):
        load = peak * math.cos(math.pi * (hour / 24 - noon)) ** 2
        surges.append(Surge(hour * hour_s, (hour + 2) * hour_s, load))
    for start_s in [rng.uniform(0, 23) * hour_s for _ in range(3)]:
        surges.append(Surge(start_s, start_s + hour_s, rng.uniform(0.5, 1.5)))
    return case if is_quiet else replace(case, surges=tuple(surges))


def _day_s(pool: Pool) -> float:
    return _JOBS_AT_CAPACITY / pool.capacity


def has_short_deadlines(world: int) -> bool:
    """In any other world, jobs could outwait the peak of so short a day."""
    jobs = (ground := Source().ground(world)).jobs(0)
    usual_s = median(jobs.next_job().request.deadline_s or 0.0 for _ in range(200))
    return usual_s < _day_s(Pool(ground, _SCALE)) / 20


def _whole_cost(ground: Ground, arrivals: list[Arrival]) -> float:
    total, sample = 0, arrivals[::5]
    for arrival in sample:
        prompt_tokens = count_tokens(arrival.job.request.input)
        for tokens in ground.lengths(arrival.job, len(ground.world.models) - 1):
            total += cost_of(COST, prompt_tokens, tokens)
            prompt_tokens += tokens
    return total / UNITS * len(arrivals) / len(sample)


def play(day: Day) -> Figures:
    rng, ground = Random(f"paid {day.world}"), Source().ground(day.world)
    pool, models = Pool(ground, _SCALE), ground.world.models
    slots = sum(count * model.slots for count, model in zip(pool.counts, models, strict=True))
    best = models[-1]
    paid = replace(
        best,
        name="paid",
        slots=slots,
        skill=best.skill + rng.choice((0, 0.25, 0.5)),
        token_ms=1000 * best.token_s(best.slots // 2),
        token_ms_per_request=0.0,
        prefill_stall=0.0,
    )
    case = _case(rng, _day_s(pool), is_quiet=day.is_quiet)
    arrivals = schedule(ground, case, pool.capacity, day.world)
    ground.world = replace(ground.world, models=(*models, paid))
    engine, router = (
        PayingEngine(ground, case, arrivals, [*pool.counts, 1]),
        PolicyRouter(1, Planner),
    )
    if day.rule == FIRST_COME:
        router._dispatcher.paid = FirstCome(router.state, router.policy)
    budget = day.share * _whole_cost(ground, arrivals)
    engine.charge(router, None if day.rule == NONE else budget)
    summary = run_and_summarise(engine)
    return Figures(summary.miss, engine.billed / (budget or 1), summary.step_shares[-1])


@click.command()
@click.option("--worlds", default=16, show_default=True, help="How many.")
@click.option("--first", default=100, show_default=True, help="Constants were tuned on lower ones.")
@click.option("--processes", type=click.IntRange(1), default=os.cpu_count() or 1)
def paid(worlds: int, first: int, processes: int) -> None:
    """Spend a day's budget as the router does, and on the first steps that find no slot."""
    numbers = list(islice(filter(has_short_deadlines, count(first)), worlds))
    days = [row._replace(world=number) for number in numbers for row in _ROWS]
    with multiprocessing.get_context("fork").Pool(
        processes, gc.disable, maxtasksperchild=1
    ) as workers:
        played = 100 * np.array(workers.map(play, days, chunksize=1))
    found = dict(zip(_ROWS, played.reshape(worlds, len(_ROWS), -1).transpose(1, 2, 0), strict=True))
    click.echo(
        "| day | budget | rule | missed | saved | spent | paid steps | lead | median | ahead |"
    )
    click.echo("| --- " * 10 + "|")
    for row, (miss, spent, steps) in found.items():
        saved = found[row._replace(share=0.0, rule=NONE)][0] - miss
        cells = ["quiet" if row.is_quiet else "busy", f"{row.share:.0%}", row.rule]
        cells += [
            f"{mean(miss):.1f}",
            f"{mean(saved):.2f}",
            f"{mean(spent):.0f}",
            f"{mean(steps):.1f}",
        ]
        if row.rule == OURS and not row.is_quiet:
            lead = found[row._replace(rule=FIRST_COME)][0] - miss
            cells += [f"{mean(lead):.2f}", f"{np.median(lead):.2f}", f"{sum(lead > 0)} of {worlds}"]
        click.echo(f"| {' | '.join(cells)} |")
