"""What a new job is taken to cost, before any of it runs."""

from types import SimpleNamespace

import pytest

from keelhaul.backends.billing import most_prompt_tokens
from keelhaul.config.schema import Config, Cost, Model, Tenant
from keelhaul.gateway.sending import budget_check
from keelhaul.gateway.sending.budget_check import BudgetObstacles, budget_obstacle, budget_refusal
from keelhaul.jobs.ledger import History
from keelhaul.jobs.packing import pack_request, pack_result
from keelhaul.jobs.records import Accepted, Entry, StepDone
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.jobs.result import StepResult
from keelhaul.money.amounts import UNITS, Balance
from keelhaul.money.funds import Funds


def test_max_tokens_past_the_context_are_not_priced():
    paid = Model("paid", context_tokens=4096, cost=Cost(3.0, 15.0), budget_per_day=1.0)
    request = JobRequest(input="Why?", steps=(StepRequest(max_tokens=1_000_000),))
    funds = Funds(most_prompt_tokens)
    for spent, is_refused in (0.0, False), (0.95, True):
        funds.balances = {"paid": Balance(UNITS, int(spent * UNITS))}
        assert (budget_refusal(request, Config((), (paid,)), funds) is not None) == is_refused


def test_only_a_step_that_the_whole_budget_cannot_cover_is_refused_for_good():
    paid = Model("paid", context_tokens=200_000, cost=Cost(3.0, 15.0), budget_per_day=1.0)
    request = JobRequest(input="Why?", steps=(StepRequest(max_tokens=100_000),))
    funds = Funds(most_prompt_tokens)
    for budget, spent, is_final in (1, 0, True), (2, 1, False), (0, 0, False):
        funds.balances = {"paid": Balance(budget * UNITS, spent * UNITS)}
        assert budget_refusal(request, Config((), (paid,)), funds).is_final == is_final


def test_a_balance_from_before_a_raise_refuses_no_job_for_good():
    paid = Model("paid", context_tokens=200_000, cost=Cost(3.0, 15.0), budget_per_day=5.0)
    request = JobRequest(input="Why?", steps=(StepRequest(max_tokens=100_000),))
    funds = Funds(most_prompt_tokens)
    funds.balances = {"paid": Balance(UNITS)}
    assert not budget_refusal(request, Config((), (paid,)), funds).is_final


def test_a_guess_at_earlier_outputs_refuses_a_job_only_when_money_is_short():
    paid = Model("paid", cost=Cost(3.0, 15.0), budget_per_day=0.09)
    funds = Funds(most_prompt_tokens)
    for limit, spent, is_refused in (None, 0.001, False), (None, 0.07, True), (10, 0.07, False):
        request = JobRequest(input="Why?", steps=(StepRequest(max_tokens=limit),) * 32)
        funds.balances = {"paid": Balance(int(0.09 * UNITS), int(spent * UNITS))}
        assert (budget_refusal(request, Config((), (paid,)), funds) is not None) == is_refused


def test_only_the_next_step_of_an_accepted_job_waits_for_money():
    paid = Model("paid", cost=Cost(3.0, 15.0), budget_per_day=1.0)
    config, funds = Config((), (Model("free"), paid)), Funds(most_prompt_tokens)
    steps = StepRequest(models=("free",)), StepRequest(models=("paid",))
    request = JobRequest(input="Why?", steps=steps)
    for spent, step, waits in (1, 0, False), (1, 1, True), (1, 2, False), (0, 1, False):
        funds.balances = {"paid": Balance(UNITS, spent * UNITS)}
        assert (budget_refusal(request, config, funds, only_steps={step}) is not None) == waits


@pytest.mark.parametrize(("done", "waits"), [((), False), ((1,), True), ((1, 2), False)])
def test_any_step_of_a_graph_that_could_start_waits_for_money(done, waits):
    """B176. The first step is free and never ends. The paid one needs the second."""
    paid = Model("paid", cost=Cost(3.0, 15.0), budget_per_day=1.0)
    config, funds = Config((), (Model("free"), paid)), Funds(most_prompt_tokens)
    funds.balances = {"paid": Balance(UNITS, UNITS)}
    steps = [StepRequest(name=name, models=("free",), needs=()) for name in "ab"]
    request = JobRequest("Why?", (*steps, StepRequest(models=("paid",), needs=("b",))))
    output = pack_result(StepResult("So.", "free", None, 1, "stop", 1, ()))
    records = [Accepted(bytes(16), "job", "t", 0, pack_request(request))]
    records += [StepDone(bytes(16), step, False, output, finished=0) for step in done]
    history = History.of([Entry(1, 0, record) for record in records])
    assert ("budget" in budget_obstacle(history, config, funds)) == waits


@pytest.mark.parametrize(("each_s", "priced"), [(0.0001, 500), (0.03, 4), (0.8, 1)])
def test_a_process_spends_little_time_at_once_on_pricing_time_outs(monkeypatch, each_s, priced):
    """C195. Only building a prompt takes time here."""
    clock = SimpleNamespace(now=0.0)
    clock.monotonic = clock.thread_time = lambda: clock.now
    monkeypatch.setattr(budget_check, "time", clock)

    def slow_prompt_tokens(inputs, model):
        clock.now += each_s
        return most_prompt_tokens(inputs, model)

    config = Config((), (Model("paid", cost=Cost(3.0, 15.0), budget_per_day=1.0),))
    obstacles = BudgetObstacles(funds := Funds(slow_prompt_tokens))
    funds.balances = {"paid": Balance(UNITS, UNITS)}
    body = pack_request(JobRequest("Why?", (StepRequest(),)))
    history = History.of([Entry(1, 0, Accepted(bytes(16), "job", "t", 0, body))])
    for _ in range(2):
        causes = [obstacles.find(history, config) for _ in range(700)]
        assert sum(cause.startswith("Too little is left") for cause in causes) == priced
        assert all("model paid" in cause and "`budget_per_day`" in cause for cause in causes)
        clock.now += 0.6


@pytest.mark.parametrize(
    ("tenant", "spent", "is_named"), [("t", 0.9, True), ("t", 0.1, False), ("thrifty", 1, False)]
)
def test_a_job_that_is_not_priced_hears_only_of_low_budgets_that_it_may_use(
    tenant, spent, is_named
):
    """B176."""
    models = Model("free"), Model("paid", cost=Cost(3.0, 15.0), budget_per_day=1.0)
    config = Config((), models, tenants=(Tenant("thrifty", models=("free",)),))
    funds = Funds(most_prompt_tokens)
    funds.balances = {"paid": Balance(UNITS, int(spent * UNITS))}
    assert ("model paid" in budget_check.low_budgets(tenant, config, funds)) == is_named
