"""Finds a job's steps that only paid models may run, once their money is gone."""

import math
import time
from collections.abc import Container

from keelhaul.admission.refusal import Refusal
from keelhaul.config.schema import Config, Model, with_adapters_filled_in
from keelhaul.jobs.graph import Graph
from keelhaul.jobs.history import JobState
from keelhaul.jobs.inputs import Inputs
from keelhaul.jobs.ledger import acceptance
from keelhaul.jobs.messages import CHARS_PER_TOKEN
from keelhaul.jobs.prompt_size import PromptSize, estimate_tokens
from keelhaul.jobs.records import Entry
from keelhaul.jobs.request import DEFAULT_TENANT, JobRequest
from keelhaul.jobs.step_ids import index_of
from keelhaul.money.amounts import UNITS, cost_of
from keelhaul.money.funds import LEAST_OUTPUT_TOKENS, Funds, lack_of_money
from keelhaul.routing.pool.permits import Permits

_RETRY_S = 30.0
_BUDGET_UNHEARD = (
    "Its next step needed a paid model, and this node had yet to hear what was left of the budget "
    "(`budget_per_day`)."
)
# A process prices timed-out jobs for only this much CPU time in each period, or time-outs and
# heartbeats would be late. Sizes are no guide, since a prompt may quote its input many times.
_PRICING_S, _PERIOD_S = 0.1, 0.5
# And for only this many jobs, or the last time-outs of a large batch would be late.
_MOST_PRICED = 500


class BudgetObstacles:
    """One for all of a process's partitions, since they share its loop."""

    def __init__(self, funds: Funds) -> None:
        self._funds = funds
        self._spent_s, self._priced, self._period_ends_at = 0.0, 0, -math.inf
        # By tenant: what its jobs that could not be priced in this period are told.
        self._unpriced: dict[str, str] = {}

    def find(self, history: list[Entry], config: Config) -> str:
        """As `budget_obstacle`, or as `low_budgets` if that would take too long."""
        now = time.monotonic()
        if now >= self._period_ends_at:
            self._spent_s, self._priced, self._period_ends_at = 0.0, 0, now + _PERIOD_S
            self._unpriced.clear()
        job, has_time = acceptance(history), self._spent_s < _PRICING_S
        # Text that a job shares with others would have to be read from the disk.
        if not has_time or self._priced >= _MOST_PRICED or job.place is not None:
            if job.tenant not in self._unpriced:
                self._unpriced[job.tenant] = low_budgets(job.tenant, config, self._funds)
            return self._unpriced[job.tenant]
        self._priced += 1
        began_s = time.thread_time()
        obstacle = budget_obstacle(history, config, self._funds)
        self._spent_s += time.thread_time() - began_s
        # A period does not pass while jobs are priced, or slow ones would each begin the next.
        self._period_ends_at += time.monotonic() - now
        return obstacle


def low_budgets(tenant: str, config: Config, funds: Funds) -> str:
    """Names the budgets that may have held up a job of this tenant, without reading the job."""
    listed = config.models_of(tenant)
    low = [
        model.base or model.name
        for model in with_adapters_filled_in(config.models)
        if model.cost is not None
        and (listed is None or model.name in listed)
        and 2 * (balance := funds.of(model).for_tenant(tenant)).unspent <= balance.budget
    ]
    names = " or ".join(dict.fromkeys(low))
    return names and (
        f"If it needed model {names}, too little may have been left of the budget "
        "(`budget_per_day`)."
    )


def budget_obstacle(history: list[Entry], config: Config, funds: Funds) -> str:
    """Names the budget if too little is left for a step of an accepted job that could start."""
    if all(model.cost is None for model in config.models):
        return ""
    job = JobState.from_history(history, with_input=True)
    ready = {index_of(step) for step in job.progress.ready()}
    if not funds.balances and _dearest_paid_steps(job.request, config, ready):
        # A process that has just started fails the jobs that fell due meanwhile.
        return _BUDGET_UNHEARD
    refusal = budget_refusal(job.request, config, funds, only_steps=ready)
    return "" if refusal is None else refusal.cause


def needs_money(request: JobRequest, config: Config) -> bool:
    has_paid_models = any(model.cost is not None for model in config.models)
    return has_paid_models and bool(_dearest_paid_steps(request, config))


def _dearest_paid_steps(
    request: JobRequest, config: Config, only_steps: Container[int] | None = None
) -> list[tuple[int, list[Model]]]:
    """A prompt takes time to build, so only the dearest step of each set of models is priced."""
    permits = Permits()
    permits.configure(config.models)
    permits.tenants = config.tenant_models
    dearest: dict[tuple[str, ...], tuple[int, int, list[Model]]] = {}
    for index, step in enumerate(request.steps):
        if only_steps is not None and index not in only_steps:
            continue
        chars = PromptSize.of(request, step).own_chars
        # Only a server can say that images or indentation do not fit.
        tokens, least = (
            estimate_tokens(chars),
            estimate_tokens(chars - request.doubtful_chars(step)),
        )
        models = [model for model in permits.of(request, index) if least < model.context_tokens]
        costs = [model.cost for model in models if model.cost is not None]
        if step.output is None and models and len(costs) == len(models):
            cost = cost_of(costs[0], tokens, step.max_tokens or LEAST_OUTPUT_TOKENS)
            names, own = tuple(model.name for model in models), (cost, index, models)
            dearest[names] = max(dearest.get(names, own), own)
    return [(index, models) for _, index, models in dearest.values()]


def budget_refusal(
    request: JobRequest, config: Config, funds: Funds, *, only_steps: Container[int] | None = None
) -> Refusal | None:
    tenant, graph = request.tenant or DEFAULT_TENANT, Graph()
    for step in request.steps:
        graph.add(step)
    for index, models in _dearest_paid_steps(request, config, only_steps):
        if any((model.base or model.name) not in funds.balances for model in models):
            continue
        needs = [(_price(request, index, graph, model, funds), funds.of(model)) for model in models]
        # A balance may be from before its budget was raised.
        if all(
            0 < balance.budget < price and (model.budget_per_day or 0) * UNITS < price
            for model, (price, balance) in zip(models, needs, strict=True)
        ):
            cause = (
                f"The worst case of `steps[{index}]` costs more than the whole `budget_per_day` of "
                "each model that may run it. Lower its `max_tokens`, or shorten its prompt."
            )
            return Refusal(cause, _RETRY_S, is_final=True)
        if all(price > balance.for_tenant(tenant).unspent for price, balance in needs):
            return Refusal(lack_of_money(models), _RETRY_S)
    return None


def _price(request: JobRequest, index: int, graph: Graph, model: Model, funds: Funds) -> int:
    assert model.cost is not None
    step = request.steps[index]
    unwritten = dict.fromkeys(request.template(step.prompt or "").quotes, "")
    tokens = funds.most_prompt_tokens(Inputs(request, index, step, (), (), unwritten), model)
    # The router asks for no more than the context holds.
    output_tokens = min(step.max_tokens or LEAST_OUTPUT_TOKENS, model.context_tokens)
    known = cost_of(model.cost, tokens, output_tokens)
    seen = [request.steps[earlier] for earlier in graph.seen_by(index)]
    earlier_tokens = sum(
        min(each.max_tokens or LEAST_OUTPUT_TOKENS, LEAST_OUTPUT_TOKENS)
        for each in seen
        if step.prompt is None or each.name in unwritten
    )
    # The worst case has a token for each character.
    guessed = known + cost_of(model.cost, CHARS_PER_TOKEN * earlier_tokens, 0)
    # A guess at earlier outputs must not refuse a job while most of the budget is left.
    return max(known, min(guessed, funds.of(model).budget // 2))
