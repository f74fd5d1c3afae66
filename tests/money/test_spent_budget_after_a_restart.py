"""J176: with the budget spent, a new job that only paid models may run gets `busy`."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from support.job_calls import ended
from support.machines import job, machines_in
from support.waiting import within

from keelhaul.config.schema import Config, Cost, Model
from keelhaul.eventloop.request_context import RequestContext
from keelhaul.gateway.sending import submission
from keelhaul.gateway.sending.service import NodeService
from keelhaul.jobs.problem import Problem
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.money.amounts import UNITS, Balance
from keelhaul.runtime.spending import Spending
from keelhaul.runtime.treasury import Receipt

PAID = {"cost": Cost(input=0.0, output=1e6), "budget_per_day": 1000, "listed_only": True}
STEP = {"instruction": "Go.", "models": ["paid"], "max_tokens": 600}


def spent(m):
    models = m.call("n1", "/v1/status")[1].get("models", ())
    return next((model["spent"] for model in models if model["name"] == "paid"), None)


def first_verdict(m, machine, key):
    """Sends the job from before the machine listens, until it is accepted or refused."""

    def verdict():
        status, reply = m.call(machine, "/v1/jobs", job(steps=[STEP]), key=key)
        if status in (200, 202):
            return status
        return "busy" if reply["code"] == "busy" else None

    return within(60, verdict)


@pytest.mark.heavy
@pytest.mark.idle
@pytest.mark.parametrize("machine", ["n1", "r1"])
def test_a_machine_that_has_just_started_knows_that_the_budget_is_spent(tmp_path, machine):
    with machines_in(tmp_path, 1, runners=1, models={"free": {}, "paid": PAID}) as m:
        # A request with no usage counts as its worst case, which leaves too little for another.
        spender = m.submit("n1", key="spender", steps=[STEP])
        assert ended(m, spender)["status"] == "completed"
        assert within(30, lambda: spent(m) == 600)
        m.kill(machine)
        keys = ["spender", *[f"new {number}" for number in range(5)]]
        with ThreadPoolExecutor(len(keys)) as pool:
            verdicts = pool.map(partial(first_verdict, m, machine), keys)
            (m.start_runner if machine == "r1" else m.start)(machine)
            assert list(verdicts) == [200] + ["busy"] * 5


@pytest.fixture
def spending():
    return Spending()


@pytest.fixture
def submit(spending, monkeypatch):
    servers = ("http://127.0.0.1:1/v1",)
    config = Config((), (Model("free", servers), Model("paid", servers, id=1, **PAID)))
    spending.configure(config)
    service = NodeService("r1", config, SimpleNamespace(committed=None), is_runner=True)
    service.worker = Mock(funds=spending.funds, wait_for_balances=spending.wait_for_balances)
    service.worker.generations.partitions, service.worker.load.turn_s = 1, 0
    service.worker.cpu.are_reads_at_risk.return_value = False
    monkeypatch.setattr(submission, "submit", AsyncMock(return_value="accepted"))

    def submit(*models, within_s=0.2):
        request = JobRequest("Why?", (StepRequest(models=models),))
        return service.submit(request, None, 0, RequestContext(within_s))

    return submit


async def test_only_a_job_that_needs_money_is_refused_while_the_balance_is_unknown(submit):
    assert [await submit("free"), await submit("free", "paid")] == ["accepted"] * 2
    with pytest.raises(Problem, match="yet to hear") as refusal:
        await submit("paid")
    assert refusal.value.code == "busy"


async def test_it_is_accepted_if_the_balance_comes_while_it_waits(submit, spending):
    receipt = Receipt({}, {1: Balance(1000 * UNITS, 0)})
    asyncio.get_running_loop().call_later(0.01, spending._hear, receipt)
    assert await submit("paid", within_s=60) == "accepted"


async def test_a_budget_is_still_spent_just_after_its_model_is_renamed(submit, spending):
    spending.configure(Config((), (Model("its old name", id=1, **PAID),)))
    spending._hear(Receipt({}, {1: Balance(1000 * UNITS, 1000 * UNITS)}))
    spending.configure(Config((), (Model("paid", id=1, **PAID),)))
    with pytest.raises(Problem, match="Too little is left"):
        await submit("paid", within_s=60)
