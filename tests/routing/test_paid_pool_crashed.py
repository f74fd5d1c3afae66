"""A step that crashes servers is retried "on no more than about four" (docs/routing.md)."""

import time

import pytest
from support.job_calls import accept, ended
from support.machines import Machines
from support.model_servers import many_servers
from support.scripted_server import DONE, delta, finish, reply, streamed, usage

from keelhaul.config.schema import Cost, Model

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def check(folder, **price):
    """A server's engine dies of the job. Its front end goes on listing models."""
    dead = set()

    def answer(name, body):
        if "POISON" in str(body["messages"]):
            dead.add(name)
        if name in dead:
            return reply(500, {"error": {"message": "The engine is dead."}})
        return streamed(delta("OK"), finish(), usage(1, 9), DONE)

    with Machines(folder) as m:
        url = many_servers(m, answer)
        m.models = (Model("only", tuple(url(f"s{number}") for number in range(10)), **price),)
        m.start("n1", file=m.file(["n1"]))
        m.wait_ready("n1")
        time.sleep(3)
        steps = [{"instruction": "Answer.", "max_tokens": 100}]
        for _ in range(20):
            assert ended(m, accept(m, steps)["id"])["status"] == "completed"
        ended(m, accept(m, steps, "POISON", timeout_s=60)["id"], wait_s=75)
        assert len(dead) <= 5, f"one job should cost about 4 of 10 servers, and cost {len(dead)}"


def test_one_job_costs_a_paid_model_about_four_servers(tmp_path):
    check(tmp_path, cost=Cost(1.0, 1.0), budget_per_day=1000.0)


def test_control_a_free_model(tmp_path):
    check(tmp_path)
