"""No job gets `busy` for a budget that covers the job, or that the job does not need."""

import time

import pytest
from support.model_servers import PAID
from support.scripted_server import DONE, delta, finish, streamed, usage
from support.site import Site

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def chain(folder, *, after_one_job):
    models = {"hosted": PAID | {"budget_per_day": 0.09}}
    script = streamed(delta("OK"), finish(), usage(1, 9), DONE)
    with Site(folder, models=models, answer=lambda _: script) as site:
        site.form(["n1"])
        if after_one_job:
            assert site.run_job(max_tokens=10)["status"] == "completed"
        assert site.spent("hosted") < 0.001
        steps = [{"instruction": "Answer.", "max_tokens": 10}] * 32
        return site.run_job(job={"steps": steps})["error"]


def test_a_cheap_chain_runs_with_over_99_percent_of_the_budget_left(tmp_path):
    assert chain(tmp_path, after_one_job=True) is None


@pytest.mark.control
def test_control_with_all_of_it_left(tmp_path):
    assert chain(tmp_path, after_one_job=False) is None


def indented_text(folder, **paid):
    def answer(body):
        return streamed(delta("OK"), finish(), usage(2, 3000), DONE)

    models = {"own": {"context_tokens": 4096}, **paid}
    with Site(folder, models=models, answer=answer) as site:
        site.form(["n1"])
        time.sleep(2)
        return site.run_job((" " * 16 + "return value\n") * 700, max_tokens=100)["error"]


def test_a_text_that_the_free_model_holds_needs_no_money(tmp_path):
    assert indented_text(tmp_path, hosted=PAID | {"budget_per_day": 0}) is None


@pytest.mark.control
def test_control_with_no_paid_model(tmp_path):
    assert indented_text(tmp_path) is None
